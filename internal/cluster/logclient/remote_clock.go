package logclient

import (
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
)

// RemoteClock follows a log node's clock during one Append call, so that the node can time the transfer of each request.
// It is behind by the trip of the last response. The zero value is ready, and it is safe for concurrent use.
type RemoteClock struct {
	// offsetNs is the node's uptime less the local time, or 0 if it is unknown.
	offsetNs atomic.Int64
}

// RecordResponse takes the local monotonic time at which response has arrived.
func (c *RemoteClock) RecordResponse(now time.Duration, response *logpb.AppendResponse) {
	if response.UptimeNs != 0 {
		c.offsetNs.Store(response.UptimeNs - int64(now))
	}
}

// EstimateUptimeNs returns the send_uptime_ns of a request that is sent now.
func (c *RemoteClock) EstimateUptimeNs(now time.Duration) int64 {
	if offsetNs := c.offsetNs.Load(); offsetNs != 0 {
		return int64(now) + offsetNs
	}
	return 0
}
