package gateway

import (
	"context"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc/codes"
)

// requestOverheadBytes approximates the goroutine stack and stream state of one request.
const requestOverheadBytes = 8 << 10

// memoryPool bounds the memory of one class of requests. It refuses instead of queueing.
//
// A request may take shared bytes only if it leaves at least as many free, so large requests cannot exclude
// smaller ones. One request at a time that does not fit is admitted beside them, whatever its size, so small
// requests cannot exclude a large one either.
type memoryPool struct {
	class string
	limit int64
	// sharedBytes excludes oversizedBytes, which is 0 unless a request is oversized.
	sharedBytes, oversizedBytes atomic.Int64
}

// memoryPools keeps the classes apart, so that none can cause a refusal in another.
type memoryPools struct {
	insert, delete, search, get, export, control *memoryPool
	// stream holds the frames of write streams until they are split into inserts and deletes.
	stream *memoryPool
}

func newMemoryPools(factory promauto.Factory, limit int64) memoryPools {
	newPool := func(class string) *memoryPool {
		pool := &memoryPool{class: class, limit: limit}
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "veclog_gateway_in_flight_bytes", Help: "Bytes reserved by requests in flight.", ConstLabels: prometheus.Labels{"class": class},
		}, func() float64 { return float64(pool.getUsedBytes()) })
		return pool
	}
	return memoryPools{
		insert: newPool("insert"), delete: newPool("delete"), search: newPool("search"), get: newPool("get"),
		export: newPool("export"), control: newPool("control"), stream: newPool("stream"),
	}
}

func (p *memoryPool) getUsedBytes() int64 { return p.sharedBytes.Load() + p.oversizedBytes.Load() }

// tryResizeShared changes the shared bytes of one request from oldSize to newSize.
func (p *memoryPool) tryResizeShared(oldSize, newSize int64) bool {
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

// reservation is the memory of one request, from the first byte of its body to the last byte of its response.
// One goroutine at a time may use it.
type reservation struct {
	pool        *memoryPool
	size        int64
	isOversized bool
}

type reservationKey struct{}

// attachReservation returns a context with an empty reservation for a call of method. The caller must release it.
func (s *service) attachReservation(ctx context.Context, method string) (context.Context, *reservation) {
	attached := &reservation{pool: s.methods[method].pool}
	return context.WithValue(ctx, reservationKey{}, attached), attached
}

// getReservation returns nil if ctx has none.
func getReservation(ctx context.Context) *reservation {
	attached, _ := ctx.Value(reservationKey{}).(*reservation)
	return attached
}

func (r *reservation) tryResize(size int64) bool {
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

// growTo reserves at least size bytes in all, or returns the refusal of the request.
func (r *reservation) growTo(size int) error {
	if int64(size) <= r.size || r.tryResize(int64(size)) {
		return nil
	}
	return newError(codes.ResourceExhausted, "gateway overloaded: a request of %d bytes does not fit beside %d %s bytes in flight; the limit is %d (--max-in-flight-bytes)",
		size, r.pool.getUsedBytes(), r.pool.class, r.pool.limit)
}

func getRequestBytes(request sizedMessage) int { return requestOverheadBytes + request.SizeVT() }

// admitRequest reserves a decoded request.
func (r *reservation) admitRequest(request sizedMessage) error {
	if err := r.growTo(getRequestBytes(request)); err != nil {
		return refuseAllRows(err, countWrittenRows(request))
	}
	return nil
}

// holdResponse replaces the reserved bytes with those of a built response. It may exceed the limit, because the
// call may have had an effect. Reads of rows, whose responses can be large, have reserved theirs.
func (r *reservation) holdResponse(responseSize int) {
	if size := int64(requestOverheadBytes + responseSize); !r.tryResize(size) {
		r.pool.sharedBytes.Add(size - r.size)
		r.size = size
	}
}

// release may be called repeatedly.
func (r *reservation) release() { r.tryResize(0) }

// recordRefusal counts err as a failed call if it is a refusal. Other errors in receiving a request are the client's own.
func (s *service) recordRefusal(method string, err error) error {
	if convertError(err).code == codes.ResourceExhausted {
		return s.recordFailure(method, err)
	}
	return err
}
