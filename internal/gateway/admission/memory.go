// Package admission decides whether a gateway accepts a request. Every request holds one Reservation of memory, from its
// first byte to the last byte of its response. An insert also passes the InsertGate of its collection.
package admission

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
)

// RequestOverheadBytes approximates the goroutine stack and stream state of one request.
const RequestOverheadBytes = 8 << 10

// Pool bounds the memory of one class of requests. It refuses instead of queueing.
//
// A request may take shared bytes only if it leaves at least as many free, so large requests cannot exclude
// smaller ones. One request at a time that does not fit is admitted beside them, whatever its size, so small
// requests cannot exclude a large one either.
type Pool struct {
	class string
	limit int64
	// sharedBytes excludes oversizedBytes, which is 0 unless a request is oversized.
	sharedBytes, oversizedBytes atomic.Int64
}

// NewPool returns the pool of one class of requests. Classes share nothing, so none can cause a refusal in another.
func NewPool(factory promauto.Factory, class string, limit int64) *Pool {
	pool := &Pool{class: class, limit: limit}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "veclog_gateway_in_flight_bytes", Help: "Bytes reserved by requests in flight.", ConstLabels: prometheus.Labels{"class": class},
	}, func() float64 { return float64(pool.GetUsedBytes()) })
	return pool
}

// NewReservation returns an empty reservation, which the caller must release.
func (p *Pool) NewReservation() Reservation { return Reservation{pool: p} }

// AttachReservation is NewReservation, and also returns a context for GetReservation.
func (p *Pool) AttachReservation(ctx context.Context) (context.Context, *Reservation) {
	attached := &Reservation{pool: p}
	return attached.Attach(ctx), attached
}

// Attach returns a context for GetReservation.
func (r *Reservation) Attach(ctx context.Context) context.Context {
	return context.WithValue(ctx, reservationKey{}, r)
}

// GetUsedBytes returns the sum of all reservations.
func (p *Pool) GetUsedBytes() int64 { return p.sharedBytes.Load() + p.oversizedBytes.Load() }

// tryResizeShared changes the shared bytes of one request from oldSize to newSize.
func (p *Pool) tryResizeShared(oldSize, newSize int64) bool {
	for {
		oldTotal := p.sharedBytes.Load()
		newTotal := oldTotal - oldSize + newSize
		if newSize > oldSize && p.limit-newTotal < newSize {
			return false
		}
		if p.sharedBytes.CompareAndSwap(oldTotal, newTotal) {
			return true
		}
	}
}

// Reservation is the memory of one request, from the first byte of its body to the last byte of its response.
// One goroutine at a time may use it.
type Reservation struct {
	// Credit is nil except for a unary insert.
	Credit *Credit

	pool        *Pool
	size        int64
	isOversized bool
	// whole is set for a result of Split, which has no pool.
	whole *splitReservation
}

type splitReservation struct {
	mutex       sync.Mutex
	reservation *Reservation
}

// Split returns empty reservations for the concurrent parts of one request. They allow only GrowTo and ShrinkPart, which
// change r by as much. r must not be used until all parts have ended.
func (r *Reservation) Split(partCount int) []Reservation {
	return slices.Repeat([]Reservation{{whole: &splitReservation{reservation: r}}}, partCount)
}

func (r *Reservation) growPart(size int64) error {
	r.whole.mutex.Lock()
	defer r.whole.mutex.Unlock()
	err := r.whole.reservation.GrowTo(int(r.whole.reservation.size + size - r.size))
	if err == nil {
		r.size = size
	}
	return err
}

// ShrinkPart lowers a result of Split to at most size bytes.
func (r *Reservation) ShrinkPart(size int) {
	r.whole.mutex.Lock()
	defer r.whole.mutex.Unlock()
	if excess := r.size - int64(size); excess > 0 && r.whole.reservation.tryResize(r.whole.reservation.size-excess) {
		r.size = int64(size)
	}
}

type reservationKey struct{}

// GetReservation returns the reservation that AttachReservation has put into ctx.
func GetReservation(ctx context.Context) *Reservation {
	return ctx.Value(reservationKey{}).(*Reservation)
}

func (r *Reservation) tryResize(size int64) bool {
	pool := r.pool
	switch {
	case r.isOversized && pool.tryResizeShared(0, size):
		pool.oversizedBytes.Store(0)
		r.isOversized = false
	case r.isOversized:
		pool.oversizedBytes.Store(size)
	case pool.tryResizeShared(r.size, size):
	case pool.oversizedBytes.CompareAndSwap(0, size):
		pool.sharedBytes.Add(-r.size)
		r.isOversized = true
	default:
		return false
	}
	r.size = size
	return true
}

// GrowTo reserves at least size bytes in all, or returns the refusal of the request.
func (r *Reservation) GrowTo(size int) error {
	switch {
	case int64(size) <= r.size:
		return nil
	case r.whole != nil:
		return r.growPart(int64(size))
	case r.tryResize(int64(size)):
		return nil
	}
	return apierror.New(codes.ResourceExhausted, "gateway overloaded: a request of %d bytes does not fit beside %d %s bytes in flight; the limit is %d (--max-in-flight-bytes)",
		size, r.pool.GetUsedBytes(), r.pool.class, r.pool.limit)
}

// HoldResponse replaces the reserved bytes with those of a built response. It may exceed the limit, because the
// call may have had an effect. Reads of rows, whose responses can be large, have reserved theirs.
func (r *Reservation) HoldResponse(responseSize int) {
	if size := int64(RequestOverheadBytes + responseSize); !r.tryResize(size) {
		r.pool.sharedBytes.Add(size - r.size)
		r.size = size
	}
}

// GetSize returns the reserved bytes.
func (r *Reservation) GetSize() int { return int(r.size) }

// Release may be called repeatedly.
func (r *Reservation) Release() {
	r.tryResize(0)
	if r.Credit != nil {
		r.Credit.release(time.Now())
	}
}
