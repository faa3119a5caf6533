package liveindex

import "sync/atomic"

// rowNorms records whether all rows of the lists have a norm of 1, as most embeddings do. It is safe for concurrent use.
//
// Under L2, a search for a query far from all rows reads a tenth of the vectors if it may rely on that, but it would miss
// a shorter row (journal/rescoring-by-bounds.md). Invariant: every row is recorded before it is added to the lists, by its encoder or by
// its block of an index file, and a search reads the result after it has acquired its views.
type rowNorms struct{ hasOtherNorm atomic.Bool }

func (n *rowNorms) recordRows(areUnitRows bool) {
	if !areUnitRows && !n.hasOtherNorm.Load() {
		n.hasOtherNorm.Store(true)
	}
}

func (n *rowNorms) hasOnlyUnitRows() bool { return !n.hasOtherNorm.Load() }
