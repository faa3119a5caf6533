package termindex

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/gunnarsen-visual/veclog/internal/format/record"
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

// deferredRow is a copy of a row that was applied while the mutex was held.
type deferredRow struct {
	previous *deferredRow
	// byteCount includes the earlier rows of the list.
	byteCount  int
	shardIndex uint32
	position   uint64
	row        record.Row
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

func (c *column) deferRow(shardIndex uint32, position uint64, row record.Row) {
	added := &deferredRow{shardIndex: shardIndex, position: position, row: record.Row{Key: slices.Clone(row.Key), Attributes: slices.Clone(row.Attributes), Deleted: row.Deleted}}
	for {
		added.previous, added.byteCount = c.lastDeferred.Load(), len(row.Key)+len(row.Attributes)+deferredRowOverhead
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
	isLocked := false
	for index, row := range committed.RowsWithoutVectors() {
		position := firstPosition + uint64(index)
		if position <= after {
			continue
		}
		if isLocked = isLocked || c.lockUnlessBusy(); !isLocked {
			c.deferRow(shardIndex, position, row)
		} else if c.addRowLocked(shardIndex, position, row); index%rowsPerLock == rowsPerLock-1 {
			c.unlock()
			isLocked = false
		}
	}
	if isLocked {
		c.unlock()
	}
}
