// Package responselimit bounds the memory of a query node's responses that are being built or sent.
package responselimit

import (
	"context"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/transfer"
)

const (
	// Gateways allow every read a response of nearly maxUnreservedSize, which few reach. Such a response is counted
	// only once it is built.
	maxUnreservedSize = 256 << 10
	// Responses above largeSize have their own half of the limit, so that a few cannot delay all others.
	largeSize = 1 << 20
)

// Limiter admits a lone response of any size, because otherwise it could never be sent.
type Limiter struct {
	classLimit   int64
	small, large *semaphore.Weighted
	newRefusal   func() error
}

// New returns a limiter of limit bytes whose refusals come from newRefusal.
func New(limit int64, newRefusal func() error) *Limiter {
	return &Limiter{classLimit: limit / 2, small: semaphore.NewWeighted(limit / 2), large: semaphore.NewWeighted(limit / 2), newRefusal: newRefusal}
}

func (l *Limiter) getClass(size int) (class *semaphore.Weighted, weight int64) {
	if weight = min(int64(size), l.classLimit); size > largeSize {
		return l.large, weight
	}
	return l.small, weight
}

// Reserve counts a built response of size bytes, or refuses it. After a nil error the caller must call release once.
func (l *Limiter) Reserve(size int) (release func(), err error) {
	if size <= transfer.MaxQueuedSize {
		return func() {}, nil
	}
	class, weight := l.getClass(size)
	if !class.TryAcquire(weight) {
		return nil, l.newRefusal()
	}
	return func() { class.Release(weight) }, nil
}

// waitToReserve is Reserve for a response that is not built yet, and so holds no memory while it waits. A refusal
// would waste the work of the other nodes that the same read has called.
func (l *Limiter) waitToReserve(ctx context.Context, size int) (release func(), err error) {
	class, weight := l.getClass(size)
	if err := class.Acquire(ctx, weight); err != nil {
		return nil, status.FromContextError(err).Err()
	}
	return func() { class.Release(weight) }, nil
}

// WrapHandler reserves the largest response that a request's selection allows, from before handler builds it until it is sent.
func (l *Limiter) WrapHandler(handler grpc.MethodHandler) grpc.MethodHandler {
	return func(server any, ctx context.Context, receive func(any) error, interceptor grpc.UnaryServerInterceptor) (any, error) {
		var release func()
		defer func() {
			if release != nil {
				release()
			}
		}()
		response, err := handler(server, ctx, func(request any) error {
			err := receive(request)
			if size := request.(interface{ GetSelection() *querypb.Selection }).GetSelection().GetReservedResponseSize(); err == nil && size > maxUnreservedSize {
				release, err = l.waitToReserve(ctx, int(size))
			}
			return err
		}, interceptor)
		if err != nil {
			return nil, err
		}
		message := response.(transfer.Marshaler)
		size := message.SizeVT()
		if size <= transfer.MaxQueuedSize {
			return response, nil
		}
		if release == nil {
			if release, err = l.Reserve(size); err != nil {
				return nil, err
			}
		}
		return nil, transfer.SendResponse(ctx, transfer.DefaultTimeouts, message)
	}
}
