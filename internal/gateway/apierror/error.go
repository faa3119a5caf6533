// Package apierror defines the errors of the public API. Their codes are those of gRPC, which the HTTP adapter maps to its own.
package apierror

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/protoadapt"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/base/panics"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
)

// defaultRetryDelay is suggested to clients for an overload that carries no delay of its own.
const defaultRetryDelay = 100 * time.Millisecond

// Error is an error of the public API. The gRPC and HTTP servers both render it.
type Error struct {
	Code    codes.Code
	Message string
	// HTTPStatus, if not zero, overrides the standard mapping of Code.
	HTTPStatus int
	// Reason, unless it is empty, is sent to gRPC clients in a google.rpc.ErrorInfo.
	Reason string
	// RetryDelay applies to codes.ResourceExhausted only.
	RetryDelay time.Duration
	// The remaining fields describe a failed write. Position also describes the view in which a search did not find its key.
	RefusedRows, UnknownRows []uint32
	Position                 string
	WriteTicket              *veclogv1.WriteTicket
	IsFenceMissing           bool
	// IsWriteFenced means that a write fence has definitely refused every row that is not acknowledged. It is not sent.
	IsWriteFenced bool
	// IsQueryNodeFull means that concurrent reads have reached a limit on every replica of a shard. It is not sent.
	IsQueryNodeFull bool
}

// New returns an error with a formatted message.
func New(code codes.Code, format string, arguments ...any) *Error {
	message := strings.ToValidUTF8(fmt.Sprintf(format, arguments...), "\uFFFD")
	return &Error{Code: code, Message: message, RetryDelay: defaultRetryDelay}
}

// ConvertLogCode returns the public code for the failure of a write to the log.
func ConvertLogCode(code logpb.Code) codes.Code {
	switch code {
	case logpb.Code_CODE_DROPPED:
		return codes.NotFound
	case logpb.Code_CODE_PAYLOAD_MISMATCH, logpb.Code_CODE_EXPIRED:
		// Other shards may have written their rows, which InvalidArgument would deny.
		return codes.FailedPrecondition
	case logpb.Code_CODE_OVERLOADED:
		return codes.ResourceExhausted
	default:
		return codes.Unavailable
	}
}

// NewInvalid returns an INVALID_ARGUMENT error.
func NewInvalid(format string, arguments ...any) *Error {
	return New(codes.InvalidArgument, format, arguments...)
}

// NewHTTP returns an INVALID_ARGUMENT error that HTTP reports as httpStatus.
func NewHTTP(httpStatus int, format string, arguments ...any) *Error {
	result := NewInvalid(format, arguments...)
	result.HTTPStatus = httpStatus
	return result
}

func NewRequestTooLarge(size int64) *Error {
	return NewHTTP(http.StatusRequestEntityTooLarge, "request of at least %d bytes exceeds the limit of %d (64 MiB)", size, limits.MaxMessageSize)
}

func NewCollectionNotFound(name string) *Error {
	return New(codes.NotFound, "collection %.80q does not exist", name)
}

// Convert classifies err. Whatever is neither an Error nor a contained panic is a retryable failure of another node.
func Convert(err error) *Error {
	if converted, ok := errors.AsType[*Error](err); ok {
		return converted
	}
	switch {
	case errors.Is(err, context.DeadlineExceeded) || status.Code(err) == codes.DeadlineExceeded:
		return New(codes.DeadlineExceeded, "%v", err)
	case status.Code(err) == panics.Code:
		return New(codes.Internal, "%s", status.Convert(err).Message())
	case errors.Is(err, context.Canceled):
		return New(codes.Canceled, "%v", err)
	default:
		return New(codes.Unavailable, "%v", err)
	}
}

func (e *Error) Error() string { return e.Message }

// IsRetryable reports whether the same request may succeed later.
func (e *Error) IsRetryable() bool {
	return e.Code == codes.ResourceExhausted || e.Code == codes.Unavailable || e.Code == codes.DeadlineExceeded
}

// BuildDetail returns the error as the API sends it.
func (e *Error) BuildDetail() *veclogv1.ErrorDetail {
	return &veclogv1.ErrorDetail{
		Message:        e.Message,
		Retryable:      e.IsRetryable(),
		RefusedRows:    e.RefusedRows,
		UnknownRows:    e.UnknownRows,
		Position:       e.Position,
		WriteTicket:    e.WriteTicket,
		IsFenceMissing: e.IsFenceMissing,
	}
}

// GRPCStatus is the hook through which grpc-go reads an error's status.
func (e *Error) GRPCStatus() *status.Status {
	details := []protoadapt.MessageV1{e.BuildDetail()}
	if e.Code == codes.ResourceExhausted {
		details = append(details, &errdetails.RetryInfo{RetryDelay: durationpb.New(e.RetryDelay)})
	}
	if e.Reason != "" {
		details = append(details, &errdetails.ErrorInfo{Reason: e.Reason})
	}
	plain := status.New(e.Code, e.Message)
	if detailed, err := plain.WithDetails(details...); err == nil {
		return detailed
	}
	return plain
}

// RefuseAllRows lists all rowCount rows as refused in a retryable error that occurred before any append.
func RefuseAllRows(err error, rowCount int) *Error {
	result := Convert(err)
	if result.IsRetryable() {
		result.RefusedRows = make([]uint32, rowCount)
		for index := range result.RefusedRows {
			result.RefusedRows[index] = uint32(index)
		}
	}
	return result
}

func NewCollectionIDNotFound(name string, id uint64) *Error {
	return New(codes.NotFound, "collection %.80q with ID %s does not exist", name, shard.FormatCollectionID(id))
}

// NewCollectionReplaced is retryable, because name may belong to a successor, even since before the call.
func NewCollectionReplaced(name string) *Error {
	return New(codes.Unavailable, "collection %q was dropped or replaced; a retry resolves the name again", name)
}
