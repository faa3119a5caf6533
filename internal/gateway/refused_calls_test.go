package gateway

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
)

func TestFacetLimitDoesNotDependOnTheNodeCount(t *testing.T) {
	// The fake nodes count keys as values, so each shard has the same 3 MB of equally frequent ones.
	rows := make([]record.Row, 6000)
	for index := range rows {
		rows[index].Key = fmt.Appendf(nil, "%0500d", index)
	}
	runHedgeTest(t, func(t *testing.T, fixture hedgeFixture) {
		countValues := func(placement string) error {
			startIndexedCluster(fixture, placement, nil)
			for shardIndex := range uint32(testShardCount) {
				fixture.logs[shard.ID{Collection: 1, Index: shardIndex}] = rows
			}
			_, err := fixture.service.serveCall(t.Context(), "Count", &veclogv1.CountRequest{Collection: "items", Facets: []string{"name"}})
			return err
		}
		require.NoError(t, countValues("a b"))
		err := countValues("a b c d e f g h")
		knownbug.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
	})
}

func TestSmallWriteOfLargeStoredRowsIsAccepted(t *testing.T) {
	const rowCount = 4200
	stored, err := attributes.EncodeMap(map[string]any{"text": strings.Repeat("x", 16_200)})
	require.NoError(t, err)
	var keys []string
	var rows []record.Row
	for index := 0; len(keys) < rowCount; index++ {
		if key := fmt.Sprint(index); shard.RouteKey(key, testShardCount) == 0 {
			keys, rows = append(keys, key), append(rows, record.Row{Key: []byte(key), Vector: make([]byte, 8), Attributes: stored})
		}
	}
	for method, writeKeys := range map[string]func(*testGateway, []string) error{
		"Delete": func(g *testGateway, keys []string) error {
			_, err := g.client.Delete(t.Context(), &veclogv1.DeleteRequest{Collection: "items", Keys: keys, Condition: `attributes.text != ""`})
			return err
		},
		"Update": func(g *testGateway, keys []string) error {
			request := &veclogv1.UpdateRequest{Collection: "items"}
			for _, key := range keys {
				request.Rows = append(request.Rows, &veclogv1.RowUpdate{Key: key, Remove: []string{"title"}})
			}
			_, err := g.client.Update(t.Context(), request)
			return err
		},
	} {
		t.Run(method, func(t *testing.T) {
			gateway := startGateway(t, defaultMaxInFlightBytes)
			gateway.logs[shard.ID{Collection: 1}] = slices.Clone(rows)
			// A real query node has this limit.
			gateway.setFaults(fakeFaults{interceptCall: func(_ context.Context, _ string, request any) error {
				if get, isGet := request.(*querypb.GetRequest); isGet && len(get.Keys)*len(stored) > limits.MaxMessageSize {
					return status.Error(codes.InvalidArgument, "rows exceed the response limit")
				}
				return nil
			}})
			err := writeKeys(gateway, keys)
			knownbug.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
			require.NoError(t, writeKeys(gateway, keys[:100]))
		})
	}
}

// deleteBesideExcessInserts sends inserts that wait for the log until one is refused, and returns the error of a larger delete.
func deleteBesideExcessInserts(t *testing.T, version *uint64) (err error) {
	synctest.Test(t, func(t *testing.T) {
		cluster, released := newFakeCluster(), make(chan struct{})
		api := newTestService(cluster, smallLimit)
		createTestCollection(t, api)
		cluster.cached.ChangedTombstoneRetentions = map[uint64]time.Duration{1: time.Hour}
		cluster.setFaults(fakeFaults{beforeAppend: func(string) { <-released }})
		var calls sync.WaitGroup
		var insertErr atomic.Pointer[error]
		for index := 0; insertErr.Load() == nil; index++ {
			insert := buildInsertRequest(500)
			for _, row := range insert.Rows {
				row.Key, row.Version = fmt.Sprint(index, row.Key), version
			}
			calls.Go(func() {
				if _, err := api.serveCall(t.Context(), "Insert", insert); err != nil {
					insertErr.Store(&err)
				}
			})
			synctest.Wait()
		}
		require.Equal(t, codes.ResourceExhausted, apierror.Convert(*insertErr.Load()).Code)
		deletion := &veclogv1.DeleteRequest{Collection: "items"}
		for index := range 2000 {
			deletion.Keys = append(deletion.Keys, fmt.Sprint("deleted-", index))
		}
		calls.Go(func() { _, err = api.serveCall(t.Context(), "Delete", deletion) })
		synctest.Wait()
		close(released)
		calls.Wait()
		time.Sleep(2 * probeTimeout) // Lets the last probes end.
	})
	return err
}

func TestExcessVersionedInsertsRefuseNoDelete(t *testing.T) {
	require.NoError(t, deleteBesideExcessInserts(t, nil))
	err := deleteBesideExcessInserts(t, new(uint64(1)))
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}

func TestReturnedNodeRelievesItsSaturatedMirror(t *testing.T) {
	runHedgeTest(t, func(t *testing.T, fixture hedgeFixture) {
		returnTime := time.Now().Add(2500 * time.Millisecond)
		var searchCount atomic.Int64
		startIndexedCluster(fixture, "ab", nil)
		fixture.setFaults(fakeFaults{
			interceptCall: func(ctx context.Context, nodeName string, _ any) error {
				if nodeName == "a" {
					return wait.Sleep(ctx, time.Until(returnTime))
				}
				return nil
			},
			finishSearch: func(ctx context.Context, nodeName string, _ *querypb.SearchRequest, response *querypb.SearchResponse) error {
				if nodeName == "a" {
					searchCount.Add(1)
					return wait.Sleep(ctx, time.Millisecond)
				}
				// The refusals of the search gate hold a saturated node at about this wait.
				response.QueueWaitNs = uint64(30 * time.Millisecond)
				return wait.Sleep(ctx, 40*time.Millisecond)
			},
		})
		countSearchesOfReturnedNode := func(duration time.Duration) int64 {
			searchCount.Store(0)
			offerSearches(t, []*testService{fixture.service}, 5*time.Millisecond, duration, 0)
			return searchCount.Load()
		}
		countSearchesOfReturnedNode(time.Until(returnTime) + time.Second)
		earlyCount := countSearchesOfReturnedNode(time.Second)
		knownbug.ExpectFailure(t, func(t require.TestingT) { require.Positive(t, earlyCount, "searches 1 to 2 s after the return") })
		require.Positive(t, countSearchesOfReturnedNode(5*time.Second))
	})
}

func TestClientThatReadsOnlyAfterItsBodyGetsTheRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, body := startOverloadedGateway(t), make([]byte, 16<<20)
		sendInsert := func() error {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://localhost/v1/collections/items/insert", bytes.NewReader(body))
			require.NoError(t, err)
			connection, err := gateway.httpClient.Transport.(*http.Transport).DialContext(t.Context(), "tcp", "localhost")
			require.NoError(t, err)
			defer connection.Close()
			if err := request.Write(connection); err != nil {
				return err
			}
			response, err := http.ReadResponse(bufio.NewReader(connection), request)
			require.NoError(t, err)
			require.Equal(t, http.StatusTooManyRequests, response.StatusCode)
			return response.Body.Close()
		}
		require.NoError(t, sendInsert())
		var inserts sync.WaitGroup
		errs := make([]error, 40)
		for index := range errs {
			inserts.Go(func() { errs[index] = sendInsert() })
		}
		inserts.Wait()
		knownbug.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, errors.Join(errs...)) })
	})
}
