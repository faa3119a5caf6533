package gateway

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"maps"
	"math"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/clock"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/base/panics"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/flushpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/transfer"
	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
	"github.com/gunnarsen-visual/veclog/internal/gateway/fanout"
	"github.com/gunnarsen-visual/veclog/internal/gateway/service"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

const testShardCount = 8

// fakeCluster stands in for the meta, log, query and flush nodes around one real gateway.
type fakeCluster struct {
	// A call of any method that the fake lacks panics.
	backend.Catalog
	backend.Store

	streamedWriteCount atomic.Int64

	mutex sync.Mutex
	// cached becomes latest only in Sync, like a watch that lags.
	cached, latest *metastore.CatalogState
	lastID         uint64
	logs           map[shard.ID][]record.Row
	headers        []record.WriteHeader
	checkpoints    map[uint32]manifest.Manifest
	faults         fakeFaults
}

type fakeFaults struct {
	beforeStreamedAppend func(firstKey string)
	// beforeAppend runs before every append, streamed or not.
	beforeAppend func(firstKey string)
	metaError    error
	// listMatches returns the keys that a scan finds in a shard. Without it, no row matches.
	listMatches func(shardIndex uint32) []*querypb.Row
	// stallsFirstShard makes an append to shard 0 wait until its context ends.
	stallsFirstShard bool
	// isProbeStale decides the answer to a conditional write that only looks for an earlier attempt. Otherwise there is one.
	isProbeStale func(shardIndex uint32) bool
	appendErrors map[uint32]*logclient.AppendError
	// interceptCall runs before every call to a node, which fails if it returns an error.
	interceptCall func(ctx context.Context, nodeName string, request any) error
	isStale       func(nodeName string, shardIndex uint32) bool
	// finishSearch runs after every search of a query node, and may change its response.
	finishSearch func(ctx context.Context, nodeName string, request *querypb.SearchRequest, response *querypb.SearchResponse) error
}

func (c *fakeCluster) setFaults(faults fakeFaults) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.faults = faults
}

func (c *fakeCluster) getHeaders() []record.WriteHeader {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.headers)
}

func (c *fakeCluster) GetState() *metastore.CatalogState {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.cached
}

func (c *fakeCluster) Sync(context.Context) (*metastore.CatalogState, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.faults.metaError == nil {
		c.cached = c.latest
	}
	return c.cached, c.faults.metaError
}

func (c *fakeCluster) updateCatalog(update func(*metastore.CatalogState)) {
	next := *c.latest
	next.Collections, next.CollectionsByName = maps.Clone(next.Collections), maps.Clone(next.CollectionsByName)
	next.Placements, next.Dropped = maps.Clone(next.Placements), maps.Clone(next.Dropped)
	update(&next)
	c.latest = &next
}

// CreateCollection acts as another gateway if admission is nil, so the cached catalog does not show the result.
func (c *fakeCluster) CreateCollection(_ context.Context, schema *metapb.Collection, admission metastore.Admission) (*metapb.Collection, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.latest.CollectionsByName[schema.Name] != nil {
		return nil, metastore.ErrConflict
	}
	if admission != nil {
		if err := admission(c.latest, schema); err != nil {
			return nil, err
		}
		defer func() { c.cached = c.latest }()
	}
	c.lastID++
	schema.Id = c.lastID
	shardPlacement := &metapb.ShardPlacement{FlushNode: "flush-0", QueryNodes: []string{"query-0", "query-1"}}
	c.updateCatalog(func(next *metastore.CatalogState) {
		next.Collections[schema.Id], next.CollectionsByName[schema.Name] = schema, schema
		next.Placements[schema.Id] = &metapb.Placement{Shards: slices.Repeat([]*metapb.ShardPlacement{shardPlacement}, int(schema.ShardCount))}
	})
	return schema, nil
}

func (c *fakeCluster) DropCollection(_ context.Context, name string, expectedID uint64) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	schema := c.latest.CollectionsByName[name]
	if schema == nil || expectedID != metastore.AnyCollectionID && schema.Id != expectedID {
		return metastore.ErrNotFound
	}
	c.updateCatalog(func(next *metastore.CatalogState) {
		delete(next.Collections, schema.Id)
		delete(next.CollectionsByName, name)
		next.Dropped[schema.Id] = true
	})
	return nil
}

func (c *fakeCluster) SoftDeleteCollection(ctx context.Context, request metastore.DropRequest, _ time.Duration) (*metapb.Collection, error) {
	dropErr := c.DropCollection(ctx, request.Name, request.ExpectedID)
	_, err := c.Sync(ctx)
	return nil, cmp.Or(dropErr, err)
}

func (c *fakeCluster) ListManifests(context.Context, uint64) (map[uint32]manifest.Manifest, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return maps.Clone(c.checkpoints), c.faults.metaError
}

func (c *fakeCluster) Append(ctx context.Context, schema *metapb.Collection, writes []logclient.Write) []logclient.AppendResult {
	c.mutex.Lock()
	beforeAppend, isStalled := c.faults.beforeAppend, c.faults.stallsFirstShard && len(writes) > 0 && writes[0].Shard == 0
	c.mutex.Unlock()
	if len(writes) == 0 {
		return nil
	} else if isStalled {
		<-ctx.Done()
	}
	if beforeAppend != nil {
		beforeAppend(string(writes[0].Rows[0].Key))
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.headers = append(c.headers, writes[0].WriteHeader)
	results := make([]logclient.AppendResult, len(writes))
	for index, write := range writes {
		if results[index].Err = c.faults.appendErrors[write.Shard]; results[index].Err == nil {
			id := shard.ID{Collection: schema.Id, Index: write.Shard}
			c.logs[id] = append(c.logs[id], write.Rows...)
			results[index].Position = uint64(len(c.logs[id]))
			if c.faults.isProbeStale != nil && write.Condition != nil && write.Condition.ReadPosition == math.MaxUint64 {
				results[index].Condition = &logpb.ConditionResult{IsStale: c.faults.isProbeStale(write.Shard)}
			} else if write.Condition != nil && len(write.Condition.SkippedRows) > 0 {
				results[index].Condition = &logpb.ConditionResult{SkippedRows: write.Condition.SkippedRows}
			}
		}
	}
	return results
}

func (c *fakeCluster) StartAppend(schema *metapb.Collection, writes []logclient.Write, onDone func([]logclient.AppendResult)) func(error) {
	c.streamedWriteCount.Add(1)
	c.mutex.Lock()
	beforeAppend := c.faults.beforeStreamedAppend
	c.mutex.Unlock()
	var once sync.Once
	go func() {
		if beforeAppend != nil {
			beforeAppend(string(writes[0].Rows[0].Key))
		}
		once.Do(func() { onDone(c.Append(context.Background(), schema, writes)) })
	}()
	return func(error) {
		unknown := logclient.AppendResult{Err: &logclient.AppendError{Code: logpb.Code_CODE_UNKNOWN_OUTCOME, MayCommit: true}}
		once.Do(func() { onDone(slices.Repeat([]logclient.AppendResult{unknown}, len(writes))) })
	}
}

func (c *fakeCluster) ReadHeads(_ context.Context, schema *metapb.Collection, request logclient.HeadsRequest) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, shardIndex := range request.Shards {
		request.OnHead(shardIndex, uint64(len(c.logs[shard.ID{Collection: schema.Id, Index: shardIndex}])))
	}
	return nil
}

func (*fakeCluster) GetLeader(*metapb.Collection, uint32) string { return "log-0" }

// readSelection returns the live rows of the selected shards that nodeName can serve.
func (c *fakeCluster) readSelection(nodeName string, selection *querypb.Selection) (*querypb.Coverage, map[string]record.Row) {
	coverage, rows := &querypb.Coverage{}, map[string]record.Row{}
	for index, shardIndex := range selection.Shards {
		log := c.logs[shard.ID{Collection: selection.CollectionId, Index: shardIndex}]
		if uint64(len(log)) < selection.MinimumPositions[index] || c.faults.isStale != nil && c.faults.isStale(nodeName, shardIndex) {
			continue
		}
		coverage.Shards, coverage.AppliedPositions = append(coverage.Shards, shardIndex), append(coverage.AppliedPositions, uint64(len(log)))
		for _, row := range log {
			rows[string(row.Key)] = row
		}
	}
	if selection.NoWait && len(coverage.Shards) < len(selection.Shards) {
		return &querypb.Coverage{}, nil
	}
	if len(coverage.Shards) == 0 && len(selection.Shards) > 0 {
		coverage.OmissionCause = "injected omission"
	}
	maps.DeleteFunc(rows, func(_ string, row record.Row) bool { return row.Deleted })
	return coverage, rows
}

func (c *fakeCluster) answerCall(nodeName string, request any) proto.Message {
	switch request := request.(type) {
	case *querypb.CountRequest:
		coverage, rows := c.readSelection(nodeName, request.Selection)
		response := &querypb.CountResponse{Coverage: coverage, RowCount: uint64(len(rows))}
		for range request.Facets {
			response.Facets = append(response.Facets, countKeysAsFacet(rows, request))
		}
		return response
	case *querypb.GetRequest:
		coverage, rows := c.readSelection(nodeName, request.Selection)
		response := &querypb.GetResponse{Coverage: coverage}
		for _, key := range request.Keys {
			if row, exists := rows[key]; exists {
				response.Rows = append(response.Rows, &querypb.Row{Key: key, Vector: vector.AsFloats(row.Vector), Attributes: row.Attributes})
			}
		}
		return response
	case *querypb.ReadChangesRequest:
		return c.readChanges(nodeName, request)
	case *querypb.ScanRequest:
		coverage, _ := c.readSelection(nodeName, request.Selection)
		response := &querypb.ScanResponse{Coverage: coverage}
		for _, shardIndex := range coverage.Shards {
			page := &querypb.ShardPage{Next: &querypb.ScanCursor{Shard: shardIndex + 1}}
			if c.faults.listMatches != nil {
				page.Rows = c.faults.listMatches(shardIndex)
			}
			response.Pages = append(response.Pages, page)
		}
		return response
	case *querypb.SearchRequest:
		coverage, rows := c.readSelection(nodeName, request.Selection)
		// Only one node has an index, and it needs a low target recall.
		response := &querypb.SearchResponse{Coverage: coverage, IsApproximate: nodeName == "query-1" && !request.Exact && request.TargetRecall == 0.5}
		for key, row := range rows {
			difference := vector.AsFloats(row.Vector)[0] - getFirstComponent(request)
			response.Hits = append(response.Hits, &querypb.Hit{Key: key, Distance: difference * difference, Attributes: row.Attributes})
		}
		slices.SortFunc(response.Hits, func(left, right *querypb.Hit) int {
			return cmp.Or(cmp.Compare(left.Distance, right.Distance), cmp.Compare(left.Key, right.Key))
		})
		response.Hits = response.Hits[:min(len(response.Hits), int(request.TopK))]
		return response
	case *flushpb.SealRequest:
		for index, shardIndex := range request.Shards {
			c.checkpoints[shardIndex] = manifest.Manifest{Checkpoint: request.Positions[index]}
		}
		return &flushpb.SealResponse{SealedShards: request.Shards}
	}
	return nil
}

// getFirstComponent reads the query of a float32 collection.
func getFirstComponent(request *querypb.SearchRequest) float32 {
	return append(vector.AsFloats(request.PackedVector), request.Vector...)[0]
}

type fakeConnection struct {
	grpc.ClientConnInterface
	cluster  *fakeCluster
	nodeName string
}

func (c fakeConnection) Invoke(ctx context.Context, _ string, request, response any, _ ...grpc.CallOption) error {
	c.cluster.mutex.Lock()
	interceptCall, finishSearch := c.cluster.faults.interceptCall, c.cluster.faults.finishSearch
	c.cluster.mutex.Unlock()
	if interceptCall != nil {
		if err := interceptCall(ctx, c.nodeName, request); err != nil {
			return err
		}
	}
	c.cluster.mutex.Lock()
	answer := c.cluster.answerCall(c.nodeName, request)
	c.cluster.mutex.Unlock()
	if answer != nil {
		proto.Merge(response.(proto.Message), answer)
	}
	if search, isSearch := request.(*querypb.SearchRequest); isSearch && finishSearch != nil {
		return finishSearch(ctx, c.nodeName, search, response.(*querypb.SearchResponse))
	}
	return nil
}

// testGateway is a gateway on loopback sockets with a two-dimensional collection named "items".
type testGateway struct {
	*fakeCluster
	t          testing.TB
	service    *testService
	connection *grpc.ClientConn
	client     veclogv1.VeclogClient
	baseURL    string
	// stop starts a graceful shutdown and waits for it.
	stop func()
}

func newFakeCluster() *fakeCluster {
	state := &metastore.CatalogState{
		Nodes: map[string]*metapb.Node{}, LiveNodes: map[string]bool{},
		Collections: map[uint64]*metapb.Collection{}, CollectionsByName: map[string]*metapb.Collection{},
		Placements: map[uint64]*metapb.Placement{}, Dropped: map[uint64]bool{}, FeatureVersion: feature.Latest,
	}
	for _, name := range []string{"gateway-1", "log-0", "log-1", "query-0", "query-1"} {
		role, _, _ := strings.Cut(name, "-")
		state.Nodes[name], state.LiveNodes[name] = &metapb.Node{Name: name, Role: role}, true
	}
	return &fakeCluster{cached: state, latest: state, logs: map[shard.ID][]record.Row{}, checkpoints: map[uint32]manifest.Manifest{}}
}

// testService is a service that can be called without a transport.
type testService struct {
	*service.Service
	*backend.Cluster
}

func newTestService(fake *fakeCluster, maxInFlightBytes int64) *testService {
	return newRestartedService(fake, maxInFlightBytes, time.Time{})
}

func newRestartedService(fake *fakeCluster, maxInFlightBytes int64, strongReadDeadline time.Time) *testService {
	factory := promauto.With(prometheus.NewRegistry())
	cluster := &backend.Cluster{
		Catalog: fake, Store: fake, Log: fake, Clocks: &clock.SampleTable{}, Logger: slog.New(slog.DiscardHandler),
		Panics:      panics.NewRecorder("gateway-0", slog.Default(), promauto.With(nil)),
		Collections: backend.NewCollectionCache(fake, nil), Metrics: backend.NewMetrics(prometheus.NewRegistry(), fake),
		CallNode: func(ctx context.Context, nodeName string, call func(context.Context, grpc.ClientConnInterface) error) error {
			return call(ctx, fakeConnection{cluster: fake, nodeName: nodeName})
		},
		Connect: func(nodeName string) (grpc.ClientConnInterface, error) {
			return fakeConnection{cluster: fake, nodeName: nodeName}, nil
		},
	}
	return &testService{service.New(cluster, fanout.NewReader(cluster, nil, strongReadDeadline), factory, maxInFlightBytes), cluster}
}

func (s *testService) serveCall(ctx context.Context, methodName string, message proto.Message) (service.Response, error) {
	method := s.Methods[methodName]
	ctx, reservation := method.Pool.AttachReservation(ctx)
	defer reservation.Release()
	request := method.NewRequest()
	proto.Merge(request.ProtoReflect().Interface(), message)
	return method.Serve(ctx, request)
}

// startGateway sets transfer timeouts that no test reaches. The idle timeout includes the time for which a gRPC client
// encodes and compresses its request, which depends on the machine's speed.
func startGateway(t testing.TB, maxInFlightBytes int64) *testGateway {
	return startGatewayWithTimeouts(t, maxInFlightBytes, transfer.Timeouts{Idle: time.Hour, Total: time.Hour})
}

func startGatewayWithTimeouts(t testing.TB, maxInFlightBytes int64, timeouts transfer.Timeouts) *testGateway {
	cluster := newFakeCluster()
	api := newTestService(cluster, maxInFlightBytes)
	servers, err := newPublicServers(api.Service, []string{"listed.example"}, security.Policy{}, timeouts)
	require.NoError(t, err)
	grpcListener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	httpListener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	serveErrors := make(chan error, 1)
	go func() { serveErrors <- servers.serve(ctx, grpcListener, httpListener) }()
	stop := sync.OnceFunc(func() {
		cancel()
		require.NoError(t, <-serveErrors)
	})
	t.Cleanup(stop)
	connection, err := grpc.NewClient(grpcListener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(limits.MaxMessageSize)))
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })

	gateway := &testGateway{cluster, t, api, connection, veclogv1.NewVeclogClient(connection), "http://" + httpListener.Addr().String(), stop}
	createTestCollection(t, api)
	return gateway
}

func createTestCollection(t testing.TB, api *testService) {
	_, err := api.serveCall(t.Context(), "CreateCollection", &veclogv1.CreateCollectionRequest{
		Name: "items", Dimension: 2, Metric: "l2", ShardCount: proto.Uint32(testShardCount),
	})
	require.NoError(t, err)
}

type httpResult struct {
	status int
	header http.Header
	fields map[string]any
}

// sendHTTP sends body to a path below /v1/collections with the content type of curl -d.
func (g *testGateway) sendHTTP(method, path string, body io.Reader) httpResult {
	request, err := http.NewRequestWithContext(g.t.Context(), method, g.baseURL+"/v1/collections"+path, body)
	require.NoError(g.t, err)
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	return g.sendRequest(request)
}

func (g *testGateway) sendRequest(request *http.Request) httpResult {
	response, err := http.DefaultClient.Do(request)
	require.NoError(g.t, err)
	defer response.Body.Close()
	result := httpResult{status: response.StatusCode, header: response.Header}
	require.NoError(g.t, json.NewDecoder(response.Body).Decode(&result.fields))
	return result
}

// postJSON requires expectedStatus and returns the fields of the response.
func (g *testGateway) postJSON(path, body string, expectedStatus int) map[string]any {
	g.t.Helper()
	result := g.sendHTTP(http.MethodPost, path, strings.NewReader(body))
	require.Equal(g.t, expectedStatus, result.status, "%.100s: %v", body, result.fields)
	return result.fields
}

func requireJSON(t *testing.T, expected string, actual any) {
	t.Helper()
	text, err := json.Marshal(actual)
	require.NoError(t, err)
	require.JSONEq(t, expected, string(text))
}
