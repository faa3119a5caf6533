package snapshots

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
)

// abandonTimeout also delays a shutdown while the meta nodes are unavailable.
const abandonTimeout = 2 * time.Second

// createCurrentSnapshot seals the collection and then pins it for retention, of which zero means without end.
func (m *Manager) createCurrentSnapshot(
	ctx context.Context, schema *metapb.Collection, requested *metapb.CollectionSnapshot, retention time.Duration,
) (record *metapb.CollectionSnapshot, err error) {
	requested.CreateUnixMs, requested.RetentionMs = time.Now().UnixMilli(), retention.Milliseconds()
	err = m.retrySnapshotStep(ctx, schema, requested, func(ctx context.Context) (err error) {
		if m.Metadata.GetState().IsDropped(schema.Id) {
			return fmt.Errorf("collection %q: %w", schema.Name, metastore.ErrNotFound)
		}
		return m.SealCollection(ctx, schema)
	})
	if err != nil {
		return nil, fmt.Errorf("seal the last rows: %w", err)
	}
	var attemptedIDs []uint64
	err = m.retrySnapshotStep(ctx, schema, requested, func(ctx context.Context) (err error) {
		if retention > 0 {
			requested.ExpireUnixMs = time.Now().Add(retention).UnixMilli()
		}
		if record, err = m.CreateSnapshot(ctx, schema.Id, requested); record != nil {
			attemptedIDs = append(attemptedIDs, record.Id)
		}
		return err
	})
	if err != nil && len(attemptedIDs) > 0 {
		// Any attempt may have stored its incomplete record, which stops garbage collection. It expires if this fails too.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abandonTimeout)
		defer cancel()
		_ = m.Metadata.AbandonSnapshot(ctx, attemptedIDs...)
	}
	return record, err
}

// retrySnapshotStep names a failing schedule in the node's status, because it has no caller that would see the error.
func (m *Manager) retrySnapshotStep(ctx context.Context, schema *metapb.Collection, requested *metapb.CollectionSnapshot, step task) error {
	return m.retryOperation(ctx, "create_snapshot", schema.Name, func(ctx context.Context) error {
		err := step(ctx)
		if err != nil && requested.Kind == metapb.SnapshotKind_SNAPSHOT_KIND_SCHEDULED {
			return fmt.Errorf("the schedule of collection %q creates no snapshot, while its earlier ones expire: %w", schema.Name, err)
		}
		return err
	})
}

// isSnapshotDue ignores a snapshot from a clock that was far ahead, which would stop the schedule while the others expire.
func isSnapshotDue(records []*metapb.CollectionSnapshot, schedule *metapb.SnapshotSchedule, now time.Time) bool {
	return !slices.ContainsFunc(records, func(record *metapb.CollectionSnapshot) bool {
		return record.Kind == metapb.SnapshotKind_SNAPSHOT_KIND_SCHEDULED && record.IsComplete &&
			now.Sub(time.UnixMilli(record.CreateUnixMs)).Abs().Milliseconds() < schedule.IntervalMs
	})
}

func (m *Manager) createScheduledSnapshot(ctx context.Context, schema *metapb.Collection, schedule *metapb.SnapshotSchedule) error {
	name := bucket.ScheduledSnapshotPrefix + bucket.FormatSnapshotTime(time.Now())
	requested := &metapb.CollectionSnapshot{Name: name, RequestId: name, Kind: metapb.SnapshotKind_SNAPSHOT_KIND_SCHEDULED}
	// A failed task is repeated at once, so it must not seal the collection each time.
	if err := m.Metadata.GetState().CheckSnapshotLimit(schema.Name, requested); err != nil {
		return err
	}
	_, err := m.createCurrentSnapshot(ctx, schema, requested, time.Duration(schedule.RetentionMs)*time.Millisecond)
	return err
}

// retainDropped completes the snapshot of a soft-deleted collection, which ends its logs. The heads that are read
// after the fence cover all acknowledged writes.
func (m *Manager) retainDropped(ctx context.Context, record *metapb.CollectionSnapshot) error {
	schema := record.GetSchema()
	return m.retryOperation(ctx, "retain_dropped", schema.Name, func(ctx context.Context) error {
		// The logs of a fenced collection serve no read, and the tombstone would delete their unflushed rows.
		if m.Metadata.GetState().Fenced[schema.Id] {
			return fmt.Errorf("the dropped collection %q is fenced; complete `veclog recover %[1]s --as NAME`, or delete its snapshot %q", schema.Name, record.Name)
		}
		if err := m.FenceWrites(ctx, schema); err != nil {
			return err
		}
		if err := m.SealCollection(ctx, schema); err != nil {
			return err
		}
		return m.CompleteSnapshot(ctx, record.CloneVT())
	})
}
