// Package lognode implements the log role: it replicates the shard logs with Raft, assigns positions,
// deduplicates retries, and serves subscriptions and confirmed heads. docs/design.md describes the design.
//
// The protocols are in the subpackages, above all group. This package runs them with real I/O.
package lognode

import (
	"context"
	"errors"
	"iter"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/node"
	"github.com/gunnarsen-visual/veclog/internal/cluster/relay"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/diskcheck"
	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
	"github.com/gunnarsen-visual/veclog/internal/lognode/logstore"
	"github.com/gunnarsen-visual/veclog/internal/lognode/peer"
	"github.com/gunnarsen-visual/veclog/internal/lognode/startup"
	"github.com/gunnarsen-visual/veclog/internal/lognode/verification"
)

// logNode runs a group.Host in a process: it supplies the goroutines, timers, connections and files.
type logNode struct {
	name      string
	config    *Config
	runtime   *node.Runtime
	logger    *slog.Logger
	host      *group.Host
	scheduler *scheduler

	// started is closed once the replicas are open. store and the exported fields of start do not change afterwards.
	started chan struct{}
	store   *logstore.Store
	start   *startup.Machine

	// ctx ends when the node stops serving. abort ends it with the error that Run returns.
	ctx   context.Context
	abort context.CancelCauseFunc

	syncCounters diskcheck.Counters
	// lateCheckMutexes maps a peer's name to the *sync.Mutex of checkDiskWithLatePeer.
	lateCheckMutexes sync.Map
	quarantines      quarantineCache
	erasureTime      erasureTimeFile
	startTime        time.Time
}

// Run serves the log role until ctx ends, the disk fails, or another process takes the node's name.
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
	n.start = n.newStartMachine(ctx)
	if err := n.start.RunUntilVerifying(); err != nil {
		return errors.Join(err, n.closeStore())
	}
	n.store.AllowReclamation()
	err := n.serve(ctx)
	if err == nil {
		n.recordCleanStop()
	}
	return errors.Join(err, n.invalidateOldDisk(err), n.closeStore())
}

func newLogNode(runtime *node.Runtime, config *Config) *logNode {
	n := &logNode{name: runtime.Name, config: config, runtime: runtime, logger: runtime.Logger, started: make(chan struct{}), startTime: time.Now()}
	n.erasureTime = erasureTimeFile{directory: runtime.DataDirectory, logger: n.logger}
	n.ctx, n.abort = context.WithCancelCause(context.Background())
	n.host = group.NewHost(group.Config{
		Name: n.name, WorkerCount: config.WorkerCount, Seed: rand.Uint64(), Logger: n.logger,
		CommitNoticeDelay: config.CommitNoticeDelay, RetentionBytes: int64(config.RetentionSize), RetentionTime: config.RetentionTime,
	}, environment{n})
	n.scheduler = newScheduler(n.host)
	return n
}

// environment implements group.Environment.
type environment struct{ node *logNode }

func (environment) Now() time.Time                           { return time.Now() }
func (environment) AfterFunc(delay time.Duration, f func())  { time.AfterFunc(delay, f) }
func (e environment) QueueTask(w *group.Worker, task func()) { e.node.scheduler.queueTask(w, task) }
func (e environment) StartRounds()                           { e.node.scheduler.startRounds() }
func (e environment) Abort(cause error)                      { e.node.abort(cause) }

func (e environment) Connect(p *group.Peer) group.Link {
	n := e.node
	getSyncCounter := func() *peerpb.SyncCounter { return diskcheck.GetOwnCounter(n.store) }
	confirmDisk := func(ctx context.Context, client peerpb.PeerClient) error {
		return n.checkDiskWithLatePeer(ctx, p.GetName(), client)
	}
	return peer.Connect(n.ctx, peer.Config{
		Runtime: n.runtime, FailureTimeout: n.config.FailureTimeout, ProbesPerTimeout: n.config.probesPerTimeout,
		GetSyncCounter: getSyncCounter, Counters: &n.syncCounters, ConfirmDisk: confirmDisk, GetReplicaCount: n.host.Catalog.GetReplicaCount,
	}, p)
}

func (n *logNode) serve(ctx context.Context) error {
	limits := n.config.buildAdmissionLimits(n.store.GetUsage().CapacityBytes)
	n.host.Start(n.store, n.start.Disk, limits, group.NewMetrics(n.runtime.Metrics))
	registerGauges(n)
	state := n.runtime.Catalog.GetState()
	if n.applyCatalog(ctx, state); n.ctx.Err() != nil {
		return context.Cause(n.ctx)
	}
	close(n.started)
	n.registerHealthChecks()

	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer n.abort(nil)
	tasks.Go(func() { n.scheduler.run(n.ctx) })
	tasks.Go(func() { n.runPeriodically(group.TickInterval, n.host.Tick) })
	tasks.Go(func() { n.followCatalog(state) })
	tasks.Go(func() { n.runtime.Meta.WatchManifests(n.ctx, n.host.Catalog.ObserveManifest) })
	tasks.Go(func() { n.runPeriodically(removalCheckInterval, n.deleteRemovedReplicas) })
	tasks.Go(func() { n.runPeriodically(pressureCheckInterval, n.reduceLogPressure) })
	tasks.Go(func() { n.runPeriodically(pressureCheckInterval, n.sealFullShards) })
	tasks.Go(func() { n.runPeriodically(quarantineCheckInterval, n.deleteExpiredQuarantine) })
	tasks.Go(func() { n.runPeriodically(verification.StepInterval, n.start.VerifyReplicas) })
	tasks.Go(func() { n.runPeriodically(verification.StepInterval, n.start.Excluder.RunStep) })
	tasks.Go(func() { n.runPeriodically(erasureSaveInterval, n.erasureTime.saveTime) })
	tasks.Go(n.publishSyncCounters)
	tasks.Go(n.reportReadiness)
	select {
	case <-ctx.Done():
		n.transferAllLeaderships()
		return nil
	case <-n.store.Failed():
		return n.store.Err()
	case err := <-n.runtime.Registration.Replaced():
		return err
	case <-n.ctx.Done():
		return context.Cause(n.ctx)
	}
}

// followCatalog applies every catalog snapshot after the given one.
func (n *logNode) followCatalog(state *metastore.CatalogState) {
	for {
		n.applyArchivedTombstones(state)
		select {
		case <-state.Changed():
		case <-n.ctx.Done():
			return
		}
		state = n.runtime.Catalog.GetState()
		n.applyCatalog(n.ctx, state)
	}
}

// applyArchivedTombstones deletes the replicas of collections that were dropped too long ago for state to list them.
// It stops as soon as a newer state exists, on which writes may depend. The call for that state repeats the lookup.
func (n *logNode) applyArchivedTombstones(state *metastore.CatalogState) {
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	go func() {
		select {
		case <-state.Changed():
			cancel()
		case <-ctx.Done():
		}
	}()
	extended, err := n.runtime.Meta.AddArchivedTombstones(ctx, state, n.host.Catalog.ListCollectionIDs())
	if err != nil && ctx.Err() == nil {
		n.logger.Warn("could not read the archived tombstones", "error", err)
	} else if extended != state {
		n.applyCatalog(n.ctx, extended)
	}
}

// applyCatalog stops the node instead if another process has taken its name.
func (n *logNode) applyCatalog(ctx context.Context, state *metastore.CatalogState) {
	if err := n.runtime.Registration.CheckLogNodeName(ctx, state); err != nil {
		n.abort(err)
		return
	}
	if hasDropped := n.host.Catalog.Apply(state); hasDropped {
		n.quarantines.replicas.Store(nil)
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

func (n *logNode) connectPeer(name string) (peerpb.PeerClient, error) {
	connection, err := n.runtime.Connect(name)
	if err != nil {
		return nil, err
	}
	return peerpb.NewPeerClient(connection), nil
}

// collectFromGroups runs inspect for every open replica, on the replica's worker, and returns the values
// that it reports as included.
func collectFromGroups[T any](ctx context.Context, n *logNode, inspect func(*group.Group) (value T, included bool)) ([]T, error) {
	return collectFromListedGroups(ctx, n, (*group.Worker).ListGroups, inspect)
}

// collectFromListedGroups is collectFromGroups for the replicas that listGroups selects on each worker.
func collectFromListedGroups[T any](ctx context.Context, n *logNode, listGroups func(*group.Worker) iter.Seq[*group.Group], inspect func(*group.Group) (T, bool)) ([]T, error) {
	if err := n.waitUntilStarted(ctx); err != nil {
		return nil, err
	}
	results := make(chan []T, len(n.host.Workers))
	for _, w := range n.host.Workers {
		w.Post(func() {
			var values []T
			for g := range listGroups(w) {
				if value, included := inspect(g); included {
					values = append(values, value)
				}
			}
			results <- values
		})
	}
	var values []T
	for range n.host.Workers {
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
