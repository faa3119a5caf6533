package gateway

import (
	"errors"
	"io"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/limits"
)

const (
	unknownSize      = -1
	minBodyCapacity  = 32 << 10
	bodyGrowthFactor = 4
)

// readBody reads a request of size bytes, or of unknownSize. Beyond trustedSize, the buffer grows with the bytes
// received, not with the announced size. After a nil error, the caller must release cap(body) bytes of limiter.
func readBody(source io.Reader, size int64, trustedSize int, limiter *byteLimiter, allocate func(capacity int) []byte) (_ []byte, err error) {
	if size > limits.MaxMessageSize {
		return nil, newRequestSizeError(size)
	}
	initialCapacity, maxCapacity := trustedSize, int(size)
	if size == unknownSize {
		initialCapacity, maxCapacity = minBodyCapacity, limits.MaxMessageSize+1
	}
	var body []byte
	defer func() {
		if err != nil {
			limiter.release(cap(body))
		}
	}()
	for len(body) < maxCapacity {
		if len(body) == cap(body) {
			capacity := min(max(bodyGrowthFactor*cap(body), initialCapacity), maxCapacity)
			if err := limiter.acquire(capacity-cap(body), cap(body)); err != nil {
				return nil, err
			}
			body = append(allocate(capacity)[:0:capacity], body...)
		}
		byteCount, err := source.Read(body[len(body):cap(body)])
		body = body[:len(body)+byteCount]
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, convertBodyError(err, len(body))
		}
	}
	if len(body) > limits.MaxMessageSize {
		return nil, newRequestSizeError(int64(len(body)))
	}
	return body, nil
}

func allocateBody(capacity int) []byte { return slices.Grow([]byte(nil), capacity) }

func convertBodyError(err error, receivedSize int) *apiError {
	if converted, isAPIError := errors.AsType[*apiError](err); isAPIError {
		return converted
	}
	return newInvalidError("read request body after %d bytes: %v", receivedSize, err)
}
