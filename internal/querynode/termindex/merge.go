package termindex

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/format/termfile"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

const (
	// tierFanIn segments of one tier become a segment of the next (journal/term-index.md).
	tierFanIn      = 8
	sizeClassCount = 2
	// A merge has at most maxMergedByteCount bytes of input, and at most tuning.maxMergedRowCount rows.
	maxMergedByteCount = 2 << 30
	// While shards load, merges wait unless there are more than maxLoadingSegmentCount segments. The load of a shard would
	// otherwise invalidate its part of the result.
	maxLoadingSegmentCount = 64

	// mergeBytesPerRow covers the live rows, the row map, the ordinals and the longest posting list.
	mergeBytesPerRow = 16

	droppedRow = math.MaxUint32
)

// chooseMerge returns the segments of the lowest tier that has enough of them, or nil. A tier spans a factor of tierFanIn in rows,
// so a column of n rows has at most 7 * log8(n / memtableRowCount) segments, and one more for each half of maxMergedRowCount.
func (t *tuning) chooseMerge(segments []attachedSegment) []attachedSegment {
	type tier struct {
		segments            []attachedSegment
		rowCount, byteCount int64
	}
	var tiers [64]tier
	for _, s := range segments {
		rowCount, _ := s.countAttachedRows()
		level := 0
		for limit := int64(t.memtableRowCount) * tierFanIn / 2; rowCount >= limit; limit *= tierFanIn {
			level++
		}
		// The estimate rowCount is not safe as a limit.
		if current := &tiers[level]; s.GetIndexedRowCount() <= t.maxMergedRowCount/2 && len(s.GetBytes()) <= maxMergedByteCount/2 &&
			current.rowCount <= t.maxMergedRowCount/2 && current.byteCount <= maxMergedByteCount/2 {
			*current = tier{append(current.segments, s), current.rowCount + s.GetIndexedRowCount(), current.byteCount + int64(len(s.GetBytes()))}
		}
	}
	for _, current := range tiers {
		if len(current.segments) >= tierFanIn || current.rowCount > t.maxMergedRowCount/2 || current.byteCount > maxMergedByteCount/2 {
			return current.segments[:min(len(current.segments), 2*tierFanIn)]
		}
	}
	return nil
}

// mergeNextSegments runs one merge of a tier, or else one audit, among the segments of sizeClass.
func (c *column) mergeNextSegments(sizeClass int) (hasWorked bool, _ error) {
	state, node := c.acquireState(), c.collection.node
	defer state.release()
	if len(state.segments) <= maxLoadingSegmentCount && c.collection.isLoading() {
		return false, nil
	}
	segments := slices.DeleteFunc(slices.Clone(state.segments), func(s attachedSegment) bool { return node.getSizeClass(s.segment) != sizeClass })
	if inputs := node.chooseMerge(segments); inputs != nil {
		return true, c.collection.runWorker(node.mergeSlots[sizeClass], node.chooseMergeCores(inputs), func(w *worker) error {
			return c.mergeSegments(w, inputs, state.generations)
		})
	}
	for _, s := range segments {
		if c.isAuditDue(s) {
			return true, c.collection.runWorker(node.mergeSlots[sizeClass], node.AcquireSpareCore, func(w *worker) error {
				return c.auditSegment(w, s, state.generations)
			})
		}
	}
	return false, nil
}

// chooseMergeCores favors only the merges of flushed memtables, whose files would otherwise accumulate under an overload.
func (n *Node) chooseMergeCores(inputs []attachedSegment) acquireFunc {
	if slices.ContainsFunc(inputs, func(s attachedSegment) bool { return s.GetIndexedRowCount() > int64(n.memtableRowCount) }) {
		return n.AcquireSpareCore
	}
	return n.AcquireCore
}

// getSizeClass separates the two lowest tiers from the others. Each class has its own merges, so the flushed segments do not
// accumulate during a merge that takes a minute.
func (t *tuning) getSizeClass(s *segment) int {
	return int(convertBool(s.GetIndexedRowCount() >= int64(t.memtableRowCount)*tierFanIn*tierFanIn/2))
}

func (c *column) requestMerges() {
	for sizeClass := range c.merges {
		c.merges[sizeClass].request()
	}
}

func (c *column) mergeSegments(w *worker, inputs []attachedSegment, generations []uint64) error {
	m, startTime := newMerge(c, w, inputs), time.Now()
	if err := guardReads(m.iterateSegments, m.findLiveRows); err != nil {
		return err
	}
	return m.replaceInputs(generations, startTime)
}

// merge writes the live rows of its inputs to one segment.
type merge struct {
	column *column
	worker *worker
	inputs []attachedSegment
	// The row numbers of all inputs are concatenated in a row map. Those of inputs[i] start at firstIndexes[i].
	firstIndexes []uint32
	// runs holds the attached runs of the inputs, in ascending order.
	runs        []inputRun
	hasDeadRows bool
}

type inputRun struct {
	*termfile.Run
	runState
	inputIndex int
	// liveRows holds row numbers of the input.
	liveRows []uint32
}

func newMerge(c *column, w *worker, inputs []attachedSegment) *merge {
	m := &merge{column: c, worker: w, inputs: inputs, firstIndexes: []uint32{0}}
	for inputIndex, input := range inputs {
		m.firstIndexes = append(m.firstIndexes, m.firstIndexes[inputIndex]+input.GetRowCount())
		for runs, index := input.GetRuns(), 0; index < len(runs); index++ {
			if input.states[index].End > runs[index].Start {
				m.runs = append(m.runs, inputRun{Run: &runs[index], runState: input.states[index], inputIndex: inputIndex})
			}
			m.hasDeadRows = m.hasDeadRows || input.states[index].End < runs[index].End
		}
	}
	slices.SortFunc(m.runs, func(left, right inputRun) int {
		return cmp.Compare(NewRowID(left.ShardIndex, left.Start), NewRowID(right.ShardIndex, right.Start))
	})
	return m
}

func (m *merge) iterateSegments(yield func(*segment) bool) {
	(&layout{segments: m.inputs}).iterateSegments(yield)
}

func (m *merge) findLiveRows() error {
	var positions []uint64
	for index := range m.runs {
		run := &m.runs[index]
		input := m.inputs[run.inputIndex]
		endRow, _ := input.FindRow(run.Run, run.runState.End+1)
		run.liveRows, positions = input.AppendIndexedRows(make([]uint32, 0, run.RowCount), run.FirstRow, endRow), positions[:0]
		for _, row := range run.liveRows {
			positions = append(positions, input.GetPosition(run.Run, row))
		}
		if err := m.removeDeadRows(run, positions); err != nil {
			return err
		}
	}
	return nil
}

// removeDeadRows keeps all rows if the shard has no usable view.
func (m *merge) removeDeadRows(run *inputRun, positions []uint64) (err error) {
	view, exists := m.column.collection.acquireView(run.ShardIndex)
	if !exists {
		return nil
	}
	defer view.Release()
	liveRows := make([]uint32, 0, len(run.liveRows))
	readErr := view.GuardRead(func() error {
		for index := 0; index < len(positions) && err == nil; index++ {
			if _, isLive := view.FindLiveRow(positions[index]); isLive || positions[index] > view.Applied() {
				liveRows = append(liveRows, run.liveRows[index])
			}
			err = m.worker.addWork(rowWork)
		}
		return view.GetCorruption()
	})
	if readErr == nil && len(liveRows) < len(run.liveRows) {
		run.liveRows, run.MinApplied, m.hasDeadRows = liveRows, max(run.MinApplied, view.Applied()), true
	}
	return err
}

func (m *merge) replaceInputs(generations []uint64, auditTime time.Time) error {
	c := m.column
	content := &segmentContent{isSingleValued: c.key.IsSingleValued(), auditTime: auditTime}
	for _, input := range m.inputs {
		content.maxByteCount += int64(len(input.GetBytes()))
	}
	memoryByteCount := mergeBytesPerRow * int64(m.firstIndexes[len(m.inputs)])
	c.collection.addMemoryBytes(memoryByteCount)
	defer c.collection.addMemoryBytes(-memoryByteCount)
	var minApplied []uint64
	content.write = func(output *termfile.Writer) error {
		return guardReads(m.iterateSegments, func() (err error) {
			var rowMap []uint32
			if rowMap, minApplied, err = m.writeRuns(output); err != nil {
				return err
			}
			return m.writeTerms(output, rowMap)
		})
	}
	merged, err := c.collection.createSegment(m.worker, content)
	if err != nil {
		return err
	}
	c.collection.node.metrics.mergedRows.Add(float64(merged.GetIndexedRowCount()))
	c.lock()
	defer c.unlock()
	c.attachSegmentLocked(merged, minApplied, generations, m.inputs)
	return nil
}

// writeRuns joins adjacent runs. rowMap has the output's row number for each row of each input, or droppedRow.
func (m *merge) writeRuns(output *termfile.Writer) (rowMap []uint32, minApplied []uint64, _ error) {
	rowMap = slices.Repeat([]uint32{droppedRow}, int(m.firstIndexes[len(m.inputs)]))
	var positions []uint64
	var rowNumbers []uint32
	var lengths []uint16
	for runs := m.runs; len(runs) > 0; {
		count := 1
		for count < len(runs) && runs[count].ShardIndex == runs[0].ShardIndex && runs[count].Start == runs[count-1].runState.End {
			count++
		}
		positions, minApplied = positions[:0], append(minApplied, 0)
		for _, run := range runs[:count] {
			for _, row := range run.liveRows {
				positions = append(positions, m.inputs[run.inputIndex].GetPosition(run.Run, row))
			}
			minApplied[len(minApplied)-1] = max(minApplied[len(minApplied)-1], run.MinApplied)
		}
		if err := m.worker.addWork(len(positions)); err != nil {
			return nil, nil, err
		}
		rowNumbers = output.AddRun(runs[0].ShardIndex, runs[0].Start, runs[count-1].runState.End, positions, rowNumbers[:0])
		remaining := rowNumbers
		for _, run := range runs[:count] {
			for index, row := range run.liveRows {
				rowMap[m.firstIndexes[run.inputIndex]+row] = remaining[index]
			}
			if input := m.inputs[run.inputIndex]; input.HasWords() {
				lengths = resizeKeeping(lengths, len(run.liveRows))
				input.ReadRowLengths(run.liveRows, lengths)
				output.AddRowLengths(remaining[:len(lengths)], lengths)
			}
			remaining = remaining[len(run.liveRows):]
		}
		runs = runs[count:]
	}
	return rowMap, minApplied, nil
}

// writeTerms merges the dictionaries. There are few inputs, so it finds the lowest term without a heap.
func (m *merge) writeTerms(output *termfile.Writer, rowMap []uint32) error {
	type source struct {
		*termfile.Cursor
		prefix     uint64
		firstIndex uint32
	}
	var sources, lowest []*source
	for index, input := range m.inputs {
		if cursor := input.NewCursor(""); cursor.IsValid() {
			sources = append(sources, &source{cursor, getPrefix(cursor.GetTerm()), m.firstIndexes[index]})
		}
	}
	var rows []uint32
	var frequencies []uint8
	hasWords := m.column.key.Kind == termquery.KindWords
	for len(sources) > 0 {
		lowest, rows, frequencies = append(lowest[:0], sources[0]), rows[:0], frequencies[:0]
		for _, s := range sources[1:] {
			order := cmp.Compare(s.prefix, lowest[0].prefix)
			if order == 0 {
				order = bytes.Compare(s.GetTerm(), lowest[0].GetTerm())
			}
			if order < 0 {
				lowest = append(lowest[:0], s)
			} else if order == 0 {
				lowest = append(lowest, s)
			}
		}
		for _, s := range lowest {
			previousCount := len(rows)
			if rows = s.AppendRows(rows); hasWords {
				frequencies = s.AppendFrequencies(frequencies)
			}
			for index := previousCount; index < len(rows); index++ {
				rows[index] += s.firstIndex
			}
		}
		// This loop is separate so that its cache misses overlap.
		for index, row := range rows {
			rows[index] = rowMap[row]
		}
		if err := cmp.Or(output.GetError(), m.worker.addWork(termWork*len(lowest)+len(rows))); err != nil {
			return err
		}
		if m.hasDeadRows {
			rows, frequencies = removeDroppedRows(rows, frequencies)
		}
		if hasWords {
			output.AddWord(lowest[0].GetTerm(), rows, frequencies)
		} else {
			output.AddTerm(lowest[0].GetTerm(), rows)
		}
		for _, s := range lowest {
			if s.Advance(); s.IsValid() {
				s.prefix = getPrefix(s.GetTerm())
			} else {
				sources = slices.DeleteFunc(sources, func(other *source) bool { return other == s })
			}
		}
	}
	return nil
}

// removeDroppedRows takes frequencies that is empty, or has an element for each of rows.
func removeDroppedRows(rows []uint32, frequencies []uint8) ([]uint32, []uint8) {
	keptFrequencies := frequencies[:0]
	for index, frequency := range frequencies {
		if rows[index] != droppedRow {
			keptFrequencies = append(keptFrequencies, frequency)
		}
	}
	return slices.DeleteFunc(rows, func(row uint32) bool { return row == droppedRow }), keptFrequencies
}
