package identity

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/internal/base/clock"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
)

// socketDrainTime is the time after a pause in which a gateway may still read requests that waited through it.
const socketDrainTime = 5 * time.Second

// pauseDetector observes the only delay that a gateway can know of a write without a ticket: a pause of its own process.
type pauseDetector struct {
	// Both are nil until their first event.
	lastHeartbeat, lastResumption atomic.Pointer[clock.Instant]
}

// DetectPauses runs until ctx ends.
func (d *pauseDetector) DetectPauses(ctx context.Context) {
	wait.Repeat(ctx, func() (time.Duration, <-chan struct{}) {
		now := clock.Now()
		if d.isHeartbeatOverdue(now) {
			d.lastResumption.Store(&now)
		}
		d.lastHeartbeat.Store(&now)
		return limits.MaxAppendTransitTime / 50, nil
	})
}

func (d *pauseDetector) isHeartbeatOverdue(now clock.Instant) bool {
	heartbeat := d.lastHeartbeat.Load()
	return heartbeat != nil && now.Sub(*heartbeat) > limits.MaxAppendTransitTime
}

// CheckNoRecentPause returns a retryable error if attempt has no ticket and may have waited through a long pause.
func (d *pauseDetector) CheckNoRecentPause(attempt *Attempt) error {
	if attempt.hasTicket {
		return nil
	}
	// The heartbeat is loaded first, because it is stored last.
	isOverdue := d.isHeartbeatOverdue(attempt.ReceiptTime)
	resumption := d.lastResumption.Load()
	if !isOverdue && (resumption == nil || attempt.ReceiptTime.Monotonic-resumption.Monotonic > socketDrainTime) {
		return nil
	}
	return apierror.New(codes.Unavailable, "the gateway was paused for over %s, and for %s accepts only writes with a write_ticket",
		limits.MaxAppendTransitTime, socketDrainTime)
}
