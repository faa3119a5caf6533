package termindex

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/gunnarsen-visual/veclog/internal/format/termfile"
)

// runState is the part of a file's run that the index uses.
type runState struct {
	// End is at most that of the run. It equals the run's start once the run is detached.
	End uint64
	// The run omits rows that were dead at MinApplied, so it does not cover an older view.
	MinApplied uint64
}

// attachedSegment is immutable.
type attachedSegment struct {
	*segment
	// states[i] belongs to GetRuns()[i].
	states []runState
}

// findRun returns the index of the first run that ends at or after id.
func (s *segment) findRun(id RowID) int {
	runs := s.GetRuns()
	return sort.Search(len(runs), func(index int) bool { return NewRowID(runs[index].ShardIndex, runs[index].End) >= id })
}

// findRowAfter returns the first row number above id.
func (s *segment) findRowAfter(id RowID) uint32 {
	runs, runIndex := s.GetRuns(), s.findRun(id)
	if runIndex == len(runs) {
		return s.GetRowCount()
	} else if run := &runs[runIndex]; id >= NewRowID(run.ShardIndex, run.Start) {
		row, _ := s.FindRow(run, id.GetPosition()+1)
		return row
	}
	return runs[runIndex].FirstRow
}

// countAttachedRows returns about the number of indexed rows in the attached runs, and whether there is any such run.
func (s *attachedSegment) countAttachedRows() (rowCount int64, isAttached bool) {
	for index, run := range s.GetRuns() {
		if s.states[index].End > run.Start {
			rowCount, isAttached = rowCount+int64(run.RowCount), true
		}
	}
	return rowCount * s.GetIndexedRowCount() / max(int64(s.GetRowCount()), 1), isAttached
}

// trimShard returns s without the positions of a shard above end, and without its runs that depend on those.
func (s attachedSegment) trimShard(shardIndex uint32, end uint64) (_ attachedSegment, isChanged bool) {
	for runs, index := s.GetRuns(), s.findRun(NewRowID(shardIndex, 0)); index < len(runs) && runs[index].ShardIndex == shardIndex; index++ {
		if trimmed := s.states[index].trim(&runs[index], end); trimmed != s.states[index] {
			if !isChanged {
				s.states, isChanged = slices.Clone(s.states), true
			}
			s.states[index] = trimmed
		}
	}
	return s, isChanged
}

func (s runState) trim(run *termfile.Run, end uint64) runState {
	if s.MinApplied > end || run.Start >= min(s.End, end) {
		return runState{End: run.Start}
	}
	return runState{min(s.End, end), s.MinApplied}
}

// layout is the immutable list of a column's segments, oldest first. No two of their attached runs overlap.
type layout struct {
	segments       []attachedSegment
	referenceCount atomic.Int32
	getRoutes      func() *routeTable
}

// newLayout omits the segments without an attached run, and retains the others.
func newLayout(segments []attachedSegment, shardCount int) *layout {
	l := &layout{segments: slices.DeleteFunc(segments, func(s attachedSegment) bool {
		_, isAttached := s.countAttachedRows()
		return !isAttached
	})}
	slices.SortStableFunc(l.segments, func(left, right attachedSegment) int { return cmp.Compare(left.meanStart, right.meanStart) })
	for _, s := range l.segments {
		s.referenceCount.Add(1)
	}
	l.referenceCount.Store(1)
	l.getRoutes = sync.OnceValue(func() *routeTable { return newRouteTable(l.segments, shardCount) })
	return l
}

func (l *layout) retain() *layout {
	l.referenceCount.Add(1)
	return l
}

func (l *layout) release() {
	if l.referenceCount.Add(-1) == 0 {
		for _, s := range l.segments {
			s.release()
		}
	}
}

func (l *layout) iterateSegments(yield func(*segment) bool) {
	for _, s := range l.segments {
		if !yield(s.segment) {
			return
		}
	}
}

// routeTable finds the attached run of a position.
type routeTable struct {
	// routes ascend by shard and position.
	routes []route
	shards []shardRoutes
	// rowCount sums the row numbers of all segments, and indexedRowCount their indexed rows.
	rowCount, indexedRowCount int64
}

type route struct {
	start, end uint64
	// firstRow is only set for a dense run.
	firstRow     uint32
	runIndex     uint32
	segmentIndex uint32
	isDense      bool
}

type shardRoutes struct {
	// The routes cover (0, coveredEnd] for a view that has reached minApplied.
	coveredEnd, minApplied uint64
	// The shard has the routes in [firstIndex, endIndex), with rowCount row numbers.
	firstIndex, endIndex uint32
	rowCount             int64
	// The first route that can have position p is at firstIndex + bucketOffsets[p >> bucketShift].
	bucketShift   uint8
	bucketOffsets [routeBucketCount]uint8
}

// routeBucketCount exceeds the usual number of a shard's routes, so that most buckets have one.
const routeBucketCount = 64

func (s *shardRoutes) fillBuckets(routes []route) {
	if len(routes) == 0 {
		return
	}
	s.bucketShift = uint8(bits.Len64(routes[len(routes)-1].end / routeBucketCount))
	offset := 0
	for bucket := range s.bucketOffsets {
		for offset < min(len(routes), math.MaxUint8) && routes[offset].end < uint64(bucket)<<s.bucketShift {
			offset++
		}
		s.bucketOffsets[bucket] = uint8(offset)
	}
}

func newRouteTable(segments []attachedSegment, shardCount int) *routeTable {
	t := &routeTable{shards: make([]shardRoutes, shardCount)}
	nextRuns := make([]uint32, len(segments))
	for shardIndex := range t.shards {
		current := &t.shards[shardIndex]
		current.firstIndex = uint32(len(t.routes))
		for segmentIndex, s := range segments {
			for runs, index := s.GetRuns(), &nextRuns[segmentIndex]; int(*index) < len(runs) && int(runs[*index].ShardIndex) == shardIndex; *index++ {
				if run := &runs[*index]; s.states[*index].End > run.Start {
					t.routes = append(t.routes, route{run.Start, s.states[*index].End, run.FirstRow, *index, uint32(segmentIndex), run.IsDense()})
					current.rowCount += int64(run.RowCount)
				}
			}
		}
		current.endIndex = uint32(len(t.routes))
		slices.SortFunc(t.routes[current.firstIndex:], func(left, right route) int { return cmp.Compare(left.start, right.start) })
		for _, r := range t.routes[current.firstIndex:] {
			if r.start == current.coveredEnd {
				current.coveredEnd, current.minApplied = r.end, max(current.minApplied, segments[r.segmentIndex].states[r.runIndex].MinApplied)
			}
		}
		current.fillBuckets(t.routes[current.firstIndex:])
	}
	for _, s := range segments {
		t.rowCount, t.indexedRowCount = t.rowCount+int64(s.GetRowCount()), t.indexedRowCount+s.GetIndexedRowCount()
	}
	return t
}

// findRoute returns nil if no segment has id.
func (t *routeTable) findRoute(id RowID) *route { return t.findRouteFrom(t.getFirstRouteIndex(id), id) }

// getFirstRouteIndex returns the index of the first route that can have id, or the end of its shard's routes.
func (t *routeTable) getFirstRouteIndex(id RowID) uint32 {
	current := &t.shards[id.GetShardIndex()]
	return current.firstIndex + uint32(current.bucketOffsets[id.GetPosition()>>(current.bucketShift%64)%routeBucketCount])
}

// findRouteFrom takes the result of getFirstRouteIndex.
func (t *routeTable) findRouteFrom(index uint32, id RowID) *route {
	for position, endIndex := id.GetPosition(), t.shards[id.GetShardIndex()].endIndex; index < endIndex; index++ {
		if r := &t.routes[index]; position-r.start-1 < r.end-r.start {
			return r
		}
	}
	return nil
}

// appendGaps appends the ranges of (0, end] of a shard that neither the routes nor the memtables cover for a view at applied.
// recentSpans holds the spans of each memtable, oldest first.
func (l *layout) appendGaps(gaps []Range, recentSpans []span, shardIndex uint32, end, applied uint64) []Range {
	t := l.getRoutes()
	current := &t.shards[shardIndex]
	coveredEnd := current.coveredEnd
	for index := int(shardIndex); index < len(recentSpans); index += len(t.shards) {
		if recentSpans[index].start == coveredEnd {
			coveredEnd = recentSpans[index].end
		}
	}
	if coveredEnd >= end && current.minApplied <= applied {
		return gaps
	}
	covered := []span{{end, end}}
	for _, r := range t.routes[current.firstIndex:current.endIndex] {
		if state := l.segments[r.segmentIndex].states[r.runIndex]; state.MinApplied <= applied {
			covered = append(covered, span{r.start, state.End})
		}
	}
	for index := int(shardIndex); index < len(recentSpans); index += len(t.shards) {
		covered = append(covered, recentSpans[index])
	}
	slices.SortFunc(covered, func(left, right span) int { return cmp.Compare(left.start, right.start) })
	coveredEnd = 0
	for _, next := range covered {
		if coveredEnd < min(next.start, end) {
			gaps = append(gaps, Range{shardIndex, coveredEnd, min(next.start, end)})
		}
		coveredEnd = max(coveredEnd, next.end)
	}
	return gaps
}
