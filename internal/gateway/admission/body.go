package admission

import (
	"errors"
	"io"
	"slices"
	"time"

	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/transfer"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
)

const (
	// MaxHeaderSize limits the headers of a request.
	MaxHeaderSize = 64 << 10
	// A body of at most SmallBodySize takes about as much memory as its connection or stream, and is reserved only once
	// it is decoded. Its refusal can then list its rows.
	SmallBodySize    = 32 << 10
	bodyGrowthFactor = 4
)

// ReadBody reads a request of size bytes, or of transfer.UnknownSize. Beyond trustedSize, the buffer and reservation
// grow with the bytes received, not with the announced size.
func ReadBody(source io.Reader, size int64, trustedSize int, reservation *Reservation, allocate func(capacity int) []byte) ([]byte, error) {
	if size > limits.MaxMessageSize {
		return nil, apierror.NewRequestTooLarge(size)
	}
	initialCapacity, maxCapacity := trustedSize, int(size)
	if size == transfer.UnknownSize {
		initialCapacity, maxCapacity = SmallBodySize, limits.MaxMessageSize+1
	}
	var body []byte
	for len(body) < maxCapacity {
		if len(body) == cap(body) {
			capacity := min(max(bodyGrowthFactor*cap(body), initialCapacity), maxCapacity)
			if capacity > SmallBodySize {
				if err := reservation.GrowTo(RequestOverheadBytes + capacity); err != nil {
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
			return nil, ConvertBodyError(err, len(body))
		}
	}
	if len(body) > limits.MaxMessageSize {
		return nil, apierror.NewRequestTooLarge(int64(len(body)))
	}
	reservation.Credit.markReceived(time.Now())
	return body, nil
}

func AllocateBody(capacity int) []byte { return slices.Grow([]byte(nil), capacity) }

func ConvertBodyError(err error, receivedSize int) *apierror.Error {
	if failure, isStatus := status.FromError(err); isStatus {
		return apierror.New(failure.Code(), "%s", failure.Message())
	}
	return apierror.NewInvalid("read request body after %d bytes: %v", receivedSize, err)
}
