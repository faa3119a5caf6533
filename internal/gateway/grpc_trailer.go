package gateway

import (
	"context"
	"errors"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"
)

// maxPortableStatusSize keeps a status, in base64 and with its message repeated, below the 8 KiB that the
// C++, Python and Java gRPC libraries accept in a trailer by default.
const maxPortableStatusSize = 5 << 10

func limitTrailerSize(handler grpc.MethodHandler) grpc.MethodHandler {
	return func(server any, ctx context.Context, receive func(any) error, interceptor grpc.UnaryServerInterceptor) (any, error) {
		response, err := handler(server, ctx, receive, interceptor)
		return response, fitErrorToTrailer(ctx, err)
	}
}

// fitErrorToTrailer omits the row lists and position of an error that is too large for the caller's gRPC
// library, which would replace the retryable status with INTERNAL.
func fitErrorToTrailer(ctx context.Context, err error) error {
	failure, isAPIError := errors.AsType[*apiError](err)
	if !isAPIError {
		return err
	}
	userAgent := strings.Join(metadata.ValueFromIncomingContext(ctx, "user-agent"), " ")
	if strings.Contains(userAgent, "grpc-go/") || strings.Contains(userAgent, "veclog") ||
		proto.Size(failure.GRPCStatus().Proto()) <= maxPortableStatusSize {
		return err
	}
	shortened := &apiError{code: failure.code, message: failure.message, retryDelay: failure.retryDelay}
	if failure.code == codes.ResourceExhausted && (failure.position != "" || len(failure.unknownRows) > 0) {
		// RESOURCE_EXHAUSTED without row lists means that nothing was written.
		shortened.code = codes.Unavailable
	}
	return shortened
}
