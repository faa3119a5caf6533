package completeness

import (
	"slices"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
)

// Tracker derives, from a collection's checkpoints and samples of its confirmed heads, the time before which every
// acknowledged write is sealed. It is safe for concurrent use.
type Tracker struct {
	mutex       sync.Mutex
	checkpoints []uint64
	// heads is nil, or a sample that was requested at headsTime and that checkpoints do not cover yet.
	heads              []uint64
	headsTime          time.Time
	completeUnixMillis int64
}

// NewTracker returns the Tracker of a collection whose checkpoints are unknown.
func NewTracker(shardCount uint32) *Tracker { return &Tracker{checkpoints: make([]uint64, shardCount)} }

// RaiseCheckpoint reports whether checkpoint is higher than the shard's known checkpoint.
func (t *Tracker) RaiseCheckpoint(shardIndex uint32, checkpoint uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if checkpoint <= t.checkpoints[shardIndex] {
		return false
	}
	t.checkpoints[shardIndex] = checkpoint
	return true
}

// AdvanceTime completes the pending sample if the checkpoints cover it, and then takes the next one with readHeads.
// A pending sample is never replaced, because under steady writes the checkpoints never cover the latest heads.
// Calls must be serial.
func (t *Tracker) AdvanceTime(now time.Time, readHeads func() ([]uint64, error)) error {
	if !t.completeSample() {
		return nil
	}
	heads, err := readHeads()
	if err != nil {
		return err
	}
	t.heads, t.headsTime = heads, now
	t.completeSample()
	return nil
}

// completeSample reports whether no sample is pending any more.
func (t *Tracker) completeSample() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.heads != nil && shard.CoversPositions(t.checkpoints, t.heads) {
		t.heads, t.completeUnixMillis = nil, max(t.completeUnixMillis, t.headsTime.UnixMilli())
	}
	return t.heads == nil
}

// GetProgress returns the content of a checkpoint record.
func (t *Tracker) GetProgress() (checkpoints []uint64, completeUnixMillis int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clone(t.checkpoints), t.completeUnixMillis
}
