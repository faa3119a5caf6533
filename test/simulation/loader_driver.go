package simulation

import (
	"context"
	"errors"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

// pollInterval is the period at which a waiting loader checks its condition.
const pollInterval = 250 * time.Millisecond

// loaderDriver implements loader.Driver. Its methods run in the loader's task.
type loaderDriver struct{ node *queryNode }

func (d loaderDriver) Sleep(ctx context.Context, duration time.Duration) error {
	d.node.Sleep(duration)
	d.node.waitWhilePaused()
	return ctx.Err()
}

func (d loaderDriver) ReadManifest(context.Context) (m manifest.Manifest, err error) {
	err = d.node.readFromServer(func() error {
		m = d.node.committed
		return nil
	})
	return m, err
}

func (d loaderDriver) ReceiveManifest(ctx context.Context, mayWait bool) (m manifest.Manifest, err error) {
	for q := d.node; mayWait && q.watchedManifest.Version == 0; {
		if err := d.Sleep(ctx, pollInterval); err != nil {
			return m, err
		}
	}
	m, d.node.watchedManifest = d.node.watchedManifest, manifest.Manifest{}
	return m, nil
}

func (d loaderDriver) LoadSegment(ctx context.Context, entry manifest.Segment) (*replica.Segment, error) {
	q := d.node
	data, err := remoteStore{process: &q.process}.readObject(ctx, entry.GetObjectKey(shardID))
	if err != nil {
		q.RecordBranchIf(errors.Is(err, objectstore.ErrNotFound), branchCollectedSegment)
		return nil, err
	}
	return q.allocator.LoadSegment(space, shardID, entry, data)
}

func (d loaderDriver) Subscribe(_ context.Context, _ uint64, fail context.CancelCauseFunc) (unsubscribe func()) {
	q := d.node
	q.failSubscription = fail
	q.scheduleHandler(q.drawLatency(), func() { q.receiveRecords(q.receivedHead) })
	return func() { q.failSubscription = nil }
}

func (d loaderDriver) WaitForPosition(ctx context.Context, position uint64, timeout time.Duration) {
	q := d.node
	q.RecordBranchIf(q.replica.Applied() < position && q.replica.Applied() >= q.truncatedPosition, branchCheckpointAhead)
	for deadline := q.Now + timeout; q.replica.Applied() < position && q.Now < deadline && d.Sleep(ctx, pollInterval) == nil; {
	}
}

func (d loaderDriver) AccessReplica(access func(*replica.Replica)) { access(d.node.replica) }

func (d loaderDriver) RebuildReplica(_ context.Context, rebuild func(*replica.Replica) bool) error {
	q := d.node
	if applied := q.replica.Applied(); rebuild(q.replica) {
		q.TraceEvent("query %d: rebuild from position %d at version %d", q.index, applied, q.replica.Manifest().Version)
		q.RecordBranchIf(applied > 0, branchIncrementalRebuild)
		q.lists.addStoredRows()
		q.readView()
	}
	return nil
}

func (d loaderDriver) ReportInstall(previous, installed manifest.Manifest) {
	q := d.node
	q.TraceEvent("query %d: install version %d at position %d", q.index, installed.Version, q.replica.Applied())
	if installed.Checkpoint > previous.Checkpoint {
		q.result.HandoffCount++
	}
	q.RecordBranchIf(installed.Version > previous.Version+1, branchSkippedVersion)
	q.RecordBranchIf(q.countRowsAfter(installed, previous.Checkpoint) < installed.Checkpoint-previous.Checkpoint, branchCompactedGrowing)
	q.readView()
}

func (d loaderDriver) ReportAttempt(_ string, _ int, err error) {
	isInvalid := errors.Is(err, replica.ErrInconsistentManifest) || errors.Is(err, replica.ErrObsoleteManifest)
	harness.CheckCondition(!isInvalid, "query node %d cannot install a manifest: %v", d.node.index, err)
}

func (d loaderDriver) ReportSubscriptionEnd(cause error) {
	d.node.TraceEvent("query %d: subscription ends: %v", d.node.index, cause)
}

// The simulated node has no cache, no memory limit and no mapped files.

func (loaderDriver) PrepareCache(context.Context, manifest.Manifest) error { return nil }
func (loaderDriver) DiscardReplicaIfCorrupt()                              {}
func (loaderDriver) DiscardReplicaIfExhausted() bool                       { return false }
