package liveindex

import (
	"sync/atomic"

	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// Most embeddings have a norm of 1. Under L2, a search for a query far from all rows reads a tenth of the vectors if it may rely on that,
// but it can then miss a shorter row (journal/rescoring-by-bounds.md). The lists therefore rely on it only after a sample of their rows has had
// that norm, and only until they encode a row with another. The sample stands for the rows from index files, which they do not encode.
const (
	normSampleCount = 4096
	// Searches with a target above maxUnitRowTargetRecall do not rely on the norms, so a gateway can correct a miss of rows that the sample lacked.
	maxUnitRowTargetRecall = 0.98
)

// rowNorms is safe for concurrent use.
type rowNorms struct{ isSampled, hasOtherNorm atomic.Bool }

func (n *rowNorms) recordRow(isUnitRow bool) {
	if !isUnitRow && !n.hasOtherNorm.Load() {
		n.hasOtherNorm.Store(true)
	}
}

func (n *rowNorms) hasOnlyUnitRows() bool { return n.isSampled.Load() && !n.hasOtherNorm.Load() }

// sampleRowNorms waits until the lists serve and have rows.
func (g *codebookLists) sampleRowNorms() {
	for g.collection.space.Metric == vector.L2 && !g.rowNorms.hasOtherNorm.Load() && wait.Sleep(g.ctx, calibrationCheckInterval) == nil {
		if g.collection.serving.Load() != g {
			continue
		}
		hasRows := false
		err := g.getLayers().sampleLists(0, normSampleCount).visitRows(g.ctx, parallel.Workers{}, func() func(*Shard, replica.StoredRow) {
			return func(_ *Shard, row replica.StoredRow) {
				hasRows = true
				g.rowNorms.recordRow(ivf.IsUnitSquaredNorm(vector.ComputeWideSquaredNorm(row.GetVector())))
			}
		})
		if err == nil && hasRows {
			g.rowNorms.isSampled.Store(true)
			return
		}
	}
}
