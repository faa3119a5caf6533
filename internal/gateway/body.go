package gateway

import (
	"errors"
	"io"
	"slices"

	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/transfer"
)

const (
	// A body of at most smallBodySize takes about as much memory as its connection or stream, and is reserved only once
	// it is decoded. Its refusal can then list its rows.
	smallBodySize    = 32 << 10
	bodyGrowthFactor = 4
)

// readBody reads a request of size bytes, or of transfer.UnknownSize. Beyond trustedSize, the buffer and reservation
// grow with the bytes received, not with the announced size.
func readBody(source io.Reader, size int64, trustedSize int, reservation *reservation, allocate func(capacity int) []byte) ([]byte, error) {
	if size > limits.MaxMessageSize {
		return nil, newRequestSizeError(size)
	}
	initialCapacity, maxCapacity := trustedSize, int(size)
	if size == transfer.UnknownSize {
		initialCapacity, maxCapacity = smallBodySize, limits.MaxMessageSize+1
	}
	var body []byte
	for len(body) < maxCapacity {
		if len(body) == cap(body) {
			capacity := min(max(bodyGrowthFactor*cap(body), initialCapacity), maxCapacity)
			if capacity > smallBodySize {
				if err := reservation.growTo(requestOverheadBytes + capacity); err != nil {
					return nil, err
				}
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
	if failure, isStatus := status.FromError(err); isStatus {
		return newError(failure.Code(), "%s", failure.Message())
	}
	return newInvalidError("read request body after %d bytes: %v", receivedSize, err)
}
