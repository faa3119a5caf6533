package quorumrecovery

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/format/segment"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/shardcopy"
)

const concurrentShardCount = 16

var errLogTruncated = errors.New("the log is truncated")

// CopyShards implements Operations.
func (c Cluster) CopyShards(ctx context.Context, plan *Plan, targetID uint64) (map[uint32]manifest.Manifest, error) {
	manifests := map[uint32]manifest.Manifest{}
	var mutex sync.Mutex
	copies, ctx := errgroup.WithContext(ctx)
	copies.SetLimit(concurrentShardCount)
	for index := range plan.Collection.ShardCount {
		copies.Go(func() error {
			copied, err := c.copyShard(ctx, plan, index, targetID)
			if err != nil {
				return fmt.Errorf("copy shard %d: %w", index, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			manifests[index] = copied
			return nil
		})
	}
	return manifests, copies.Wait()
}

func (c Cluster) copyShard(ctx context.Context, plan *Plan, index uint32, targetID uint64) (manifest.Manifest, error) {
	copier := shardcopy.Copier{Source: c.Objects, Target: c.Objects, Settings: &metapb.CollectionSettings{Schema: plan.Collection}, TargetID: targetID}
	source, target := copier.GetShards(index)
	target.FeatureVersion = c.Catalog.GetState().FeatureVersion
	// The flush owner may have sealed or compacted since the plan, and deletes retired segments after a while.
	// Frozen logs are not truncated, so this checkpoint is at or past their truncation points.
	current, err := c.Meta.GetManifest(ctx, source.ID)
	if err != nil {
		return manifest.Manifest{}, err
	}
	current, tail, err := c.mergeStoredRows(ctx, plan, source, current)
	if err != nil {
		return manifest.Manifest{}, err
	}
	copied, err := copier.CopyShard(ctx, index, current, func(manifest.Segment) {})
	if err != nil || tail.Checkpoint == tail.LastPosition {
		return copied, err
	}
	// The offset is zero unless the log has assigned positions of the object store again.
	offset := copied.Checkpoint - tail.Checkpoint
	visitRows := func(visit func(position uint64, row record.Row) error) error {
		return c.visitLogs(ctx, source.ID, tail, func(firstPosition, _ uint64, r record.Record) error {
			for index, row := range r.Rows() {
				if err := visit(firstPosition+uint64(index)+offset, row); err != nil {
					return err
				}
			}
			return nil
		})
	}
	seal, err := target.CreateSegment(ctx, manifest.SegmentID{Start: copied.Checkpoint, End: tail.LastPosition + offset}, func(writer *segment.Writer) error {
		// A segment's columns precede its rows, so the log is read twice.
		hasVersions := false
		if err := visitRows(func(_ uint64, row record.Row) error {
			hasVersions = hasVersions || row.Version != 0
			return nil
		}); err != nil {
			return err
		}
		if hasVersions {
			writer.EnableVersions()
		}
		return visitRows(writer.Append)
	})
	if err != nil {
		return manifest.Manifest{}, err
	}
	first := copied.AppendSeal(seal)
	first.Version = copied.Version
	return first, nil
}

// recordVisitor receives a record and the term of its entry, which is 0 if it is unknown.
type recordVisitor func(firstPosition, term uint64, r record.Record) error

// visitLogs visits the shard's records in (plan.Checkpoint, plan.LastPosition].
func (c Cluster) visitLogs(ctx context.Context, id shard.ID, plan ShardPlan, visit recordVisitor) error {
	afterPosition := plan.Checkpoint
	for _, source := range plan.ListSources() {
		if err := c.visitLog(ctx, id, source, afterPosition, visit); err != nil {
			return err
		}
		afterPosition = max(afterPosition, source.LastPosition)
	}
	return nil
}

func (c Cluster) openLog(ctx context.Context, id shard.ID, source LogSource, afterPosition uint64) (peerpb.Peer_ReadFrozenLogClient, error) {
	client, err := c.connectLogNode(source.Node)
	if err != nil {
		return nil, err
	}
	return client.ReadFrozenLog(ctx, &peerpb.ReadFrozenLogRequest{
		CollectionId: id.Collection, Shard: id.Index, AfterPosition: afterPosition, Quarantine: source.Quarantine,
	})
}

// visitLog visits the shard's records after afterPosition, through the one that holds source.LastPosition.
func (c Cluster) visitLog(ctx context.Context, id shard.ID, source LogSource, afterPosition uint64, visit recordVisitor) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	call, err := c.openLog(ctx, id, source, afterPosition)
	if err != nil {
		return err
	}
	for position := afterPosition + 1; position <= source.LastPosition; {
		response, err := call.Recv()
		if errors.Is(err, io.EOF) {
			return fmt.Errorf("%w: node %s lacks position %d", errLogTruncated, source.Node, position)
		} else if err != nil {
			return fmt.Errorf("read position %d from node %s: %w", position, source.Node, err)
		}
		if response.FirstPosition != position {
			return fmt.Errorf("%w: node %s returned position %d, expected %d", errLogTruncated, source.Node, response.FirstPosition, position)
		}
		decoded, err := record.Decode(response.Record)
		if err != nil {
			return err
		}
		if err := visit(position, response.Term, decoded); err != nil {
			return err
		}
		position += uint64(decoded.RowCount())
	}
	return nil
}

// commitShards does for the replacement of sourceID what flush nodes do for a restore before they publish it.
func (c Cluster) commitShards(ctx context.Context, sourceID uint64, replacement *metapb.Collection, manifests map[uint32]manifest.Manifest) error {
	commit := func(ctx context.Context, id shard.ID, first manifest.Manifest) error {
		return metastore.SnapshotStore{Catalog: c.Catalog}.CommitReplacementShard(ctx, sourceID, id, first)
	}
	for index, first := range manifests {
		if err := shardcopy.CommitShard(ctx, bucket.NewShard(c.Objects, replacement, index), first, commit); err != nil {
			return err
		}
	}
	// In the bucket, the schema would hide an older collection that has taken the name during the copy.
	state := c.Catalog.GetState()
	if state.CollectionsByName[replacement.Name].GetId() != sourceID {
		if err := state.CheckNameIsFree(replacement.Name); err != nil {
			return err
		}
	}
	return shardcopy.CompleteSchema(ctx, c.Objects, replacement, manifests, state.Revision)
}

// DeleteCopy implements Operations.
func (c Cluster) DeleteCopy(ctx context.Context, collectionID uint64) error {
	// A copy with snapshots was published by an attempt whose response was lost, and has been dropped since.
	if len(c.Catalog.GetState().ListSnapshotsByID(collectionID)) > 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	return bucket.DeleteCollection(ctx, c.Objects, collectionID)
}
