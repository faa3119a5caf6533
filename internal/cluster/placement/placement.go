// Package placement decides which nodes hold each log group and shard. It has no clock and does no I/O.
//
// Placement is sticky. A replica moves only off a dead or draining node, off a shard's last node if that is down, to a zone
// that holds fewer of its copies, into its shard's mirror group, or to a node that stays less loaded than the source was. Each such move
// lowers a bounded quantity, so moves end once the nodes stop changing.
//
// One Plan call costs O(replicas x nodes of their role).
package placement

import (
	"maps"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// Policy holds the operator's settings.
type Policy struct {
	// LogReplicaCount is exact: a collection is not placed until that many log nodes are registered and not draining.
	LogReplicaCount int
	// QueryReplicaCount is reduced to the number of query nodes that are not draining.
	QueryReplicaCount int
	// MaxMovesPerNode limits the replicas that a node builds at once. It also limits the leaderships and,
	// with shardsPerMoveLimit, the flush shards that a node takes from live nodes in one Plan call.
	MaxMovesPerNode int
}

// Liveness is what the coordinator concludes from a node's lease.
type Liveness int

const (
	// Live nodes hold a lease.
	Live Liveness = iota
	// Suspect nodes lost their lease recently. They keep their replicas and receive no others.
	Suspect
	// Dead nodes have their replicas rebuilt elsewhere.
	Dead
)

// Node is a registered node.
type Node struct {
	Name, Zone string
	// Capacity is a relative weight. Zero means 1.
	Capacity int
	// Weight scales Capacity by what the coordinator has measured. Zero means FullWeight.
	Weight   int
	Liveness Liveness
	// IsDown is set on a node that is not Live, once it has been absent for longer than a process restart takes.
	IsDown bool
	// IsNew is set for a few seconds after a node's first registration.
	IsNew bool
	// IsRecovering is set for a while after a node's start or return. It is then a target only of repairs and new collections.
	IsRecovering bool
	Draining     bool
}

// Replica identifies the copy on Node of a collection's log group or shard with the given Index.
type Replica struct {
	Collection uint64
	Index      uint32
	Node       string
}

// NodeIndex identifies a collection, or its inverted lists, on a query node.
type NodeIndex struct {
	Collection uint64
	Node       string
}

// State is the input of Plan, which does not modify it.
type State struct {
	// The nodes of each role, ordered by name.
	LogNodes, QueryNodes, FlushNodes []Node
	Collections                      map[uint64]*metapb.Collection
	Placements                       map[uint64]*metapb.Placement
	// Indexes has the collections whose shards are placed on mirror groups.
	Indexes map[uint64]*metapb.Index
	// ReadyShards holds the query replicas that are loaded and fresh. It matters only for moving shards.
	ReadyShards map[Replica]bool
	// ShardsWithLists holds those whose node answers searches from the index, and ShardsWithTextIndex those with a complete text index.
	ShardsWithLists, ShardsWithTextIndex map[Replica]bool
	// ShardsWithTerms holds those that await no build of an attribute that filters use.
	ShardsWithTerms map[Replica]bool
	// FailedIndexes holds the lists that a node has recently been unable to build.
	FailedIndexes map[NodeIndex]bool
	// RefusedShards holds the targets of moves whose shard does not fit their disk, and FullNodes the nodes that have recently refused one.
	RefusedShards map[Replica]bool
	FullNodes     map[NodeIndex]bool
	// GroupReports holds the reports of log leaders. It matters only for moving groups.
	GroupReports map[Replica]*metapb.GroupReport
}

// draft is the modifiable copy of one collection's placement.
type draft struct {
	collectionID uint64
	*metapb.Placement
}

// Plan returns the next placement of each collection whose placement should change.
func Plan(state State, policy Policy) map[uint64]*metapb.Placement {
	var drafts []draft
	for _, id := range slices.Sorted(maps.Keys(state.Collections)) {
		if current := state.Placements[id]; current != nil {
			drafts = append(drafts, draft{id, current.CloneVT()})
		} else if canFoundLogs(state.LogNodes, policy.LogReplicaCount) {
			drafts = append(drafts, draft{id, newEmptyPlacement(state.Collections[id])})
		}
	}
	planLogReplicas(drafts, state, policy)
	planLogLeaders(drafts, state, policy)
	planQueryReplicas(omitDraftsAwaitingQueryNodes(drafts, state), state, policy)
	storeQueryWeights(drafts, state.QueryNodes)
	planFlushOwners(drafts, state, policy)

	changes := map[uint64]*metapb.Placement{}
	for _, draft := range drafts {
		if state.Placements[draft.collectionID] == nil {
			alignShardsWithLogGroups(draft.Placement)
		}
		if !draft.EqualVT(state.Placements[draft.collectionID]) {
			changes[draft.collectionID] = draft.Placement
		}
	}
	return changes
}

func newEmptyPlacement(collection *metapb.Collection) *metapb.Placement {
	placement := &metapb.Placement{}
	for range collection.LogGroupCount {
		placement.Groups = append(placement.Groups, &metapb.GroupPlacement{})
	}
	for range collection.ShardCount {
		placement.Shards = append(placement.Shards, &metapb.ShardPlacement{})
	}
	return placement
}

// CountAssignments returns, by node name, the log groups and shards that still depend on the node.
func CountAssignments(placements map[uint64]*metapb.Placement) map[string]int {
	counts := map[string]int{}
	addNames := func(names ...string) {
		for _, name := range names {
			counts[name]++
		}
	}
	for _, placement := range placements {
		for _, group := range placement.Groups {
			addNames(group.Nodes...)
			addNames(group.Move.ListSources()...)
		}
		for _, shard := range placement.Shards {
			addNames(shard.FlushNode)
			addNames(shard.QueryNodes...)
			addNames(shard.LoadingQueryNodes...)
		}
	}
	delete(counts, "")
	return counts
}

// CountMoves returns how many of a placement's log groups and query shards are moving.
func CountMoves(placement *metapb.Placement) (logMoveCount, queryMoveCount int) {
	for _, group := range placement.Groups {
		if group.Move != nil {
			logMoveCount++
		}
	}
	for _, shard := range placement.Shards {
		if shard.QueryMove != nil {
			queryMoveCount++
		}
	}
	return logMoveCount, queryMoveCount
}

// applyMove returns a copy of names without the move's source and with its target last.
func applyMove(names []string, move *metapb.Move) []string {
	return slices.DeleteFunc(append(slices.Clone(names), move.GetTarget()), func(name string) bool {
		return name == "" || name == move.GetSource()
	})
}

// canFoundLogs reports whether a new collection's groups would start with a live majority. A node that
// returns with an empty disk cannot found a group, so the groups might otherwise never have a quorum.
func canFoundLogs(logNodes []Node, replicaCount int) bool {
	logNodes = slices.DeleteFunc(slices.Clone(logNodes), func(node Node) bool { return node.Draining })
	liveCount := 0
	for _, node := range logNodes {
		if node.Liveness == Live {
			liveCount++
		}
	}
	return len(logNodes) >= replicaCount && 2*liveCount > replicaCount
}
