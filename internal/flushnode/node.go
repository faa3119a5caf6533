// Package flushnode implements the flush role: it reads the logs of the shards that the coordinator
// assigns to it and seals them into object storage. Package shardowner makes each shard's decisions;
// this package provides the goroutines, the clock and the limits that shards share.
package flushnode

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/health/sensor"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/node"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/flushpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/flushnode/erasureclock"
	"github.com/gunnarsen-visual/veclog/internal/flushnode/indexer"
	"github.com/gunnarsen-visual/veclog/internal/flushnode/shardowner"
	"github.com/gunnarsen-visual/veclog/internal/flushnode/snapshots"
	"github.com/gunnarsen-visual/veclog/internal/format/segment"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

const (
	// A first attempt has initialAttemptTimeout, plus the time to transfer its bytes at minTransferRate per second.
	initialAttemptTimeout = 10 * time.Second
	minTransferRate       = 16 << 20
	// deliveryInterval batches log records. Only a flush call waits for them.
	deliveryInterval = 20 * time.Millisecond
	// gcPercent is low because the heap is mostly write buffers, which hold no pointers and cost nothing to mark.
	gcPercent = 25
	// maxOpenSegmentCount is the number of inputs that a compaction job requests at once.
	maxOpenSegmentCount = 16
	// maxStartingShards limits the shards that read their heads for the start of their epochs. Thousands at once would
	// delay the renewals of every node's lease, and each loss of a lease moves more shards (journal/many-elections.md).
	maxStartingShards = 32
	// maxEncodingBytes limits the segment batches that concurrent uploads build beside their write buffers.
	maxEncodingBytes = 32 * segment.TargetBatchSize
)

type flushNode struct {
	config             Config
	runtime            *node.Runtime
	log                *logclient.Client
	clock              *erasureclock.Clock
	environment        shardowner.Environment
	budget             *memoryBudget
	encodingBytes      *semaphore.Weighted
	uploadPermits      *semaphore.Weighted
	inheritancePermits *semaphore.Weighted
	metrics            metrics
	records            *checkpointRecorder
	indexer            *indexer.Indexer
	snapshots          *snapshots.Manager
	compactionConfig   shardowner.CompactionConfig
	dropCleanupNeeded  wait.Signal
	storage            *storageMonitor
	shardHealth        shardHealth
	corruptSegments    corruptSegments
	conflicts          conflictTable
	// isStoreShared is set during the start, once a peer has found an object of this node.
	isStoreShared bool
	// failureLog limits the log volume when an outage fails every shard at once.
	failureLog *rate.Limiter
	failures   sensor.Window
	goroutines sync.WaitGroup

	// mutex guards workers. It is never held together with a worker's mutex.
	mutex   sync.Mutex
	workers map[shard.ID]*shardWorker
}

// Run serves the flush role until ctx ends.
func Run(ctx context.Context, runtime *node.Runtime, config Config) error {
	if err := config.validate(); err != nil {
		return err
	}
	config.applyMemoryLimit(runtime.MemoryLimit)
	runtime.SetGCPercent(gcPercent)
	runtime.PurgeDelay = config.PurgeDelay
	storeOptions := objectstore.Options{Faults: runtime.Faults, SpoolDirectory: runtime.DataDirectory, Metrics: runtime.Metrics, Logger: runtime.Logger, IsBulkKey: bucket.IsBulkKey}
	storeOptions.ReportVersionErasure = registerVersionErasureReporter(runtime)
	store, err := objectstore.OpenWithOptions(config.ObjectStore, storeOptions)
	if err != nil {
		return err
	}
	if err := runtime.ConnectMeta(ctx); err != nil {
		return err
	}
	n := &flushNode{
		config: config, runtime: runtime, log: logclient.New(runtime),
		environment:        shardowner.Environment{Store: objectstore.LimitSpoolSpace(store), Committer: runtime.Meta, Faults: runtime.Faults, MaxOpenCount: maxOpenSegmentCount},
		budget:             newMemoryBudget(int64(config.BufferLimit)),
		encodingBytes:      semaphore.NewWeighted(maxEncodingBytes),
		uploadPermits:      semaphore.NewWeighted(int64(config.UploadConcurrency)),
		inheritancePermits: semaphore.NewWeighted(maxStartingShards),
		compactionConfig:   config.buildCompactionConfig(runtime.MemoryLimit, runtime.DataDirectory),
		dropCleanupNeeded:  wait.NewSignal(),
		storage:            &storageMonitor{store: store, options: storeOptions, probeNeeded: wait.NewSignal()},
		shardHealth:        shardHealth{series: map[operationKey]failureSeries{}},
		conflicts:          conflictTable{descriptions: map[*shardWorker]string{}},
		failureLog:         rate.NewLimiter(1, 10),
		workers:            map[shard.ID]*shardWorker{},
	}
	defer n.log.Close()
	// The start needs no log node, because claimBucket compares the metadata with the store.
	startContext := metastore.SkipConfirmation(ctx)
	if err := n.startErasureClock(startContext); err != nil {
		return err
	}
	n.records = newCheckpointRecorder(n)
	n.log.ConfigureSubscriptions(logclient.SubscriptionConfig{DeliveryInterval: deliveryInterval})
	n.createSnapshotManager()
	n.registerMetrics()
	n.registerHealthReporters()
	n.createIndexer()
	if err := n.claimBucket(startContext); err != nil {
		return fmt.Errorf("--object-store %s: %w", config.ObjectStore, err)
	}
	flushpb.RegisterFlushServer(runtime.Server, &flushService{node: n})
	flushpb.RegisterRecoveryServer(runtime.Server, snapshots.NewService(n.snapshots))
	if err := runtime.ServeUnready(); err != nil {
		return err
	}
	if err := n.recheckStoreIsShared(startContext); err != nil && ctx.Err() == nil {
		return fmt.Errorf("--object-store %s: %w", config.ObjectStore, err)
	}
	runtime.SetReady(true)
	n.serveShards(ctx)
	return nil
}

// serveShards runs until ctx ends. It then seals all buffers, so that the next owners have little to replay.
func (n *flushNode) serveShards(ctx context.Context) {
	defer n.goroutines.Wait()
	workContext, stopWork := context.WithCancel(context.WithoutCancel(ctx))
	defer stopWork()
	for _, run := range []func(context.Context){
		n.followPlacement, n.reduceMemoryPressure, n.removeDroppedCollections, n.sweepHiddenVersions, n.monitorStorage, n.monitorShards,
		n.monitorLogLinks, n.syncErasureClock, n.recheckCorruptSegments, n.recordManifestAges, n.records.deleteSupersededRecords,
		n.records.followAliases, n.records.watchManifests, n.snapshots.Run,
	} {
		n.goroutines.Go(func() { run(workContext) })
	}
	<-ctx.Done()

	finalSealContext, cancel := context.WithTimeout(workContext, n.config.FinalSealTimeout)
	defer cancel()
	positions := map[*shardWorker]uint64{}
	for _, worker := range n.listWorkers() {
		positions[worker] = worker.sealBuffer()
	}
	for worker, position := range positions {
		worker.waitUntilFlushed(finalSealContext, position)
	}
}

func (n *flushNode) claimBucket(ctx context.Context) error {
	return n.retryOperation(ctx, "claim_bucket", "", func(ctx context.Context) error {
		if err := n.runtime.Meta.WaitForBucketClaimLock(ctx); err != nil {
			return err
		}
		state := n.runtime.Catalog.GetState()
		if err := bucket.Claim(ctx, n.environment.Store, state.ClusterID, state.FeatureVersion, n.runtime.Meta); err != nil {
			return err
		}
		if err := n.checkStoreIsShared(ctx, metapb.RoleFlush, metapb.RoleQuery); err != nil {
			return err
		}
		if err := n.checkMetadataIsCurrent(ctx); err != nil {
			return err
		}
		return n.checkRebuiltManifests(ctx)
	})
}

// retryOperation repeats operation until it succeeds, the bucket is unusable or ctx ends.
func (n *flushNode) retryOperation(ctx context.Context, name, subject string, operation func(context.Context) error) error {
	return n.buildRetryPolicy(ctx, name, subject).Run(ctx, operation)
}

func (n *flushNode) buildRetryPolicy(ctx context.Context, name, subject string) wait.RetryPolicy {
	return wait.RetryPolicy{
		Backoff: shardowner.RetryBackoff, AttemptTimeout: initialAttemptTimeout,
		IsPermanent:   func(err error) bool { return errors.Is(err, bucket.ErrUnusable) },
		ReportFailure: func(err error, _ int) { n.reportFailure(ctx, name, subject, err) },
	}
}

// runAttempt doubles the timeout with each failure, so that a hung request is replaced soon and a
// slow one still completes.
func runAttempt(ctx context.Context, size int64, failureCount int, operation func(context.Context) error) error {
	timeout := initialAttemptTimeout + time.Duration(size/minTransferRate)*time.Second
	ctx, cancel := context.WithTimeout(ctx, timeout<<min(failureCount, 6))
	defer cancel()
	return operation(ctx)
}

func (n *flushNode) reportFailure(ctx context.Context, operation, subject string, err error) {
	if ctx.Err() != nil {
		return
	}
	n.metrics.failures.WithLabelValues(operation).Inc()
	n.storage.recordFailure(err)
	if operation != ownShardOperation {
		n.failures.RecordFailure(time.Now(), operation+": "+err.Error())
	}
	if n.failureLog.Allow() {
		n.runtime.Logger.Warn("operation failed", "operation", operation, "subject", subject, "error", err)
	}
}
