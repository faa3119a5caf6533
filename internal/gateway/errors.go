package gateway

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
)

// defaultRetryDelay is suggested to clients for an overload that carries no delay of its own.
const defaultRetryDelay = 100 * time.Millisecond

// apiError is an error of the public API. The gRPC and HTTP servers both render it.
type apiError struct {
	code    codes.Code
	message string
	// httpStatus, if not zero, overrides the standard mapping of code.
	httpStatus int
	// retryDelay applies to codes.ResourceExhausted only.
	retryDelay time.Duration
	// The remaining fields describe a failed write.
	refusedRows, unknownRows []uint32
	position                 string
}

func newError(code codes.Code, format string, arguments ...any) *apiError {
	message := strings.ToValidUTF8(fmt.Sprintf(format, arguments...), "\uFFFD")
	return &apiError{code: code, message: message, retryDelay: defaultRetryDelay}
}

func newInvalidError(format string, arguments ...any) *apiError {
	return newError(codes.InvalidArgument, format, arguments...)
}

func newHTTPError(httpStatus int, format string, arguments ...any) *apiError {
	result := newInvalidError(format, arguments...)
	result.httpStatus = httpStatus
	return result
}

func newRequestSizeError(size int64) *apiError {
	return newHTTPError(http.StatusRequestEntityTooLarge, "request of at least %d bytes exceeds the limit of %d (64 MiB)", size, limits.MaxMessageSize)
}

func newCollectionNotFoundError(name string) *apiError {
	return newError(codes.NotFound, "collection %.80q does not exist", name)
}

// convertError classifies err. Whatever is not already an apiError is a retryable failure of another node.
func convertError(err error) *apiError {
	if converted, ok := errors.AsType[*apiError](err); ok {
		return converted
	}
	switch {
	case errors.Is(err, context.DeadlineExceeded) || status.Code(err) == codes.DeadlineExceeded:
		return newError(codes.DeadlineExceeded, "%v", err)
	case errors.Is(err, context.Canceled):
		return newError(codes.Canceled, "%v", err)
	default:
		return newError(codes.Unavailable, "%v", err)
	}
}

func (e *apiError) Error() string { return e.message }

func (e *apiError) isRetryable() bool {
	return e.code == codes.ResourceExhausted || e.code == codes.Unavailable || e.code == codes.DeadlineExceeded
}

func (e *apiError) buildDetail() *veclogv1.ErrorDetail {
	return &veclogv1.ErrorDetail{
		Message:     e.message,
		Retryable:   e.isRetryable(),
		RefusedRows: e.refusedRows,
		UnknownRows: e.unknownRows,
		Position:    e.position,
	}
}

// GRPCStatus is the hook through which grpc-go reads an error's status.
func (e *apiError) GRPCStatus() *status.Status {
	details := []protoadapt.MessageV1{e.buildDetail()}
	if e.code == codes.ResourceExhausted {
		details = append(details, &errdetails.RetryInfo{RetryDelay: durationpb.New(e.retryDelay)})
	}
	plain := status.New(e.code, e.message)
	if detailed, err := plain.WithDetails(details...); err == nil {
		return detailed
	}
	return plain
}
