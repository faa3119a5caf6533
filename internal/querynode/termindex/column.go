package termindex

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/format/termfile"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

const (
	// maxMemtableByteCount ends a memtable of long values or lists early. minMemtableByteCount applies while memory is short.
	maxMemtableByteCount, minMemtableByteCount = 20 << 20, 64 << 10
)

// column indexes one termquery.Column in all of the node's shards. Applied rows enter a memtable, a flush turns that into a
// segment, and merges combine segments. A build adds a segment for any positions that none of those covers.
//
// Invariant: the memtables and the attached runs never overlap, and each holds the terms of the rows that the shard's current replica
// has at its positions. A job therefore notes the shard's generation before it reads a view or a memtable, and attaches its result
// only if that is unchanged. Otherwise:
//
//  1. A build reads the unsealed row at position 7.
//  2. The log loses that row and assigns position 7 again, so the node discards the replica and its runs.
//  3. The build attaches its file, and a filter misses the new row at position 7.
type column struct {
	collection *Collection
	key        termquery.Column
	// useTime is the latest known lookup on any node, in Unix seconds.
	useTime         atomic.Int64
	flushes, builds task
	merges          [sizeClassCount]task
	isBuilding      atomic.Bool
	// builtPositionCount is the size of the gaps of the running build.
	builtPositionCount atomic.Uint64
	// isRemoved is set before isClosed, for those who do not hold the lock.
	isRemoved atomic.Bool
	// skippedRowCount counts the rows that addRecord has left uncovered since it last requested a build.
	skippedRowCount atomic.Int64
	// hasSkippedRows is set once addRecord has left any row uncovered.
	hasSkippedRows atomic.Bool
	// extractors holds values of type *termquery.Extractor.
	extractors sync.Pool

	// columnLock guards the fields below. Its holder does no I/O.
	columnLock
	layout *layout
	// memtables ascend by age. The first frozenCount await their flush, and a further one takes the applied rows.
	memtables   []*memtable
	frozenCount int
	// previousSize is that of the last frozen memtable.
	previousSize tableSize
	// spareTable is nil, or the empty table of the next memtable. The collection's memory includes it.
	spareTable *termTable
	// generations is indexed by shard. version counts the changes of layout.
	generations []uint64
	version     uint64
	isClosed    bool
}

type failure struct {
	err  error
	time time.Time
}

func newColumn(collection *Collection, key termquery.Column, useTime int64, segments []attachedSegment) *column {
	c := &column{collection: collection, key: key, layout: newLayout(segments, len(collection.shards)), generations: make([]uint64, len(collection.shards))}
	c.useTime.Store(useTime)
	c.extractors.New = func() any { return new(termquery.NewExtractor(key)) }
	c.flushes = task{collection: collection, run: c.flushMemtables}
	c.builds = task{collection: collection, run: func() { c.runJobs(&c.builds, c.buildGaps) }}
	for sizeClass := range c.merges {
		merges := &c.merges[sizeClass]
		*merges = task{collection: collection, run: func() { c.runJobs(merges, func() (bool, error) { return c.mergeNextSegments(sizeClass) }) }}
	}
	return c
}

// runJobs calls runJob until it finds nothing to do. After a failure it does nothing for the retry delay.
func (c *column) runJobs(t *task, runJob func() (hasWorked bool, _ error)) {
	if last := t.failure.Load(); last != nil && time.Since(last.time) < c.collection.node.retryDelay {
		return
	}
	for c.collection.ctx.Err() == nil {
		switch hasWorked, err := runJob(); {
		case errors.Is(err, ErrCorrupt):
			c.dropCorruptSegments()
		case err != nil:
			if t.failure.Swap(&failure{err, time.Now()}) == nil && c.collection.ctx.Err() == nil {
				c.collection.logger.Warn("cannot write a term file", "column", c.key.String(), "error", err)
			}
			return
		case !hasWorked:
			t.failure.Store(nil)
			return
		}
	}
}

func (c *column) addRowLocked(shardIndex uint32, position uint64, row rowTerms) {
	if c.isClosed {
		return
	}
	active := c.getActiveMemtableLocked()
	if active.extendSpan(shardIndex, position-1, position); row.ends != nil {
		active.addRow(NewRowID(shardIndex, position), row.terms, row.ends)
	}
	c.accountMemtableLocked(active)
}

func (c *column) getActiveMemtableLocked() *memtable {
	if len(c.memtables) == c.frozenCount {
		table := c.takeSpareTableLocked()
		if table == nil {
			table = newTermTable(c.key, true)
			if node := c.collection.node; node.memtableByteCount.Load()+c.previousSize.getByteCount() <= node.MemoryLimit/2 {
				table.reserveLike(&c.previousSize)
			}
		}
		c.memtables = append(c.memtables, &memtable{termTable: table, spans: make([]span, len(c.generations)), creationTime: time.Now()})
	}
	return c.memtables[c.frozenCount]
}

// prepareSpareTable takes the page faults of the next memtable without the mutex. For keywords they cost 10-30 ms, which would
// delay the lookup that adds the first rows, and all others of the column (journal/entry-codes.md).
func (c *column) prepareSpareTable() {
	node := c.collection.node
	c.lock()
	size, hasSpare := c.previousSize, c.spareTable != nil
	c.unlock()
	if hasSpare || size.rowCount == 0 || node.memoryByteCount.Load()+size.getByteCount() > node.MemoryLimit/4 {
		return
	}
	table := newTermTable(c.key, true)
	table.reserveLike(&size)
	// Unlike slices.Grow, make does not write to new pages.
	clear(table.slots)
	c.lock()
	defer c.unlock()
	if !c.isClosed {
		c.spareTable = table
		c.collection.addMemtableBytes(table.getAllocatedByteCount())
	}
}

// takeSpareTableLocked returns nil if there is no spareTable.
func (c *column) takeSpareTableLocked() (table *termTable) {
	if table, c.spareTable = c.spareTable, nil; table != nil {
		c.collection.addMemtableBytes(-table.getAllocatedByteCount())
	}
	return table
}

// accountMemtableLocked freezes the active memtable if it is full.
func (c *column) accountMemtableLocked(active *memtable) {
	node := c.collection.node
	if byteCount := active.getAllocatedByteCount(); byteCount != active.byteCount {
		c.collection.addMemtableBytes(byteCount - active.byteCount)
		active.byteCount = byteCount
	}
	maxByteCount := min(maxMemtableByteCount, node.MemoryLimit/16)
	if node.memoryByteCount.Load() > node.MemoryLimit*3/4 {
		maxByteCount = minMemtableByteCount
	}
	if len(active.rowIDs) >= node.memtableRowCount || active.getSize().getByteCount() >= maxByteCount {
		c.previousSize = active.getSize()
		c.frozenCount++
		c.flushes.request()
	}
}

// freezeOldMemtable freezes the active memtable if it was created before cutoff. A column without a newer one frees its spareTable.
func (c *column) freezeOldMemtable(cutoff time.Time) {
	c.lock()
	defer c.unlock()
	if len(c.memtables) > c.frozenCount && c.memtables[c.frozenCount].creationTime.Before(cutoff) {
		c.previousSize = tableSize{}
		c.frozenCount++
		c.flushes.request()
	}
	if len(c.memtables) == c.frozenCount {
		c.takeSpareTableLocked()
	}
}

func (c *column) removeMemtableLocked(table *memtable) {
	if index := slices.Index(c.memtables, table); index >= 0 {
		c.memtables = slices.Delete(c.memtables, index, index+1)
		c.frozenCount -= int(convertBool(index < c.frozenCount))
		c.collection.addMemtableBytes(-table.byteCount)
	}
}

func (c *column) appendRecentSpansLocked(spans []span) []span {
	for _, table := range c.memtables {
		spans = append(spans, table.spans...)
	}
	return spans
}

// countMissingPositions returns the number of a shard's positions up to applied that the column lacks.
func (c *column) countMissingPositions(shardIndex uint32, applied uint64) (positionCount uint64) {
	if applied == 0 {
		return 0
	}
	c.lock()
	defer c.unlock()
	for _, gap := range c.layout.appendGaps(nil, c.appendRecentSpansLocked(nil), shardIndex, applied, applied) {
		positionCount += gap.End - gap.Start
	}
	return positionCount
}

// MaxToleratedRowCount is the number of rows of all shards that a column may lack while every read of it still succeeds.
const MaxToleratedRowCount = 8192

// getToleratedPositionCount returns the number of a shard's positions that the column may lack and still count as built.
// Once addRecord skips rows, gaps recur for as long as writes do, so a caller that waits for no gap at all could wait forever.
func (c *column) getToleratedPositionCount() uint64 {
	if !c.hasSkippedRows.Load() {
		return 0
	}
	return MaxToleratedRowCount / uint64(len(c.collection.shards))
}

// flushMemtables discards a memtable that it cannot store, and leaves the report of the failure to the build that follows.
func (c *column) flushMemtables() {
	for c.collection.ctx.Err() == nil {
		c.lock()
		if c.frozenCount == 0 {
			c.unlock()
			return
		}
		table := c.memtables[0]
		ranges, firstValidRows, generations := table.listRanges(), table.firstValidRows, slices.Clone(c.generations)
		c.unlock()

		var flushed *segment
		err := c.collection.runWorker(c.collection.node.flushSlots, c.collection.node.AcquireCore, func(w *worker) (err error) {
			flushed, err = c.writeTable(w, table.termTable, ranges, firstValidRows, table.creationTime)
			return err
		})
		c.lock()
		if c.removeMemtableLocked(table); err == nil {
			c.attachSegmentLocked(flushed, nil, generations, nil)
		} else {
			c.builds.request()
		}
		c.unlock()
		c.prepareSpareTable()
	}
}

func (c *column) writeTable(w *worker, table *termTable, ranges []Range, firstValidRows []uint32, auditTime time.Time) (*segment, error) {
	return c.collection.createSegment(w, &segmentContent{
		isSingleValued: c.key.IsSingleValued(), maxByteCount: table.getSize().getByteCount(), auditTime: auditTime,
		write: func(output *termfile.Writer) error { return table.writeFile(w, output, ranges, firstValidRows) },
	})
}

// attachSegmentLocked takes the caller's reference to added, and replaces the runs of inputs with it. It does so only for the shards
// that still have their generation. minApplied is nil, or has the runState.MinApplied of each run.
func (c *column) attachSegmentLocked(added *segment, minApplied, generations []uint64, inputs []attachedSegment) {
	defer added.release()
	if c.isClosed {
		return
	}
	isCurrent := func(run *termfile.Run) bool { return generations[run.ShardIndex] == c.generations[run.ShardIndex] }
	segments := slices.Clone(c.layout.segments)
	for _, input := range inputs {
		index := slices.IndexFunc(segments, func(s attachedSegment) bool { return s.segment == input.segment })
		if index < 0 && input.IsCorrupt() {
			// A build may already have covered the input's positions again.
			return
		} else if index >= 0 {
			segments[index].states = slices.Clone(segments[index].states)
			for runIndex, run := range input.GetRuns() {
				if isCurrent(&run) {
					segments[index].states[runIndex] = runState{End: run.Start}
				}
			}
		}
	}
	states := make([]runState, len(added.GetRuns()))
	for index, run := range added.GetRuns() {
		if states[index].End = run.Start; isCurrent(&run) {
			if states[index].End = run.End; minApplied != nil {
				states[index].MinApplied = minApplied[index]
			}
		}
	}
	c.setSegmentsLocked(append(segments, attachedSegment{added, states}))
	c.requestMerges()
}

func (c *column) setSegmentsLocked(segments []attachedSegment) {
	previous := c.layout
	c.layout, c.version = newLayout(segments, len(c.generations)), c.version+1
	previous.release()
}

// trimShard discards all that depends on the positions of a shard above end, and starts the shard's next generation.
func (c *column) trimShard(shardIndex uint32, end uint64) {
	c.lock()
	defer c.unlock()
	c.generations[shardIndex]++
	for _, table := range c.memtables {
		table.discardShard(shardIndex)
	}
	segments, isAnyChanged := slices.Clone(c.layout.segments), false
	for index, s := range segments {
		if trimmed, isChanged := s.trimShard(shardIndex, end); isChanged {
			segments[index], isAnyChanged = trimmed, true
		}
	}
	if isAnyChanged {
		c.setSegmentsLocked(segments)
	}
}

// dropSegments leaves the positions of the segments that isDropped selects to a build.
func (c *column) dropSegments(isDropped func(attachedSegment) bool) (droppedCount int) {
	c.lock()
	defer c.unlock()
	segments := slices.DeleteFunc(slices.Clone(c.layout.segments), isDropped)
	if droppedCount = len(c.layout.segments) - len(segments); droppedCount > 0 {
		c.setSegmentsLocked(segments)
		c.builds.request()
	}
	return droppedCount
}

func (c *column) dropCorruptSegments() {
	if count := c.dropSegments(func(s attachedSegment) bool { return s.IsCorrupt() }); count > 0 {
		c.collection.node.metrics.corruptFiles.Add(float64(count))
		c.collection.logger.Error("a term file is corrupt; indexing its rows again", "column", c.key.String(), "file_count", count)
	}
}

// columnState is a snapshot of a column. Its holder releases the layout.
type columnState struct {
	*layout
	recentSpans []span
	generations []uint64
	version     uint64
	isClosed    bool
}

func (c *column) acquireState() columnState {
	c.lock()
	defer c.unlock()
	return columnState{c.layout.retain(), c.appendRecentSpansLocked(nil), slices.Clone(c.generations), c.version, c.isClosed}
}

// retainLayout returns the current layout, which the caller releases.
func (c *column) retainLayout() *layout {
	c.lock()
	defer c.unlock()
	return c.layout.retain()
}

func (c *column) close() {
	c.isRemoved.Store(true)
	c.lock()
	defer c.unlock()
	for c.isClosed = true; len(c.memtables) > 0; {
		c.removeMemtableLocked(c.memtables[0])
	}
	c.takeSpareTableLocked()
	c.setSegmentsLocked(nil)
}
