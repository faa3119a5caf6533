package gateway

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
)

func TestRecallComparisonReadsSlowShardsInSeparateCalls(t *testing.T) {
	// Each of the two nodes reads four shards.
	for shardDuration, expectedCallCount := range map[time.Duration]int64{time.Millisecond: 4, 2 * time.Second: 6, time.Minute: 8} {
		t.Run(fmt.Sprint(shardDuration), func(t *testing.T) {
			runHedgeTest(t, func(t *testing.T, fixture hedgeFixture) {
				schema, query := fixture.latest.Collections[1], &querypb.SearchRequest{Vector: []float32{40, 0}, TopK: 30, IsBackground: true}
				listKeys := func(hits []*querypb.Hit) (keys []string) {
					for _, hit := range hits {
						keys = append(keys, hit.Key)
					}
					return keys
				}
				// Without an index, this is one exact read of all shards.
				expected, err := fixture.service.RecallSearcher.FindHits(t.Context(), schema, query)
				require.NoError(t, err)
				require.Len(t, expected.Hits, 30)

				var callCount atomic.Int64
				fixture.setFaults(fakeFaults{finishSearch: func(ctx context.Context, _ string, request *querypb.SearchRequest, _ *querypb.SearchResponse) error {
					callCount.Add(1)
					duration := time.Duration(len(request.Selection.Shards)) * shardDuration
					assert.True(t, slices.IsSorted(request.Selection.Shards))
					assert.LessOrEqual(t, duration, max(shardDuration, 5*time.Second), "the call keeps its views for this long")
					return wait.Sleep(ctx, duration)
				}})
				query.Exact = true
				for _, answer := range fixture.service.RecallSearcher.FindExactHits(t.Context(), schema, []*querypb.SearchRequest{query, query}) {
					require.NoError(t, answer.Err)
					require.Equal(t, listKeys(expected.Hits), listKeys(answer.Hits))
				}
				require.Equal(t, 2*expectedCallCount, callCount.Load())
			})
		})
	}
}

func TestRecallComparisonEndsIfASearchHangs(t *testing.T) {
	runHedgeTest(t, func(t *testing.T, fixture hedgeFixture) {
		fixture.setFaults(fakeFaults{finishSearch: func(ctx context.Context, _ string, _ *querypb.SearchRequest, _ *querypb.SearchResponse) error {
			return wait.Sleep(ctx, time.Hour)
		}})
		query := &querypb.SearchRequest{Vector: []float32{0, 0}, TopK: 1, Exact: true, IsBackground: true}
		answers := fixture.service.RecallSearcher.FindExactHits(t.Context(), fixture.latest.Collections[1], []*querypb.SearchRequest{query})
		require.ErrorContains(t, answers[0].Err, "no fresh replica answered in time")
	})
}
