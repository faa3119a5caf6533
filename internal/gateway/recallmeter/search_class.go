package recallmeter

import (
	"fmt"
	"math"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
)

// The kinds of search, for which the recall is reported. A search with a filter and a grouping is grouped.
const (
	unfiltered = iota
	filtered
	grouped
	// storedRows are the meter's own searches, which stand in until users have sent enough.
	storedRows
	kindCount
)

var kindNames = [kindCount]string{"unfiltered", "filtered", "grouped", "stored_rows"}

// maxTargetExponent includes the targets above limits.MaxIndexedTargetRecall, for which query nodes scan exactly.
const maxTargetExponent = 11

// searchClass identifies a stratum. The searches of one class ask the index for similar work, so that one effort level suits them.
//
// Invariant: searches that exceed their target for a reason that the request shows never hide the misses of others:
//
//  1. Nine in ten searches are hybrid. Each reads 1,000 candidates, and so finds all of its 10 nearest neighbors.
//  2. The others ask for a top 10, and find 0.7 of it.
//  3. The mean of all is 0.97, so a shared effort level would never rise.
//
// The same holds for searches with different targets.
type searchClass struct {
	kind int
	// depthExponent is 0 for up to nearestCount hits or candidates, 1 for up to ten times as many, and otherwise 2.
	depthExponent int
	// targetOffset is the number of times that the search's target halves the misses that the target of the index allows, rounded.
	targetOffset int
	isReranked   bool
}

// classifySearch takes the caller's target, which may differ from that of query.
func classifySearch(query *querypb.SearchRequest, targetRecall, indexTargetRecall float64) searchClass {
	class := searchClass{targetOffset: getTargetExponent(targetRecall) - getTargetExponent(indexTargetRecall), isReranked: query.Reranking != nil}
	switch {
	case query.GroupBy != "":
		class.kind = grouped
	case query.Filter != "":
		class.kind = filtered
	}
	switch {
	case query.TopK > 10*nearestCount:
		class.depthExponent = 2
	case query.TopK > nearestCount:
		class.depthExponent = 1
	}
	return class
}

func getTargetExponent(targetRecall float64) int {
	return int(math.Round(min(-math.Log2(1-targetRecall), maxTargetExponent)))
}

// getName returns the key of c in metapb.Index.EffortLevels. For a top 10 at the target of the index, that is the name of the kind.
func (c searchClass) getName() string {
	name := kindNames[c.kind]
	if c.depthExponent > 0 {
		name += fmt.Sprintf("/depth+%d", c.depthExponent)
	}
	if c.targetOffset != 0 {
		name += fmt.Sprintf("/target%+d", c.targetOffset)
	}
	if c.isReranked {
		name += "/reranked"
	}
	return name
}
