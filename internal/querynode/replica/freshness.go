package replica

import (
	"math"
	"slices"
	"time"
)

// NeverFresh is the freshness time of a shard without a proof. It precedes every clock reading.
const NeverFresh time.Duration = math.MinInt64

const maxPendingHeadCount = 128

// Freshness derives, from confirmed heads, the latest time as of which a shard has applied every
// acknowledged write. Times are readings of one monotonic clock. The zero value has no proof.
type Freshness struct {
	isProven  bool
	freshTime time.Duration
	// pendingHeads are not yet applied. They ascend by position and by requestTime.
	pendingHeads []confirmedHead
}

type confirmedHead struct {
	position    uint64
	requestTime time.Duration
}

// GetFreshTime returns a time before which every acknowledged write is applied, or NeverFresh.
func (f *Freshness) GetFreshTime() time.Duration {
	if !f.isProven {
		return NeverFresh
	}
	return f.freshTime
}

// ObserveHead records the confirmed head returned by a request sent at or after requestTime.
// Discarding a head only delays a proof, so it does that for a reordered response or a full queue.
func (f *Freshness) ObserveHead(head uint64, requestTime time.Duration, applied uint64) {
	if head <= applied {
		f.advanceFreshTime(requestTime)
		return
	}
	if count := len(f.pendingHeads); count > 0 {
		last := f.pendingHeads[count-1]
		if requestTime <= last.requestTime || head < last.position {
			return
		}
		if head == last.position || count == maxPendingHeadCount {
			f.pendingHeads = f.pendingHeads[:count-1]
		}
	}
	f.pendingHeads = append(f.pendingHeads, confirmedHead{head, requestTime})
}

// ObserveApplied completes the proofs whose head is at or below applied.
func (f *Freshness) ObserveApplied(applied uint64) {
	count := 0
	for count < len(f.pendingHeads) && f.pendingHeads[count].position <= applied {
		count++
	}
	if count > 0 {
		f.advanceFreshTime(f.pendingHeads[count-1].requestTime)
		f.pendingHeads = slices.Delete(f.pendingHeads, 0, count)
	}
}

func (f *Freshness) advanceFreshTime(requestTime time.Duration) {
	f.freshTime = max(f.GetFreshTime(), requestTime)
	f.isProven = true
}
