package grpcapi

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"

	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
)

func TestLargeErrorFitsTheTrailerLimitOfTheCaller(t *testing.T) {
	for _, testCase := range []struct {
		userAgent, position        string
		rowCount, expectedRowCount int
		expectedCode               codes.Code
	}{
		{"grpc-python/1.70", "", 2000, 2000, codes.ResourceExhausted},
		{"grpc-python/1.70", "", 10_000, 0, codes.ResourceExhausted},
		{"grpc-java-netty/1.70", "token", 9000, 0, codes.Unavailable},
		{"veclog-python grpc-python/1.70", "", 10_000, 10_000, codes.ResourceExhausted},
		{"grpc-go/1.70", "token", 9000, 9000, codes.ResourceExhausted},
	} {
		failure := apierror.RefuseAllRows(apierror.New(codes.ResourceExhausted, "overloaded"), testCase.rowCount)
		failure.Position = testCase.position
		ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs("user-agent", testCase.userAgent))
		actual := apierror.Convert(fitErrorToTrailer(ctx, failure))
		require.Equal(t, testCase.expectedCode, actual.Code)
		require.Len(t, actual.RefusedRows, testCase.expectedRowCount, testCase.userAgent)
	}
}
