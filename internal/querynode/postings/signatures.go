package postings

import (
	"context"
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
	// signatureTimeSliceRowCount rows take about 2 ms to read, or to look up.
	signatureTimeSliceRowCount = 16384
)

// SetSignatureKeys gives every list columns for exactly keys, which must not change afterwards. A new column gets the
// signatures of the rows that are added from now on. FillSignatures computes the others.
func (l *Lists) SetSignatureKeys(keys []attributeindex.SignatureKey, workers parallel.Workers) {
	workers.ForEach(l.codebook.ListCount(), func(index int) {
		target := l.getList(uint32(index))
		target.rewriteMutex.Lock()
		defer target.rewriteMutex.Unlock()
		l.replaceSignatures(target, keys, func(current *listState, key attributeindex.SignatureKey) []uint64 {
			if column := current.findSignatures(key); column != nil {
				return column
			}
			return make([]uint64, len(current.pages)*pageRowCount)
		})
	})
}

// replaceSignatures needs the list's rewriteMutex. It calls getColumn with the list's mutex held.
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

// signatureFill describes a call of FillSignatures. applied is indexed by slot.
type signatureFill struct {
	key     attributeindex.SignatureKey
	applied []uint64
}

// hasNewerFill reports whether the column of key may have deadSignature for a row that is live in views.
func (l *Lists) hasNewerFill(key attributeindex.SignatureKey, views Views) bool {
	for element := range l.recentFills.Range {
		fill := element.(*signatureFill)
		for slot := 0; fill.key == key && slot < min(len(views), len(fill.applied)); slot++ {
			if views[slot].View != nil && views[slot].MaxPosition < fill.applied[slot] {
				return true
			}
		}
	}
	return false
}

// FillSignatures sets the unknown signatures of key that tables, which is indexed by slot, decides about.
func (l *Lists) FillSignatures(ctx context.Context, key attributeindex.SignatureKey, tables []SignatureTable, workers parallel.Workers) error {
	fill := &signatureFill{key: key}
	for index := range tables {
		fill.applied = append(fill.applied, tables[index].applied)
	}
	l.recentFills.Store(fill, nil)
	l.readers.Defer(func() { l.recentFills.Delete(fill) })
	listCount := l.codebook.ListCount()
	return workers.RunBatches(ctx, listCount, 1+signatureTimeSliceRowCount/(1+int(l.GetEntryCount())/listCount), func(start, end int) error {
		for index := start; index < end; index++ {
			l.fillColumn(l.getList(uint32(index)), key, tables)
		}
		return nil
	})
}

func (l *Lists) fillColumn(target *list, key attributeindex.SignatureKey, tables []SignatureTable) {
	target.rewriteMutex.Lock()
	defer target.rewriteMutex.Unlock()
	previous := target.state.Load()
	column := previous.findSignatures(key)[:previous.rowCount.Load()]
	if !slices.Contains(column, unknownSignature) {
		return
	}
	filled := append(make([]uint64, 0, len(previous.pages)*pageRowCount), column...)
	for start := 0; start < len(filled); start += pageRowCount {
		l.lookUpSignatures(filled[start:min(start+pageRowCount, len(filled))], previous.pages[start/pageRowCount], tables)
	}
	l.replaceSignatures(target, previous.signatureKeys, func(current *listState, columnKey attributeindex.SignatureKey) []uint64 {
		if columnKey != key {
			return current.findSignatures(columnKey)
		}
		return append(filled, current.findSignatures(key)[len(filled):]...)
	})
}

// lookUpSignatures leaves a known signature unchanged, because its slot may have been reused since its table was built.
// The first and the last loop have no dependent branch, so the CPU overlaps their cache misses.
func (l *Lists) lookUpSignatures(signatures []uint64, p page, tables []SignatureTable) {
	var rows [pageRowCount]reference
	var blocks [pageRowCount]signatureBlock
	for index, signature := range signatures {
		row := *l.layout.getRecord(p, index).reference
		if slot := int(row.getSlot()); signature == unknownSignature && slot < len(tables) && row.getPosition() <= tables[slot].applied {
			rows[index], blocks[index] = row, tables[slot].blocks[tables[slot].getHomeIndex(row.getPosition()/blockPositionCount)]
		}
	}
	var sources [pageRowCount]*uint64
	for index, row := range rows {
		if row == 0 {
			continue
		}
		table, block, bit := &tables[row.getSlot()], &blocks[index], uint64(1)<<(row.getPosition()%blockPositionCount)
		if number := row.getPosition() / blockPositionCount; block.number != number {
			block = table.findBlock(number)
		}
		if signatures[index] = deadSignature; block.liveRows&bit != 0 {
			sources[index] = &table.signatures[block.start+bits.OnesCount64(block.liveRows&(bit-1))]
		}
	}
	for index, source := range sources {
		if source != nil {
			signatures[index] = *source
		}
	}
}

// SignatureTable maps the positions of one shard's live rows to their signatures. The zero value decides about no row.
type SignatureTable struct {
	applied uint64
	// signatures ascend by position.
	signatures []uint64
	// blocks is a hash table with linear probing. An empty cell has no liveRows.
	blocks []signatureBlock
}

const blockPositionCount = 64

// signatureBlock has a bit for each position from number*blockPositionCount on. start is the index of its first signature.
type signatureBlock struct {
	number, liveRows uint64
	start            int
}

// BuildSignatureTable reads the rows in stored order, because that of the lists takes about ten cache misses for each.
// It runs on the caller, in time slices of workers. No view that a search acquires after view may be older.
// The result is the zero value if ctx ends or a row is corrupt.
func BuildSignatureTable(ctx context.Context, key attributeindex.SignatureKey, view *replica.View, workers parallel.Workers) SignatureTable {
	table := SignatureTable{signatures: make([]uint64, 0, view.LiveRowCount())}
	var blocks []signatureBlock
	var verifier replica.RowVerifier
	readRows := func() error {
		for row := range view.IterateLiveRows(table.applied, view.Applied()) {
			if err := verifier.VerifyFields(row); err != nil {
				return err
			}
			table.applied = row.GetPosition()
			if number := table.applied / blockPositionCount; len(blocks) == 0 || blocks[len(blocks)-1].number != number {
				blocks = append(blocks, signatureBlock{number: number, start: len(table.signatures)})
			}
			blocks[len(blocks)-1].liveRows |= 1 << (table.applied % blockPositionCount)
			if table.signatures = append(table.signatures, key.Encode(row.GetKey(), row.GetAttributes())); len(table.signatures)%signatureTimeSliceRowCount == 0 {
				return nil
			}
		}
		table.applied = view.Applied()
		return nil
	}
	for table.applied < view.Applied() {
		if workers.RunTimeSlice(ctx, func() error { return view.GuardRead(readRows) }) != nil {
			return SignatureTable{}
		}
	}
	table.blocks = make([]signatureBlock, len(blocks)*3/2+1)
	for _, block := range blocks {
		*table.findBlock(block.number) = block
	}
	return table
}

// GetByteCount returns the memory of the table, which is 9 bytes a row if most positions are live, and at most 44.
func (t *SignatureTable) GetByteCount() int64 {
	return int64(getCapacitySize(t.signatures) + getCapacitySize(t.blocks))
}

// getHomeIndex is Fibonacci hashing, which spreads consecutive numbers evenly.
func (t *SignatureTable) getHomeIndex(number uint64) int {
	index, _ := bits.Mul64(number*0x9e3779b97f4a7c15, uint64(len(t.blocks)))
	return int(index)
}

// findBlock returns the block with number, or the empty cell that ends its probe sequence.
func (t *SignatureTable) findBlock(number uint64) *signatureBlock {
	index := t.getHomeIndex(number)
	for t.blocks[index].number != number && t.blocks[index].liveRows != 0 {
		if index++; index == len(t.blocks) {
			index = 0
		}
	}
	return &t.blocks[index]
}
