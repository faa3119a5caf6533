package grpcapi

import (
	"context"
	"errors"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
)

// maxPortableStatusSize keeps a status, in base64 and with its message repeated, below the 8 KiB that the
// C++, Python and Java gRPC libraries accept in a trailer by default.
const maxPortableStatusSize = 5 << 10

// fitErrorToTrailer omits the row lists and position of an error that is too large for the caller's gRPC
// library, which would replace the retryable status with INTERNAL.
func fitErrorToTrailer(ctx context.Context, err error) error {
	failure, isAPIError := errors.AsType[*apierror.Error](err)
	if !isAPIError {
		return err
	}
	userAgent := strings.Join(metadata.ValueFromIncomingContext(ctx, "user-agent"), " ")
	if strings.Contains(userAgent, "grpc-go/") || strings.Contains(userAgent, "veclog") ||
		proto.Size(failure.GRPCStatus().Proto()) <= maxPortableStatusSize {
		return err
	}
	shortened := &apierror.Error{Code: failure.Code, Message: failure.Message, RetryDelay: failure.RetryDelay, WriteTicket: failure.WriteTicket}
	if failure.Code == codes.ResourceExhausted && (failure.Position != "" || len(failure.UnknownRows) > 0) {
		// RESOURCE_EXHAUSTED without row lists means that nothing was written.
		shortened.Code = codes.Unavailable
	}
	return shortened
}
