package replica

import (
	"cmp"
	"math"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/search/vector"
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
	// panel[:panelRowCount] is a verified copy of consecutive positions of part. It decides each further position up to its last.
	panel         [vector.PanelRowCount]uint64
	panelRowCount int
}

var emptyLeaf setLeaf

// NewLivenessTester returns a tester of v, which must not move.
func (v *View) NewLivenessTester() LivenessTester { return LivenessTester{view: v} }

// IsLive is FindLiveRow for a caller that will not verify the row, so it verifies the stored positions that decide the result.
// View.GetCorruption reports a mismatch. position must be at least that of the previous call.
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
		t.panelRowCount = 0
	}
	if t.storedStart <= position && position < t.storedEnd {
		t.leaf = cmp.Or(t.view.superseded.findLeaf(position), &emptyLeaf)
		t.leafEnd = min((position>>leafBits+1)<<leafBits, t.storedEnd, t.partEnd, t.view.applied+1)
		return true
	} else if t.part == nil {
		return false
	}
	if t.panelRowCount == 0 || position > t.panel[t.panelRowCount-1] {
		row, isStored := t.part.fields.findRow(position)
		if !isStored {
			// This verifies that the row is absent.
			_, isStored = t.view.FindStoredRow(position)
			return isStored
		} else if t.part.checksums == nil {
			return true
		} else if t.loadPanel(row) != nil {
			return false
		}
	}
	_, isStored := slices.BinarySearch(t.panel[:t.panelRowCount], position)
	return isStored
}

// loadPanel copies and verifies the positions around row. A corrupt one can equal a position that compaction has dropped.
func (t *LivenessTester) loadPanel(row int) error {
	firstRow := row - row%vector.PanelRowCount
	t.panelRowCount = 0
	if err := t.part.readVerifiedPositions(firstRow, &t.panel, t.view.reportCorruption); err != nil {
		return err
	}
	t.panelRowCount = min(t.part.checksums.rowCount-firstRow, len(t.panel))
	return nil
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
