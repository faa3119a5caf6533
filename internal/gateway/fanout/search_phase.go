package fanout

import (
	"sort"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
)

// minPlannedCallCount calls save more CPU time by a shared probe set than its round trip is worth (journal/search-route.md).
const minPlannedCallCount = 3

// searchPhase divides an indexed search of many nodes into two rounds, which saves CPU time. Keys are hashed, so each mirror
// set is a random sample of the rows. One set therefore orders the lists and decides where to stop, and the others follow
// the resulting querypb.ProbeSet.
//
// The zero value reads all shards at once, and each node decides for itself.
type searchPhase struct {
	// planningSet, if not nil, is the only set to read. Its response has the probe set, unless an exact scan has answered.
	planningSet   *mirrorSet
	probeSet      *querypb.ProbeSet
	isSecondRound bool
}

// getFirstPhase chooses the planning set by queryHash, which spreads the load and keeps a repeated search from varying needlessly.
func getFirstPhase(routes *routeTable, queryHash uint64) searchPhase {
	if routes.searchCallCount < minPlannedCallCount {
		return searchPhase{}
	}
	// A small set is a poor sample of the collection.
	sets := routes.mirrorSets
	largeSetCount := sort.Search(len(sets), func(index int) bool { return 2*len(sets[index].shards) < len(sets[0].shards) })
	return searchPhase{planningSet: sets[queryHash%uint64(largeSetCount)]}
}

// countSearchCalls returns the number of calls that read sets, if each goes to the first node of an unread set and reads all
// sets of that node. A pair needs one call, and a group of three needs two.
func countSearchCalls(sets []*mirrorSet) (callCount int) {
	isRead := make([]bool, len(sets))
	for setIndex, set := range sets {
		if isRead[setIndex] || len(set.nodes) == 0 {
			continue
		}
		callCount++
		for _, readIndex := range set.nodes[0].setIndexes {
			isRead[readIndex] = true
		}
	}
	return callCount
}
