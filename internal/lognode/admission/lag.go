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
	// A shard that lags by more than maxWindowLag leaves the ProposalWindow, so that it cannot block the rest of its group.
	maxWindowLag = time.Second
)

// LagTracker measures how far a shard's best serving query replica is behind. The lag is a duration,
// so that one limit suits every write rate. Its methods may be called concurrently.
type LagTracker struct {
	mutex sync.Mutex
	// applied is the highest position that any replica has reported.
	applied uint64
	// unappliedRowCount is the number of committed rows after applied, as of its last report.
	unappliedRowCount uint64
	// samples holds the heads above applied that were seen at earlier reports, oldest first.
	samples    []headSample
	reportTime time.Time
}

type headSample struct {
	head uint64
	time time.Time
}

// RecordReport notes that a serving replica has applied a position while the committed head is head.
func (t *LagTracker) RecordReport(now time.Time, applied, head uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if applied >= t.applied {
		t.unappliedRowCount = head - min(applied, head)
	}
	t.applied, t.reportTime = max(t.applied, applied), now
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

// CountUnappliedRows returns the committed rows that the best replica lacked at its last report, or 0 after maxWindowLag.
func (t *LagTracker) CountUnappliedRows(now time.Time) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.samples) == 0 || now.Sub(t.samples[0].time) > maxWindowLag {
		return 0
	}
	return t.unappliedRowCount
}
