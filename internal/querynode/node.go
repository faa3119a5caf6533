// Package querynode implements the query role. It follows the logs of the shards placed on it, hands
// growing rows off to sealed segments, and serves reads from views that are proven fresh.
// docs/design.md describes the design.
package querynode

import (
	"context"
	"log/slog"
	"path/filepath"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/gunnarsen-visual/veclog/internal/base/clock"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/base/panics"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/node"
	"github.com/gunnarsen-visual/veclog/internal/cluster/node/processors"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/responselimit"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
	"github.com/gunnarsen-visual/veclog/internal/querynode/diskcache"
	"github.com/gunnarsen-visual/veclog/internal/querynode/headpoll"
	"github.com/gunnarsen-visual/veclog/internal/querynode/liveindex"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/scheduler"
	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

// Run serves the query role until ctx ends.
func Run(ctx context.Context, runtime *node.Runtime, config Config) error {
	if err := config.validate(); err != nil {
		return err
	}
	memory := newMemoryBudget(int64(runtime.MemoryLimit), int64(config.GrowingMemoryLimit))
	debug.SetMemoryLimit(memory.heapLimit)
	go memory.followKeyIndexSize(ctx, runtime.SetGCPercent)
	objects, err := objectstore.OpenWithOptions(config.ObjectStore, objectstore.Options{Faults: runtime.Faults, Metrics: runtime.Metrics, Logger: runtime.Logger})
	if err != nil {
		return err
	}
	if err := runtime.ConnectMeta(ctx); err != nil {
		return err
	}
	logClient := logclient.New(runtime)
	logClient.ConfigureSubscriptions(logclient.SubscriptionConfig{ConfirmsApplies: true, MaxDeliveryConcurrency: max(2, processors.GetComputeWorkerCount()/4)})
	defer logClient.Close()

	cache := diskcache.New(filepath.Join(runtime.DataDirectory, "cache"), objects, runtime.Faults, memory.segmentLimit)
	if err := cache.SelectTermsDirectory(runtime.Catalog.GetState().FeatureVersion); err != nil {
		runtime.Logger.Warn("could not delete the term files of an earlier process", "error", err)
	}
	cache.MapsLocalObjects.Store(config.MapLocalObjects && config.isDirectoryStore())
	n := newQueryNode(runtime.Name, config, runtime.Metrics, &dependencies{
		readClocks: clock.Now,
		logger:     runtime.Logger,
		log:        logClientReader{logClient},
		manifests:  runtime.Meta,
		objects:    objects,
		cache:      cache,
		memory:     memory,
		faults:     runtime.Faults,
		panics:     runtime.Panics,

		getFeatureVersion: func() feature.Version { return runtime.Catalog.GetState().FeatureVersion },
		readBranches: func(ctx context.Context, schema *metapb.Collection, positions map[uint32][]uint64) (map[uint32]logclient.Branches, error) {
			return logclient.ReadBranches(ctx, logClient, schema, positions)
		},
	})
	n.registerService(runtime.Server)
	runtime.AddReadinessCheck(n.checkShardsLoaded)
	runtime.MonitorDataDirectory(ctx)
	runtime.ReportUnreachableNodes(metapb.RoleLog)
	runtime.ReportObjectStore(func(ctx context.Context) error { return bucket.ProbeRead(ctx, objects) })
	runtime.HasStartProbe = func(ctx context.Context, id string) (bool, error) { return bucket.HasStartProbe(ctx, objects, id) }
	if err := runtime.ServeUnready(); err != nil {
		return err
	}
	n.run(ctx, runtime.Catalog, func() { runtime.SetReady(true) })
	return nil
}

// metadataStore is the part of metastore.Store that a query node uses.
type metadataStore interface {
	GetManifest(context.Context, shard.ID) (manifest.Manifest, error)
	WatchManifests(context.Context, func(shard.ID, manifest.Manifest))
	UpdateIndex(ctx context.Context, collectionID uint64, update func(*metapb.Index) (isChanged bool)) error
}

// logReader is the part of logclient.Client that a query node uses.
type logReader interface {
	Subscribe(schema *metapb.Collection, shardIndex uint32, afterPosition uint64, consumer logclient.Consumer) logSubscription
	headpoll.Log
}

type logSubscription interface {
	Resume()
	Close()
}

type logClientReader struct{ *logclient.Client }

func (r logClientReader) Subscribe(schema *metapb.Collection, shardIndex uint32, afterPosition uint64, consumer logclient.Consumer) logSubscription {
	return r.Client.Subscribe(schema, shardIndex, afterPosition, consumer)
}

// dependencies is what all shards of a node share. newQueryNode sets metrics and the fields after it.
type dependencies struct {
	readClocks func() clock.Instant
	logger     *slog.Logger
	log        logReader
	manifests  metadataStore
	objects    objectstore.Store
	cache      *diskcache.Cache
	memory     *memoryBudget
	// faults and panics may be nil.
	faults *faults.Injector
	panics *panics.Recorder

	getFeatureVersion func() feature.Version
	// readBranches may be nil.
	readBranches termindex.BranchReader

	metrics *metrics
	// rebuildSlots bounds the key indexes that are being built, which the memory budget does not yet count.
	rebuildSlots *semaphore.Weighted
	// reloadSlots bounds the shards that load their segments again to add or remove the exact search's codes.
	reloadSlots       *semaphore.Weighted
	reencodesSegments bool
}

const (
	maxConcurrentRebuilds = 8
	maxConcurrentReloads  = 2
)

func (d *dependencies) getReplicaConfig(space vector.Space, schema *metapb.Collection) replica.Config {
	return replica.Config{
		Space:        space,
		Allocator:    &d.memory.allocator,
		HashKey:      func(key []byte) uint64 { return hashKey(schema, key) },
		MinChunkSize: minChunkSize,
		MaxChunkSize: d.memory.getMaxChunkSize(schema.ShardCount),
	}
}

func newSpace(schema *metapb.Collection) vector.Space {
	return vector.Space{
		Dimension: int(schema.Dimension), Metric: vector.Metric(schema.Metric), Type: vectortype.Type(schema.VectorType), Centers: new(vector.CenterTracker),
	}
}

type queryNode struct {
	querypb.UnimplementedQueryServer
	*dependencies
	name   string
	config Config
	uptime *clock.Uptime
	cores  *scheduler.Scheduler
	// buildJob lasts as long as the node. A job for each turn would start with no run time, and so precede every read.
	buildJob      *scheduler.Job
	searches      *searchQueue
	fullPasses    *fullPassLimiter
	vectorIndexes *liveindex.Node
	termIndexes   *termindex.Node
	responses     *responselimit.Limiter
	// releaseSlots is a semaphore with an element for each scanInput that is being released.
	releaseSlots chan struct{}
	// Only followPlacement replaces assignment.
	assignment       atomic.Pointer[assignment]
	pendingReadCount atomic.Int64
	// placementChangeStart is nil while followPlacement waits for the next change.
	placementChangeStart atomic.Pointer[time.Time]
	// lagMs is querypb.Coverage.LagMs as of the latest poll of the heads.
	lagMs atomic.Uint32
}

func newQueryNode(name string, config Config, factory promauto.Factory, shared *dependencies) *queryNode {
	shared.metrics, shared.rebuildSlots = newMetrics(factory), semaphore.NewWeighted(maxConcurrentRebuilds)
	shared.reloadSlots, shared.reencodesSegments = semaphore.NewWeighted(maxConcurrentReloads), config.shouldReencodeSegments()
	n := &queryNode{dependencies: shared, name: name, config: config, uptime: clock.NewUptime(shared.readClocks)}
	// Some processors stay free, so that reads do not delay the consumption of the log.
	n.cores = scheduler.New(processors.GetComputeWorkerCount())
	n.cores.Faults = shared.faults
	n.buildJob = startBuildJob(n.cores)
	n.searches = newSearchQueue(n.scanShards, config.MaxConcurrentScans)
	n.fullPasses = newFullPassLimiter(n.cores.GetCoreCount(), config.MaxPendingReads)
	n.vectorIndexes = liveindex.NewNode(liveindex.Config{
		Objects: shared.objects, UpdateIndex: shared.manifests.UpdateIndex, Logger: shared.logger, Metrics: factory,
		NodeName: name, Faults: shared.faults, Panics: shared.panics, AcquireSearchCore: n.acquireUrgentCore, AcquireSpareCore: n.acquireSpareCore,
		HasReadBacklog: func() bool { return n.pendingReadCount.Load() > 2*int64(processors.GetComputeWorkerCount()) },
		GetMemoryLimit: shared.memory.getListLimit, IdleSearcherLimit: shared.memory.idleSearcherLimit, TrainingRowCount: config.IndexTrainingRowCount,
	})
	n.termIndexes = termindex.NewNode(termindex.Config{
		Logger: shared.logger, Metrics: factory, Faults: shared.faults, MemoryLimit: shared.memory.termLimit, MapFile: shared.cache.MapFile,
		BuildWorkerCount: (processors.GetComputeWorkerCount() + 1) / 2, UpdateIndex: shared.manifests.UpdateIndex,
		AcquireCore: n.acquireUrgentCore, AcquireSpareCore: n.acquireSpareCore,
		CanShareColumns: func() bool { return shared.getFeatureVersion() >= feature.Version5 }, ReadBranches: shared.readBranches,
	})
	n.releaseSlots = make(chan struct{}, maxPendingReleases)
	n.responses = responselimit.New(shared.memory.responseLimit, n.refuseResponse)
	n.assignment.Store(&assignment{})
	n.registerGauges(factory)
	return n
}

func startBuildJob(cores *scheduler.Scheduler) *scheduler.Job {
	job := cores.StartJob(context.Background(), scheduler.Class{Kind: kindRowRead})
	job.DeclareCostly()
	return job
}

// acquireSpareCore serves the work that grows with the stored rows. That has the share of one class of costly reads,
// so it yields to cheap reads, and still ends under a constant overload.
func (n *queryNode) acquireSpareCore(ctx context.Context) (release func(), err error) {
	core, err := n.buildJob.AcquireCore(ctx)
	if err != nil {
		return nil, err
	}
	return core.Release, nil
}

// acquireUrgentCore starts a job for each turn, so that the work stays in the scheduler's first level.
func (n *queryNode) acquireUrgentCore(ctx context.Context) (release func(), err error) {
	job := n.cores.StartJob(ctx, scheduler.Class{})
	core, err := job.AcquireCore(ctx)
	if err != nil {
		job.Finish()
		return nil, err
	}
	return func() {
		core.Release()
		job.Finish()
	}, nil
}

func (n *queryNode) run(ctx context.Context, catalog *metastore.Catalog, reportReady func()) {
	n.applyAssignment(ctx, n.buildAssignment(ctx, catalog.GetState(), time.Now()))
	var tasks sync.WaitGroup
	tasks.Go(func() {
		if n.waitUntilReady(ctx) {
			reportReady()
		}
	})
	tasks.Go(func() { n.followPlacement(ctx, catalog) })
	tasks.Go(func() { n.scrubPeriodically(ctx) })
	tasks.Go(func() { n.pollHeads(ctx) })
	tasks.Go(func() { spiller{dependencies: n.dependencies, getAssignment: n.getAssignment}.spillExcessChunks(ctx) })
	tasks.Go(func() {
		if err := n.cache.WriteBackFiles(ctx); err != nil {
			n.logger.Info("the writeback of cache files is left to the kernel", "cause", err)
		}
	})
	tasks.Go(func() {
		n.manifests.WatchManifests(ctx, func(id shard.ID, m manifest.Manifest) {
			if loader := n.getAssignment().getLoader(id); loader != nil {
				loader.offerManifest(m)
			}
		})
	})
	tasks.Wait()
	n.cores.Close()
	n.waitForReleases()
}
