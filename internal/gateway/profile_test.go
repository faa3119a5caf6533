package gateway

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
)

// answerWithCost is a searchHook for which each call takes as many milliseconds as the query's first component.
// Node b reports no cost, like one of feature version 4.
func answerWithCost(ctx context.Context, nodeName string, request *querypb.SearchRequest, response *querypb.SearchResponse) error {
	if nodeName != "b" {
		response.Cost = &querypb.SearchCost{Method: querypb.SearchMethod_SEARCH_METHOD_LISTS, QueueNs: 2e6, CpuNs: 1.5e6, ListCount: 3, EntryCount: 400, VectorCount: 50}
	}
	return wait.Sleep(ctx, time.Duration(getFirstComponent(request))*time.Millisecond)
}

func buildExpectedProfile(durationMs float64) []*veclogv1.QueryNodeProfile {
	return []*veclogv1.QueryNodeProfile{
		{Node: "a", ShardCount: testShardCount / 2, Outcome: "answered", DurationMs: durationMs, Method: "lists", QueueMs: 2, CpuMs: 1.5, ListCount: 3, EntryCount: 400, VectorCount: 50},
		{Node: "b", ShardCount: testShardCount / 2, Outcome: "answered", DurationMs: durationMs},
	}
}

func TestProfileHasEachCallToAQueryNode(t *testing.T) {
	runHedgeTest(t, func(t *testing.T, fixture hedgeFixture) {
		startIndexedCluster(fixture, "a b", answerWithCost)
		request := &veclogv1.SearchRequest{Collection: "items", Vector: []float32{7, 0}}
		require.Empty(t, fixture.searchRows(request).Profile)
		request.Profile = true
		require.EqualExportedValues(t, buildExpectedProfile(7), fixture.searchRows(request).Profile)
	})
}

func TestProfileShowsWhyAnotherReplicaAnswered(t *testing.T) {
	for expectedOutcome, impairCall := range map[string]func(context.Context, *querypb.SearchResponse) error{
		"failed":     func(context.Context, *querypb.SearchResponse) error { return errors.New("connection refused") },
		"unanswered": func(ctx context.Context, _ *querypb.SearchResponse) error { return wait.Sleep(ctx, time.Hour) },
		"lagging": func(_ context.Context, response *querypb.SearchResponse) error {
			response.Coverage = &querypb.Coverage{}
			return nil
		},
		"lacks_lists": func(_ context.Context, response *querypb.SearchResponse) error {
			response.Coverage = &querypb.Coverage{LacksLists: true}
			return nil
		},
	} {
		runHedgeTest(t, func(t *testing.T, fixture hedgeFixture) {
			isFirstCall := make(chan bool, 1)
			isFirstCall <- true
			close(isFirstCall)
			startIndexedCluster(fixture, "ab", func(ctx context.Context, _ string, _ *querypb.SearchRequest, response *querypb.SearchResponse) error {
				if <-isFirstCall {
					return impairCall(ctx, response)
				}
				return nil
			})
			profile := fixture.searchRows(&veclogv1.SearchRequest{Collection: "items", Vector: []float32{0, 0}, Profile: true}).Profile
			require.Len(t, profile, 2)
			require.Equal(t, []string{expectedOutcome, "answered"}, []string{profile[0].Outcome, profile[1].Outcome})
			require.NotEqual(t, profile[0].Node, profile[1].Node)
			require.Equal(t, profile[0].DurationMs, profile[1].StartMs)
		})
	}
}
