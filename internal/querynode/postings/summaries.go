package postings

import (
	"math/bits"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/attributeindex"
)

const (
	unknownSummary = 0
	// deadSummary could be any other value, because no search accepts the row.
	deadSummary = 1
)

// SetSummaryKeys gives every list columns for exactly keys, which must not change afterwards. A new column gets the
// summaries of the rows that are added from now on. FillSummaries computes the others.
func (l *Lists) SetSummaryKeys(keys []attributeindex.SummaryKey, workers parallel.Workers) {
	workers.ForEach(len(l.lists), func(index int) {
		l.replaceSummaries(&l.lists[index], keys, func(current *listState, key attributeindex.SummaryKey) []uint64 {
			if column := current.findSummaries(key); column != nil {
				return column
			}
			return make([]uint64, len(current.pages)*pageRowCount)
		})
	})
}

// replaceSummaries calls getColumn with the list's mutex held.
func (l *Lists) replaceSummaries(target *list, keys []attributeindex.SummaryKey, getColumn func(*listState, attributeindex.SummaryKey) []uint64) {
	target.mutex.Lock()
	defer target.mutex.Unlock()
	current := target.state.Load()
	next := &listState{pages: current.pages, summaryKeys: keys}
	next.rowCount.Store(current.rowCount.Load())
	for _, key := range keys {
		next.summaries = append(next.summaries, getColumn(current, key))
	}
	l.countSummaries(next, 1)
	l.countSummaries(current, -1)
	target.state.Store(next)
}

func (l *Lists) countSummaries(state *listState, sign int) {
	for _, column := range state.summaries {
		l.summaryCount.Add(int64(sign * cap(column)))
	}
}

// FillSummaries computes the column of key for the rows that views decide about. No view that a search acquires
// after views may be older.
//
// Reading rows in the order of the lists takes about ten cache misses each. They are therefore read in stored order
// into a hash table, which takes up to 48 bytes a row during the call.
func (l *Lists) FillSummaries(key attributeindex.SummaryKey, views Views, workers parallel.Workers) {
	tables := make([]summaryTable, len(views))
	workers.ForEach(len(views), func(slot int) {
		if views[slot].View != nil {
			tables[slot] = buildSummaryTable(key, views[slot].View)
		}
	})
	// A search that began earlier may hold a view in which a row is still live.
	l.readers.WaitForReaders()
	workers.ForEach(len(l.lists), func(index int) {
		previous := l.lists[index].state.Load()
		rowCount := int(previous.rowCount.Load())
		filled := make([]uint64, rowCount, len(previous.pages)*pageRowCount)
		copy(filled, previous.findSummaries(key)[:rowCount])
		l.lookUpSummaries(filled, previous, views, tables)
		l.replaceSummaries(&l.lists[index], previous.summaryKeys, func(current *listState, columnKey attributeindex.SummaryKey) []uint64 {
			if columnKey != key {
				return current.findSummaries(columnKey)
			}
			return append(filled, current.findSummaries(key)[rowCount:]...)
		})
	})
}

func (l *Lists) lookUpSummaries(column []uint64, state *listState, views Views, tables []summaryTable) {
	for pageIndex, summaries := range slices.Collect(slices.Chunk(column, pageRowCount)) {
		references := make([]reference, 0, pageRowCount)
		for index := range summaries {
			references = append(references, *l.layout.getRecord(state.pages[pageIndex], index).reference)
		}
		// The first loop has no dependent branch, so the CPU overlaps its cache misses.
		var homeCells [pageRowCount]summaryCell
		for index, row := range references {
			if views.includes(row) {
				table := tables[row.getSlot()]
				homeCells[index] = table[table.getHomeIndex(row.getPosition())]
			}
		}
		for index, row := range references {
			if homeCells[index].position == row.getPosition() {
				summaries[index] = homeCells[index].summary
			} else if views.includes(row) {
				summaries[index] = tables[row.getSlot()].findCell(row.getPosition()).summary
			}
		}
	}
}

// summaryTable maps the positions of one shard's live rows to their summaries, by linear probing. Its length is a
// power of two. An empty cell has position 0 and deadSummary.
type summaryTable []summaryCell

type summaryCell struct{ position, summary uint64 }

func buildSummaryTable(key attributeindex.SummaryKey, view *replica.View) summaryTable {
	table := summaryTable(slices.Repeat([]summaryCell{{summary: deadSummary}}, 2<<bits.Len64(uint64(view.LiveRowCount()*3/4))))
	var verifier replica.RowVerifier
	for row := range view.IterateLiveRows(0, view.Applied()) {
		// Corruption discards the replica with its entries.
		if verifier.VerifyFields(row) != nil {
			break
		}
		*table.findCell(row.GetPosition()) = summaryCell{row.GetPosition(), key.Encode(row.GetKey(), row.GetAttributes())}
	}
	return table
}

// getHomeIndex is Fibonacci hashing, which spreads consecutive positions evenly.
func (t summaryTable) getHomeIndex(position uint64) int {
	index, _ := bits.Mul64(position*0x9e3779b97f4a7c15, uint64(len(t)))
	return int(index)
}

// findCell returns the cell of position, or the empty one that ends its probe sequence.
func (t summaryTable) findCell(position uint64) *summaryCell {
	index := t.getHomeIndex(position)
	for t[index].position != position && t[index].position != 0 {
		index = (index + 1) & (len(t) - 1)
	}
	return &t[index]
}
