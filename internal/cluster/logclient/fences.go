package logclient

import (
	"context"
	"fmt"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

// HeadsReader is implemented by Client.
type HeadsReader interface {
	ReadHeads(ctx context.Context, schema *metapb.Collection, request HeadsRequest) error
}

// ReadFences returns the write fence of each log group of a collection, in any order. Each is at least as late as every fence that its
// group had acknowledged before the call. It requires feature version 6.
func ReadFences(ctx context.Context, log HeadsReader, schema *metapb.Collection) (fences []record.Fence, err error) {
	request := HeadsRequest{OnHead: func(uint32, uint64) {}, OnFence: func(fence record.Fence) { fences = append(fences, fence) }}
	// Shard i is the first shard of log group i.
	for index := range schema.LogGroupCount {
		request.Shards = append(request.Shards, index)
	}
	if err := log.ReadHeads(ctx, schema, request); err != nil {
		return nil, err
	}
	if len(fences) != len(request.Shards) {
		return nil, fmt.Errorf("the log nodes have returned the write fences of %d log groups, expected %d", len(fences), len(request.Shards))
	}
	return fences, nil
}
