package termindex

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

const (
	// rowsPerLock bounds the time for which a large record delays a lookup.
	rowsPerLock = 32
	// Beyond maxDeferredByteCount, the application of a row waits for the column's mutex. deferredRowOverhead is counted for each row.
	maxDeferredByteCount, deferredRowOverhead = 1 << 20, 128
)

// columnLock is a mutex for which the application of a row does not wait. All shards share it, and on a busy machine each
// handoff between waiters takes a scheduling delay, which would limit the node's write rate (journal/term-index.md).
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

// deferredRow has a copy of the terms of a row that was applied while the mutex was held.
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

// lockUnlessBusy waits only if the deferred rows are at their limit.
func (c *column) lockUnlessBusy() (isLocked bool) {
	if last := c.lastDeferred.Load(); last != nil && last.byteCount > maxDeferredByteCount {
		c.mutex.Lock()
	} else if !c.mutex.TryLock() {
		return false
	}
	c.addDeferredRowsLocked()
	return true
}

func (c *column) deferRow(shardIndex uint32, position uint64, row rowTerms) {
	added := &deferredRow{shardIndex: shardIndex, position: position, row: rowTerms{append(make([]byte, 0, len(row.terms)+termKeySize), row.terms...), slices.Clone(row.ends)}}
	for {
		added.previous, added.byteCount = c.lastDeferred.Load(), len(row.terms)+4*len(row.ends)+deferredRowOverhead
		if added.previous != nil {
			added.byteCount += added.previous.byteCount
		}
		if c.lastDeferred.CompareAndSwap(added.previous, added) {
			return
		}
	}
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
}

// addRecord adds the rows of committed above the position after.
func (c *column) addRecord(shardIndex uint32, firstPosition, after uint64, committed record.Record) {
	extractor, isLocked := c.extractors.Get().(*termquery.Extractor), false
	defer c.extractors.Put(extractor)
	// The analysis of a text takes longer than the rest, so the shards do it in parallel.
	unlocksEachRow := c.key.Kind == termquery.KindWords
	for index, written := range committed.RowsWithoutVectors() {
		position := firstPosition + uint64(index)
		if position <= after {
			continue
		}
		var row rowTerms
		if !written.Deleted {
			row.terms, row.ends = extractor.ExtractTerms(written.Key, written.Attributes)
		}
		if isLocked = isLocked || c.lockUnlessBusy(); !isLocked {
			c.deferRow(shardIndex, position, row)
		} else if c.addRowLocked(shardIndex, position, row); unlocksEachRow || index%rowsPerLock == rowsPerLock-1 {
			c.unlock()
			isLocked = false
		}
	}
	if isLocked {
		c.unlock()
	}
}
