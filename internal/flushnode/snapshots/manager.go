// Package snapshots is the part of a flush node that creates and expires snapshots, keeps the last state of dropped
// collections, and restores. All its state is in the metadata and the bucket, so any node continues the work of another.
package snapshots

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

const (
	// taskInterval is the resolution of schedules and expiries, and the delay before a failed task is repeated.
	taskInterval = 500 * time.Millisecond
	// initialAttemptTimeout doubles with each attempt, so that a paused node is left soon and a slow store still suffices.
	initialAttemptTimeout = 2 * time.Second
)

// Config holds the dependencies of a Manager.
type Config struct {
	NodeName string
	Store    objectstore.Store
	Metadata metastore.SnapshotStore
	// SealCollection makes one attempt to seal the writes that were acknowledged before the call.
	SealCollection func(context.Context, *metapb.Collection) error
	// FenceWrites returns once no further write to a soft-deleted collection can be acknowledged.
	FenceWrites func(context.Context, *metapb.Collection) error
	// CheckNeverWritten returns nil only if no write to a collection is acknowledged for as long as its replacement fence stays.
	CheckNeverWritten func(context.Context, *metapb.Collection) error
	// RequestCleanup asks for the deletion of the objects of a collection that are no longer needed.
	RequestCleanup func(collectionID uint64)
	ReportFailure  func(ctx context.Context, operation, subject string, err error)
	// These have the meaning that they have for the purge of a shard.
	PurgeDelay       time.Duration
	JobMemoryLimit   int64
	ReadErasureClock func() time.Time
}

// Manager is safe for concurrent use.
type Manager struct {
	Config
	*Pins
	expirer      *metastore.Expirer
	purgePermits *semaphore.Weighted
	// runningPurges is a set of *RunningPurge.
	runningPurges sync.Map
}

// NewManager performs no I/O.
func NewManager(config Config) *Manager {
	return &Manager{
		Config: config, Pins: NewPins(config.Metadata, config.Store), expirer: metastore.NewExpirer(config.Metadata),
		purgePermits: semaphore.NewWeighted(purgeConcurrency),
	}
}

// taskKey identifies a task. A running task is canceled when the catalog no longer calls for its key.
type taskKey struct {
	operation, subject string
}

type task func(context.Context) error

type runningTask struct {
	ctx    context.Context
	cancel context.CancelFunc
}

// Run performs this node's share of the background work until ctx ends.
func (m *Manager) Run(ctx context.Context) {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	running := map[taskKey]runningTask{}
	for previous := m.Metadata.GetState(); ctx.Err() == nil; {
		current := m.Metadata.GetState()
		for id, record := range previous.CollectionSnapshots {
			if next := current.CollectionSnapshots[id]; next == nil || next.IsPurged != record.IsPurged {
				m.RequestCleanup(record.GetSchema().Id)
			}
		}
		previous = current
		needed := m.planTasks(current, time.Now())
		for key, started := range running {
			if needed[key] == nil || started.ctx.Err() != nil {
				started.cancel()
				delete(running, key)
			}
		}
		for key, run := range needed {
			if _, isRunning := running[key]; !isRunning {
				taskContext, cancel := context.WithCancel(ctx)
				running[key] = runningTask{taskContext, cancel}
				goroutines.Go(func() {
					defer cancel()
					m.runTask(taskContext, key, run)
				})
			}
		}
		select {
		case <-current.Changed():
		case <-time.After(taskInterval):
		case <-ctx.Done():
		}
	}
}

func (m *Manager) runTask(ctx context.Context, key taskKey, run task) {
	if err := run(ctx); err != nil {
		m.ReportFailure(ctx, key.operation, key.subject, err)
		_ = wait.Sleep(ctx, taskInterval)
	}
}

// planTasks divides restores and purges among the usable flush nodes, and gives all other work but expiry to the first.
// Two nodes that disagree about that only repeat each other's work.
func (m *Manager) planTasks(catalog *metastore.CatalogState, now time.Time) map[taskKey]task {
	nodes := catalog.ListUsableFlushNodes()
	remaining := slices.DeleteFunc(slices.Clone(nodes), func(name string) bool { return catalog.Draining[name] })
	if len(remaining) > 0 {
		nodes = remaining
	}
	rank := slices.Index(nodes, m.NodeName)
	tasks := map[taskKey]task{}
	for id, restore := range catalog.Restores {
		if source := catalog.CollectionSnapshots[restore.SnapshotId]; rank >= 0 && source.GetIsComplete() && restore.Error == "" {
			key := taskKey{"restore_snapshot", fmt.Sprintf("%016x, part %d of %d", id, rank+1, len(nodes))}
			tasks[key] = func(ctx context.Context) error { return m.restoreSnapshot(ctx, restore, source, rank, len(nodes)) }
		}
		if fence := restore.Fence; fence != nil {
			tasks[taskKey{"expire_fence", fmt.Sprintf("%016x", fence.Id)}] = func(ctx context.Context) error { return m.expireFence(ctx, id, fence) }
		}
	}
	for id, record := range catalog.CollectionSnapshots {
		if rank >= 0 && id%uint64(len(nodes)) == uint64(rank) && catalog.MayPurgeSnapshot(record) {
			tasks[taskKey{purgeOperation, fmt.Sprintf("%016x", id)}] = func(ctx context.Context) error { return m.purgeSnapshotWhenDue(ctx, record) }
		}
	}
	// A release of feature version 4 leaves the expiry to the first node, and one of version 5 leaves it to SelectExpiryNode.
	isFormerExpiryNode := rank == 0 && catalog.FeatureVersion < feature.Version5
	if m.expirer.HasWork(catalog) && rank >= 0 && (isFormerExpiryNode || catalog.SelectExpiryNode(nodes) == m.NodeName) {
		tasks[taskKey{"expire_snapshots", ""}] = m.expirer.DeleteExpired
	}
	if rank != 0 {
		return tasks
	}
	for id := range catalog.SoftDeleted {
		record := catalog.CollectionSnapshots[id]
		tasks[taskKey{"retain_dropped", record.Name}] = func(ctx context.Context) error { return m.retainDropped(ctx, record) }
	}
	for id, schedule := range catalog.Schedules {
		if schema := catalog.Collections[id]; schema != nil && !catalog.SoftDeleted[id] && isSnapshotDue(catalog.ListSnapshotsByID(id), schedule, now) {
			tasks[taskKey{"scheduled_snapshot", fmt.Sprintf("%016x", id)}] = func(ctx context.Context) error { return m.createScheduledSnapshot(ctx, schema, schedule) }
		}
	}
	return tasks
}

// retryOperation repeats operation until it succeeds, the metadata refuses it or ctx ends.
func (m *Manager) retryOperation(ctx context.Context, name, subject string, operation task) error {
	return wait.RetryPolicy{
		Backoff: wait.Backoff{Initial: 50 * time.Millisecond, Max: time.Second}, AttemptTimeout: initialAttemptTimeout,
		IsPermanent: func(err error) bool {
			return errors.Is(err, metastore.ErrConflict) || errors.Is(err, metastore.ErrNotFound) || errors.Is(err, metastore.ErrCallEnded)
		},
		ReportFailure: func(err error, _ int) { m.ReportFailure(ctx, name, subject, err) },
	}.Run(ctx, operation)
}
