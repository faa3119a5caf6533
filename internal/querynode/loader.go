package querynode

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/querynode/diskcache"
	"github.com/gunnarsen-visual/veclog/internal/querynode/loader"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
)

const (
	// manifestReadTimeout is when a rebuild falls back on the latest watched manifest.
	manifestReadTimeout = 2 * time.Second
	// firstManifestReadTimeout applies while there is no manifest to fall back on. Its expiry counts as a failed load.
	firstManifestReadTimeout = time.Minute
	// reloadWaitTimeout is how long a handoff can be delayed by the wait for a reload slot.
	reloadWaitTimeout = 200 * time.Millisecond
)

// shardLoader is the goroutine that runs one shard's loader.Loader. It implements loader.Driver.
type shardLoader struct {
	*dependencies
	shard   *servedShard
	schema  *metapb.Collection
	indexes *collectionIndexSet
	logger  *slog.Logger
	cancel  context.CancelFunc
	done    chan struct{}
	// watchedManifests holds the latest manifest from the watch that the goroutine has not received.
	watchedManifests chan manifest.Manifest
	// failSubscription ends the latest subscription. It is nil before the first.
	failSubscription atomic.Pointer[context.CancelCauseFunc]
	// unloadTime is zero while the placement includes the node. Only followPlacement uses it.
	unloadTime time.Time
	// loadKind holds the diskcache.LoadKind that the placement gives the shard.
	loadKind atomic.Int32
	// reloadNeeded signals a change of shouldOmitCodes, or an unfinished reload.
	shouldOmitCodes atomic.Bool
	reloadNeeded    wait.Signal

	// Only the goroutine uses the fields below.
	loader *loader.Loader
	// omitsCodes applies to every loaded segment.
	omitsCodes bool
	// isReloading is true until the replica reads segments that were loaded with omitsCodes.
	isReloading bool
	// hasHadReplica is set once views of the cached files may exist.
	hasHadReplica bool
}

func newShardLoader(shared *dependencies, collection *assignedCollection, shardIndex uint32) *shardLoader {
	schema := collection.schema
	served := newServedShard(shard.ID{Collection: schema.Id, Index: shardIndex}, collection.space, shared.memory)
	served.readers = collection.readers
	served.indexes = collection.indexes.addShard(shardIndex, served.acquireReplicaView)
	l := &shardLoader{
		dependencies:     shared,
		shard:            served,
		indexes:          collection.indexes,
		schema:           schema,
		logger:           shared.logger.With("collection", schema.Name, "shard", shardIndex),
		done:             make(chan struct{}),
		watchedManifests: make(chan manifest.Manifest, 1),
		reloadNeeded:     wait.NewSignal(),
	}
	l.loader = loader.New(l)
	return l
}

// offerManifest replaces any manifest that is still queued. Calls must be serial.
func (l *shardLoader) offerManifest(m manifest.Manifest) {
	select {
	case <-l.watchedManifests:
	default:
	}
	l.watchedManifests <- m
}

func (l *shardLoader) start(ctx context.Context) {
	ctx, l.cancel = context.WithCancel(ctx)
	go l.run(ctx)
}

func (l *shardLoader) run(ctx context.Context) {
	defer close(l.done)
	defer func() {
		l.unloadShard()
		for _, index := range l.shard.indexes.all {
			index.Close()
		}
	}()
	for _, index := range l.indexes.all {
		if index.WaitUntilStarted(ctx) != nil {
			return
		}
	}
	l.omitsCodes = l.shouldOmitCodes.Load()
	l.loader.Run(ctx)
}

func (l *shardLoader) Sleep(ctx context.Context, duration time.Duration) error {
	return wait.Sleep(ctx, duration)
}

func (l *shardLoader) ReadManifest(ctx context.Context) (manifest.Manifest, error) {
	timeout := firstManifestReadTimeout
	if l.loader.HasManifest() {
		timeout = manifestReadTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return l.manifests.GetManifest(ctx, l.shard.id)
}

// ReceiveManifest also reloads the segments if needed. It does so only while no handoff is pending, because
// a pending one may have deleted the cached files of the installed manifest.
func (l *shardLoader) ReceiveManifest(ctx context.Context, mayWait bool) (m manifest.Manifest, err error) {
	if !mayWait {
		select {
		case m = <-l.watchedManifests:
		default:
		}
		return m, nil
	}
	select {
	case m = <-l.watchedManifests:
	case <-l.reloadNeeded:
		err = l.reloadSegments(ctx)
	case <-ctx.Done():
		err = ctx.Err()
	}
	return m, err
}

func (l *shardLoader) Subscribe(ctx context.Context, position uint64, fail context.CancelCauseFunc) (unsubscribe func()) {
	consumer := newLogConsumer(l.shard, func(cause error) {
		if errors.Is(cause, logclient.ErrDiverged) {
			// As after a corruption, no read uses the replica from now on, and the loader discards it.
			l.shard.isCorrupt.Store(true)
			l.metrics.divergedShards.Inc()
			l.logger.Error("reloading a shard that differs from its log", "error", cause)
		}
		fail(cause)
	})
	subscription := l.log.Subscribe(l.schema, l.shard.id.Index, position, consumer)
	l.failOnCorruption(fail)
	// Most shards never pause, and a goroutine is a large part of an idle shard's memory.
	context.AfterFunc(consumer.firstPause, func() { consumer.resumeAfterPauses(ctx, subscription, l.metrics.pauses) })
	return subscription.Close
}

func (l *shardLoader) WaitForPosition(ctx context.Context, position uint64, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	l.shard.waitForRequirement(ctx, requirement{position: position, freshTime: replica.NeverFresh})
}

func (l *shardLoader) AccessReplica(access func(*replica.Replica)) { l.shard.accessReplica(access) }

func (l *shardLoader) RebuildReplica(ctx context.Context, rebuild func(*replica.Replica) bool) error {
	if err := l.rebuildSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	releaseSlot := sync.OnceFunc(func() { l.rebuildSlots.Release(1) })
	defer releaseSlot()
	// Such a replica applies no deletes, so only its replacement can free memory.
	if l.memory.isKeyIndexOverrun(l.schema.Id) {
		if paused := l.shard.swapReplica(nil); paused != nil {
			paused.Close()
			l.metrics.discardedReplicas.Inc()
		}
	}
	if err := l.memory.checkKeyIndexLimit(l.schema.Id); err != nil {
		return err
	}
	// A rebuild can take seconds, so it runs on the detached replica and not under the shard's mutex.
	detached := l.shard.swapReplica(nil)
	if detached == nil {
		config := l.getReplicaConfig(l.getSpace(), l.schema)
		config.ReportCorruption = l.reportCorruption
		detached, l.hasHadReplica = replica.New(config), true
	}
	if rebuild(detached) {
		l.metrics.rebuilds.Inc()
	}
	// Reading index files waits for the object store, so the budget counts the key index and the next shard takes the slot.
	keyIndexBytes := detached.GetKeyIndexBytes()
	l.memory.addKeyIndexBytes(l.schema.Id, keyIndexBytes)
	releaseSlot()
	view := detached.AcquireView()
	defer view.Release()
	for _, index := range l.shard.indexes.all {
		index.AddRebuiltRows(ctx, &view)
	}
	l.memory.addKeyIndexBytes(l.schema.Id, -keyIndexBytes)
	l.shard.swapReplica(detached)
	return nil
}

func (l *shardLoader) DiscardReplicaIfCorrupt() {
	if l.shard.isCorrupt.Load() {
		l.unloadShard()
		l.shard.isCorrupt.Store(false)
	}
}

// DiscardReplicaIfExhausted acts if growing rows fill both memory and disk.
// This shard's would pause every other shard, and may occupy the space that the load needs.
func (l *shardLoader) DiscardReplicaIfExhausted() (isDiscarded bool) {
	if !l.memory.isExhausted() || l.shard.getStatistics().GrowingRowCount == 0 {
		return false
	}
	l.shard.swapReplica(nil).Close()
	l.metrics.discardedReplicas.Inc()
	return true
}

func (l *shardLoader) ReportAttempt(operation string, failureCount int, err error) {
	if err == nil {
		l.shard.loadError.Store(nil)
		return
	}
	l.shard.loadError.Store(&err)
	l.metrics.loadFailures.Inc()
	l.logger.Warn("shard operation failed", "operation", operation, "failure_count", failureCount, "error", err)
}

func (l *shardLoader) ReportInstall(previous, installed manifest.Manifest) {
	if installed.Checkpoint > previous.Checkpoint {
		l.metrics.handoffs.Inc()
	}
}

func (l *shardLoader) ReportSubscriptionEnd(cause error) {
	l.logger.Info("log subscription ended", "applied", l.shard.applied.Load(), "cause", cause)
}

func (l *shardLoader) PrepareCache(ctx context.Context, m manifest.Manifest) error {
	if err := l.cache.RetainSegments(l.shard.id, m); err != nil {
		l.logger.Warn("cache cleanup failed", "error", err)
	}
	// A first load may be failing because of its codes. No view has mapped its files, so they can be rewritten in place.
	if shouldOmit := l.shouldOmitCodes.Load(); !l.hasHadReplica && shouldOmit != l.omitsCodes {
		l.loader.ReleaseSegments()
		l.omitsCodes = shouldOmit
	}
	hasReplica := false
	if l.AccessReplica(func(*replica.Replica) { hasReplica = true }); hasReplica {
		// A repeated first load also reserves space for the segments that it already holds in memory, and does not load them again.
		l.cache.ReleaseSpace(l.shard.id)
		return nil
	}
	return l.cache.ReserveSpace(ctx, l.shard.id, l.getSpace(), m, diskcache.LoadKind(l.loadKind.Load()))
}

func (l *shardLoader) LoadSegment(ctx context.Context, entry manifest.Segment) (*replica.Segment, error) {
	if l.reencodesSegments {
		loaded, err := l.reencodeSegment(ctx, entry)
		if loaded != nil {
			return loaded, nil
		} else if err != nil && ctx.Err() == nil {
			l.logger.Info("cannot re-encode a segment; downloading it", "segment", entry.GetName(), "error", err)
		}
	}
	return l.cache.LoadSegment(ctx, l.shard.id, l.getSpace(), entry)
}

// reencodeSegment builds a new seal or merge from the replica's own rows. It returns nil without an error if the replica lacks some.
func (l *shardLoader) reencodeSegment(ctx context.Context, entry manifest.Segment) (*replica.Segment, error) {
	var isCovered bool
	// A reload asks for installed segments, whose files must be mapped again and not replaced.
	l.AccessReplica(func(r *replica.Replica) {
		isCovered = entry.End <= r.Applied() && !r.Manifest().Contains(entry.SegmentID)
	})
	if !isCovered {
		return nil, nil
	}
	// No view is held during this read, because a storage stall would keep its growing rows from being spilled.
	isStored, err := l.cache.ReadPositions(ctx, l.shard.id, l.getSpace(), entry)
	if err != nil {
		return nil, err
	}
	view, isAttached := l.shard.acquireReplicaView()
	if !isAttached {
		return nil, nil
	}
	defer view.Release()
	loaded, err := l.cache.ReencodeSegment(ctx, l.shard.id, l.getSpace(), entry, view, isStored, l.getFeatureVersion())
	if err == nil && entry.IsSeal() {
		l.metrics.reencodedSeals.Inc()
	} else if err == nil {
		l.metrics.reencodedMerges.Inc()
	}
	return loaded, err
}

// unloadShard releases the shard's memory. Its cache files remain for the next start.
func (l *shardLoader) unloadShard() {
	if detached := l.shard.swapReplica(nil); detached != nil {
		detached.Close()
	}
	for _, index := range l.shard.indexes.all {
		index.Reset()
	}
	l.loader.ReleaseSegments()
	l.cache.ReleaseSpace(l.shard.id)
}
