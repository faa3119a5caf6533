package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/gateway/fanout"
	"github.com/gunnarsen-visual/veclog/internal/gateway/service"
)

const testTraceparent = "00-0123456789abcdef0123456789abcdef-0123456789abcdef-01"

// slowCall is a line of the slow-call log.
type slowCall struct {
	Method, Collection, Code, Traceparent, Profile string
	Duration                                       time.Duration
	SuppressedCount                                int `json:"suppressed_count"`
}

func (c slowCall) decodeProfile(t *testing.T) (profile []*veclogv1.QueryNodeProfile) {
	require.NoError(t, json.Unmarshal([]byte(c.Profile), &profile))
	return profile
}

// startSlowCallLog gives fixture a service that logs its calls of over a second to the result.
func startSlowCallLog(fixture hedgeFixture) *bytes.Buffer {
	output, cluster := &bytes.Buffer{}, fixture.service.Cluster
	cluster.Logger = slog.New(slog.NewJSONHandler(output, &slog.HandlerOptions{Level: slog.LevelWarn}))
	fixture.service.Service = service.New(cluster, fanout.NewReader(cluster, nil, time.Time{}), promauto.With(nil), defaultMaxInFlightBytes)
	fixture.service.EnableSlowCallLog(time.Second)
	return output
}

func takeSlowCalls(t *testing.T, output *bytes.Buffer) (calls []slowCall) {
	for decoder := json.NewDecoder(output); decoder.More(); {
		calls = append(calls, slowCall{})
		require.NoError(t, decoder.Decode(&calls[len(calls)-1]))
	}
	return calls
}

func TestSlowSearchIsLoggedWithAProfileThatItDidNotAskFor(t *testing.T) {
	runHedgeTest(t, func(t *testing.T, fixture hedgeFixture) {
		startIndexedCluster(fixture, "a b", answerWithCost)
		output, ctx := startSlowCallLog(fixture), metadata.NewIncomingContext(t.Context(), metadata.Pairs("traceparent", testTraceparent))
		require.NoError(t, sendSearch(ctx, fixture.service, 1000))
		require.Empty(t, output.String())

		require.NoError(t, sendSearch(ctx, fixture.service, 1001))
		_, err := fixture.service.serveCall(t.Context(), "BatchSearch", &veclogv1.BatchSearchRequest{Collection: "items", Searches: []*veclogv1.SearchRequest{
			{Vector: []float32{5, 0}}, {Vector: []float32{2000, 0}, Profile: true}, {Vector: []float32{1500, 0}},
		}})
		require.NoError(t, err)
		calls := takeSlowCalls(t, output)
		require.Len(t, calls, 2)
		require.Equal(t, slowCall{"Search", "items", "OK", testTraceparent, calls[0].Profile, 1001 * time.Millisecond, 0}, calls[0])
		require.EqualExportedValues(t, buildExpectedProfile(1001), calls[0].decodeProfile(t))
		require.Equal(t, "BatchSearch", calls[1].Method)
		require.EqualExportedValues(t, buildExpectedProfile(2000), calls[1].decodeProfile(t), "a batch has the profile of its slowest search")
	})
}

func TestLogOfAFailedSearchNamesItsNodesButNoneOfItsValues(t *testing.T) {
	runHedgeTest(t, func(t *testing.T, fixture hedgeFixture) {
		startIndexedCluster(fixture, "a b", func(ctx context.Context, nodeName string, request *querypb.SearchRequest, _ *querypb.SearchResponse) error {
			if nodeName == "a" {
				return wait.Sleep(ctx, time.Hour)
			}
			return status.Errorf(codes.Unavailable, "cannot evaluate %s", request.Filter)
		})
		output, ctx := startSlowCallLog(fixture), metadata.NewIncomingContext(t.Context(), metadata.Pairs("traceparent", "secret"))
		_, err := fixture.service.serveCall(ctx, "Search", &veclogv1.SearchRequest{Collection: "items", Vector: []float32{7654321, 0}, Filter: `attributes.owner == "secret"`})
		require.ErrorContains(t, err, "secret")
		require.NotRegexp(t, `secret|7\.?654321`, output.String())
		require.Contains(t, output.String(), `"has_filter":true`)

		calls := takeSlowCalls(t, output)
		require.Equal(t, "DeadlineExceeded", calls[0].Code)
		profile := calls[0].decodeProfile(t)
		require.EqualExportedValues(t, &veclogv1.QueryNodeProfile{Node: "a", ShardCount: testShardCount / 2, Outcome: "unanswered", DurationMs: 10_000}, profile[0])
		require.Len(t, profile, 2, "the profile has only the last of hundreds of retries")
	})
}

func TestEachMethodLogsSlowCallsAtALimitedRate(t *testing.T) {
	runHedgeTest(t, func(t *testing.T, fixture hedgeFixture) {
		output := startSlowCallLog(fixture)
		fixture.setFaults(fakeFaults{stallsFirstShard: true, finishSearch: answerWithCost})
		var calls sync.WaitGroup
		for range 50 {
			calls.Go(func() { assert.NoError(t, sendSearch(t.Context(), fixture.service, 1900)) })
		}
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err := fixture.service.serveCall(ctx, "Insert", buildInsertRequest(100))
		require.NoError(t, err)
		calls.Wait()
		require.Equal(t, 10, strings.Count(output.String(), `"method":"Search"`))
		require.Equal(t, 1, strings.Count(output.String(), `"method":"Insert"`))

		require.NoError(t, sendSearch(t.Context(), fixture.service, 1900))
		// The 50 searches end together, so one of their own lines can already report a suppressed one.
		lines, suppressedCount := takeSlowCalls(t, output), 0
		for _, line := range lines {
			suppressedCount += line.SuppressedCount
		}
		require.Len(t, lines, 12)
		require.Equal(t, 40, suppressedCount)
	})
}
