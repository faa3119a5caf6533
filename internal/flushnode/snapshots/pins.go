package snapshots

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

// Metadata has the contract of metastore.SnapshotStore.
type Metadata interface {
	ListSnapshots(ctx context.Context, collectionID uint64) ([]*metapb.CollectionSnapshot, error)
	BeginSnapshot(ctx context.Context, collectionID uint64, requested *metapb.CollectionSnapshot) (*metapb.CollectionSnapshot, error)
	ListManifests(ctx context.Context, collectionID uint64) (map[uint32]manifest.Manifest, error)
	CompleteSnapshot(ctx context.Context, completed *metapb.CollectionSnapshot) error
}

// Pins creates snapshots and finds their segments. It has no clock or goroutine, so the simulation can run it.
type Pins struct {
	metadata Metadata
	store    objectstore.Store
	// cacheLock guards segmentIDs. It is held during a read, so that all shards share one.
	cacheLock *semaphore.Weighted
	// segmentIDs holds the segments of each shard, by document. A document never changes.
	segmentIDs map[bucket.SnapshotKey][][]manifest.SegmentID
}

// NewPins performs no I/O.
func NewPins(metadata Metadata, store objectstore.Store) *Pins {
	return &Pins{metadata: metadata, store: store, cacheLock: semaphore.NewWeighted(1), segmentIDs: map[bucket.SnapshotKey][][]manifest.SegmentID{}}
}

// CreateSnapshot pins the committed manifests of a collection, until requested.ExpireUnixMs. If a complete snapshot has the
// request ID, it only replaces the expiry of that one. With an error, it returns the record that it may have stored, or nil.
func (p *Pins) CreateSnapshot(ctx context.Context, collectionID uint64, requested *metapb.CollectionSnapshot) (*metapb.CollectionSnapshot, error) {
	record, err := p.metadata.BeginSnapshot(ctx, collectionID, requested)
	if err != nil {
		return record, err
	}
	record = record.CloneVT()
	record.ExpireUnixMs = requested.ExpireUnixMs
	return record, p.CompleteSnapshot(ctx, record)
}

// CompleteSnapshot requires that record is stored, which stops garbage collection before the manifests are read. It modifies record.
func (p *Pins) CompleteSnapshot(ctx context.Context, record *metapb.CollectionSnapshot) error {
	if !record.IsComplete {
		manifests, err := p.metadata.ListManifests(ctx, record.GetSchema().Id)
		if err != nil {
			return err
		}
		snapshot := bucket.Snapshot{Settings: record.Settings}
		for index := range record.GetSchema().ShardCount {
			snapshot.Manifests = append(snapshot.Manifests, manifests[index])
		}
		if err := bucket.WriteSnapshot(ctx, p.store, bucket.GetSnapshotKey(record), snapshot); err != nil {
			return err
		}
		record.IsComplete, record.SizeBytes = true, snapshot.GetSize()
	}
	return p.metadata.CompleteSnapshot(ctx, record)
}

// ListPinnedSegments implements shardowner.PinReader.
func (p *Pins) ListPinnedSegments(ctx context.Context, id shard.ID) (pinned map[manifest.SegmentID]bool, isKnown bool, err error) {
	records, err := p.metadata.ListSnapshots(ctx, id.Collection)
	if err != nil || slices.ContainsFunc(records, func(record *metapb.CollectionSnapshot) bool { return !record.IsComplete }) {
		return nil, false, err
	}
	pinned = map[manifest.SegmentID]bool{}
	for _, record := range records {
		segmentIDs, err := p.loadSegmentIDs(ctx, record)
		if err != nil {
			return nil, false, fmt.Errorf("no segment is collected until snapshot %q is readable or deleted: %w", record.Name, err)
		}
		for _, segmentID := range segmentIDs[id.Index] {
			pinned[segmentID] = true
		}
	}
	return pinned, true, nil
}

func (p *Pins) loadSegmentIDs(ctx context.Context, record *metapb.CollectionSnapshot) ([][]manifest.SegmentID, error) {
	if err := p.cacheLock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer p.cacheLock.Release(1)
	key := bucket.GetSnapshotKey(record)
	if cached := p.segmentIDs[key]; cached != nil {
		return cached, nil
	}
	snapshot, err := bucket.ReadSnapshot(ctx, p.store, key)
	if err != nil {
		return nil, err
	}
	segmentIDs := make([][]manifest.SegmentID, len(snapshot.Manifests))
	for index, pinned := range snapshot.Manifests {
		segmentIDs[index] = make([]manifest.SegmentID, len(pinned.Segments))
		for segmentIndex, entry := range pinned.Segments {
			segmentIDs[index][segmentIndex] = entry.SegmentID
		}
	}
	p.segmentIDs[key] = segmentIDs
	return segmentIDs, nil
}

// evictDeleted frees the memory of the documents that records no longer use.
func (p *Pins) evictDeleted(ctx context.Context, records map[uint64]*metapb.CollectionSnapshot) error {
	if err := p.cacheLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer p.cacheLock.Release(1)
	maps.DeleteFunc(p.segmentIDs, func(key bucket.SnapshotKey, _ [][]manifest.SegmentID) bool { return isUnused(key, records) })
	return nil
}
