package placement

import (
	"fmt"
	"hash/fnv"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// A node's inverted lists span all its shards of a collection, so a search is cheapest if the nodes that it calls hold
// no shard twice. The shards of an indexed collection therefore stay within mirror groups (journal/mirrored-placement.md).

// restrictToMirrorGroups limits the candidates of sets, which are indexed by shard, to one group each.
func restrictToMirrorGroups(draft draft, sets []*replicaSet, nodes *balancer, replicaCount int) {
	eligible := slices.DeleteFunc(slices.Clone(nodes.nodes), (*loadedNode).mustRelease)
	// In these cases there is one group, or no node holds two shards.
	if replicaCount == 1 || len(eligible) < 2*replicaCount || len(sets)*replicaCount <= len(eligible) {
		draft.Mirrors = nil
		return
	}
	// The groups are stored, because the moves toward them would change the result of forming them again.
	// A change of the weights only moves shards between them.
	if inputHash := hashGroupInputs(eligible, replicaCount); draft.Mirrors.GetInputHash() != inputHash {
		draft.Mirrors = &metapb.Mirrors{InputHash: inputHash}
		for _, group := range formMirrorGroups(eligible, replicaCount, sets) {
			stored := &metapb.MirrorGroup{}
			for _, node := range group {
				stored.Nodes = append(stored.Nodes, node.Name)
			}
			draft.Mirrors.Groups = append(draft.Mirrors.Groups, stored)
		}
	}
	var groups []*groupQuota
	grouper := newMirrorGrouper(eligible, replicaCount)
	for _, stored := range draft.Mirrors.Groups {
		members := nodes.getNodes(stored.Nodes)
		groups = append(groups, &groupQuota{nodes: members, capacity: grouper.computeCapacity(members)})
	}
	assignShardsToGroups(orderByLogGroup(sets, len(draft.Groups)), groups, replicaCount)
}

func hashGroupInputs(nodes []*loadedNode, replicaCount int) uint64 {
	hash := fnv.New64a()
	fmt.Fprint(hash, replicaCount)
	for _, node := range nodes {
		fmt.Fprintf(hash, " %q %q %d", node.Name, node.Zone, node.nominalCapacity)
	}
	return hash.Sum64()
}

type groupQuota struct {
	nodes    []*loadedNode
	capacity int
	// freeShardCount is -1 once the group has taken one of the shards that rounding leaves over.
	freeShardCount int
}

// assignShardsToGroups fills the groups in proportion to their capacities, with the shards that need the fewest moves first.
func assignShardsToGroups(sets []*replicaSet, groups []*groupQuota, replicaCount int) {
	totalCapacity, leftoverCount := 0, len(sets)
	for _, group := range groups {
		totalCapacity += group.capacity
	}
	for _, group := range groups {
		group.freeShardCount = len(sets) * group.capacity / totalCapacity
		leftoverCount -= group.freeShardCount
	}
	for minMemberCount := replicaCount; minMemberCount >= 0; minMemberCount-- {
		sets = slices.DeleteFunc(sets, func(set *replicaSet) (isAssigned bool) {
			index := slices.IndexFunc(groups, func(group *groupQuota) bool {
				hasRoom := group.freeShardCount > 0 || group.freeShardCount == 0 && leftoverCount > 0
				return hasRoom && len(set.members)-len(set.listMembersOutside(group.nodes)) >= minMemberCount
			})
			if index < 0 {
				return false
			}
			if groups[index].freeShardCount--; groups[index].freeShardCount < 0 {
				leftoverCount--
			}
			set.candidates = groups[index].nodes
			return true
		})
	}
}

func (s *replicaSet) listMembersOutside(nodes []*loadedNode) []*loadedNode {
	return slices.DeleteFunc(slices.Clone(s.members), func(member *loadedNode) bool { return slices.Contains(nodes, member) })
}

// startMirrorMove requires a member outside the set's mirror group, and replaces it if all members are live and it can.
func (s *replicaSet) startMirrorMove() *metapb.Move {
	if s.countLiveMembers() < len(s.members) {
		return nil
	}
	source := slices.MaxFunc(s.listMembersOutside(s.candidates), s.compareMembers)
	return s.startMove(source, s.findTarget(source))
}
