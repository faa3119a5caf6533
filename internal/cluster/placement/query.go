package placement

import (
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// omitDraftsAwaitingQueryNodes omits the collections that have been placed without query nodes, while further nodes keep registering.
// Such a collection may have been loaded meanwhile, and the first node to register would receive all of its rows.
func omitDraftsAwaitingQueryNodes(drafts []draft, state State) []draft {
	if !slices.ContainsFunc(state.QueryNodes, func(node Node) bool { return node.IsNew }) {
		return drafts
	}
	return slices.DeleteFunc(slices.Clone(drafts), func(draft draft) bool {
		return state.Placements[draft.collectionID] != nil && len(draft.Shards[0].QueryNodes) == 0
	})
}

func planQueryReplicas(drafts []draft, state State, policy Policy) {
	type plannedShard struct {
		*metapb.ShardPlacement
		set *replicaSet
	}
	nodes := newBalancer(state.QueryNodes, len(drafts), policy)
	remainingNodes := slices.DeleteFunc(slices.Clone(state.QueryNodes), func(node Node) bool { return node.Draining })
	replicaCount := max(min(policy.QueryReplicaCount, len(remainingNodes)), 1)
	var shards []plannedShard
	for draftIndex, draft := range drafts {
		draft.DrainedQueryReplicaCount = uint32(max(min(policy.QueryReplicaCount, len(state.QueryNodes))-replicaCount, 0))
		sets := make([]*replicaSet, len(draft.Shards))
		failedNodes := slices.DeleteFunc(slices.Clone(nodes.nodes), func(node *loadedNode) bool { return !state.FailedIndexes[NodeIndex{draft.collectionID, node.Name}] })
		fullNodes := slices.DeleteFunc(slices.Clone(nodes.nodes), func(node *loadedNode) bool { return !state.FullNodes[NodeIndex{draft.collectionID, node.Name}] })
		for index, shard := range draft.Shards {
			sets[index] = &replicaSet{balancer: nodes, draftIndex: draftIndex, candidates: nodes.nodes, failedNodes: failedNodes, fullNodes: fullNodes}
			// A move that is needed starts again below, to another node if there is one. Otherwise its target keeps trying and reports why.
			if state.RefusedShards[Replica{draft.collectionID, uint32(index), shard.QueryMove.GetTarget()}] {
				recordQueryMove(shard, nil)
			}
			if isEmergencyMove(shard, replicaCount) &&
				(nodes.getNode(shard.QueryMove.Target).IsDown || slices.ContainsFunc(nodes.getNodes(shard.QueryNodes), (*loadedNode).acceptsReplicas)) {
				recordQueryMove(shard, nil)
			}
			if shard.QueryMove != nil {
				advanceQueryMove(shard, sets[index], func(name string) bool {
					replica, source := Replica{draft.collectionID, uint32(index), name}, Replica{draft.collectionID, uint32(index), shard.QueryMove.Source}
					losesIndex := func(hasIndex map[Replica]bool) bool { return hasIndex[source] && !hasIndex[replica] }
					return state.ReadyShards[replica] &&
						!losesIndex(state.ShardsWithLists) && !losesIndex(state.ShardsWithTextIndex) && !losesIndex(state.ShardsWithTerms)
				})
			}
			for _, node := range nodes.getNodes(applyMove(shard.QueryNodes, shard.QueryMove)) {
				sets[index].addMember(node)
			}
			shards = append(shards, plannedShard{shard, sets[index]})
		}
		if state.Indexes[draft.collectionID] != nil {
			restrictToMirrorGroups(draft, sets, nodes, replicaCount)
		} else {
			draft.Mirrors = nil
		}
	}
	// Repairs come first, so that rebalancing cannot use up a node's moves.
	for _, shard := range shards {
		if len(shard.QueryNodes) == 0 {
			shard.QueryNodes = shard.set.fillEmpty(replicaCount)
		} else if shard.QueryMove == nil {
			recordQueryMove(shard.ShardPlacement, startQueryRepair(shard.set, replicaCount))
		}
	}
	// The loads include the targets of emergency moves, which may be canceled, so nothing is rebalanced until those end.
	var hasEmergencyMove bool
	for _, shard := range shards {
		if shard.QueryMove == nil {
			recordQueryMove(shard.ShardPlacement, shard.set.startEmergencyMove())
		}
		hasEmergencyMove = hasEmergencyMove || isEmergencyMove(shard.ShardPlacement, replicaCount)
	}
	// The loads within a mirror group mean nothing until it has its shards.
	isRegrouping := make([]bool, len(drafts))
	for _, shard := range shards {
		if drafts[shard.set.draftIndex].Mirrors != nil && len(shard.set.listMembersOutside(shard.set.candidates)) > 0 {
			isRegrouping[shard.set.draftIndex] = true
			if shard.QueryMove == nil {
				recordQueryMove(shard.ShardPlacement, shard.set.startMirrorMove())
			}
		}
	}
	for _, shard := range shards {
		if shard.QueryMove == nil && !isRegrouping[shard.set.draftIndex] && !hasEmergencyMove {
			recordQueryMove(shard.ShardPlacement, shard.set.startRebalance())
		}
	}
	// A drain that has only failed targets waits for one of them, with the moves that nothing else needs.
	for _, shard := range shards {
		if shard.QueryMove == nil && len(shard.set.failedNodes) > 0 {
			shard.set.failedNodes = nil
			if recordQueryMove(shard.ShardPlacement, shard.set.startRepair()); shard.QueryMove != nil {
				shard.QueryMove.HasFailedTarget = true
			}
		}
	}
}

// advanceQueryMove completes, cancels or keeps a shard's move. The source leaves only while another
// replica is ready, and has lists if the source does.
func advanceQueryMove(shard *metapb.ShardPlacement, set *replicaSet, isReady func(name string) bool) {
	move, nodes := shard.QueryMove, set.balancer
	next := applyMove(shard.QueryNodes, move)
	switch {
	case isReady(move.Target), move.Target == "" && slices.ContainsFunc(next, isReady):
		shard.QueryNodes = next
		recordQueryMove(shard, nil)
	case move.Target == "", nodes.getNode(move.Target).mustRelease(),
		move.Source != "" && set.wouldLoseLists(nodes.getNode(move.Source), nodes.getNode(move.Target)):
		// A removal or drain that is still needed starts again in this Plan call.
		recordQueryMove(shard, nil)
	default:
		nodes.getNode(move.Target).incomingMoveCount++
	}
}

func startQueryRepair(set *replicaSet, replicaCount int) *metapb.Move {
	if move := set.startRepair(); move != nil || len(set.members) == replicaCount {
		return move
	}
	if len(set.members) < replicaCount {
		return set.startMove(nil, set.findRepairTarget(nil))
	}
	source := set.findWorstMember()
	set.removeMember(source)
	return &metapb.Move{Source: source.Name}
}

// startEmergencyMove adds a replica, in any mirror group, to a shard whose replicas are all down but not yet dead. Its reads fail,
// so it must not wait for the replacement delay. The move is canceled if a replica returns first, so a reboot of a large
// node copies only what its outage allows, and leaves the placement as it was.
func (s *replicaSet) startEmergencyMove() *metapb.Move {
	if slices.ContainsFunc(s.members, func(member *loadedNode) bool { return !member.IsDown }) {
		return nil
	}
	target := s.findTarget(nil)
	if target == nil || !target.acceptsReplicas() || slices.Contains(s.fullNodes, target) {
		target = s.findTargetAmongAllNodes(nil)
	}
	return s.startMove(nil, target)
}

// isEmergencyMove reports whether the shard's move adds a replica beyond replicaCount.
func isEmergencyMove(shard *metapb.ShardPlacement, replicaCount int) bool {
	return shard.QueryMove != nil && shard.QueryMove.Source == "" && len(shard.QueryNodes) >= replicaCount
}

func recordQueryMove(shard *metapb.ShardPlacement, move *metapb.Move) {
	shard.QueryMove, shard.LoadingQueryNodes = move, nil
	if move.GetTarget() != "" {
		shard.LoadingQueryNodes = []string{move.Target}
	}
}
