package grpcapi

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
)

const (
	// The run queue is long from this many calls on, which are some milliseconds of work.
	minLongQueueLength     = 64
	longQueueLengthPerCore = 8
	// A burst drains within burstDuration. A queue that stays long is limited until that much time passes without a refusal.
	burstDuration = 200 * time.Millisecond
)

// runQueueLimit bounds the unary calls of one method whose goroutines have not started.
//
// A connection's reader creates goroutines faster than a saturated gateway runs them. Without a bound, every other limit
// applies only after a wait in the Go scheduler's queue, where the log's responses wait too (journal/gateway-run-queue.md).
type runQueueLimit struct {
	longLength     int64
	unstartedCount atomic.Int64

	mutex sync.Mutex
	// longSince is zero if the last call found a short queue.
	longSince, lastRefusalTime time.Time
}

func newRunQueueLimit(coreCount int) *runQueueLimit {
	return &runQueueLimit{longLength: int64(max(minLongQueueLength, longQueueLengthPerCore*coreCount))}
}

type startKey struct{}

// admitCall runs in the connection's reader, when the headers of a call arrive. The call's handler must pass the
// returned context to markCallStarted.
func (l *runQueueLimit) admitCall(ctx context.Context) (context.Context, error) {
	if count := l.unstartedCount.Load(); l.shouldRefuse(count) {
		return ctx, apierror.New(codes.ResourceExhausted, "gateway overloaded: %d calls of this method are waiting for a core", count)
	}
	l.unstartedCount.Add(1)
	markStarted := sync.OnceFunc(func() { l.unstartedCount.Add(-1) })
	// gRPC starts no handler for a call that has already expired.
	stopWatching := context.AfterFunc(ctx, markStarted)
	return context.WithValue(ctx, startKey{}, func() {
		stopWatching()
		markStarted()
	}), nil
}

func (l *runQueueLimit) shouldRefuse(queueLength int64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if queueLength < l.longLength {
		l.longSince = time.Time{}
		return false
	}
	now := time.Now()
	if l.longSince.IsZero() {
		l.longSince = now
	}
	if now.Sub(l.longSince) < burstDuration && now.Sub(l.lastRefusalTime) >= burstDuration {
		return false
	}
	l.lastRefusalTime = now
	return true
}

func markCallStarted(ctx context.Context) {
	if markStarted, isLimited := ctx.Value(startKey{}).(func()); isLimited {
		markStarted()
	}
}
