package placement

import (
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

func planLogReplicas(drafts []draft, state State, policy Policy) {
	type plannedGroup struct {
		*metapb.GroupPlacement
		set *replicaSet
	}
	nodes := newBalancer(state.LogNodes, len(drafts), policy)
	var groups []plannedGroup
	for draftIndex, draft := range drafts {
		for index, group := range draft.Groups {
			if group.Move != nil && isReconfigured(group, state.GroupReports, draft.collectionID, uint32(index)) {
				group.Move = nil
			}
			if group.Move != nil {
				nodes.getNode(group.Move.Target).incomingMoveCount++
			}
			groups = append(groups, plannedGroup{group, nodes.addReplicaSet(draftIndex, group.Nodes)})
		}
	}
	// Repairs come first, so that rebalancing cannot use up a node's moves.
	for _, group := range groups {
		switch {
		case len(group.Nodes) == 0:
			group.Nodes = group.set.fillWithRemainingNodes(policy.LogReplicaCount)
			group.set.recordOverlap()
		case group.Move != nil:
			redirectLogMove(group.GroupPlacement, group.set)
		case 2*group.set.countLiveMembers() > len(group.Nodes):
			recordLogMove(group.GroupPlacement, group.set.startRepair())
		}
	}
	for _, group := range groups {
		if group.Move == nil && len(group.InitialNodes) > 0 {
			recordLogMove(group.GroupPlacement, group.set.startRebalance())
		}
	}
}

// isReconfigured reports whether a leader among group.Nodes has exactly those nodes as its configuration.
func isReconfigured(group *metapb.GroupPlacement, reports map[Replica]*metapb.GroupReport, collectionID uint64, index uint32) bool {
	expectedVoters := slices.Sorted(slices.Values(group.Nodes))
	return slices.ContainsFunc(group.Nodes, func(name string) bool {
		report := reports[Replica{collectionID, index, name}]
		return len(report.GetLearners()) == 0 && slices.Equal(slices.Sorted(slices.Values(report.GetVoters())), expectedVoters)
	})
}

func recordLogMove(group *metapb.GroupPlacement, move *metapb.Move) {
	if move != nil {
		group.Nodes, group.Move = applyMove(group.Nodes, move), move
	}
}

// redirectLogMove replaces a target that has failed, possibly by the move's own source. It also reverses a
// repair whose source has returned, if rebalancing would move the replica back afterwards. Otherwise it replaces any
// other dead member, because the move ends only when all members vote.
func redirectLogMove(group *metapb.GroupPlacement, set *replicaSet) {
	earlier, replaced := group.Move, set.balancer.getNode(group.Move.Target)
	best := set.findTarget(replaced)
	isObsolete := best != nil && best.Name == earlier.Source && set.compareCosts(best, replaced, replaced) < 0
	var next *metapb.Move
	if replaced.Liveness == Dead || isObsolete {
		next = set.startMove(replaced, best)
	}
	deadIndex := slices.IndexFunc(set.members, func(member *loadedNode) bool { return member.Liveness == Dead })
	if next == nil && deadIndex >= 0 && 2*set.countLiveMembers() > len(group.Nodes) {
		next = set.startMove(set.members[deadIndex], set.findTarget(set.members[deadIndex]))
	}
	if next == nil {
		return
	}
	recordLogMove(group, next)
	// Each source may still be a voter, so it must not count as drained.
	sources := slices.DeleteFunc(append(earlier.ListSources(), next.Source), func(name string) bool { return slices.Contains(group.Nodes, name) })
	next.Source, next.OtherSources = sources[0], sources[1:]
	next.OtherTargets = slices.DeleteFunc(slices.Concat(earlier.OtherTargets, []string{earlier.Target}), func(name string) bool {
		return name == next.Target || !slices.Contains(group.Nodes, name)
	})
}

// planLogLeaders chooses the first of each group's nodes, and fixes the initial nodes of new groups.
func planLogLeaders(drafts []draft, state State, policy Policy) {
	nodes := newBalancer(state.LogNodes, len(drafts), policy)
	var groups []*metapb.GroupPlacement
	var leaders []*replicaSet
	for draftIndex, draft := range drafts {
		for _, group := range draft.Groups {
			leader := nodes.addReplicaSet(draftIndex, group.Nodes[:min(len(group.InitialNodes), 1)])
			leader.candidates = nodes.getNodes(group.Nodes)
			groups, leaders = append(groups, group), append(leaders, leader)
		}
	}
	newLeaders := make([][]*replicaSet, len(drafts))
	for _, leader := range leaders {
		if len(leader.members) == 0 {
			leader.fillEmpty(1)
			newLeaders[leader.draftIndex] = append(newLeaders[leader.draftIndex], leader)
		}
	}
	for _, collectionLeaders := range newLeaders {
		balanceLeaders(collectionLeaders)
	}
	foundedCounts := map[*loadedNode]int{}
	for i, group := range groups {
		if leader := leaders[i].members[0]; len(group.InitialNodes) == 0 {
			group.Nodes = rotateToFirst(group.Nodes, leader.Name)
			// Survivors campaign in this order. Alternating it splits a failed leader's groups between them.
			if foundedCounts[leader]++; (leader.totalLoad-foundedCounts[leader])%2 == 0 {
				slices.Reverse(group.Nodes[1:])
			}
			group.InitialNodes = slices.Clone(group.Nodes)
		} else if group.Move == nil {
			group.Nodes = rotateToFirst(group.Nodes, leaders[i].reassignOwner())
		}
	}
}

func rotateToFirst(names []string, first string) []string {
	index := slices.Index(names, first)
	return slices.Concat(names[index:], names[:index])
}
