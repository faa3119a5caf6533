package disk

import (
	"os"
	"path/filepath"
	"sync"
	"time"
)

// A step of an upload that takes longer than minCongestedStepTime, and congestionRatio times as long as the fastest one, has
// waited for other writers, such as a WAL. It leaves the device to them for pauseRatio times the excess (journal/slow-disk-periods.md).
const (
	minCongestedStepTime = 6 * time.Millisecond
	congestionRatio      = 2 * writebackDepth
	pauseRatio           = 16
	maxUploadPause       = 500 * time.Millisecond
	// Over any period, the pauses of all slots exceed its length by at most maxPauseSurplus. A disk that stays
	// congested, or has become slower, therefore keeps one slot in use on average.
	maxPauseSurplus = 30 * time.Second
	// Rows that wait for their seal take space in WALs and spill files, which may be on the same volume.
	minFreeBytesForPause = 5 << 30
)

type uploadPacer struct {
	mutex sync.Mutex
	// minStepTime is 0 before the first step.
	minStepTime time.Duration
	// serialPauseEnd is when the pauses so far would end if they followed each other.
	serialPauseEnd time.Time
}

var processUploadPacer uploadPacer

// recordStep returns how long the step's writeback slot must stay unused.
func (p *uploadPacer) recordStep(now time.Time, stepTime time.Duration) (pause time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.minStepTime == 0 || stepTime < p.minStepTime {
		p.minStepTime = stepTime
	}
	excess := stepTime - max(minCongestedStepTime, congestionRatio*p.minStepTime)
	surplus := max(p.serialPauseEnd.Sub(now), 0)
	pause = max(min(pauseRatio*excess, maxUploadPause, maxPauseSurplus-surplus), 0)
	p.serialPauseEnd = now.Add(surplus + pause)
	return pause
}

// WriteBackUploadStep is WriteBackRange for the WritebackStepSize dirty bytes before end, except that it yields to other writers.
func WriteBackUploadStep(file *os.File, end int64) error {
	writebackSlots <- struct{}{}
	startTime := time.Now()
	err := syncFileRange(file, end-WritebackStepSize, WritebackStepSize)
	if pause := processUploadPacer.recordStep(time.Now(), time.Since(startTime)); pause > 0 && hasSpaceForPause(file) {
		time.AfterFunc(pause, func() { <-writebackSlots })
	} else {
		<-writebackSlots
	}
	return err
}

func hasSpaceForPause(file *os.File) bool {
	space, err := GetSpace(filepath.Dir(file.Name()))
	return err == nil && space.FreeBytes >= minFreeBytesForPause
}
