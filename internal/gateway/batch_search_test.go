package gateway

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
)

func TestBatchIsRefusedOnlyIfASingleSearchIs(t *testing.T) {
	const searchCount = 200
	for name, test := range map[string]struct {
		// A query node refuses the searches beyond capacity.
		capacity     int64
		expectedCode codes.Code
	}{
		"ten searches fit": {10, codes.OK},
		"one search fits":  {1, codes.OK},
		"no search fits":   {0, codes.ResourceExhausted},
	} {
		t.Run(name, func(t *testing.T) {
			runHedgeTest(t, func(t *testing.T, fixture hedgeFixture) {
				var runningCount, refusalCount atomic.Int64
				var answerCounts [searchCount]atomic.Int64
				startIndexedCluster(fixture, "a", func(ctx context.Context, _ string, request *querypb.SearchRequest, _ *querypb.SearchResponse) error {
					defer runningCount.Add(-1)
					if runningCount.Add(1) > test.capacity {
						refusalCount.Add(1)
						return status.Error(codes.ResourceExhausted, "the read budget is exhausted")
					}
					answerCounts[int(getFirstComponent(request))].Add(1)
					return wait.Sleep(ctx, time.Millisecond)
				})
				batch := &veclogv1.BatchSearchRequest{Collection: "items"}
				for index := range searchCount {
					batch.Searches = append(batch.Searches, &veclogv1.SearchRequest{Vector: []float32{float32(index), 0}})
				}
				_, err := fixture.service.serveCall(t.Context(), "BatchSearch", batch)
				require.Equal(t, test.expectedCode, status.Code(err), err)
				require.Positive(t, refusalCount.Load())
				require.LessOrEqual(t, refusalCount.Load(), int64(64+16+4+1), "each worker of each round is refused at most once")
				for index := range searchCount {
					require.Equal(t, min(test.capacity, 1), answerCounts[index].Load(), "search %d", index)
				}
			})
		})
	}
}
