package querynode

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/internal/base/bufferpool"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
)

const (
	// maxShardSpillSize is the most that one pass takes from a shard.
	maxShardSpillSize  = 32 << 20
	spillBufferTimeout = 10 * time.Second
	spillRetryDelay    = 500 * time.Millisecond
)

// spiller moves growing chunks from memory to mapped files.
type spiller struct {
	*dependencies
	getAssignment func() assignment
	// buffers is replaced after spillBufferTimeout without a spill, which frees them.
	buffers *bufferpool.Pool[[]byte]
}

// spillExcessChunks keeps growing memory at the spill threshold until ctx ends.
func (s spiller) spillExcessChunks(ctx context.Context) {
	s.buffers = &bufferpool.Pool[[]byte]{}
	for ; ctx.Err() == nil; wait.Sleep(ctx, memoryPollInterval) {
		if s.memory.getGrowingBytes() <= s.memory.spillThreshold {
			s.memory.retainedBytes.Store(0)
			s.memory.isSpillFailing.Store(false)
			select {
			case <-s.memory.spillNeeded:
			case <-time.After(spillBufferTimeout):
				s.buffers = &bufferpool.Pool[[]byte]{}
			case <-ctx.Done():
			}
			continue
		}
		err := s.spillShards(ctx)
		wasFailing := s.memory.isSpillFailing.Swap(err != nil)
		if err != nil && ctx.Err() == nil {
			s.metrics.spillFailures.Inc()
			if !wasFailing {
				s.logger.Error("cannot spill growing rows; subscriptions pause at the memory limit", "error", err)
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

func (s spiller) spillShards(ctx context.Context) error {
	var sizes []shardSize
	var residentBytes, spilledBytes int64
	for loader := range s.getAssignment().iterateLoaders() {
		statistics := loader.shard.getStatistics()
		sizes = append(sizes, shardSize{loader.shard, statistics.ResidentBytes, statistics.SpilledBytes})
		residentBytes += statistics.ResidentBytes
		spilledBytes += statistics.SpilledBytes
	}
	allocatedBytes := s.memory.getGrowingBytes()
	retainedBytes := min(max(allocatedBytes-residentBytes, 0), s.memory.retainedLimit)
	s.memory.retainedBytes.Store(retainedBytes)
	excessBytes := allocatedBytes - retainedBytes - s.memory.spillThreshold
	sortSpillCandidates(sizes, spilledBytes > s.memory.spillThreshold/2)

	for _, freezesActiveChunks := range []bool{false, true} {
		writers, passContext := errgroup.WithContext(ctx)
		writers.SetLimit(spillWriterCount)
		for _, size := range sizes {
			// If the excess is only what running scans hold, freezing active chunks would just fragment them.
			if excessBytes <= 0 || freezesActiveChunks && residentBytes <= s.memory.spillThreshold || passContext.Err() != nil {
				break
			}
			for chunks := size.shard.retainChunksToSpill(freezesActiveChunks); len(chunks) > 0; {
				fileChunks, fileSize := selectFileChunks(chunks, s.memory.getSpillFileSize())
				writers.Go(func() error { return s.spillChunks(ctx, size.shard, fileChunks) })
				chunks, excessBytes, residentBytes = chunks[len(fileChunks):], excessBytes-fileSize, residentBytes-fileSize
			}
		}
		if err := writers.Wait(); err != nil {
			return err
		}
	}
	return nil
}

func (s *servedShard) retainChunksToSpill(freezesActiveChunk bool) (chunks []*replica.Chunk) {
	s.accessReplica(func(r *replica.Replica) {
		if freezesActiveChunk {
			r.FreezeActiveChunk()
		}
		chunks = r.RetainFrozenChunks(maxShardSpillSize)
	})
	return chunks
}

// selectFileChunks returns the shortest prefix of chunks that has targetSize bytes, or all of them.
func selectFileChunks(chunks []*replica.Chunk, targetSize int64) (prefix []*replica.Chunk, size int64) {
	for index, chunk := range chunks {
		if size += int64(chunk.GetSize()); size >= targetSize {
			return chunks[:index+1], size
		}
	}
	return chunks, size
}

// spillChunks replaces chunks with one mapped file, and releases them.
func (s spiller) spillChunks(ctx context.Context, served *servedShard, chunks []*replica.Chunk) error {
	defer replica.ReleaseAll(chunks)
	scratch := s.buffers.Get()
	defer s.buffers.Put(scratch)
	spilled, err := replica.SpillChunks(chunks, scratch, func(data []byte) ([]byte, func(), error) {
		return s.cache.SpillBuffer(ctx, served.id, data)
	})
	if err != nil {
		return err
	}
	defer spilled.Release()
	s.metrics.spillWrittenBytes.Add(float64(spilled.GetSize()))
	served.accessReplica(func(r *replica.Replica) { r.ReplaceChunks(spilled) })
	return nil
}
