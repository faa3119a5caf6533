package admission

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
)

const (
	// UnreadBodySize is the part of a body that a gRPC caller can send before the gateway reads any. It is the smallest
	// stream window that grpc-go allows.
	UnreadBodySize = 64 << 10
	// creditTickInterval is the period of advanceCredits.
	creditTickInterval = 10 * time.Millisecond
	// The queue of one collection may fill 1/queueMemoryDivisor of the memory for inserts.
	queueMemoryDivisor = 3
)

// InsertWaiter blocks the unary inserts of one gateway, before their bodies are read.
type InsertWaiter struct {
	// Pool bounds the memory of the waiting inserts. An insert that does not fit is refused without a wait.
	Pool *Pool
}

// AcquireCredit waits until gate grants a credit for a body of size bytes, or of transfer.UnknownSize, and adds that to
// reservation. It returns the refusal of the insert after MaxCreditWait, or half of the time until the deadline of ctx.
func (w InsertWaiter) AcquireCredit(ctx context.Context, gate *InsertGate, size int64, reservation *Reservation) error {
	now := time.Now()
	credit := gate.queue.requestCredit(now, size, reservation.pool.limit/queueMemoryDivisor)
	if credit.decided != nil {
		waiting := w.Pool.NewReservation()
		defer waiting.Release()
		if waiting.GrowTo(int(min(credit.size, RequestOverheadBytes+UnreadBodySize))) == nil {
			gate.startTicking()
			timer := time.NewTimer(getWaitLimit(ctx, now))
			defer timer.Stop()
			select {
			case <-credit.decided:
			case <-timer.C:
			case <-ctx.Done():
			}
		}
		if !credit.endWait() {
			return gate.newOverloadError()
		}
	}
	reservation.Credit = credit
	return nil
}

// DelayRefusal limits the rate at which inserts that held a credit are refused, for example for a hot shard. Each has
// cost the gateway a whole body. It does nothing unless err is such a refusal, and then releases reservation.
func (w InsertWaiter) DelayRefusal(ctx context.Context, reservation *Reservation, err error) {
	credit := reservation.Credit
	if credit == nil || apierror.Convert(err).Code != codes.ResourceExhausted {
		return
	}
	reservation.Release()
	now, queue := time.Now(), credit.queue
	queue.mutex.Lock()
	delay := queue.chargeRefusalLocked(now, 1+credit.size/UnreadBodySize)
	queue.mutex.Unlock()
	delay = min(delay, getWaitLimit(ctx, credit.arrivalTime)-now.Sub(credit.arrivalTime))
	waiting := w.Pool.NewReservation()
	defer waiting.Release()
	// The error lists at most one row for each few bytes of the body.
	if delay > 0 && waiting.GrowTo(int(min(credit.size, RequestOverheadBytes+UnreadBodySize))) == nil {
		_ = wait.Sleep(ctx, delay) // The caller returns err in either case.
	}
}

// getWaitLimit returns for how long from arrivalTime an insert may wait.
func getWaitLimit(ctx context.Context, arrivalTime time.Time) time.Duration {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		return min(deadline.Sub(arrivalTime)/2, MaxCreditWait)
	}
	return MaxCreditWait
}

// startTicking makes sure that advanceCredits is called until no insert waits.
func (g *InsertGate) startTicking() {
	if g.isTickScheduled.CompareAndSwap(false, true) {
		time.AfterFunc(creditTickInterval, func() {
			g.isTickScheduled.Store(false)
			if g.queue.advanceCredits(time.Now()) {
				g.startTicking()
			}
		})
	}
}
