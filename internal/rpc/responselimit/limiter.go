// Package responselimit bounds the memory of responses that are being built or that their callers have not read.
package responselimit

import (
	"context"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"github.com/gunnarsen-visual/veclog/internal/rpc/codec"
)

const (
	// A response of up to maxUncountedSize takes about as much memory as its stream.
	maxUncountedSize = 16 << 10
	// Responses above largeSize have their own half of the limit, so that a few cannot cause the refusal of all others.
	largeSize = 1 << 20
)

// Limiter refuses instead of queueing. It admits a lone response of any size, because otherwise no retry could succeed.
type Limiter struct {
	classLimit   int64
	small, large *semaphore.Weighted
	newRefusal   func() error
	collection   rate.Sometimes
}

// New returns a limiter of limit bytes whose refusals come from newRefusal.
func New(limit int64, newRefusal func() error) *Limiter {
	return &Limiter{
		classLimit: limit / 2, small: semaphore.NewWeighted(limit / 2), large: semaphore.NewWeighted(limit / 2),
		newRefusal: newRefusal, collection: rate.Sometimes{Interval: 5 * time.Second},
	}
}

// Reserve holds size bytes until the first call of release.
func (l *Limiter) Reserve(size int) (release func(), err error) {
	if size <= maxUncountedSize {
		return func() {}, nil
	}
	class, weight := l.small, min(int64(size), l.classLimit)
	if size > largeSize {
		class = l.large
	}
	if !class.TryAcquire(weight) {
		// Only a collection releases the responses of a closed connection, and an idle process starts none.
		l.collection.Do(func() { go runtime.GC() })
		return nil, l.newRefusal()
	}
	return sync.OnceFunc(func() { class.Release(weight) }), nil
}

// WrapHandler reserves each response of handler until it is sent. gRPC itself queues responses without a limit.
func (l *Limiter) WrapHandler(handler grpc.MethodHandler) grpc.MethodHandler {
	return func(server any, ctx context.Context, receive func(any) error, interceptor grpc.UnaryServerInterceptor) (any, error) {
		response, err := handler(server, ctx, receive, interceptor)
		if err != nil {
			return nil, err
		}
		message := response.(codec.Marshaler)
		size := message.SizeVT()
		if size <= maxUncountedSize {
			return response, nil
		}
		release, err := l.Reserve(size)
		if err != nil {
			return nil, err
		}
		return codec.EncodeTracked(message, release)
	}
}
