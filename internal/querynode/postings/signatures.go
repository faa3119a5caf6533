package postings

import (
	"math/bits"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/attributeindex"
)

const (
	unknownSignature = 0
	// deadSignature could be any other value, because no search accepts the row.
	deadSignature = 1
)

// SetSignatureKeys gives every list columns for exactly keys, which must not change afterwards. A new column gets the
// signatures of the rows that are added from now on. FillSignatures computes the others.
func (l *Lists) SetSignatureKeys(keys []attributeindex.SignatureKey, workers parallel.Workers) {
	workers.ForEach(l.codebook.ListCount(), func(index int) {
		l.replaceSignatures(l.getList(uint32(index)), keys, func(current *listState, key attributeindex.SignatureKey) []uint64 {
			if column := current.findSignatures(key); column != nil {
				return column
			}
			return make([]uint64, len(current.pages)*pageRowCount)
		})
	})
}

// replaceSignatures calls getColumn with the list's mutex held.
func (l *Lists) replaceSignatures(target *list, keys []attributeindex.SignatureKey, getColumn func(*listState, attributeindex.SignatureKey) []uint64) {
	target.mutex.Lock()
	defer target.mutex.Unlock()
	current := target.state.Load()
	next := &listState{pages: current.pages, signatureKeys: keys}
	next.rowCount.Store(current.rowCount.Load())
	for _, key := range keys {
		next.signatures = append(next.signatures, getColumn(current, key))
	}
	l.countSignatures(next, 1)
	l.countSignatures(current, -1)
	target.state.Store(next)
}

func (l *Lists) countSignatures(state *listState, sign int) {
	for _, column := range state.signatures {
		l.signatureCount.Add(int64(sign * cap(column)))
	}
}

// FillSignatures computes the column of key for the rows that views decide about. No view that a search acquires
// after views may be older.
//
// Reading rows in the order of the lists takes about ten cache misses each. They are therefore read in stored order
// into a hash table, which takes up to 48 bytes a row during the call.
func (l *Lists) FillSignatures(key attributeindex.SignatureKey, views Views, workers parallel.Workers) {
	tables := make([]signatureTable, len(views))
	workers.ForEach(len(views), func(slot int) {
		if views[slot].View != nil {
			tables[slot] = buildSignatureTable(key, views[slot].View)
		}
	})
	// A search that began earlier may hold a view in which a row is still live.
	l.readers.WaitForReaders()
	workers.ForEach(l.codebook.ListCount(), func(index int) {
		previous := l.getList(uint32(index)).state.Load()
		rowCount := int(previous.rowCount.Load())
		filled := make([]uint64, rowCount, len(previous.pages)*pageRowCount)
		copy(filled, previous.findSignatures(key)[:rowCount])
		l.lookUpSignatures(filled, previous, views, tables)
		l.replaceSignatures(l.getList(uint32(index)), previous.signatureKeys, func(current *listState, columnKey attributeindex.SignatureKey) []uint64 {
			if columnKey != key {
				return current.findSignatures(columnKey)
			}
			return append(filled, current.findSignatures(key)[rowCount:]...)
		})
	})
}

func (l *Lists) lookUpSignatures(column []uint64, state *listState, views Views, tables []signatureTable) {
	for pageIndex, signatures := range slices.Collect(slices.Chunk(column, pageRowCount)) {
		references := make([]reference, 0, pageRowCount)
		for index := range signatures {
			references = append(references, *l.layout.getRecord(state.pages[pageIndex], index).reference)
		}
		// The first loop has no dependent branch, so the CPU overlaps its cache misses.
		var homeCells [pageRowCount]signatureCell
		for index, row := range references {
			if views.includes(row) {
				table := tables[row.getSlot()]
				homeCells[index] = table[table.getHomeIndex(row.getPosition())]
			}
		}
		for index, row := range references {
			if homeCells[index].position == row.getPosition() {
				signatures[index] = homeCells[index].signature
			} else if views.includes(row) {
				signatures[index] = tables[row.getSlot()].findCell(row.getPosition()).signature
			}
		}
	}
}

// signatureTable maps the positions of one shard's live rows to their signatures, by linear probing. Its length is a
// power of two. An empty cell has position 0 and deadSignature.
type signatureTable []signatureCell

type signatureCell struct{ position, signature uint64 }

func buildSignatureTable(key attributeindex.SignatureKey, view *replica.View) signatureTable {
	table := signatureTable(slices.Repeat([]signatureCell{{signature: deadSignature}}, 2<<bits.Len64(uint64(view.LiveRowCount()*3/4))))
	var verifier replica.RowVerifier
	for row := range view.IterateLiveRows(0, view.Applied()) {
		// Corruption discards the replica with its entries.
		if verifier.VerifyFields(row) != nil {
			break
		}
		*table.findCell(row.GetPosition()) = signatureCell{row.GetPosition(), key.Encode(row.GetKey(), row.GetAttributes())}
	}
	return table
}

// getHomeIndex is Fibonacci hashing, which spreads consecutive positions evenly.
func (t signatureTable) getHomeIndex(position uint64) int {
	index, _ := bits.Mul64(position*0x9e3779b97f4a7c15, uint64(len(t)))
	return int(index)
}

// findCell returns the cell of position, or the empty one that ends its probe sequence.
func (t signatureTable) findCell(position uint64) *signatureCell {
	index := t.getHomeIndex(position)
	for t[index].position != position && t[index].position != 0 {
		index = (index + 1) & (len(t) - 1)
	}
	return &t[index]
}
