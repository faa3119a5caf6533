// Package training decides when a collection's index needs a new codebook. A query node applies the rule to its live rows.
// While none serves the collection's first shard, a flush node applies it to the sealed rows.
package training

import (
	"fmt"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// DefaultRowCount is the default of --index-training-rows.
const DefaultRowCount = 150_000

const (
	// A codebook is replaced once the collection has grown RetrainingGrowth times, when a search scans a sixth more than it need,
	// once the cost of a search has grown as much, or once maxDriftedShare of the rows are in its extensions.
	RetrainingGrowth = 2
	maxDriftedShare  = 0.5
)

// Inputs is what the decision to train depends on.
type Inputs struct {
	Index *metapb.Index
	// LiveRowCount is an estimate for the whole collection.
	LiveRowCount, TrainingRowCount int64
	IsCodebookLost                 bool
	// LacksSecondEntryMemory is set if the node has too little memory for a codebook with second entries.
	LacksSecondEntryMemory bool
	// PrefersLargerCodebook is set if the node would request second entries that the codebook lacks, or far more lists than usual.
	PrefersLargerCodebook bool
	// DriftedShare and IsMisfit are zero unless the lists of the current codebook serve.
	DriftedShare float64
	IsMisfit     bool
}

// FindReason returns an empty string if no training is needed.
func FindReason(in Inputs) string {
	codebook, request := in.Index.Codebook, in.Index.TrainingRequest
	switch {
	case in.LiveRowCount == 0:
		return ""
	case request != nil && codebook != nil && in.LiveRowCount >= max(in.TrainingRowCount, RetrainingGrowth*int64(request.LiveRowCount)):
		return fmt.Sprintf("the collection has grown from %d to %d rows during the training", request.LiveRowCount, in.LiveRowCount)
	case request != nil:
		return ""
	case in.IsCodebookLost:
		return "the codebook is missing or corrupt"
	case in.LacksSecondEntryMemory && codebook.GetHasSecondEntries():
		return "a query node lacks the memory for two entries of each row"
	case in.LiveRowCount < in.TrainingRowCount:
		return ""
	case codebook == nil:
		return fmt.Sprintf("the collection has reached %d rows", in.TrainingRowCount)
	case in.LiveRowCount >= RetrainingGrowth*int64(codebook.RowCount):
		return fmt.Sprintf("the collection has grown from %d to %d rows", codebook.RowCount, in.LiveRowCount)
	case in.DriftedShare >= maxDriftedShare:
		return fmt.Sprintf("%.0f%% of the rows have drifted", 100*in.DriftedShare)
	case in.IsMisfit:
		return "the codebook no longer fits the live rows"
	case in.PrefersLargerCodebook && codebook.IgnoresNodeSize:
		// A query node's request clears IgnoresNodeSize, so this cannot alternate with the lack of memory on another node.
		return "the codebook was trained without query nodes, and a larger one makes their searches cheaper"
	}
	return ""
}
