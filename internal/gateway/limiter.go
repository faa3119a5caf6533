package gateway

import (
	"sync/atomic"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/internal/rpc/responselimit"
)

// byteLimiter bounds the bytes that one class of requests holds. It refuses instead of queueing.
type byteLimiter struct {
	class     string
	limit     int64
	usedBytes atomic.Int64
}

// acquire reserves byteCount more bytes for a request that already holds heldBytes. A request that is
// alone is admitted whatever its size, because otherwise no retry of it could succeed.
func (l *byteLimiter) acquire(byteCount, heldBytes int) error {
	usedBytes := l.usedBytes.Add(int64(byteCount))
	if usedBytes <= l.limit || usedBytes == int64(byteCount+heldBytes) {
		return nil
	}
	l.release(byteCount)
	return newError(codes.ResourceExhausted, "gateway overloaded: %d %s bytes in flight would exceed the limit of %d (--max-in-flight-bytes)",
		usedBytes, l.class, l.limit)
}

func (l *byteLimiter) release(byteCount int) {
	l.usedBytes.Add(-int64(byteCount))
}

// limiters keeps the classes apart, so that stalled inserts cause no refusal of a delete, a read or a status call.
type limiters struct {
	insert, delete, read, export, control, body *byteLimiter
	response                                    *responselimit.Limiter
}

func newLimiters(limit int64) limiters {
	return limiters{
		insert:  &byteLimiter{class: "insert", limit: limit},
		delete:  &byteLimiter{class: "delete", limit: limit},
		read:    &byteLimiter{class: "read", limit: limit},
		export:  &byteLimiter{class: "export", limit: limit},
		control: &byteLimiter{class: "control", limit: limit},
		body:    &byteLimiter{class: "body", limit: limit},
		response: responselimit.New(2*limit, func() error {
			return newError(codes.ResourceExhausted, "gateway overloaded: unsent responses would exceed the limit of %d bytes (--max-in-flight-bytes)", limit)
		}),
	}
}
