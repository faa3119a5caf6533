package querynode

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/attributeindex"
)

const (
	minChunkSize       = 4 << 10
	maxChunkSize       = 8 << 20
	maxSpillFileSize   = 8 << 20
	spillWriterCount   = 4
	memoryPollInterval = 20 * time.Millisecond
	// gcPercent is low because a large heap is mostly key indexes, which hold no pointers and cost nothing to mark.
	gcPercent = 50
)

// memoryBudget divides the node's memory limit among its uses, and tracks them.
type memoryBudget struct {
	allocator chunkAllocator
	// Chunks are spilled above spillThreshold. Subscriptions pause above growingLimit, which is
	// reached only if spilling fails or is slower than the logs.
	spillThreshold, growingLimit int64
	isSpillFailing               atomic.Bool
	// reservedBytes bounds the chunks that the records being applied will allocate.
	reservedBytes atomic.Int64

	indexBytes atomic.Int64
	indexLimit int64
	// segmentLimit bounds the sealed segments that cannot be mapped.
	segmentLimit     int64
	attributeIndexes *attributeindex.Cache
	// responseLimit bounds the responses that are being built or sent.
	responseLimit int64
	// heapLimit is the garbage collector's limit, which does not count mapped chunks.
	heapLimit int64
}

func newMemoryBudget(memoryLimit, maxSpillThreshold int64) *memoryBudget {
	b := &memoryBudget{spillThreshold: min(maxSpillThreshold, memoryLimit/4), indexLimit: memoryLimit / 2, segmentLimit: memoryLimit / 16}
	b.attributeIndexes = attributeindex.NewCache(memoryLimit / 16)
	b.responseLimit = memoryLimit / 16
	b.growingLimit = b.spillThreshold + b.spillThreshold/4
	b.heapLimit = memoryLimit - b.growingLimit
	return b
}

// getMaxChunkSize keeps the partly filled chunks of a collection, one per shard, to a twelfth of the
// spill threshold before rounding. Running scans can then hold two more sets without pausing the logs.
func (b *memoryBudget) getMaxChunkSize(shardCount uint32) int {
	return int(min(max(b.spillThreshold/12/int64(shardCount), minChunkSize), maxChunkSize))
}

// getSpillFileSize keeps the buffers in which spill files are built to about a quarter of the spill threshold.
func (b *memoryBudget) getSpillFileSize() int64 {
	return min(b.spillThreshold/4/spillWriterCount, maxSpillFileSize)
}

func (b *memoryBudget) getGrowingBytes() int64 { return b.allocator.allocatedBytes.Load() }

func (b *memoryBudget) canApplyRecord() bool { return b.isWithinLimits(b.reservedBytes.Load()) }

func (b *memoryBudget) isWithinLimits(reservedBytes int64) bool {
	return b.getGrowingBytes()+reservedBytes <= b.growingLimit && b.indexBytes.Load() <= b.indexLimit
}

// tryReserve admits a record unless the limit is exceeded with those that other log streams are applying. The
// node therefore exceeds growingLimit by at most one record. After a success the caller calls releaseReservation.
func (b *memoryBudget) tryReserve(size int64) bool {
	if b.isWithinLimits(b.reservedBytes.Add(size) - size) {
		return true
	}
	b.releaseReservation(size)
	return false
}

func (b *memoryBudget) releaseReservation(size int64) { b.reservedBytes.Add(-size) }

// isExhausted reports whether growing rows fill both the memory and the disk.
func (b *memoryBudget) isExhausted() bool {
	return b.getGrowingBytes() > b.growingLimit && b.isSpillFailing.Load()
}

func (b *memoryBudget) checkIndexLimit() error {
	if size := b.indexBytes.Load(); size > b.indexLimit {
		return fmt.Errorf("key indexes take %d bytes, over the limit of %d (half of --memory-limit); raise it or add query nodes", size, b.indexLimit)
	}
	return nil
}
