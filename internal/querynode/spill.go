package querynode

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
)

const (
	maxSpillFileSize = 32 << 20
	spillRetryDelay  = 500 * time.Millisecond
)

// spillExcessChunks keeps growing memory at the spill threshold until ctx ends.
func (n *queryNode) spillExcessChunks(ctx context.Context) {
	for ; ctx.Err() == nil; waitForDelay(ctx, memoryPollInterval) {
		excessBytes := n.memory.getGrowingBytes() - n.memory.spillThreshold
		if excessBytes <= 0 {
			n.memory.isSpillFailing.Store(false)
			continue
		}
		err := n.spillLargestShards(ctx, excessBytes)
		wasFailing := n.memory.isSpillFailing.Swap(err != nil)
		if err != nil && ctx.Err() == nil {
			n.metrics.spillFailures.Inc()
			if !wasFailing {
				n.logger.Error("cannot spill growing rows; subscriptions pause at the memory limit", "error", err)
			}
			waitForDelay(ctx, spillRetryDelay)
		}
	}
}

type shardSize struct {
	shard         *servedShard
	residentBytes int64
}

// spillLargestShards starts with the largest shards, which gives the fewest files and mappings.
func (n *queryNode) spillLargestShards(ctx context.Context, excessBytes int64) error {
	var sizes []shardSize
	var residentBytes int64
	for loader := range n.getAssignment().iterateLoaders() {
		size := loader.shard.getStatistics().ResidentBytes
		sizes, residentBytes = append(sizes, shardSize{loader.shard, size}), residentBytes+size
	}
	slices.SortFunc(sizes, func(a, b shardSize) int { return cmp.Compare(b.residentBytes, a.residentBytes) })

	for ; len(sizes) > 0 && excessBytes > 0; sizes = sizes[1:] {
		// If the excess is only what running scans hold, freezing active chunks would just fragment them.
		chunks := retainChunksToSpill(sizes[0].shard, residentBytes > n.memory.spillThreshold)
		for _, chunk := range chunks {
			excessBytes -= int64(len(chunk.Bytes()))
			residentBytes -= int64(len(chunk.Bytes()))
		}
		if err := n.spillChunks(ctx, sizes[0].shard, chunks); err != nil {
			return err
		}
	}
	return nil
}

func retainChunksToSpill(served *servedShard, canFreeze bool) (chunks []*replica.Chunk) {
	served.accessReplica(func(r *replica.Replica) {
		if chunks = r.RetainFrozenChunks(maxSpillFileSize); len(chunks) == 0 && canFreeze {
			r.FreezeActiveChunk()
			chunks = r.RetainFrozenChunks(maxSpillFileSize)
		}
	})
	return chunks
}

// spillChunks replaces chunks with mapped copies, and releases the caller's references to them.
func (n *queryNode) spillChunks(ctx context.Context, served *servedShard, chunks []*replica.Chunk) error {
	if len(chunks) == 0 {
		return nil
	}
	defer replica.ReleaseAll(chunks)
	buffers := make([][]byte, len(chunks))
	for index, chunk := range chunks {
		buffers[index] = chunk.Bytes()
	}
	mappedBuffers, freeCopy, err := n.cache.SpillBuffers(ctx, served.id, buffers)
	if err != nil {
		return err
	}
	copies := make([]*replica.Chunk, len(chunks))
	for index, chunk := range chunks {
		n.metrics.spillWrittenBytes.Add(float64(len(buffers[index])))
		copies[index] = chunk.NewSpilledCopy(mappedBuffers[index], freeCopy)
	}
	defer replica.ReleaseAll(copies)
	served.accessReplica(func(r *replica.Replica) { r.ReplaceChunks(copies) })
	return nil
}
