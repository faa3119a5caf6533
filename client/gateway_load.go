package client

import (
	"sync/atomic"
	"time"
)

const (
	// A probe does no work, so one that takes slowProbeLatency shows a slow machine or link. The gateway then counts as
	// slow for slowDuration, in which further probes can extend that.
	slowProbeLatency = 25 * time.Millisecond
	slowDuration     = time.Second
	// A slow gateway is used only once the others have slowPenalty more attempts in progress.
	slowPenalty = 256
)

// gatewayLoad is the load of one gateway, as far as this client can see it (journal/gateway-choice.md).
type gatewayLoad struct {
	attemptCount atomic.Int64
	// slowProbeTime is the end of the last slow probe, or nil once a quick one has followed it by slowDuration.
	slowProbeTime atomic.Pointer[time.Time]
}

func (l *gatewayLoad) isSlow() bool { return l.slowProbeTime.Load() != nil }

func (l *gatewayLoad) getCost() int64 {
	if l.isSlow() {
		return l.attemptCount.Load() + slowPenalty
	}
	return l.attemptCount.Load()
}

func (l *gatewayLoad) recordProbe(startTime time.Time) {
	now := time.Now()
	if now.Sub(startTime) >= slowProbeLatency {
		l.slowProbeTime.Store(&now)
	} else if last := l.slowProbeTime.Load(); last != nil && now.Sub(*last) >= slowDuration {
		l.slowProbeTime.CompareAndSwap(last, nil)
	}
}
