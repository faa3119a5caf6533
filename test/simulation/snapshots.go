package simulation

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/flushnode/snapshots"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

const (
	maxSnapshotLifetime = 2 * time.Minute
	// The drop phase has faults throughout, and its first part has writes.
	dropWriteDuration = 90 * time.Second
	dropPhaseDuration = 6 * time.Minute
)

// snapshotState is the metadata of snapshots and of the collection's drop.
type snapshotState struct {
	// records is replaced on every change, so that a reader's copy stays as it was.
	records map[uint64]*metapb.CollectionSnapshot
	// pinned holds the manifest of each complete snapshot.
	pinned         map[uint64]manifest.Manifest
	lastSnapshotID uint64
	hasTombstone   bool
}

// remoteMetadata implements snapshots.Metadata for one process.
type remoteMetadata struct{ *process }

func (p *process) newPins(ownerEpoch uint64) *snapshots.Pins {
	return snapshots.NewPins(remoteMetadata{p}, remoteStore{p, ownerEpoch})
}

func (c *cluster) getCatalog() *metastore.CatalogState {
	return &metastore.CatalogState{CollectionSnapshots: c.records}
}

func (c *cluster) putRecord(id uint64, record *metapb.CollectionSnapshot) {
	c.TraceEvent("metadata: snapshot %d is stored: %t, complete: %t", id, record != nil, record.GetIsComplete())
	next := map[uint64]*metapb.CollectionSnapshot{id: record}
	maps.Copy(next, c.records)
	if next[id], c.records = record, next; record == nil {
		delete(next, id)
		delete(c.pinned, id)
	}
}

func (c *cluster) beginSnapshot(kind metapb.SnapshotKind) *metapb.CollectionSnapshot {
	c.lastSnapshotID++
	schema := &metapb.Collection{Id: shardID.Collection, Name: "test", ShardCount: 1}
	record := &metapb.CollectionSnapshot{Id: c.lastSnapshotID, Name: fmt.Sprint(c.lastSnapshotID), Kind: kind, Settings: &metapb.CollectionSettings{Schema: schema}}
	c.putRecord(record.Id, record)
	return record
}

func (m remoteMetadata) ListSnapshots(context.Context, uint64) (records []*metapb.CollectionSnapshot, err error) {
	err = m.readFromServer(func() error {
		records = m.getCatalog().ListSnapshotsByID(shardID.Collection)
		m.RecordBranchIf(len(records) > len(m.pinned), branchIncompleteSnapshot)
		return nil
	})
	return records, err
}

func (m remoteMetadata) BeginSnapshot(context.Context, uint64, *metapb.CollectionSnapshot) (record *metapb.CollectionSnapshot, err error) {
	err = m.callServer(branchAmbiguousSnapshot, func() error {
		if m.hasTombstone {
			return metastore.ErrNotFound
		}
		record = m.beginSnapshot(metapb.SnapshotKind_SNAPSHOT_KIND_MANUAL)
		m.ScheduleEvent(m.DrawDuration(maxSnapshotLifetime), func() {
			// The snapshots that a drop finds are kept after it.
			if !m.hasTombstone {
				m.putRecord(record.Id, nil)
			}
		})
		return nil
	})
	return record, err
}

func (m remoteMetadata) ListManifests(context.Context, uint64) (manifests map[uint32]manifest.Manifest, err error) {
	err = m.readFromServer(func() error {
		if manifests = map[uint32]manifest.Manifest{0: m.committed}; m.hasTombstone {
			return metastore.ErrNotFound
		}
		return nil
	})
	return manifests, err
}

func (m remoteMetadata) CompleteSnapshot(ctx context.Context, completed *metapb.CollectionSnapshot) error {
	return m.callServer(branchAmbiguousSnapshot, func() error {
		record := m.records[completed.Id]
		if record == nil || m.hasTombstone {
			return metastore.ErrNotFound
		}
		snapshot, err := bucket.ReadSnapshot(ctx, m.objects, bucket.GetSnapshotKey(record))
		harness.CheckNoError(err)
		m.checkSegmentsEqualLog(snapshot.Manifests[0])
		if record.SoftDeletesCollection() {
			harness.CheckCondition(snapshot.Manifests[0].Checkpoint == m.log.Head(), "the drop keeps %d of %d positions", snapshot.Manifests[0].Checkpoint, m.log.Head())
			// A tombstone fences every owner.
			m.hasTombstone, m.epoch = true, m.epoch+1
		}
		m.putRecord(record.Id, completed.CloneVT())
		m.pinned[record.Id] = snapshot.Manifests[0]
		return nil
	})
}

// startProcessTask runs a process that does nothing else, and that may be paused at any point.
func (c *cluster) startProcessTask(run func(*snapshots.Pins)) {
	p := &process{cluster: c}
	if c.DrawFault(0.5) {
		c.ScheduleEvent(c.DrawDuration(8*c.parameters.maxLatency), func() { p.resumeTime = c.Now + c.DrawDuration(maxFaultDuration) })
	}
	c.StartTask(func() { run(p.newPins(0)) })
}

func (c *cluster) requestSnapshot() {
	c.startProcessTask(func(pins *snapshots.Pins) {
		position := c.flushedPosition
		if record, err := pins.CreateSnapshot(context.Background(), shardID.Collection, &metapb.CollectionSnapshot{}); err == nil && c.records[record.Id] != nil {
			checkpoint := c.pinned[record.Id].Checkpoint
			harness.CheckCondition(checkpoint >= position, "a snapshot has checkpoint %d, but %d was flushed before it", checkpoint, position)
		}
	})
}

// isCollectionKept reports whether the bucket must hold the collection's last state.
func (c *cluster) isCollectionKept() bool {
	return !c.hasTombstone || slices.ContainsFunc(c.getCatalog().ListSnapshotsByID(shardID.Collection),
		func(record *metapb.CollectionSnapshot) bool {
			return record.Kind == metapb.SnapshotKind_SNAPSHOT_KIND_DROP
		})
}

// checkDeletion requires that the bucket still holds all that is needed.
func (c *cluster) checkDeletion() {
	if c.isCollectionKept() {
		c.checkSegmentsExist(c.committed, "the manifest")
		c.checkBucketRestoresFlushedRows()
	}
	for _, id := range slices.Sorted(maps.Keys(c.pinned)) {
		c.checkSegmentsExist(c.pinned[id], "a snapshot")
		c.RecordBranchIf(slices.ContainsFunc(c.pinned[id].Segments, func(entry manifest.Segment) bool { return !c.committed.Contains(entry.SegmentID) }), branchPinnedSegment)
	}
}

// runDropPhase drops the collection while deposed owners still collect garbage, and then lets the drop expire.
func (c *cluster) runDropPhase() {
	c.IsHealed = false
	for _, q := range c.queryNodes {
		q.crash()
	}
	c.RepeatEvent(c.Now+dropWriteDuration, sealInterval*3/4, c.appendRecord)
	c.RepeatEvent(c.Now+dropWriteDuration, c.parameters.snapshotInterval, c.requestSnapshot)
	c.RepeatEvent(c.Now+dropWriteDuration, 4*sealInterval, c.deposeOwner)
	c.AdvanceClock(dropWriteDuration)

	drop := c.beginSnapshot(metapb.SnapshotKind_SNAPSHOT_KIND_DROP)
	c.RepeatEvent(c.Now+dropPhaseDuration, sealInterval, func() {
		switch catalog := c.getCatalog(); {
		case c.hasTombstone:
			c.startProcessTask(func(pins *snapshots.Pins) {
				_ = pins.DeleteDroppedCollection(context.Background(), catalog, shardID.Collection, 1)
			})
		case c.flushedPosition == c.log.Head():
			c.startProcessTask(func(pins *snapshots.Pins) { _ = pins.CompleteSnapshot(context.Background(), drop.CloneVT()) })
		default:
			c.replaceMissingOwner()
		}
	})
	c.AdvanceClock(dropPhaseDuration / 2)
	if !c.hasTombstone {
		return
	}
	c.putRecord(drop.Id, nil)
	c.AdvanceClock(dropPhaseDuration / 2)
	c.checkDroppedCollectionIsPruned()
}

func (c *cluster) checkDroppedCollectionIsPruned() {
	c.IsHealed = true
	c.AdvanceClock(2 * maxFaultDuration)
	c.startProcessTask(func(pins *snapshots.Pins) {
		harness.CheckNoError(pins.DeleteDroppedCollection(context.Background(), c.getCatalog(), shardID.Collection, 1))
		listing, err := c.getBucket().ListObjects(context.Background())
		harness.CheckNoError(err)
		pinned := slices.Collect(maps.Values(c.pinned))
		for _, id := range listing.Segments {
			harness.CheckCondition(slices.ContainsFunc(pinned, func(m manifest.Manifest) bool { return m.Contains(id) }), "segment %v of the dropped collection is never deleted", id)
		}
		c.RecordBranchIf(len(listing.Segments) > 0, branchPrunedCollection)
	})
}
