package flushnode

import (
	"context"
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/gunnarsen-visual/veclog/internal/cluster/relay"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/flushpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/flushnode/indexer"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
)

func (n *flushNode) createIndexer() {
	n.indexer = indexer.New(indexer.Config{
		NodeName: n.runtime.Name, Store: n.environment.Store, Catalog: n.runtime.Catalog, Metadata: n.runtime.Meta,
		SealCollection: n.sealCollection, ReportFailure: n.reportFailure, Logger: n.runtime.Logger, Faults: n.runtime.Faults,
		CoreCount: runtime.GOMAXPROCS(0), MemoryLimit: int64(n.runtime.MemoryLimit),
		GracePeriod: n.config.GarbageGracePeriod, IdleInterval: n.config.getIdleCollectionInterval(), PurgeDelay: n.config.PurgeDelay,
		ReadErasureClock: n.clock.Now, TrainingRowCount: n.config.IndexTrainingRowCount,
	})
	counters := &n.indexer.Counters
	n.registerCounter("index_trainings_total", "Codebooks trained and stored.", &counters.Trainings)
	n.registerCounter("index_files_written_total", "Index files stored.", &counters.WrittenFiles)
	n.registerCounter("index_files_deleted_total", "Index files deleted because their segment was replaced.", &counters.DeletedFiles)
	n.registerCounter("index_files_corrupt_total", "Reads of index files that failed verification.", &counters.CorruptFiles)
	n.registerCounter("index_copied_rows_total", "Rows of stored index files that were copied from other index files.", &counters.CopiedRows)
	n.registerCounter("index_encoded_rows_total", "Rows of stored index files that were encoded from their vectors.", &counters.EncodedRows)
	n.registerCounter("index_buffered_rows_total", "Encoded rows that came from a write buffer, without a read.", &counters.BufferedRows)
	n.registerGauge("index_missing_rows", "Rows of this node's segments without an index file, counted once per codebook in use.", counters.MissingRows.Load)
}

// sealCollection makes the owners of all shards seal the writes that were acknowledged before the call.
func (n *flushNode) sealCollection(ctx context.Context, schema *metapb.Collection) error {
	heads, err := n.records.readHeads(ctx, schema, maxHeadsTimeout)
	if err != nil {
		return fmt.Errorf("read confirmed heads: %w", err)
	}
	manifests, err := n.runtime.Meta.ListManifests(ctx, schema.Id)
	if err != nil {
		return err
	}
	requests, err := buildSealRequests(schema, n.runtime.Catalog.GetState().Placements[schema.Id].GetShards(), manifests, heads)
	if err != nil {
		return err
	}
	var calls errgroup.Group
	for owner, request := range requests {
		calls.Go(func() error {
			err := relay.CallNode(ctx, n.runtime, owner, func(ctx context.Context, connection grpc.ClientConnInterface) error {
				response, err := flushpb.NewFlushClient(connection).Seal(ctx, request)
				if err == nil && len(response.SealedShards) < len(request.Shards) {
					return fmt.Errorf("it sealed %d of %d assigned shards", len(response.SealedShards), len(request.Shards))
				}
				return err
			})
			if err != nil {
				return fmt.Errorf("flush node %q: %w", owner, err)
			}
			return nil
		})
	}
	return calls.Wait()
}

// buildSealRequests returns, by owner, the requests for all shards whose checkpoint is below their head.
func buildSealRequests(
	schema *metapb.Collection, placements []*metapb.ShardPlacement, manifests map[uint32]manifest.Manifest, heads []uint64,
) (map[string]*flushpb.SealRequest, error) {
	if len(placements) != len(heads) {
		return nil, fmt.Errorf("the node's catalog has the placements of %d shards, expected %d", len(placements), len(heads))
	}
	requests := map[string]*flushpb.SealRequest{}
	for shardIndex, placement := range placements {
		if manifests[uint32(shardIndex)].Checkpoint >= heads[shardIndex] {
			continue
		}
		if requests[placement.FlushNode] == nil {
			requests[placement.FlushNode] = &flushpb.SealRequest{CollectionId: schema.Id}
		}
		request := requests[placement.FlushNode]
		request.Shards, request.Positions = append(request.Shards, uint32(shardIndex)), append(request.Positions, heads[shardIndex])
	}
	return requests, nil
}
