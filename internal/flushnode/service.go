package flushnode

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/flushpb"
)

type flushService struct {
	flushpb.UnimplementedFlushServer
	node *flushNode
}

// Seal implements flushpb.FlushServer. All shards seal concurrently.
func (s *flushService) Seal(ctx context.Context, request *flushpb.SealRequest) (*flushpb.SealResponse, error) {
	if len(request.Shards) != len(request.Positions) {
		return nil, status.Errorf(codes.InvalidArgument, "request has %d shards but %d positions", len(request.Shards), len(request.Positions))
	}
	workers := make([]*shardWorker, len(request.Shards))
	for index, shardIndex := range request.Shards {
		if workers[index] = s.node.findWorker(shard.ID{Collection: request.CollectionId, Index: shardIndex}); workers[index] != nil {
			workers[index].requestSeal(request.Positions[index])
		}
	}
	response := new(flushpb.SealResponse)
	for index, worker := range workers {
		if worker != nil && worker.waitUntilFlushed(ctx, request.Positions[index]) {
			response.SealedShards = append(response.SealedShards, request.Shards[index])
		}
	}
	if err := ctx.Err(); err != nil {
		return nil, status.FromContextError(err).Err()
	}
	return response, nil
}
