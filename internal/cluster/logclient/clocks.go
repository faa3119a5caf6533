package logclient

import (
	"context"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/clock"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
)

// clockRetryInterval is the delay after a failed reading of a log node's clock.
const clockRetryInterval = 250 * time.Millisecond

// GetClocks returns the samples of the log nodes' clocks. Only the client of a gateway keeps them recent.
func (c *Client) GetClocks() *clock.SampleTable { return &c.clocks }

// followClock samples the node's clock for the peer's lifetime.
func (p *peer) followClock() {
	wait.Repeat(p.lifetime, func() (time.Duration, <-chan struct{}) {
		ctx, cancel := context.WithTimeout(p.lifetime, clock.SampleInterval)
		defer cancel()
		if p.sampleClock(ctx) != nil {
			return clockRetryInterval, nil
		}
		return clock.SampleInterval, nil
	})
}

func (p *peer) sampleClock(ctx context.Context) error {
	sample := clock.Sample{RequestTime: clock.Now()}
	reading, err := logpb.NewLogClient(p.link).ReadClock(ctx, new(logpb.ReadClockRequest))
	if err != nil {
		return err
	}
	sample.Reading, sample.ResponseTime = clock.Reading{ClockID: reading.ClockId, Time: time.Duration(reading.TimeNs)}, clock.Now()
	p.clockSample.Store(&sample)
	p.client.clocks.AddSample(sample)
	return nil
}

// getSendTime returns the send_time of a request that is encoded after the call, or nil without a sample.
func (p *peer) getSendTime() *logpb.ClockReading {
	sample := p.clockSample.Load()
	if sample == nil {
		return nil
	}
	reading := sample.GetLowerBound(clock.Now())
	return &logpb.ClockReading{ClockId: reading.ClockID, TimeNs: int64(reading.Time)}
}
