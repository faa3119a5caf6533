package replica

import (
	"cmp"
	"math"
	"slices"
)

// LivenessTester tests ascending positions of one view. It searches the view's parts only when a position has left the previous one's.
type LivenessTester struct {
	view *View
	// part is nil, or is the last part that starts at or before each position below partEnd.
	part    *part
	partEnd uint64
	// part stores every position in [storedStart, storedEnd).
	storedStart, storedEnd uint64
	// Each further position below leafEnd is stored and applied, and is superseded exactly if leaf has it.
	leaf    *setLeaf
	leafEnd uint64
}

var emptyLeaf setLeaf

// NewLivenessTester returns a tester of v, which must not move.
func (v *View) NewLivenessTester() LivenessTester { return LivenessTester{view: v} }

// IsLive is FindLiveRow without the row. position must be at least that of the previous call.
func (t *LivenessTester) IsLive(position uint64) bool {
	if position < t.leafEnd {
		return t.leaf.words[position/64%leafWordCount]>>(position%64)&1 == 0
	}
	return t.testNextLeaf(position)
}

func (t *LivenessTester) testNextLeaf(position uint64) (isLive bool) {
	if position > t.view.applied || t.view.superseded.contains(position) {
		return false
	}
	if position >= t.partEnd {
		t.part, t.partEnd = t.view.layout.findPartRange(position)
		t.storedStart, t.storedEnd = t.part.getGaplessRange()
	}
	if t.storedStart <= position && position < t.storedEnd {
		t.leaf = cmp.Or(t.view.superseded.findLeaf(position), &emptyLeaf)
		t.leafEnd = min((position>>leafBits+1)<<leafBits, t.storedEnd, t.partEnd, t.view.applied+1)
		return true
	} else if t.part != nil {
		if _, isStored := t.part.fields.findRow(position); isStored {
			return true
		}
	}
	// This verifies that the row is absent.
	_, isStored := t.view.FindStoredRow(position)
	return isStored
}

// getGaplessRange returns the positions of a sealed batch that has a row at each of them, and otherwise none. p may be nil.
func (p *part) getGaplessRange() (start, end uint64) {
	if p != nil {
		if rows, isSealed := p.fields.(*sealedRows); isSealed && rows.droppedCount == 0 && len(rows.omissions) == 0 {
			return rows.firstPosition, rows.firstPosition + uint64(rows.batch.RowCount())
		}
	}
	return 0, 0
}

// findPartRange is findPart, with the first position of the next part.
func (l *layout) findPartRange(position uint64) (_ *part, end uint64) {
	next, _ := slices.BinarySearch(l.firstPositions, position+1)
	if end = math.MaxUint64; next < len(l.parts) {
		end = l.firstPositions[next]
	}
	if next == 0 {
		return nil, end
	}
	return &l.parts[next-1], end
}

// MoveToView returns the row as one of view, which must be a copy of its own.
func (r StoredRow) MoveToView(view *View) StoredRow { return StoredRow{r.part, view, r.row} }
