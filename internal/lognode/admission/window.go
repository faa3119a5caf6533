package admission

import (
	"math"
	"time"
)

// The window is the largest of three sizes. journal/pause-recovery.md has the measurements.
const (
	minWindowBytes = 384 << 10
	// windowDuration of the group's rate lets a busy group fill the round trip to its replicas. Slow disks prolong it.
	windowDuration    = 150 * time.Millisecond
	syncLatencyFactor = 4
	rateTimeConstant  = 250 * time.Millisecond
	// queuedFraction of its queue gives the group that is furthest behind the largest share of the links.
	queuedFraction = 0.15
)

// ProposalWindow limits the bytes of one group between their proposal and their commit, and by a multiple of its size
// those that the best query replica has not applied.
//
// A commit needs only two of a row's five sends. Without the window, a backlog of writes would take the links from the
// other three, and the replicas that fell behind would overload their leaders. The zero value is ready.
type ProposalWindow struct {
	// bytesPerSecond is the moving average of the proposals as of updateTime.
	bytesPerSecond float64
	updateTime     time.Time
}

func (w *ProposalWindow) getRate(now time.Time) float64 {
	return w.bytesPerSecond * math.Exp(-float64(now.Sub(w.updateTime))/float64(rateTimeConstant))
}

// RecordProposal adds an entry of size bytes to the group's rate.
func (w *ProposalWindow) RecordProposal(now time.Time, size int) {
	w.bytesPerSecond, w.updateTime = w.getRate(now)+float64(size)/rateTimeConstant.Seconds(), now
}

// GetSize returns the window in bytes of a group that has admitted queuedBytes and not committed them.
func (w *ProposalWindow) GetSize(now time.Time, queuedBytes int64, syncLatency time.Duration) int {
	duration := windowDuration + syncLatencyFactor*syncLatency
	return int(max(minWindowBytes, w.getRate(now)*duration.Seconds(), queuedFraction*float64(queuedBytes)))
}
