package logclient

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
)

const (
	minFrameSize, maxFrameSize = 64 << 10, 1 << 20
	// A frame holds at most frameDuration of its stream's rate, so only bursts are split.
	frameDuration         = 3 * frameInterval
	frameRateTimeConstant = 250 * time.Millisecond
)

// FrameSizer limits the size of one stream's append requests. The writes of a frame complete together, so with large
// frames a backlog on thin links would use their two directions in turn (journal/pause-recovery.md). The zero value is ready.
type FrameSizer struct {
	// bytesPerSecond is the moving average of the frames as of updateTime.
	bytesPerSecond float64
	updateTime     time.Duration
}

// GetSize returns the size that ends the next frame. A single larger write is sent alone.
func (s *FrameSizer) GetSize(now time.Duration) int {
	s.bytesPerSecond, s.updateTime = s.bytesPerSecond*math.Exp(-float64(now-s.updateTime)/float64(frameRateTimeConstant)), now
	return int(min(max(s.bytesPerSecond*frameDuration.Seconds(), minFrameSize), maxFrameSize))
}

// RecordFrame adds a frame of size bytes to the stream's rate.
func (s *FrameSizer) RecordFrame(size int) {
	s.bytesPerSecond += float64(size) / frameRateTimeConstant.Seconds()
}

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
