package snapshots

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/indexfile"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/shardcopy"
)

// copyConcurrency is the number of shards that a node copies at once for one restore.
const copyConcurrency = 8

// takeoverDelay is the time after its own part of a restore from which a node also copies the remaining shards, whose
// nodes may be unable to.
const takeoverDelay = 5 * time.Second

var errUncommittedShards = errors.New("the restore has uncommitted shards")

// restoreSnapshot copies every partCount-th shard from part on. The node that commits the last shard publishes the collection.
func (m *Manager) restoreSnapshot(ctx context.Context, restore *metapb.Restore, source *metapb.CollectionSnapshot, part, partCount int) error {
	id := restore.GetSchema().Id
	defer m.detectLateWrites(id)
	restorePart := func(part, partCount int) error {
		if err := m.copyShards(ctx, restore.GetSchema(), source, part, partCount); err != nil {
			return err
		}
		return m.publishRestore(ctx, restore, 0)
	}
	err := restorePart(part, partCount)
	if errors.Is(err, errUncommittedShards) && wait.Sleep(ctx, takeoverDelay) == nil {
		err = restorePart(0, 1)
	}
	switch {
	case bucket.IsMissingOrCorrupt(err) || errors.Is(err, metastore.ErrConflict):
		return m.Metadata.FailRestore(ctx, id, err)
	case err == nil || errors.Is(err, errUncommittedShards) || errors.Is(err, metastore.ErrNotFound):
		<-ctx.Done()
		return nil
	}
	return err
}

// detectLateWrites follows writes that may have stored objects after the deletion of an abandoned restore.
func (m *Manager) detectLateWrites(collectionID uint64) {
	if m.Metadata.GetState().Dropped[collectionID] {
		m.RequestCleanup(collectionID)
	}
}

func (m *Manager) copyShards(ctx context.Context, target *metapb.Collection, source *metapb.CollectionSnapshot, part, partCount int) error {
	committed, err := m.Metadata.ListManifests(ctx, target.Id)
	if err != nil {
		return err
	}
	snapshot, err := shardcopy.ReadSnapshot(ctx, m.Store, bucket.GetSnapshotKey(source))
	if err != nil {
		return err
	}
	copier := &shardcopy.Copier{Source: m.Store, Target: m.Store, Settings: snapshot.Settings, TargetID: target.Id}
	if err := copier.CopyCodebook(ctx); err != nil {
		return err
	}
	copies, copyContext := errgroup.WithContext(ctx)
	copies.SetLimit(copyConcurrency)
	for index := uint32(part); index < target.ShardCount; index += uint32(partCount) {
		if _, isCommitted := committed[index]; isCommitted {
			continue
		}
		copies.Go(func() error {
			first, err := copier.CopyShard(copyContext, index, snapshot.Manifests[index], func(manifest.Segment) {})
			if err != nil {
				return err
			}
			return shardcopy.CommitShard(copyContext, bucket.NewShard(m.Store, target, index), first, m.Metadata.CommitRestoredShard)
		})
	}
	if err := copies.Wait(); err != nil {
		return err
	}
	if err := copier.GetIndexError(); err != nil {
		m.ReportFailure(ctx, "copy_index", target.Name, err)
	}
	return nil
}

// publishRestore replaces the empty collection replacedID, unless that is 0.
func (m *Manager) publishRestore(ctx context.Context, restore *metapb.Restore, replacedID uint64) error {
	settings := restore.Settings.CloneVT()
	schema := settings.Schema
	manifests, err := m.Metadata.ListManifests(ctx, schema.Id)
	if err != nil {
		return err
	}
	if len(manifests) < int(schema.ShardCount) {
		return fmt.Errorf("%w: %d of %d are committed", errUncommittedShards, len(manifests), schema.ShardCount)
	}
	settings.Index = m.buildRestoredIndex(ctx, schema.Id, settings.Index)
	err = shardcopy.CheckSegmentsStored(ctx, m.Store, schema, maps.All(manifests))
	var fence *metapb.ReplacementFence
	if err == nil && replacedID != 0 {
		fence, err = m.Metadata.FenceReplacedCollection(ctx, schema.Id, replacedID)
	}
	catalog := m.Metadata.GetState()
	switch {
	case catalog.Collections[schema.Id] != nil:
		return nil
	case err != nil:
		return err
	case fence != nil:
		return m.replaceFencedCollection(ctx, settings, manifests, fence)
	}
	if err := catalog.CheckNameIsFree(schema.Name); err != nil {
		return err
	}
	if err := shardcopy.CompleteSchema(ctx, m.Store, schema, manifests, catalog.Revision); err != nil {
		return err
	}
	return m.Metadata.PublishRestore(ctx, settings)
}

// buildRestoredIndex keeps the source's codebook unless its copy is known to be lost, in which case the index trains again.
func (m *Manager) buildRestoredIndex(ctx context.Context, collectionID uint64, source *metapb.Index) *metapb.Index {
	if source == nil {
		return nil
	}
	index := source.CloneVT()
	index.Id, index.TrainingRequest = metastore.NewCollectionID(), nil
	// No extension is copied. A query node trains those that the rows need.
	index.Extensions, index.MaintenanceLockHolders, index.EvictionLockHolders = nil, nil, nil
	if index.Codebook != nil {
		ctx, cancel := context.WithTimeout(ctx, initialAttemptTimeout)
		defer cancel()
		if _, err := indexfile.LoadCodebook(ctx, m.Store, collectionID, index.Codebook); indexfile.IsLost(err) {
			index.Codebook = nil
		}
	}
	return index
}
