package termindex

import (
	"math/bits"
	"sync"

	"github.com/gunnarsen-visual/veclog/internal/format/termfile"
)

const (
	maxTestedRowCount = termfile.MaxTestedRowCount
	// A folded bitmap has at least foldedBitsPerRow bits for each selected row, so few other rows need a test in the files.
	foldedBitsPerRow = 64
)

// Mask tests rows in any order. It is safe for concurrent use.
type Mask struct {
	matches *Matches
	// bitmap is nil if every row is tested in the files.
	bitmap *rowBitmap
}

// rowBitmap has the bit (firstBits[shard] + position) % (64 * len(words)) set for each selected row.
type rowBitmap struct {
	words     []uint64
	firstBits []uint64
	// isFolded is set if rows share bits.
	isFolded bool
}

var bitmapPool = sync.Pool{New: func() any { return &rowBitmap{} }}

func (b *rowBitmap) locateRow(row RowID) (word *uint64, shift uint64) {
	bit := b.firstBits[row.GetShardIndex()] + row.GetPosition()
	return &b.words[bit/64&uint64(len(b.words)-1)], bit % 64
}

// NewMask returns the mask that is cheapest for about testCount tests.
func (m *Matches) NewMask(testCount int) *Mask {
	if root := m.root.getStatistics(); root.listingCost >= float64(testCount)*root.testCost || !m.chargeBitmap() {
		return &Mask{matches: m}
	}
	return m.buildChargedMask(func([]RowID) bool { return true })
}

func (m *Matches) getBitmapWordCount() int {
	bitCount := min(m.positionCount, uint64(m.EstimateCount()+windowRowCount/16)*foldedBitsPerRow)
	return 1 << bits.Len64(bitCount/64)
}

func (m *Matches) chargeBitmap() (isAdmitted bool) {
	return m.ChargeMask == nil || m.ChargeMask(8*int64(m.getBitmapWordCount()))
}

// BuildMask is VisitRows for all rows, and returns a mask that it has built from them. That is nil if visit has returned false.
func (m *Matches) BuildMask(visit func([]RowID) bool) *Mask {
	m.chargeBitmap() // The caller needs the rows in any case. It holds a core, and learns of a refusal from ChargeMask.
	return m.buildChargedMask(visit)
}

func (m *Matches) buildChargedMask(visit func([]RowID) bool) *Mask {
	mask, isComplete := &Mask{matches: m}, true
	b := bitmapPool.Get().(*rowBitmap)
	b.firstBits = resizeZeroed(b.firstBits, m.shardCount)
	var positionCount uint64
	for shardIndex, end := range m.applied {
		b.firstBits[shardIndex], positionCount = positionCount, positionCount+end
	}
	b.words = resizeZeroed(b.words, m.getBitmapWordCount())
	b.isFolded = positionCount >= 64*uint64(len(b.words))
	m.VisitRows(func(rows []RowID) bool {
		for _, row := range rows {
			word, shift := b.locateRow(row)
			*word |= 1 << shift
		}
		isComplete = visit(rows)
		return isComplete
	})
	if !isComplete {
		bitmapPool.Put(b)
		return nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	mask.bitmap, m.masks = b, append(m.masks, mask)
	return mask
}

func (k *Mask) release() {
	bitmapPool.Put(k.bitmap)
	k.bitmap = nil
}

// TestRows returns a word whose bit i is set if rows[i] is selected or uncovered. rows has at most 64 elements, whose cache
// misses overlap. The bit of a row that is in none of the lookup's views has no meaning.
func (k *Mask) TestRows(rows []RowID) uint64 {
	selected, m := uint64(1)<<len(rows)-1, k.matches
	if k.bitmap != nil {
		selected = 0
		for index, row := range rows {
			word, shift := k.bitmap.locateRow(row)
			selected |= *word >> shift & 1 << (uint(index) % maxTestedRowCount)
		}
	}
	if selected != 0 && (k.bitmap == nil || k.bitmap.isFolded) {
		m.guardReads(func() { selected = m.root.testRows(rows, selected) })
	}
	if root := m.root.getStatistics(); len(root.uncovered) > 0 {
		for index, row := range rows {
			selected |= uint64(convertBool(root.isUncovered(row))) << index
		}
	}
	return selected
}
