package querynode

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/querynode/liveindex"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
)

const (
	minRetryDelay = 50 * time.Millisecond
	maxRetryDelay = 3 * time.Second
	// manifestReadTimeout is when a rebuild falls back on the latest watched manifest.
	manifestReadTimeout = 2 * time.Second
	// checkpointTimeout is when a lagging replica stops replaying the log and rebuilds at the checkpoint.
	checkpointTimeout = 2 * time.Second
	// reloadWaitTimeout is how long a handoff can be delayed by the wait for a reload slot.
	reloadWaitTimeout = 200 * time.Millisecond
)

var (
	errBehindCheckpoint = errors.New("replica is behind the checkpoint of its loaded segments")
	errReplicaDiscarded = errors.New("replica was discarded to free memory and disk space")
)

// shardLoader is the goroutine that builds one shard's replica, keeps it subscribed to the log and
// hands it off to new manifests.
type shardLoader struct {
	*dependencies
	shard  *servedShard
	schema *metapb.Collection
	index  *liveindex.Collection
	logger *slog.Logger
	cancel context.CancelFunc
	done   chan struct{}
	// watchedManifests holds the latest manifest from the watch that the goroutine has not received.
	watchedManifests chan manifest.Manifest
	// failSubscription ends the latest subscription. It is nil before the first.
	failSubscription atomic.Pointer[context.CancelCauseFunc]
	// unloadTime is zero while the placement includes the node. Only followPlacement uses it.
	unloadTime time.Time

	// Only the goroutine uses the fields below.
	latestManifest   manifest.Manifest
	installedVersion uint64
	// segments holds one reference to each loaded segment, so that a retry resumes a partial load.
	segments map[manifest.SegmentID]*replica.Segment
	// omitsCodes applies to every loaded segment. The exact search's codes are omitted while the lists serve.
	omitsCodes bool
	// isReloading is true until the replica reads segments that were loaded with omitsCodes.
	isReloading bool
	// loadCount is the number of successful segment loads.
	loadCount int
}

func newShardLoader(shared *dependencies, collection *assignedCollection, shardIndex uint32) *shardLoader {
	schema := collection.schema
	served := newServedShard(shard.ID{Collection: schema.Id, Index: shardIndex}, collection.space, shared.memory)
	served.readers = collection.readers
	served.index = collection.index.AddShard(shardIndex, served.acquireReplicaView)
	return &shardLoader{
		dependencies:     shared,
		shard:            served,
		index:            collection.index,
		schema:           schema,
		logger:           shared.logger.With("collection", schema.Name, "shard", shardIndex),
		done:             make(chan struct{}),
		watchedManifests: make(chan manifest.Manifest, 1),
		segments:         make(map[manifest.SegmentID]*replica.Segment),
	}
}

// offerManifest replaces any manifest that is still queued. Calls must be serial.
func (l *shardLoader) offerManifest(m manifest.Manifest) {
	select {
	case <-l.watchedManifests:
	default:
	}
	l.watchedManifests <- m
}

func (l *shardLoader) observeManifest(m manifest.Manifest) {
	if m.Version > l.latestManifest.Version {
		l.latestManifest = m
	}
}

func (l *shardLoader) start(ctx context.Context) {
	ctx, l.cancel = context.WithCancel(ctx)
	go l.run(ctx)
}

func (l *shardLoader) run(ctx context.Context) {
	defer close(l.done)
	defer l.shard.index.Close()
	defer l.unloadShard()
	if l.index.WaitUntilStarted(ctx) != nil {
		return
	}
	l.omitsCodes = l.index.IsServing()
	for l.retryOperation(ctx, "rebuild", l.rebuildReplica) {
		err := l.followLog(ctx)
		if ctx.Err() != nil || errors.Is(err, logclient.ErrDropped) {
			return
		}
		l.logger.Info("log subscription ended", "applied", l.shard.applied.Load(), "cause", err)
		wait.Sleep(ctx, minRetryDelay)
	}
}

// retryOperation calls operation until it succeeds. It returns false if ctx ends first. An attempt that loads a
// segment resets the backoff, because a shard with many segments meets many transient errors.
func (l *shardLoader) retryOperation(ctx context.Context, name string, operation func(context.Context) error) bool {
	return wait.Backoff{Initial: minRetryDelay, Max: maxRetryDelay}.Retry(ctx, func(earlierFailureCount int) wait.Outcome {
		loadCount := l.loadCount
		err := operation(ctx)
		if err == nil {
			l.shard.loadError.Store(nil)
			return wait.Done
		}
		if ctx.Err() == nil {
			l.shard.loadError.Store(&err)
			l.metrics.loadFailures.Inc()
			l.logger.Warn("shard operation failed", "operation", name, "failure_count", earlierFailureCount+1, "error", err)
		}
		if l.loadCount > loadCount {
			return wait.FailedWithProgress
		}
		return wait.Failed
	}) == nil
}

// rebuildReplica leaves a replica attached whose applied position is at least the latest known checkpoint.
func (l *shardLoader) rebuildReplica(ctx context.Context) error {
	if l.shard.isDamaged.Load() {
		l.unloadShard()
		l.shard.isDamaged.Store(false)
	}
	if err := l.readLatestManifest(ctx); err != nil {
		return err
	}
	m := l.latestManifest
	if applied := l.shard.getReplicaApplied(); applied > 0 && applied >= m.Checkpoint {
		return nil
	}
	segments, err := l.loadSegments(ctx, m)
	if err != nil {
		l.discardReplicaIfExhausted()
		return err
	}
	if err := l.rebuildSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.rebuildSlots.Release(1)
	if err := l.memory.checkIndexLimit(l.schema.Id); err != nil {
		return err
	}
	// A rebuild can take seconds, so it runs on the detached replica and not under the shard's mutex.
	detached := l.shard.swapReplica(nil)
	if detached == nil {
		config := l.getReplicaConfig(l.getSpace(), l.schema)
		config.ReportDamage = l.reportDamage
		detached = replica.New(config)
	}
	if m.Checkpoint > detached.Applied() {
		detached.Rebuild(m, segments)
		l.metrics.rebuilds.Inc()
	}
	view := detached.AcquireView()
	defer view.Release()
	l.shard.index.AddRebuiltRows(ctx, &view)
	l.installedVersion = detached.Manifest().Version
	l.shard.swapReplica(detached)
	return nil
}

// readLatestManifest reads linearizably if the meta nodes answer. Any committed manifest gives correct
// views; with an old one the log may turn out to be truncated, which causes another rebuild.
func (l *shardLoader) readLatestManifest(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, manifestReadTimeout)
	defer cancel()
	m, err := l.manifests.GetManifest(ctx, l.shard.id)
	if err == nil {
		l.observeManifest(m)
	} else if l.latestManifest.Version == 0 {
		return fmt.Errorf("read manifest: %w", err)
	}
	return nil
}

// discardReplicaIfExhausted is called after a failed load. If growing rows then fill both memory and
// disk, this shard's would pause every other shard, and may occupy the space that the load needs.
func (l *shardLoader) discardReplicaIfExhausted() (isDiscarded bool) {
	if !l.memory.isExhausted() || l.shard.getStatistics().GrowingRowCount == 0 {
		return false
	}
	l.shard.swapReplica(nil).Close()
	l.metrics.discardedReplicas.Inc()
	return true
}

// followLog subscribes from the applied position, hands off until the subscription ends, and returns the cause.
func (l *shardLoader) followLog(ctx context.Context) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	consumer := newLogConsumer(l.shard, fail)
	subscription := l.log.Subscribe(l.schema, l.shard.id.Index, l.shard.getReplicaApplied(), consumer)
	defer subscription.Close()
	l.failOnDamage(fail)
	// Most shards never pause, and a goroutine is a large part of an idle shard's memory.
	context.AfterFunc(consumer.firstPause, func() { consumer.resumeAfterPauses(ctx, subscription, l.metrics.pauses) })

	for l.retryOperation(ctx, "handoff", func(ctx context.Context) error { return l.installNextManifest(ctx, fail) }) {
	}
	return context.Cause(ctx)
}

// installNextManifest waits for a version above the installed one and hands off to it. It keeps that
// version while it waits for the log, or a lagging replica would follow ever newer ones and install none.
func (l *shardLoader) installNextManifest(ctx context.Context, requestRebuild context.CancelCauseFunc) error {
	for l.latestManifest.Version <= l.installedVersion || len(l.watchedManifests) > 0 {
		select {
		case m := <-l.watchedManifests:
			l.observeManifest(m)
		case <-l.shard.index.ServingChanged:
			if err := l.reloadSegments(ctx); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	m := l.latestManifest
	segments, err := l.loadSegments(ctx, m)
	if err != nil {
		if l.discardReplicaIfExhausted() {
			requestRebuild(errReplicaDiscarded)
		}
		return err
	}
	waitContext, cancel := context.WithTimeout(ctx, checkpointTimeout)
	defer cancel()
	l.shard.waitForRequirement(waitContext, requirement{position: m.Checkpoint, freshTime: replica.NeverFresh})
	if err = l.installManifest(m, segments); errors.Is(err, replica.ErrCheckpointAhead) {
		requestRebuild(errBehindCheckpoint)
	}
	return err
}

func (l *shardLoader) installManifest(m manifest.Manifest, segments []*replica.Segment) (err error) {
	// Holding the previous view moves the release of its chunks out of the critical section.
	var previous replica.View
	l.shard.accessReplica(func(r *replica.Replica) {
		previous = r.AcquireView()
		err = r.Install(m, segments)
	})
	defer previous.Release()
	if err != nil {
		return err
	}
	l.installedVersion = m.Version
	if m.Checkpoint > previous.Manifest().Checkpoint {
		l.metrics.handoffs.Inc()
	}
	return nil
}

// loadSegments returns the segments of m in order. They are valid until the next call.
func (l *shardLoader) loadSegments(ctx context.Context, m manifest.Manifest) ([]*replica.Segment, error) {
	l.releaseSegmentsExcept(m)
	if err := l.cache.RetainSegments(l.shard.id, m); err != nil {
		l.logger.Warn("cache cleanup failed", "error", err)
	}
	segments := make([]*replica.Segment, len(m.Segments))
	for index, entry := range m.Segments {
		if l.segments[entry.SegmentID] == nil {
			loaded, err := l.loadSegment(ctx, entry)
			if err != nil {
				return nil, err
			}
			l.segments[entry.SegmentID] = loaded
			l.loadCount++
		}
		segments[index] = l.segments[entry.SegmentID]
	}
	return segments, nil
}

func (l *shardLoader) loadSegment(ctx context.Context, entry manifest.Segment) (*replica.Segment, error) {
	if l.reencodesSeals {
		if loaded := l.reencodeSeal(ctx, entry); loaded != nil {
			l.metrics.reencodedSeals.Inc()
			return loaded, nil
		}
	}
	return l.cache.LoadSegment(ctx, l.shard.id, l.getSpace(), entry)
}

// reencodeSeal returns nil if the growing rows do not cover entry, or do not reproduce its checksum.
func (l *shardLoader) reencodeSeal(ctx context.Context, entry manifest.Segment) *replica.Segment {
	view, isAttached := l.shard.acquireReplicaView()
	if !isAttached {
		return nil
	}
	defer view.Release()
	if !view.CanWriteSeal(entry) {
		return nil
	}
	loaded, err := l.cache.ReencodeSeal(ctx, l.shard.id, l.getSpace(), entry, view, l.getFeatureVersion())
	if err != nil && ctx.Err() == nil {
		l.logger.Info("cannot re-encode a seal; downloading it", "segment", entry.GetName(), "error", err)
	}
	return loaded
}

func (l *shardLoader) releaseSegmentsExcept(m manifest.Manifest) {
	for id, loaded := range l.segments {
		if !m.Contains(id) {
			loaded.Release()
			delete(l.segments, id)
		}
	}
}

// unloadShard releases the shard's memory. Its cache files remain for the next start.
func (l *shardLoader) unloadShard() {
	if detached := l.shard.swapReplica(nil); detached != nil {
		detached.Close()
	}
	l.shard.index.Reset()
	l.releaseSegmentsExcept(manifest.Manifest{})
}
