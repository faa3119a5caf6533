package querynode

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/wait"
)

const (
	maxSpillFileSize = 32 << 20
	spillRetryDelay  = 500 * time.Millisecond
)

// spillExcessChunks keeps growing memory at the spill threshold until ctx ends.
func (n *queryNode) spillExcessChunks(ctx context.Context) {
	for ; ctx.Err() == nil; wait.Sleep(ctx, memoryPollInterval) {
		excessBytes := n.memory.getGrowingBytes() - n.memory.spillThreshold
		if excessBytes <= 0 {
			n.memory.isSpillFailing.Store(false)
			continue
		}
		err := n.spillShards(ctx, excessBytes)
		wasFailing := n.memory.isSpillFailing.Swap(err != nil)
		if err != nil && ctx.Err() == nil {
			n.metrics.spillFailures.Inc()
			if !wasFailing {
				n.logger.Error("cannot spill growing rows; subscriptions pause at the memory limit", "error", err)
			}
			wait.Sleep(ctx, spillRetryDelay)
		}
	}
}

type shardSize struct {
	shard                       *servedShard
	residentBytes, spilledBytes int64
}

// sortSpillCandidates puts the shards to spill first. A small overflow goes to the shards that were
// handed off last, whose chunks would stay in memory longest, so the fewest bytes are written. In a
// stall everything is written anyway, and the largest shards give the fewest files and mappings.
// journal/query-memory.md has the measurements.
func sortSpillCandidates(sizes []shardSize, isStalled bool) {
	slices.SortFunc(sizes, func(a, b shardSize) int {
		if isStalled {
			return cmp.Compare(b.residentBytes, a.residentBytes)
		}
		return cmp.Compare(a.residentBytes+a.spilledBytes, b.residentBytes+b.spilledBytes)
	})
}

func (n *queryNode) spillShards(ctx context.Context, excessBytes int64) error {
	var sizes []shardSize
	var residentBytes, spilledBytes int64
	for loader := range n.getAssignment().iterateLoaders() {
		statistics := loader.shard.getStatistics()
		sizes = append(sizes, shardSize{loader.shard, statistics.ResidentBytes, statistics.SpilledBytes})
		residentBytes += statistics.ResidentBytes
		spilledBytes += statistics.SpilledBytes
	}
	sortSpillCandidates(sizes, spilledBytes > n.memory.spillThreshold/2)

	for _, freezesActiveChunks := range []bool{false, true} {
		for _, size := range sizes {
			// If the excess is only what running scans hold, freezing active chunks would just fragment them.
			if excessBytes <= 0 || freezesActiveChunks && residentBytes <= n.memory.spillThreshold {
				return nil
			}
			writtenBytes, err := n.spillShard(ctx, size.shard, freezesActiveChunks)
			if err != nil {
				return err
			}
			n.metrics.spillWrittenBytes.Add(float64(writtenBytes))
			excessBytes, residentBytes = excessBytes-writtenBytes, residentBytes-writtenBytes
		}
	}
	return nil
}

// spillShard writes the shard's oldest frozen chunks to one file, and replaces them with mapped copies.
func (n *queryNode) spillShard(ctx context.Context, served *servedShard, freezesActiveChunk bool) (writtenBytes int64, err error) {
	var chunks []*replica.Chunk
	served.accessReplica(func(r *replica.Replica) {
		if freezesActiveChunk {
			r.FreezeActiveChunk()
		}
		chunks = r.RetainFrozenChunks(maxSpillFileSize)
	})
	if len(chunks) == 0 {
		return 0, nil
	}
	defer replica.ReleaseAll(chunks)
	buffers := make([][]byte, len(chunks))
	for index, chunk := range chunks {
		buffers[index] = chunk.Bytes()
		writtenBytes += int64(len(chunk.Bytes()))
	}
	mappedBuffers, freeCopy, err := n.cache.SpillBuffers(ctx, served.id, buffers)
	if err != nil {
		return 0, err
	}
	copies := make([]*replica.Chunk, len(chunks))
	for index, chunk := range chunks {
		copies[index] = chunk.NewSpilledCopy(mappedBuffers[index], freeCopy)
	}
	defer replica.ReleaseAll(copies)
	served.accessReplica(func(r *replica.Replica) { r.ReplaceChunks(copies) })
	return writtenBytes, nil
}
