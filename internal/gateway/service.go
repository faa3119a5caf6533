package gateway

import (
	"context"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/goroutinepool"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/base/producer"
	"github.com/gunnarsen-visual/veclog/internal/cluster/health/sensor"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/transfer"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
)

const (
	defaultTimeout = 10 * time.Second
	// longTimeout is the default for calls that wait for placement or for object storage.
	longTimeout = 60 * time.Second
	// maxWriteTimeout keeps every attempt of a write well inside the log's retry window.
	maxWriteTimeout = 60 * time.Second
	maxTimeout      = time.Hour
	// maxDeadlineMargin is how long before its client's deadline a call ends, so that the error details still arrive.
	maxDeadlineMargin = 50 * time.Millisecond
)

type catalog interface {
	Snapshot() *metastore.Snapshot
	Sync(ctx context.Context) (*metastore.Snapshot, error)
}

type metadataStore interface {
	CreateCollection(ctx context.Context, schema *metapb.Collection) (*metapb.Collection, error)
	DropCollection(ctx context.Context, name string, expectedID uint64) error
	ListManifests(ctx context.Context, collectionID uint64) (map[uint32]manifest.Manifest, error)
}

type logClient interface {
	Append(ctx context.Context, schema *metapb.Collection, writes []logclient.Write) []logclient.AppendResult
	StartAppend(schema *metapb.Collection, writes []logclient.Write, onDone func([]logclient.AppendResult)) (abort func(cause error))
	ReadHeads(ctx context.Context, schema *metapb.Collection, request logclient.HeadsRequest) error
	GetLeader(schema *metapb.Collection, shardIndex uint32) string
}

// dependencies is everything that the service uses of the rest of the cluster.
type dependencies struct {
	nodeName string
	catalog  catalog
	store    metadataStore
	drainer  nodeDrainer
	indexes  indexStore
	log      logClient
	connect  func(nodeName string) (grpc.ClientConnInterface, error)
	logger   *slog.Logger

	restores restoreStore
	features featureCatalog
}

// service implements the public API, independently of the transport.
type service struct {
	veclogv1.UnimplementedVeclogServer
	dependencies
	collections *collectionCache
	producer    *producer.Producer
	health      *replicaHealth
	metrics     metrics
	methods     map[string]*methodPolicy
	// Until strongReadDeadline all reads are strong: the positions that this gateway served before a restart are
	// lost, and a fresh view may not include them yet.
	strongReadDeadline time.Time
	// callGoroutines may be nil.
	callGoroutines   *goroutinepool.Pool
	transferTimeouts transfer.Timeouts
	// draining is closed when the gateway starts to shut down.
	draining     chan struct{}
	createPermit *semaphore.Weighted
}

// methodPolicy holds the admission and timeout settings of one API method.
type methodPolicy struct {
	pool                       *memoryPool
	defaultTimeout, maxTimeout time.Duration
	duration                   prometheus.Observer
	outcomes                   *sensor.Window
}

func newService(dependencies dependencies, factory promauto.Factory, maxInFlightBytes int64) *service {
	s := &service{
		dependencies: dependencies,
		collections:  &collectionCache{catalog: dependencies.catalog},
		createPermit: semaphore.NewWeighted(1),
		producer:     producer.New(),
		health:       newReplicaHealth(dependencies.connect),
		metrics:      newMetrics(factory),
		draining:     make(chan struct{}),
		methods:      map[string]*methodPolicy{},

		transferTimeouts: transfer.DefaultTimeouts,
	}
	pools := newMemoryPools(factory, maxInFlightBytes)
	addMethods := func(pool *memoryPool, defaultTimeout, maxTimeout time.Duration, names ...string) {
		for _, name := range names {
			s.methods[name] = &methodPolicy{pool, defaultTimeout, maxTimeout, s.metrics.requestDuration.WithLabelValues(name), new(sensor.Window)}
		}
	}
	addMethods(pools.insert, defaultTimeout, maxWriteTimeout, "Insert")
	addMethods(pools.delete, defaultTimeout, maxWriteTimeout, "Delete", "CloseProducer")
	addMethods(pools.stream, defaultTimeout, maxWriteTimeout, "WriteStream")
	addMethods(pools.search, defaultTimeout, maxTimeout, "Search", "Count")
	addMethods(pools.get, defaultTimeout, maxTimeout, "Get")
	addMethods(pools.export, defaultTimeout, maxTimeout, "ExportShard")
	addMethods(pools.control, defaultTimeout, maxTimeout, "ListShards", "ListCollections", "DescribeCollection", "DropCollection", "DrainNode", "Explain", "GetStatus")
	addMethods(pools.control, defaultTimeout, maxTimeout, "CreateIndex", "DescribeIndex", "DropIndex")
	addMethods(pools.control, defaultTimeout, maxTimeout, "GetRestoreState", "SetRestoreState")
	addMethods(pools.control, longTimeout, maxTimeout, "CreateCollection", "Flush")
	return s
}

func (p *methodPolicy) getTimeout(ctx context.Context, now time.Time) time.Duration {
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		return p.defaultTimeout
	}
	return p.adjustTimeout(deadline.Sub(now))
}

func (p *methodPolicy) adjustTimeout(clientTimeout time.Duration) time.Duration {
	return min(clientTimeout-min(clientTimeout/20, maxDeadlineMargin), p.maxTimeout)
}

type sizedMessage interface{ SizeVT() int }

// serveCall runs handle with the admission, timeout, metrics and error conversion that all methods share.
func serveCall[Request, Response sizedMessage](
	ctx context.Context, s *service, method string, request Request, handle func(context.Context, Request) (Response, error),
) (Response, error) {
	var none Response
	policy, startTime := s.methods[method], time.Now()
	reservation := getReservation(ctx)
	if reservation == nil {
		// The call has come through no transport.
		ctx, reservation = s.attachReservation(ctx, method)
		defer reservation.release()
	}
	if err := reservation.admitRequest(request); err != nil {
		return none, s.recordFailure(method, err)
	}
	defer policy.recordDuration(startTime)
	ctx, cancel := context.WithDeadline(ctx, startTime.Add(policy.getTimeout(ctx, startTime)))
	defer cancel()

	response, err := handle(ctx, request)
	if err == nil {
		err = checkResponseSize(response.SizeVT())
	}
	if err != nil {
		return none, s.recordFailure(method, err)
	}
	policy.outcomes.RecordSuccess(startTime)
	return response, nil
}

func (p *methodPolicy) recordDuration(startTime time.Time) {
	p.duration.Observe(time.Since(startTime).Seconds())
}

// recordFailure counts a failed call and returns its public error.
func (s *service) recordFailure(method string, err error) *apiError {
	failure := convertError(err)
	s.metrics.requestErrors.WithLabelValues(method, failure.code.String()).Inc()
	s.recordFailedOutcome(method, failure)
	s.metrics.refusedRows.Add(float64(len(failure.refusedRows)))
	s.metrics.unknownRows.Add(float64(len(failure.unknownRows)))
	return failure
}

func checkResponseSize(size int) error {
	if size > limits.MaxMessageSize {
		return newInvalidError("response of at least %d bytes exceeds the limit of %d (64 MiB); request fewer keys or a lower top_k", size, limits.MaxMessageSize)
	}
	return nil
}

func (s *service) CreateCollection(ctx context.Context, request *veclogv1.CreateCollectionRequest) (*veclogv1.Collection, error) {
	return serveCall(ctx, s, "CreateCollection", request, s.createCollection)
}

func (s *service) ListCollections(ctx context.Context, request *veclogv1.ListCollectionsRequest) (*veclogv1.ListCollectionsResponse, error) {
	return serveCall(ctx, s, "ListCollections", request, s.listCollections)
}

func (s *service) DescribeCollection(ctx context.Context, request *veclogv1.DescribeCollectionRequest) (*veclogv1.Collection, error) {
	return serveCall(ctx, s, "DescribeCollection", request, s.describeCollection)
}

func (s *service) DropCollection(ctx context.Context, request *veclogv1.DropCollectionRequest) (*veclogv1.DropCollectionResponse, error) {
	return serveCall(ctx, s, "DropCollection", request, s.dropCollection)
}

func (s *service) Insert(ctx context.Context, request *veclogv1.InsertRequest) (*veclogv1.WriteResponse, error) {
	return serveCall(ctx, s, "Insert", writeRequest(request), s.writeRows)
}

func (s *service) Delete(ctx context.Context, request *veclogv1.DeleteRequest) (*veclogv1.WriteResponse, error) {
	return serveCall(ctx, s, "Delete", writeRequest(request), s.writeRows)
}

// serveSearch and serveGet replace the generated methods Search and Get, whose result types hold Structs.
func (s *service) serveSearch(ctx context.Context, request *veclogv1.SearchRequest) (*rowResponse, error) {
	return serveCall(ctx, s, "Search", request, s.searchRows)
}

func (s *service) serveGet(ctx context.Context, request *veclogv1.GetRequest) (*rowResponse, error) {
	return serveCall(ctx, s, "Get", request, s.getRows)
}

func (s *service) Count(ctx context.Context, request *veclogv1.CountRequest) (*veclogv1.CountResponse, error) {
	return serveCall(ctx, s, "Count", request, s.countRows)
}

func (s *service) Flush(ctx context.Context, request *veclogv1.FlushRequest) (*veclogv1.FlushResponse, error) {
	return serveCall(ctx, s, "Flush", request, s.flushCollection)
}

func (s *service) ListShards(ctx context.Context, request *veclogv1.ListShardsRequest) (*veclogv1.ListShardsResponse, error) {
	return serveCall(ctx, s, "ListShards", request, s.listShards)
}

func (s *service) Explain(ctx context.Context, request *veclogv1.ExplainRequest) (*veclogv1.ExplainResponse, error) {
	return serveCall(ctx, s, "Explain", request, s.explainKey)
}

func (s *service) GetStatus(ctx context.Context, request *veclogv1.GetStatusRequest) (*veclogv1.GetStatusResponse, error) {
	return serveCall(ctx, s, "GetStatus", request, s.getStatus)
}
