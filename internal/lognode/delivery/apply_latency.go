package delivery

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
	nextSampleTime time.Duration
}

// sampleCommitTime returns uptime in nanoseconds, or 0 if no sample is due.
func (s *applySampler) sampleCommitTime(uptime time.Duration) int64 {
	if !s.isEnabled || uptime < s.nextSampleTime {
		return 0
	}
	s.nextSampleTime = uptime + applySampleInterval
	return int64(uptime)
}

func (s *Stream) observeApplyLatencies(request *logpb.SubscribeRequest) {
	for _, commitTime := range request.AppliedCommitTimesNs {
		latency := s.host.GetUptime() - time.Duration(commitTime)
		s.host.GetMetrics().ApplyLatency.Observe(latency.Seconds())
		// The latency of a consumer that replays shows its own speed.
		if !s.IsReplaying() {
			s.host.ReplayPacer.RecordDelivery(latency)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.applySampler.isEnabled = request.ConfirmsApplies
}
