package querynode

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
)

const (
	minChunkSize       = 4 << 10
	maxChunkSize       = 8 << 20
	maxSpillFileSize   = 8 << 20
	spillWriterCount   = 4
	memoryPollInterval = 20 * time.Millisecond
	// maxBufferBytes caps the memory of responses, of unmapped segments, of large reads and of idle searchers.
	maxBufferBytes = 1 << 30
	// keyIndexFreeMultiple divides the index memory as the log nodes divide their budgets: a collection may hold this
	// multiple of what is still free. Alone it gets 8/9, and the other collections can still grow after that.
	keyIndexFreeMultiple = 8
)

// memoryBudget divides the node's memory limit among its uses, and tracks them.
type memoryBudget struct {
	allocator chunkAllocator
	// Chunks are spilled above spillThreshold. Subscriptions pause above growingLimit, which is
	// reached only if spilling fails or is slower than the logs.
	spillThreshold, growingLimit int64
	isSpillFailing               atomic.Bool
	// retainedBytes is the part of the chunks that only old views hold, up to retainedLimit, as of the latest spill pass.
	// It counts towards neither limit: no spill can free it, so each pass would spill as much again (journal/background-load.md).
	retainedBytes atomic.Int64
	retainedLimit int64
	// spillNeeded is notified by each record that leaves the chunks above spillThreshold.
	spillNeeded wait.Signal
	// reservedBytes bounds the chunks that the records being applied will allocate.
	reservedBytes atomic.Int64

	// keyIndexBytes is the sum of collectionKeyIndexBytes. Inserts are refused so that it stays below keyIndexLimit.
	keyIndexBytes atomic.Int64
	keyIndexLimit int64
	// unreservedBytes is what remains for all indexes if every other use is at its limit. It exceeds keyIndexLimit from about 5 GiB on.
	unreservedBytes int64
	// shardCount is the number of shards on the node, whose fixed memory can lower the limit for inserts.
	shardCount atomic.Int64
	// keyIndexMutex guards collectionKeyIndexBytes, which is keyed by collection ID and has no zero values.
	keyIndexMutex           sync.Mutex
	collectionKeyIndexBytes map[uint64]int64
	// segmentLimit bounds the sealed segments that cannot be mapped.
	segmentLimit int64
	// termLimit bounds the terms that are not in files.
	termLimit int64
	// responseLimit bounds the responses that are being built or sent.
	responseLimit int64
	// idleSearcherLimit bounds the large buffers that finished searches leave to later ones. It is not reserved, because they expire within seconds.
	idleSearcherLimit int64
	// reads bounds the buffers of waiting and running reads. Large ones get half of it, and it is not reserved either.
	reads readBudget
	// heapLimit is the garbage collector's limit, which does not count mapped chunks.
	heapLimit int64
	// garbageBytes is the part of heapLimit that is reserved for garbage.
	garbageBytes int64
}

func newMemoryBudget(memoryLimit, maxSpillThreshold int64) *memoryBudget {
	b := &memoryBudget{spillThreshold: min(maxSpillThreshold, memoryLimit/4), keyIndexLimit: memoryLimit / 2, segmentLimit: min(memoryLimit/16, maxBufferBytes)}
	b.termLimit = memoryLimit / 16
	b.spillNeeded, b.collectionKeyIndexBytes = wait.NewSignal(), map[uint64]int64{}
	b.responseLimit = min(memoryLimit/16, maxBufferBytes)
	b.idleSearcherLimit = min(memoryLimit/16, maxBufferBytes)
	b.reads.limit = 2 * min(memoryLimit/16, maxBufferBytes)
	b.growingLimit = b.spillThreshold + b.spillThreshold/4
	b.retainedLimit = min(b.spillThreshold, memoryLimit/4-b.spillThreshold)
	// The reserve covers the allocator's free list, and the heap's overshoot while a collection runs.
	reserve := min(memoryLimit/8, max(smallReserveBytes, memoryLimit/64), maxReserveBytes)
	b.heapLimit, b.allocator.maxFreeBytes = memoryLimit-b.growingLimit-b.retainedLimit-reserve, int(reserve/2)
	b.garbageBytes = memoryLimit / 32
	b.unreservedBytes = b.heapLimit - baseHeapBytes - b.garbageBytes - b.termLimit - b.segmentLimit - b.responseLimit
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

// getMaxCopiedSize returns the most bytes of rows that one response copies to the heap. A larger one takes a quarter
// of its class of responseLimit, so few hold views at once.
func (b *memoryBudget) getMaxCopiedSize() int { return int(b.responseLimit / 8) }

// getListLimit returns what the key indexes leave to the inverted lists: the rest of their own limit, or on a large node
// the rest of unreservedBytes. The garbage collector does not count the lists, so that excludes its headroom for the key indexes.
func (b *memoryBudget) getListLimit() int64 {
	keyIndexBytes := b.keyIndexBytes.Load()
	heapBytes := keyIndexBytes + keyIndexBytes*gcPercentStep/100 + b.shardCount.Load()*limits.QueryShardBytes
	return max(b.keyIndexLimit-keyIndexBytes, b.unreservedBytes-heapBytes)
}

// computeUtilization returns the higher of the shares of their limits that the key indexes take, alone and with listBytes of lists.
func (b *memoryBudget) computeUtilization(listBytes int64) float64 {
	keyIndexBytes, insertLimit := b.keyIndexBytes.Load(), b.getInsertLimit()
	sharedLimit := insertLimit + b.getListLimit() - (b.keyIndexLimit - keyIndexBytes)
	return max(float64(keyIndexBytes)/float64(insertLimit), float64(keyIndexBytes+listBytes)/float64(sharedLimit))
}

func (b *memoryBudget) getGrowingBytes() int64 { return b.allocator.allocatedBytes.Load() }

func (b *memoryBudget) canApplyRecord(collectionID uint64) bool {
	return b.isWithinLimits(collectionID, b.reservedBytes.Load())
}

func (b *memoryBudget) isWithinLimits(collectionID uint64, reservedBytes int64) bool {
	return b.getGrowingBytes()-b.retainedBytes.Load()+reservedBytes <= b.growingLimit && !b.isKeyIndexOverrun(collectionID)
}

// tryReserve admits a record unless the limit is exceeded with those that other log streams are applying. The
// node therefore exceeds growingLimit by at most one record. After a success the caller calls releaseReservation.
func (b *memoryBudget) tryReserve(collectionID uint64, size int64) bool {
	if b.isWithinLimits(collectionID, b.reservedBytes.Add(size)-size) {
		return true
	}
	b.releaseReservation(size)
	return false
}

func (b *memoryBudget) releaseReservation(size int64) {
	b.reservedBytes.Add(-size)
	if b.getGrowingBytes() > b.spillThreshold {
		b.spillNeeded.Notify()
	}
}

// isExhausted reports whether growing rows fill both the memory and the disk.
func (b *memoryBudget) isExhausted() bool {
	return b.getGrowingBytes()-b.retainedBytes.Load() > b.growingLimit && b.isSpillFailing.Load()
}

// addKeyIndexBytes accounts for memory that grows with a collection's rows. change may be negative.
func (b *memoryBudget) addKeyIndexBytes(collectionID uint64, change int64) {
	b.keyIndexMutex.Lock()
	defer b.keyIndexMutex.Unlock()
	b.keyIndexBytes.Add(change)
	if b.collectionKeyIndexBytes[collectionID] += change; b.collectionKeyIndexBytes[collectionID] == 0 {
		delete(b.collectionKeyIndexBytes, collectionID)
	}
}

func (b *memoryBudget) getKeyIndexBytes(collectionID uint64) int64 {
	b.keyIndexMutex.Lock()
	defer b.keyIndexMutex.Unlock()
	return b.collectionKeyIndexBytes[collectionID]
}

// exceedsKeyIndexShare reports whether the collection holds more than its share of limit.
func (b *memoryBudget) exceedsKeyIndexShare(collectionID uint64, limit int64) bool {
	nodeBytes := b.keyIndexBytes.Load()
	share := keyIndexFreeMultiple * (limit - nodeBytes)
	// The first comparison usually saves the lock.
	return nodeBytes > share && b.getKeyIndexBytes(collectionID) > share
}

// getInsertLimit is keyIndexLimit, less what the shards themselves take beyond a quarter of that.
func (b *memoryBudget) getInsertLimit() int64 {
	excessBytes := max(b.shardCount.Load()*limits.QueryShardBytes-b.keyIndexLimit/4, 0)
	return max(b.keyIndexLimit-excessBytes, b.keyIndexLimit/4)
}

// getInsertRefusal returns the message with which the log must refuse the collection's inserts, or "".
func (b *memoryBudget) getInsertRefusal(nodeName string, collectionID uint64) string {
	limit := b.getInsertLimit()
	if !b.exceedsKeyIndexShare(collectionID, limit) {
		return ""
	}
	return fmt.Sprintf("the collection's indexes on query node %s take %d bytes, its share of %d (at most half of --memory-limit); raise the limit, add query nodes, or delete rows that have no version",
		nodeName, b.getKeyIndexBytes(collectionID), limit)
}

// isKeyIndexOverrun is the final check before the process runs out of memory. Refusals cannot prevent an overrun by
// rows that were accepted while the node was down, or by shards that move to it.
func (b *memoryBudget) isKeyIndexOverrun(collectionID uint64) bool {
	return b.exceedsKeyIndexShare(collectionID, b.keyIndexLimit+b.keyIndexLimit/4)
}

// checkKeyIndexLimit returns an error while the collection's shards may neither load nor apply records.
func (b *memoryBudget) checkKeyIndexLimit(collectionID uint64) error {
	if b.isKeyIndexOverrun(collectionID) {
		return fmt.Errorf("key indexes take %d bytes, over the limit of %d (half of --memory-limit); raise it or add query nodes", b.keyIndexBytes.Load(), b.keyIndexLimit)
	}
	return nil
}
