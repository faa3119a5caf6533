package disk

import (
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"time"
)

// A step of an upload that takes longer than minCongestedStepTime, and congestionRatio times as long as the fastest one, has
// waited for other writers, such as a WAL. It leaves the device to them for pauseRatio times the excess (journal/slow-disk-periods.md).
const (
	minCongestedStepTime = 3 * time.Millisecond
	congestionRatio      = 2 * writebackDepth
	pauseRatio           = 16
	maxUploadPause       = 500 * time.Millisecond
	// Until splitDuration after a pause, a step is splitRequestCount requests in turn. A WAL sync is up to three requests, and each
	// waits for the uploads' bytes in the queue. Splitting always would quarter the rate of a device with a long round trip.
	splitRequestCount = 4
	splitDuration     = time.Second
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
	splitEnd       time.Time
}

var processUploadPacer uploadPacer

// getRequestCount returns into how many requests the next step is split. Uploads that have used up their pauses need whole steps.
func (p *uploadPacer) getRequestCount(now time.Time) int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now.Before(p.splitEnd) && p.serialPauseEnd.Sub(now) < maxPauseSurplus-splitDuration {
		return splitRequestCount
	}
	return 1
}

// recordStep returns how long the step's writeback slot must stay unused.
func (p *uploadPacer) recordStep(now time.Time, stepTime time.Duration, requestCount int64) (pause time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.minStepTime == 0 || stepTime < p.minStepTime {
		p.minStepTime = stepTime
	}
	// Each further request may take as long as a whole step, even on an idle device.
	excess := stepTime - max(minCongestedStepTime, time.Duration(congestionRatio+requestCount-1)*p.minStepTime)
	surplus := max(p.serialPauseEnd.Sub(now), 0)
	pause = max(min(pauseRatio*excess, maxUploadPause, maxPauseSurplus-surplus), 0)
	if p.serialPauseEnd = now.Add(surplus + pause); pause > 0 {
		p.splitEnd = now.Add(splitDuration)
	}
	return pause
}

// WriteBackUploadStep is WriteBackRange for the WritebackStepSize dirty bytes before end, except that it yields to other writers.
func WriteBackUploadStep(file *os.File, end int64) (err error) {
	writebackSlots <- struct{}{}
	requestCount := processUploadPacer.getRequestCount(time.Now())
	stepTime := measureWithoutRunQueue(func() {
		requestSize := WritebackStepSize / requestCount
		for start := end - WritebackStepSize; start < end && err == nil; start += requestSize {
			err = syncFileRange(file, start, requestSize)
		}
	})
	if pause := processUploadPacer.recordStep(time.Now(), stepTime, requestCount); pause > 0 && hasSpaceForPause(file) {
		time.AfterFunc(pause, func() { <-writebackSlots })
	} else {
		<-writebackSlots
	}
	return err
}

// measureWithoutRunQueue returns the duration of action, less its waits for a core. Busy cores would otherwise look like a congested disk.
func measureWithoutRunQueue(action func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	startTime, startDelay := time.Now(), readRunQueueDelay()
	action()
	delay, duration := readRunQueueDelay()-startDelay, time.Since(startTime)
	if delay < 0 || delay > duration {
		// One of the two reads has failed.
		return duration
	}
	return duration - delay
}

func hasSpaceForPause(file *os.File) bool {
	space, err := GetSpace(filepath.Dir(file.Name()))
	return err == nil && space.FreeBytes >= minFreeBytesForPause
}
