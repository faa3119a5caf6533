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
	"github.com/gunnarsen-visual/veclog/internal/limits"
	"github.com/gunnarsen-visual/veclog/internal/logclient"
	"github.com/gunnarsen-visual/veclog/internal/manifest"
	"github.com/gunnarsen-visual/veclog/internal/metastore"
	"github.com/gunnarsen-visual/veclog/internal/producer"
	"github.com/gunnarsen-visual/veclog/internal/rpc/metapb"
)

const (
	// requestOverheadBytes approximates the goroutine stack and stream state of one request.
	requestOverheadBytes = 8 << 10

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
	catalog catalog
	store   metadataStore
	drainer nodeDrainer
	indexes indexStore
	log     logClient
	connect func(nodeName string) (grpc.ClientConnInterface, error)
	logger  *slog.Logger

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
	limiters    limiters
	metrics     metrics
	methods     map[string]*methodPolicy
	// Until strongReadDeadline all reads are strong: the positions that this gateway served before a restart are
	// lost, and a fresh view may not include them yet.
	strongReadDeadline time.Time
	// draining is closed when the gateway starts to shut down.
	draining     chan struct{}
	createPermit *semaphore.Weighted
}

// methodPolicy holds the admission and timeout settings of one API method.
type methodPolicy struct {
	limiter                    *byteLimiter
	defaultTimeout, maxTimeout time.Duration
	duration                   prometheus.Observer
}

func newService(dependencies dependencies, factory promauto.Factory, maxInFlightBytes int64) *service {
	limiters := newLimiters(maxInFlightBytes)
	s := &service{
		dependencies: dependencies,
		collections:  &collectionCache{catalog: dependencies.catalog},
		createPermit: semaphore.NewWeighted(1),
		producer:     producer.New(),
		health:       newReplicaHealth(dependencies.connect),
		limiters:     limiters,
		metrics:      newMetrics(factory, limiters),
		draining:     make(chan struct{}),
		methods:      map[string]*methodPolicy{},
	}
	addMethods := func(limiter *byteLimiter, defaultTimeout, maxTimeout time.Duration, names ...string) {
		for _, name := range names {
			s.methods[name] = &methodPolicy{limiter, defaultTimeout, maxTimeout, s.metrics.requestDuration.WithLabelValues(name)}
		}
	}
	addMethods(limiters.insert, defaultTimeout, maxWriteTimeout, "Insert")
	addMethods(limiters.delete, defaultTimeout, maxWriteTimeout, "Delete", "CloseProducer")
	addMethods(limiters.read, defaultTimeout, maxTimeout, "Search", "Get", "Count", "ExportShard")
	addMethods(limiters.control, defaultTimeout, maxTimeout, "ListShards", "ListCollections", "DescribeCollection", "DropCollection", "DrainNode", "Explain", "GetStatus")
	addMethods(limiters.control, defaultTimeout, maxTimeout, "CreateIndex", "DescribeIndex", "DropIndex")
	addMethods(limiters.control, defaultTimeout, maxTimeout, "GetRestoreState", "SetRestoreState")
	addMethods(limiters.control, longTimeout, maxTimeout, "CreateCollection", "Flush")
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

// getRequestBytes returns the bytes that serveCall reserves for request.
func getRequestBytes(request sizedMessage) int { return requestOverheadBytes + request.SizeVT() }

// serveCall runs handle with the admission, timeout, metrics and error conversion that all methods share.
func serveCall[Request, Response sizedMessage](
	ctx context.Context, s *service, method string, request Request, handle func(context.Context, Request) (Response, error),
) (Response, error) {
	var none Response
	call, err := s.admitCall(method, request, time.Now())
	if err != nil {
		return none, s.recordFailure(method, err)
	}
	defer call.finish()
	ctx, cancel := context.WithDeadline(ctx, call.startTime.Add(call.policy.getTimeout(ctx, call.startTime)))
	defer cancel()

	response, err := handle(ctx, request)
	if err == nil {
		err = checkResponseSize(response.SizeVT())
	}
	if err != nil {
		return none, s.recordFailure(method, err)
	}
	return response, nil
}

// admittedCall holds a request's reservation until finish.
type admittedCall struct {
	policy        *methodPolicy
	startTime     time.Time
	reservedBytes int
}

func (s *service) admitCall(method string, request sizedMessage, now time.Time) (admittedCall, error) {
	call := admittedCall{s.methods[method], now, getRequestBytes(request)}
	if err := call.policy.limiter.acquire(call.reservedBytes, 0); err != nil {
		return admittedCall{}, refuseAllRows(err, countWrittenRows(request))
	}
	return call, nil
}

func (c admittedCall) finish() {
	c.policy.limiter.release(c.reservedBytes)
	c.policy.duration.Observe(time.Since(c.startTime).Seconds())
}

// recordFailure counts a failed call and returns its public error.
func (s *service) recordFailure(method string, err error) *apiError {
	failure := convertError(err)
	s.metrics.requestErrors.WithLabelValues(method, failure.code.String()).Inc()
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

func (s *service) Search(ctx context.Context, request *veclogv1.SearchRequest) (*veclogv1.SearchResponse, error) {
	return serveCall(ctx, s, "Search", request, s.searchRows)
}

func (s *service) Get(ctx context.Context, request *veclogv1.GetRequest) (*veclogv1.GetResponse, error) {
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
