package fanout

import (
	"sort"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
)

// minPlannedSetCount sets save more CPU time by a plan than its round trip is worth (journal/search-plan.md).
const minPlannedSetCount = 3

// searchPhase decides which shards of an indexed search may share a call. The pages of a query must agree whichever
// mirrors answer, but the stopping rules of a node depend on all the shards of its call. They therefore see one mirror set
// at a time: either each set in a call of its own, or only the first, whose plan the others follow. For the same
// reason, no set is split among calls, unless no replica has had all its shards for wholeSetTimeout.
//
// The zero value allows any calls.
type searchPhase struct {
	// planningSet, if not nil, is the only set to read. Its response has the plan.
	planningSet   *mirrorSet
	plan          *querypb.SearchPlan
	separatesSets bool
}

func getFirstPhase(routes *routeTable, acceptsPlan bool, queryHash uint64) searchPhase {
	sets := routes.mirrorSets
	if !acceptsPlan || len(sets) < minPlannedSetCount && !routes.hasSharedNodes {
		return searchPhase{separatesSets: routes.hasSharedNodes}
	}
	// A small set is a poor sample of the collection.
	largeSetCount := sort.Search(len(sets), func(index int) bool { return 2*len(sets[index].shards) < len(sets[0].shards) })
	return searchPhase{planningSet: sets[queryHash%uint64(largeSetCount)]}
}

// getSecondPhase takes a nil plan if an exact scan or an older node has answered the first.
func getSecondPhase(routes *routeTable, plan *querypb.SearchPlan) searchPhase {
	return searchPhase{plan: plan, separatesSets: plan == nil && routes.hasSharedNodes}
}
