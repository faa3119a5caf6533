package termindex

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

const (
	// A goroutine adds the deferred rows once they have deferredBatchByteCount. deferredRowOverhead is counted for each row.
	deferredBatchByteCount, deferredRowOverhead = 64 << 10, 128
	// Beyond the column's share of the memory limit, within these bounds, the application of a row waits until they are added.
	minDeferredByteLimit, maxDeferredByteLimit = 1 << 20, 16 << 20
)

// columnLock is a mutex that the application of a row does not take. All shards share it, and a holder can take 100 ms on a
// busy machine, because it allocates a memtable or has lost its core. That would delay every search for a new row (journal/marketplace-tail.md).
//
// Invariant: a holder sees every row whose addRecord has returned, in the order of its shard, because column.lock adds the deferred ones.
type columnLock struct {
	mutex sync.Mutex
	// lastDeferred heads a list, from the newest row to the oldest.
	lastDeferred atomic.Pointer[deferredRow]
}

// rowTerms is a result of Extractor.ExtractTerms, or zero for a delete.
type rowTerms struct {
	terms []byte
	ends  []uint32
}

// deferredRow has a copy of the terms of an applied row that no memtable has yet.
type deferredRow struct {
	previous *deferredRow
	// byteCount includes the earlier rows of the list.
	byteCount  int
	shardIndex uint32
	position   uint64
	row        rowTerms
}

func (c *column) lock() {
	c.mutex.Lock()
	c.addDeferredRowsLocked()
}

func (c *column) unlock() { c.mutex.Unlock() }

func (c *column) addDeferredRows() {
	c.lock()
	c.unlock()
}

// deferRow returns the bytes that the caller must add to the collection's memtables.
func (c *column) deferRow(shardIndex uint32, position uint64, row rowTerms) (byteCount int) {
	added := &deferredRow{shardIndex: shardIndex, position: position, row: rowTerms{append(make([]byte, 0, len(row.terms)+termKeySize), row.terms...), slices.Clone(row.ends)}}
	byteCount = len(row.terms) + 4*len(row.ends) + deferredRowOverhead
	for isAdded := false; !isAdded; isAdded = c.lastDeferred.CompareAndSwap(added.previous, added) {
		if added.previous, added.byteCount = c.lastDeferred.Load(), byteCount; added.previous != nil {
			added.byteCount += added.previous.byteCount
		}
	}
	if int64(added.byteCount) > min(max(c.collection.node.MemoryLimit/MaxColumnCount, minDeferredByteLimit), maxDeferredByteLimit) {
		c.addDeferredRows()
	} else if added.byteCount >= deferredBatchByteCount && added.byteCount-byteCount < deferredBatchByteCount {
		c.collection.startGoroutine(c.addDeferredRows)
	}
	return byteCount
}

func (c *column) addDeferredRowsLocked() {
	if c.lastDeferred.Load() == nil {
		return
	}
	var rows []*deferredRow
	for deferred := c.lastDeferred.Swap(nil); deferred != nil; deferred = deferred.previous {
		rows = append(rows, deferred)
	}
	for _, deferred := range slices.Backward(rows) {
		c.addRowLocked(deferred.shardIndex, deferred.position, deferred.row)
	}
	c.collection.addMemtableBytes(-int64(rows[0].byteCount))
}

// addRecord adds the rows of committed above the position after. The application of records never waits for a flush, so while the
// node's memtables are at the memory limit it leaves the rows uncovered. A lookup then evaluates its filter on them, and requests their build.
func (c *column) addRecord(shardIndex uint32, firstPosition, after uint64, committed record.Record) {
	if node := c.collection.node; node.memtableByteCount.Load() >= node.MemoryLimit {
		c.hasSkippedRows.Store(true)
		// A build for each record would write a file for each.
		if c.skippedRowCount.Add(int64(committed.RowCount())) >= int64(node.memtableRowCount) {
			c.skippedRowCount.Store(0)
			c.builds.request()
		}
		return
	}
	byteCount := 0
	extractor := c.extractors.Get().(*termquery.Extractor)
	defer c.extractors.Put(extractor)
	for index, written := range committed.RowsWithoutVectors() {
		if position := firstPosition + uint64(index); position > after {
			var row rowTerms
			if !written.Deleted {
				row.terms, row.ends = extractor.ExtractTerms(written.Key, written.Attributes)
			}
			byteCount += c.deferRow(shardIndex, position, row)
		}
	}
	c.collection.addMemtableBytes(int64(byteCount))
	if c.isRemoved.Load() {
		// No later holder of the lock would free these rows.
		c.addDeferredRows()
	}
}
