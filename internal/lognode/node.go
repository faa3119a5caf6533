// Package lognode implements the log role: it replicates the shard logs with Raft, assigns positions,
// deduplicates retries, and serves subscriptions and confirmed heads. docs/log.md describes the design.
package lognode

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/node"
	"github.com/gunnarsen-visual/veclog/internal/cluster/relay"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/admission"
	"github.com/gunnarsen-visual/veclog/internal/lognode/logstore"
)

// logNode is the state that the workers, peers and RPC handlers of one process share.
type logNode struct {
	name      string
	config    *Config
	runtime   *node.Runtime
	logger    *slog.Logger
	workers   []*worker
	scheduler *scheduler
	startTime time.Time

	// started is closed once the disk is verified. The next four fields do not change afterwards.
	started   chan struct{}
	store     *logstore.Store
	disk      *metapb.LogDisk
	metrics   metrics
	admission *admissionControl

	// stopping is set when the node begins to hand over.
	stopping atomic.Bool
	// slowDiskUntil is the uptime until which the disk counts as slow.
	slowDiskUntil atomic.Int64
	// catchingUpUntil is the uptime until which the node counts as receiving a backlog.
	catchingUpUntil atomic.Int64
	// allGroupsActiveUntil is the uptime until which no group counts as idle.
	allGroupsActiveUntil atomic.Int64
	// unopened holds the stored replicas whose collection the catalog has not listed; absence deletes
	// nothing. Only applyCatalog uses it after the start.
	unopened map[logstore.GroupID]*logstore.Group

	// ctx ends when the node stops serving. abort ends it with the error that Run returns.
	ctx   context.Context
	abort context.CancelCauseFunc

	catalog        atomic.Pointer[catalogView]
	state          nodeState
	checkpoints    checkpointTable
	leaderWatchers leaderWatchers
	leaderLoad     leaderLoad
	usage          nodeUsage
	quarantines    quarantineCache
	replayPacer    admission.ReplayPacer

	peersMutex sync.Mutex
	peers      map[string]*peer
}

// Run serves the log role until ctx ends or the disk fails.
func Run(ctx context.Context, runtime *node.Runtime, config Config) error {
	if err := config.resolve(runtime.MemoryLimit); err != nil {
		return err
	}
	if err := runtime.ConnectMeta(ctx); err != nil {
		return err
	}
	n := newLogNode(runtime, &config)
	defer n.abort(nil)
	logpb.RegisterLogServer(runtime.Server, &logServer{node: n})
	peerpb.RegisterPeerServer(runtime.Server, &peerServer{node: n})
	metapb.RegisterReplicaReporterServer(runtime.Server, &reportServer{node: n})
	relay.RegisterServer(runtime)
	if err := n.openVerifiedStore(ctx); err != nil {
		return errors.Join(err, n.closeStore())
	}
	err := n.serve(ctx)
	return errors.Join(err, n.invalidateOldDisk(err), n.closeStore())
}

func newLogNode(runtime *node.Runtime, config *Config) *logNode {
	n := &logNode{
		name:           runtime.Name,
		config:         config,
		runtime:        runtime,
		logger:         runtime.Logger,
		scheduler:      newScheduler(config.WorkerCount),
		startTime:      time.Now(),
		started:        make(chan struct{}),
		unopened:       map[logstore.GroupID]*logstore.Group{},
		checkpoints:    checkpointTable{checkpoints: map[shard.ID]uint64{}},
		leaderWatchers: leaderWatchers{terms: map[wait.Signal]map[logstore.GroupID]uint64{}},
		peers:          map[string]*peer{},
	}
	n.ctx, n.abort = context.WithCancelCause(context.Background())
	n.catalog.Store(&catalogView{collections: map[uint64]*collection{}})
	for index := range config.WorkerCount {
		n.workers = append(n.workers, newWorker(n, index))
	}
	return n
}

func (n *logNode) serve(ctx context.Context) error {
	n.admission = newAdmissionControl(n)
	n.metrics = registerMetrics(n)
	for _, storage := range n.store.ListGroups() {
		n.unopened[storage.ID()] = storage
	}
	snapshot := n.runtime.Catalog.Snapshot()
	n.applyCatalog(snapshot)
	close(n.started)
	n.registerHealthChecks()

	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer n.abort(nil)
	tasks.Go(func() { n.scheduler.run(n.ctx) })
	tasks.Go(func() { n.runPeriodically(tickInterval, n.tickWorkers) })
	tasks.Go(func() { n.runPeriodically(tickInterval, n.sampleLeaderLoad) })
	tasks.Go(func() { n.followCatalog(snapshot) })
	tasks.Go(func() { n.runtime.Meta.WatchManifests(n.ctx, n.observeManifest) })
	tasks.Go(func() { n.runPeriodically(removalCheckInterval, n.deleteRemovedReplicas) })
	tasks.Go(func() { n.runPeriodically(pressureCheckInterval, n.relieveLogPressure) })
	tasks.Go(n.publishSyncCounters)
	tasks.Go(n.reportReadiness)
	select {
	case <-ctx.Done():
		n.handOver()
		return nil
	case <-n.store.Failed():
		return n.store.Err()
	case <-n.ctx.Done():
		return context.Cause(n.ctx)
	}
}

func (n *logNode) waitUntilStarted(ctx context.Context) error {
	select {
	case <-n.started:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-n.ctx.Done():
		return errStopped
	}
}

// runPeriodically calls task until the node stops.
func (n *logNode) runPeriodically(interval time.Duration, task func()) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			task()
		case <-n.ctx.Done():
			return
		}
	}
}

// getUptime is a monotonic time that fits in an atomic integer.
func (n *logNode) getUptime() time.Duration { return time.Since(n.startTime) }

func (n *logNode) getWorker(id logstore.GroupID) *worker {
	return n.workers[(id.Collection+uint64(id.Index))%uint64(len(n.workers))]
}

// postToGroups runs task for every open replica, on the replica's worker.
func (n *logNode) postToGroups(task func(*group)) {
	for _, w := range n.workers {
		w.post(func() {
			for _, g := range w.groups {
				task(g)
			}
		})
	}
}

// collectFromGroups runs inspect for every open replica, on the replica's worker, and returns the values
// that it reports as included.
func collectFromGroups[T any](ctx context.Context, n *logNode, inspect func(*group) (value T, included bool)) ([]T, error) {
	if err := n.waitUntilStarted(ctx); err != nil {
		return nil, err
	}
	results := make(chan []T, len(n.workers))
	for _, w := range n.workers {
		w.post(func() {
			var values []T
			for _, g := range w.groups {
				if value, included := inspect(g); included {
					values = append(values, value)
				}
			}
			results <- values
		})
	}
	var values []T
	for range n.workers {
		select {
		case result := <-results:
			values = append(values, result...)
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-n.ctx.Done():
			return nil, errStopped
		}
	}
	return values, nil
}
