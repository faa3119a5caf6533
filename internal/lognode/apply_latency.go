package lognode

import (
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
)

// Apply latency is measured on one clock. A subscription response carries the time at which one of its records
// committed, and the query node returns that value once it has applied the response. The result therefore
// exceeds the true latency by the confirmation's one-way trip. Records that a lagging subscription reads
// from storage are not sampled.

// applySampleInterval is the minimum time between two samples of one stream.
const applySampleInterval = 50 * time.Millisecond

// applySampler selects the records of one stream whose apply latency is measured.
type applySampler struct {
	isEnabled      bool
	nextSampleTime time.Time
}

// sampleCommitTime returns the uptime in nanoseconds of a record that commits in w's round, or 0 if no sample is due.
func (s *applySampler) sampleCommitTime(w *worker) int64 {
	if !s.isEnabled || w.now.Before(s.nextSampleTime) {
		return 0
	}
	s.nextSampleTime = w.now.Add(applySampleInterval)
	return int64(w.now.Sub(w.node.startTime))
}

func (n *logNode) observeApplyLatencies(stream *subscribeStream, request *logpb.SubscribeRequest) {
	for _, commitTime := range request.AppliedCommitTimesNs {
		n.metrics.applyLatency.Observe((n.getUptime() - time.Duration(commitTime)).Seconds())
	}
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	stream.applySampler.isEnabled = request.ConfirmsApplies
}
