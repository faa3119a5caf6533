package gateway

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/panics"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
)

func TestPanicOfAReadIsNotRepeatedOnAnotherReplica(t *testing.T) {
	for name, fail := range map[string]func() error{
		"on the query node": func() error { return status.Error(panics.Code, "bug") },
		"in the call":       func() error { panic("bug") },
	} {
		t.Run(name, func(t *testing.T) {
			runHedgeTest(t, func(t *testing.T, fixture hedgeFixture) {
				var callCount atomic.Int64
				var isFailing atomic.Bool
				startIndexedCluster(fixture, "ab", func(_ context.Context, _ string, _ *querypb.SearchRequest, _ *querypb.SearchResponse) error {
					if callCount.Add(1); isFailing.Load() {
						return fail()
					}
					return nil
				})
				isFailing.Store(true)
				_, batchErr := fixture.service.serveCall(t.Context(), "BatchSearch", &veclogv1.BatchSearchRequest{
					Collection: "items", Searches: []*veclogv1.SearchRequest{{Vector: []float32{0, 0}}},
				})
				for _, err := range []error{batchErr, sendSearch(t.Context(), fixture.service, 0)} {
					require.Equal(t, codes.Internal, apierror.Convert(err).Code, err)
					require.False(t, apierror.Convert(err).IsRetryable())
				}
				require.EqualValues(t, 2, callCount.Load())

				isFailing.Store(false)
				require.NoError(t, sendSearch(t.Context(), fixture.service, 0))
			})
		})
	}
}
