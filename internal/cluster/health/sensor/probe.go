package sensor

import (
	"context"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/nodepb"
)

// Probe runs an operation that may hang, on demand and one at a time.
type Probe struct {
	Run func() error
	// HungDuration, unless it is 0, is the age of a run from which Measure no longer waits for it.
	HungDuration time.Duration

	mutex sync.Mutex
	// finished is nil unless a run is in progress.
	finished  chan struct{}
	startTime time.Time
	// lastDuration and lastError belong to the last completed run.
	lastDuration time.Duration
	lastError    string
}

// Measure starts a run unless one started within maxAge, and waits for any run in progress until ctx ends.
func (p *Probe) Measure(ctx context.Context, maxAge time.Duration) *nodepb.ProbeResult {
	if finished, startTime := p.startIfDue(maxAge); finished != nil {
		if p.HungDuration > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithDeadline(ctx, startTime.Add(p.HungDuration))
			defer cancel()
		}
		select {
		case <-finished:
		case <-ctx.Done():
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	duration := p.lastDuration
	if p.finished != nil {
		duration = max(duration, time.Since(p.startTime))
	}
	return &nodepb.ProbeResult{DurationNs: int64(duration), Error: p.lastError}
}

func (p *Probe) startIfDue(maxAge time.Duration) (finished <-chan struct{}, startTime time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.finished == nil && time.Since(p.startTime) >= maxAge {
		p.finished, p.startTime = make(chan struct{}), time.Now()
		go func() { p.finishRun(p.Run()) }()
	}
	return p.finished, p.startTime
}

func (p *Probe) finishRun(err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	close(p.finished)
	p.finished, p.lastDuration, p.lastError = nil, time.Since(p.startTime), ""
	if err != nil {
		p.lastError = shortenMessage(err.Error())
	}
}
