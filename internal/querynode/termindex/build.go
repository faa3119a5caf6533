package termindex

import (
	"cmp"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/internal/base/pagecache"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

const (
	// A build ends a file at maxBuildByteCount bytes of memory, or earlier if the memory limit is low.
	maxBuildByteCount = 48 << 20
	// A gap is divided among the workers in parts of at least minPartPositionCount positions.
	minPartPositionCount = 32 << 10
)

// listGaps returns the positions of the loaded shards that the column lacks, and the generations for which that holds.
func (c *column) listGaps() (gaps []Range, generations []uint64) {
	// A position that a view had before the column's state was read cannot enter a memtable afterwards.
	before, applied := c.acquireState(), make([]uint64, len(c.collection.shards))
	before.release()
	for shardIndex := range applied {
		if view, exists := c.collection.acquireView(uint32(shardIndex)); exists {
			applied[shardIndex] = view.Applied()
			view.Release()
		}
	}
	state := c.acquireState()
	defer state.release()
	for shardIndex, end := range applied {
		if end > 0 && !state.isClosed && state.generations[shardIndex] == before.generations[shardIndex] {
			gaps = state.appendGaps(gaps, state.recentSpans, uint32(shardIndex), end, math.MaxUint64)
		}
	}
	return gaps, state.generations
}

// build indexes the gaps of a column from the shards' views.
type build struct {
	column      *column
	generations []uint64

	mutex sync.Mutex
	// gaps ascend, and are those that no worker has taken.
	gaps      []Range
	hasWorked bool
}

func (c *column) buildGaps() (hasWorked bool, _ error) {
	gaps, generations := c.listGaps()
	if len(gaps) == 0 {
		return false, nil
	}
	c.isBuilding.Store(true)
	defer c.isBuilding.Store(false)
	node, b := c.collection.node, &build{column: c, generations: generations}
	var positionCount uint64
	for _, gap := range gaps {
		partSize := max((gap.End-gap.Start)/uint64(node.BuildWorkerCount)+1, minPartPositionCount)
		for start := gap.Start; start < gap.End; start += partSize {
			b.gaps = append(b.gaps, Range{gap.ShardIndex, start, min(start+partSize, gap.End)})
		}
		positionCount += gap.End - gap.Start
	}
	c.builtPositionCount.Store(positionCount)
	defer c.builtPositionCount.Store(0)
	var workers errgroup.Group
	for range min(uint64(node.BuildWorkerCount), positionCount/minPartPositionCount+1) {
		workers.Go(b.buildFiles)
	}
	err := workers.Wait()
	return b.hasWorked, err
}

func (b *build) takeGap() (gap Range, exists bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if exists = len(b.gaps) > 0; exists {
		gap, b.gaps = b.gaps[0], b.gaps[1:]
	}
	return gap, exists
}

// buildFiles acquires a slot for each file, so that the builds of several columns and collections advance together.
func (b *build) buildFiles() (err error) {
	var size tableSize
	collection := b.column.collection
	for gap, exists := b.takeGap(); exists && err == nil; {
		err = collection.runWorker(collection.node.buildSlots, collection.node.AcquireSpareCore, func(w *worker) error {
			table := newTermTable(b.column.key, false)
			table.reserveLike(&size)
			var readErr error
			gap, exists, readErr = b.buildFile(w, table, gap)
			size = table.getSize()
			return readErr
		})
	}
	return err
}

// buildFile reads gaps from the given one on until table is full, and returns the next to read.
func (b *build) buildFile(w *worker, table *termTable, gap Range) (_ Range, exists bool, _ error) {
	c, startTime := b.column, time.Now()
	maxByteCount := max(min(maxBuildByteCount, c.collection.node.MemoryLimit/4/int64(c.collection.node.BuildWorkerCount)), minMemtableByteCount)
	c.collection.addMemoryBytes(maxByteCount)
	defer c.collection.addMemoryBytes(-maxByteCount)
	var ranges []Range
	var minApplied []uint64
	for exists = true; exists && table.getSize().getByteCount() < maxByteCount; {
		end, applied, err := b.readRows(w, table, gap, maxByteCount)
		if err != nil {
			return gap, false, err
		} else if end > gap.Start {
			ranges, minApplied = append(ranges, Range{gap.ShardIndex, gap.Start, end}), append(minApplied, applied)
		}
		if gap.Start = end; end == gap.End || applied == 0 {
			gap, exists = b.takeGap()
		}
	}
	if len(ranges) == 0 {
		return gap, exists, nil
	}
	built, err := c.writeTable(w, table, ranges, nil, startTime)
	if err != nil {
		return gap, false, err
	}
	c.collection.node.metrics.builtRows.Add(float64(len(table.rowIDs)))
	c.lock()
	c.attachSegmentLocked(built, minApplied, b.generations, nil)
	isClosed := c.isClosed
	c.unlock()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.hasWorked = true
	return gap, exists && !isClosed, nil
}

// readRows adds the live rows of gap up to the position end, which is below that of gap if table is full. minApplied is the
// runState.MinApplied of those rows. It is 0 if the shard has no usable view, and then no row is added.
func (b *build) readRows(w *worker, table *termTable, gap Range, maxByteCount int64) (end, minApplied uint64, err error) {
	view, exists := b.column.collection.acquireView(gap.ShardIndex)
	if !exists {
		return gap.Start, 0, nil
	}
	defer view.Release()
	if view.Applied() < gap.End {
		return gap.Start, 0, nil
	}
	previousRowCount, extractor := len(table.rowIDs), termquery.NewExtractor(b.column.key)
	end = gap.End
	readErr := view.GuardRead(func() (readErr error) {
		var rows []replica.StoredRow
		var missingPages [][]byte
		for _, run := range view.AppendRuns(nil, gap.Start, gap.End) {
			// A pass over all rows must not displace the pages that searches use.
			missingPages = run.Prefetch(missingPages[:0])
			rows, readErr = run.AppendLiveRows(rows[:0])
			for index := 0; index < len(rows) && end == gap.End && err == nil; index++ {
				terms, ends := extractor.ExtractTerms(rows[index].GetKey(), rows[index].GetAttributes())
				table.addRow(NewRowID(gap.ShardIndex, rows[index].GetPosition()), terms, ends)
				if err = w.addWork(rowWork + len(table.getTermIDs(uint32(len(table.rowIDs)-1)))); table.getSize().getByteCount() >= maxByteCount {
					end = rows[index].GetPosition()
				}
			}
			if readErr == nil {
				// A page can be evicted and read back changed while the worker waits for a core, and the file would keep its terms.
				_, readErr = run.AppendLiveRows(rows[:0])
			}
			if pagecache.Evict(missingPages); readErr != nil || err != nil || end < gap.End {
				break
			}
		}
		return cmp.Or(readErr, view.GetCorruption())
	})
	if readErr != nil {
		// The node reloads the shard, which requests the next build.
		table.truncateRows(previousRowCount)
		return gap.Start, 0, err
	}
	if uint64(len(table.rowIDs)-previousRowCount) == end-gap.Start {
		return end, 1, err
	}
	return end, view.Applied(), err
}
