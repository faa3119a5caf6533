package admission

import (
	"slices"
	"sync"
	"time"
)

const (
	// ReportLifetime is how long a query node's report counts. Without a live query replica, none refuses a write.
	ReportLifetime = 2 * time.Second
	maxHeadSamples = 64
	// rateInterval is the least time over which the replicas' progress is measured.
	rateInterval = 500 * time.Millisecond
)

// LagTracker measures how far a shard's best serving query replica is behind. The lag is a duration,
// so that one limit suits every write rate. Its methods may be called concurrently.
type LagTracker struct {
	mutex sync.Mutex
	// applied is the highest position that any replica has reported.
	applied uint64
	// samples holds the heads above applied that were seen at earlier reports, oldest first.
	samples    []headSample
	reportTime time.Time
	// rowsPerSecond is the progress of applied in the interval that ended with rateStart.
	rowsPerSecond float64
	rateStart     headSample
}

type headSample struct {
	head uint64
	time time.Time
}

// RecordReport notes that a serving replica has applied a position while the committed head is head.
func (t *LagTracker) RecordReport(now time.Time, applied, head uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.applied, t.reportTime = max(t.applied, applied), now
	if elapsed := now.Sub(t.rateStart.time); elapsed >= rateInterval {
		t.rowsPerSecond, t.rateStart = float64(t.applied-t.rateStart.head)/elapsed.Seconds(), headSample{t.applied, now}
	}
	t.samples = slices.DeleteFunc(t.samples, func(sample headSample) bool { return sample.head <= t.applied })
	switch count := len(t.samples); {
	case head <= t.applied || count > 0 && head <= t.samples[count-1].head:
	case count == maxHeadSamples:
		t.samples[count-1].head = head // Keeping the older time overestimates the lag.
	default:
		t.samples = append(t.samples, headSample{head, now})
	}
}

// GetLag returns the age, as of the last report, of the oldest committed row that no replica has applied.
func (t *LagTracker) GetLag(now time.Time) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.samples) == 0 || now.Sub(t.reportTime) > ReportLifetime {
		return 0
	}
	return t.reportTime.Sub(t.samples[0].time)
}

// AllowsProposal reports whether a record that begins at position may be proposed now. While the lag approaches maxLag,
// commits keep to the pace of the best replica. Refusals alone would alternate between a flood and idle links, because
// the lag stays high until the whole backlog is delivered.
func (t *LagTracker) AllowsProposal(now time.Time, position uint64, maxLag time.Duration) bool {
	if lag := t.GetLag(now); lag < maxLag/4 || lag > maxLag {
		return true
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return position <= t.applied+1+uint64(t.rowsPerSecond*(maxLag/2).Seconds())
}
