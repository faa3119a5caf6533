package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/format/changecursor"
)

// These errors classify an *Error by its Code, for use with errors.Is. An *Error also matches
// context.Canceled and context.DeadlineExceeded.
var (
	ErrInvalidArgument = errors.New("invalid argument")
	ErrNotFound        = errors.New("not found")
	ErrConflict        = errors.New("conflict")
	ErrOverloaded      = errors.New("overloaded")
	ErrUnavailable     = errors.New("unavailable")
	ErrAccessDenied    = errors.New("access denied")
	// ErrCursorExpired means that a cursor of Changes may have missed a delete, or belongs to another collection.
	ErrCursorExpired = errors.New("cursor expired")
	// ErrCursorHistoryChanged is the ErrCursorExpired of a collection that has lost writes which the cursor has passed, as after a return
	// of its cluster to old disks. The consumer may then have the only copy of those writes.
	ErrCursorHistoryChanged = fmt.Errorf("%w: the collection has returned to an earlier state", ErrCursorExpired)
)

var errorsByCode = map[codes.Code]error{
	codes.InvalidArgument:   ErrInvalidArgument,
	codes.NotFound:          ErrNotFound,
	codes.AlreadyExists:     ErrConflict,
	codes.ResourceExhausted: ErrOverloaded,
	codes.Unavailable:       ErrUnavailable,
	codes.Unauthenticated:   ErrAccessDenied,
	codes.PermissionDenied:  ErrAccessDenied,
	codes.OutOfRange:        ErrCursorExpired,
	codes.Canceled:          context.Canceled,
	codes.DeadlineExceeded:  context.DeadlineExceeded,
}

// Error is the error of every failed call. Code and Message describe the last attempt; the other
// fields describe all attempts together.
type Error struct {
	Code    codes.Code
	Message string
	// Retryable reports whether the same call can succeed later.
	Retryable bool
	// RetryDelay is the delay that the server asked for, or zero.
	RetryDelay time.Duration
	// RefusedRows holds the indexes of the rows of a write that no attempt wrote.
	RefusedRows []int
	// UnknownRows holds the indexes of the rows of a write that may commit, even later.
	UnknownRows []int
	// Position is the token of the other rows of a write, which are durable. It is empty if there are none.
	Position string

	// newTicket replaces the write ticket that the gateway has rejected.
	newTicket []byte
	// isFenceMissing means that the attempt has made every row durable.
	isFenceMissing bool
	// reason is that of the google.rpc.ErrorInfo, or empty.
	reason string
}

func (e *Error) Error() string {
	if len(e.UnknownRows) == 0 && (e.Position == "" || len(e.RefusedRows) == 0) {
		return e.Message
	}
	return fmt.Sprintf("%s (refused rows: %d, rows with unknown outcome: %d)", e.Message, len(e.RefusedRows), len(e.UnknownRows))
}

// Unwrap returns the error that classifies Code, if there is one.
func (e *Error) Unwrap() error {
	if e.reason == changecursor.OtherHistoryReason {
		return ErrCursorHistoryChanged
	}
	return errorsByCode[e.Code]
}

// GRPCStatus lets status.Code read Code.
func (e *Error) GRPCStatus() *status.Status { return status.New(e.Code, e.Message) }

// convertError converts the error of one attempt.
func convertError(err error) *Error {
	errorStatus := status.Convert(err)
	result := &Error{Code: errorStatus.Code(), Message: errorStatus.Message()}
	details := errorStatus.Details()
	if result.Code == codes.ResourceExhausted && len(details) == 0 {
		// An overloaded gateway always adds details. gRPC itself reports an oversized message this way, and also some
		// resets of a stream whose request may have arrived.
		if result.Code = codes.Unavailable; strings.Contains(result.Message, "larger than max") {
			result.Code = codes.InvalidArgument
		}
	}
	result.Retryable = result.Code == codes.Unavailable || result.Code == codes.DeadlineExceeded
	for _, detail := range details {
		switch detail := detail.(type) {
		case *veclogv1.ErrorDetail:
			result.newTicket = detail.WriteTicket.GetValue()
			result.Retryable = detail.Retryable || len(result.newTicket) > 0
			result.RefusedRows = convertIndexes(detail.RefusedRows)
			result.UnknownRows = convertIndexes(detail.UnknownRows)
			result.Position, result.isFenceMissing = detail.Position, detail.IsFenceMissing
		case *errdetails.ErrorInfo:
			result.reason = detail.Reason
		case *errdetails.RetryInfo:
			result.RetryDelay = detail.RetryDelay.AsDuration()
		}
	}
	return result
}

func convertIndexes(indexes []uint32) []int {
	result := slices.Grow([]int(nil), len(indexes))
	for _, index := range indexes {
		result = append(result, int(index))
	}
	return result
}

func newInvalidArgumentError(format string, arguments ...any) *Error {
	return &Error{Code: codes.InvalidArgument, Message: fmt.Sprintf(format, arguments...)}
}
