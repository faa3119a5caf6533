package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/flushpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/token"
)

// sealAttemptTimeout bounds the wait on a flush node that may have lost its shards. Repeating a seal call is harmless.
const sealAttemptTimeout = time.Second

// getShardPlacement returns nil for a shard that the coordinator has not placed yet.
func getShardPlacement(placement *metapb.Placement, shardIndex uint32) *metapb.ShardPlacement {
	if int(shardIndex) >= len(placement.GetShards()) {
		return nil
	}
	return placement.Shards[shardIndex]
}

func (s *service) listShards(ctx context.Context, request *veclogv1.ListShardsRequest) (*veclogv1.ListShardsResponse, error) {
	target, err := s.collections.resolveName(ctx, request.Collection)
	if err != nil {
		return nil, err
	}
	// Manifests are read before heads, so that no checkpoint exceeds its head.
	manifests, err := s.store.ListManifests(ctx, target.schema.Id)
	if err != nil {
		return nil, fmt.Errorf("list manifests: %w", err)
	}
	heads, err := s.readHeads(ctx, target, target.allShards)
	if err != nil {
		return nil, err
	}
	placement := s.catalog.Snapshot().Placements[target.schema.Id]
	response := &veclogv1.ListShardsResponse{}
	for _, shardIndex := range target.allShards {
		shardPlacement := getShardPlacement(placement, shardIndex)
		response.Shards = append(response.Shards, &veclogv1.Shard{
			Shard:        shardIndex,
			LogLeader:    s.log.GetLeader(target.schema, shardIndex),
			FlushNode:    shardPlacement.GetFlushNode(),
			QueryNodes:   shardPlacement.GetQueryNodes(),
			Head:         heads[shardIndex],
			Checkpoint:   manifests[shardIndex].Checkpoint,
			SegmentCount: uint32(len(manifests[shardIndex].Segments)),
		})
	}
	return response, nil
}

func (s *service) flushCollection(ctx context.Context, request *veclogv1.FlushRequest) (*veclogv1.FlushResponse, error) {
	target, err := s.collections.resolveName(ctx, request.Collection)
	if err != nil {
		return nil, err
	}
	headsTime := time.Now()
	heads, err := s.readHeads(ctx, target, target.allShards)
	if err != nil {
		return nil, err
	}
	pending := slices.DeleteFunc(slices.Clone(target.allShards), func(shardIndex uint32) bool { return heads[shardIndex] == 0 })
	manifestChecks := rate.Sometimes{Interval: sealAttemptTimeout}
	for {
		var sealErr error
		if pending, sealErr = s.sealShards(ctx, target, pending, heads); len(pending) > 0 {
			manifestChecks.Do(func() { pending = s.removeFlushedShards(ctx, target, pending, heads) })
		}
		if len(pending) == 0 {
			if err := s.recordCheckpoints(ctx, target, heads, headsTime); err != nil {
				return nil, err
			}
			return &veclogv1.FlushResponse{Position: token.FromPositions(target.schema.Id, heads).Encode()}, nil
		}
		if err := s.collections.checkNotDropped(target); err != nil {
			return nil, err
		}
		if err := wait.Sleep(ctx, retryInterval); err != nil {
			return nil, newError(convertError(err).code, "%d shards, including shard %d, are not yet in object storage: %v", len(pending), pending[0], sealErr)
		}
	}
}

// removeFlushedShards removes the shards whose checkpoint has reached heads. An owner that this gateway cannot reach
// still seals at the collection's interval.
func (s *service) removeFlushedShards(ctx context.Context, target *collection, shards []uint32, heads []uint64) []uint32 {
	ctx, cancel := context.WithTimeout(ctx, sealAttemptTimeout)
	defer cancel()
	manifests, err := s.store.ListManifests(ctx, target.schema.Id)
	if err != nil {
		return shards
	}
	return slices.DeleteFunc(shards, func(shardIndex uint32) bool { return manifests[shardIndex].Checkpoint >= heads[shardIndex] })
}

// sealShards asks the owners of shards to seal them through heads. It returns the shards that are not sealed, and why.
func (s *service) sealShards(ctx context.Context, target *collection, shards []uint32, heads []uint64) ([]uint32, error) {
	ctx, cancel := context.WithTimeout(ctx, sealAttemptTimeout)
	defer cancel()
	placement := s.catalog.Snapshot().Placements[target.schema.Id]
	shardsByOwner := map[string][]uint32{}
	for _, shardIndex := range shards {
		owner := getShardPlacement(placement, shardIndex).GetFlushNode()
		shardsByOwner[owner] = append(shardsByOwner[owner], shardIndex)
	}
	isSealed := make([]bool, len(heads))
	var calls errgroup.Group
	for owner, ownedShards := range shardsByOwner {
		calls.Go(func() error {
			if owner == "" {
				return errors.New("no flush node is assigned")
			}
			connection, err := s.connect(owner)
			if err != nil {
				return err
			}
			response, err := flushpb.NewFlushClient(connection).Seal(ctx, &flushpb.SealRequest{
				CollectionId: target.schema.Id, Shards: ownedShards, Positions: selectPositions(heads, ownedShards),
			})
			if err != nil {
				return fmt.Errorf("flush node %q: %w", owner, err)
			}
			for _, shardIndex := range response.SealedShards {
				isSealed[shardIndex] = true
			}
			if len(response.SealedShards) < len(ownedShards) {
				return fmt.Errorf("flush node %q sealed %d of %d assigned shards", owner, len(response.SealedShards), len(ownedShards))
			}
			return nil
		})
	}
	err := calls.Wait()
	return slices.DeleteFunc(shards, func(shardIndex uint32) bool { return isSealed[shardIndex] }), err
}
