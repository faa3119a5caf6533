package placement

import (
	"cmp"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// loadedNode is a node with the load that it will have once all moves are complete.
type loadedNode struct {
	// The Capacity of Node is nominalCapacity times its Weight.
	Node
	nominalCapacity int
	// collectionLoads is indexed like the drafts, and sums to totalLoad.
	collectionLoads   []int
	totalLoad         int
	incomingMoveCount int
	// sharedGroupCounts counts the log groups that this Plan call has founded on both this node and another.
	sharedGroupCounts map[*loadedNode]int
}

func (n *loadedNode) acceptsReplicas() bool { return n.Liveness == Live && !n.Draining }

func (n *loadedNode) mustRelease() bool { return n.Liveness == Dead || n.Draining }

// getHealthRank is lowest for a node that accepts replicas and highest for a dead, draining one.
func (n *loadedNode) getHealthRank() int {
	rank := int(n.Liveness)
	if n.Liveness == Dead {
		rank += 2
	}
	if n.Draining {
		rank += 2
	}
	return rank
}

// balancer tracks one kind of assignment over the nodes of one role.
type balancer struct {
	nodes           []*loadedNode
	nodesByName     map[string]*loadedNode
	collectionCount int
	maxMovesPerNode int
}

func newBalancer(nodes []Node, collectionCount int, policy Policy) *balancer {
	b := &balancer{nodesByName: map[string]*loadedNode{}, collectionCount: collectionCount, maxMovesPerNode: policy.MaxMovesPerNode}
	for _, node := range nodes {
		b.nodes = append(b.nodes, b.trackNode(node))
	}
	return b
}

func (b *balancer) trackNode(node Node) *loadedNode {
	nominalCapacity := max(node.Capacity, 1)
	node.Capacity = nominalCapacity * cmp.Or(node.Weight, FullWeight)
	b.nodesByName[node.Name] = &loadedNode{Node: node, nominalCapacity: nominalCapacity, collectionLoads: make([]int, b.collectionCount), sharedGroupCounts: map[*loadedNode]int{}}
	return b.nodesByName[node.Name]
}

// getNode treats a name that is not registered with this role as a dead node.
func (b *balancer) getNode(name string) *loadedNode {
	if node := b.nodesByName[name]; node != nil {
		return node
	}
	return b.trackNode(Node{Name: name, Liveness: Dead, Draining: true})
}

func (b *balancer) getNodes(names []string) []*loadedNode {
	nodes := make([]*loadedNode, len(names))
	for i, name := range names {
		nodes[i] = b.getNode(name)
	}
	return nodes
}

// addReplicaSet counts the named nodes' replicas of one group or shard of drafts[draftIndex].
func (b *balancer) addReplicaSet(draftIndex int, names []string) *replicaSet {
	set := &replicaSet{balancer: b, draftIndex: draftIndex, candidates: b.nodes}
	for _, node := range b.getNodes(names) {
		set.addMember(node)
	}
	return set
}

// replicaSet holds the nodes that one group or shard will have once its move, if any, is complete.
type replicaSet struct {
	balancer   *balancer
	draftIndex int
	members    []*loadedNode
	// candidates are the nodes that may become members.
	candidates []*loadedNode
	// failedNodes cannot build the lists of the collection, and fullNodes lack the disk space for another of its shards.
	failedNodes, fullNodes []*loadedNode
}

// isOptionalMove reports whether source, which may be nil, could keep its replica.
func isOptionalMove(source *loadedNode) bool { return source != nil && !source.mustRelease() }

// wouldLoseLists reports whether a move from source, which may be nil, to target could not complete.
func (s *replicaSet) wouldLoseLists(source, target *loadedNode) bool {
	return slices.Contains(s.failedNodes, target) && source != nil && source.Liveness == Live && !slices.Contains(s.failedNodes, source)
}

func (s *replicaSet) addMember(node *loadedNode) {
	s.members = append(s.members, node)
	node.collectionLoads[s.draftIndex]++
	node.totalLoad++
}

func (s *replicaSet) removeMember(node *loadedNode) {
	s.members = slices.DeleteFunc(s.members, func(member *loadedNode) bool { return member == node })
	node.collectionLoads[s.draftIndex]--
	node.totalLoad--
}

func (s *replicaSet) countLiveMembers() (liveCount int) {
	for _, member := range s.members {
		if member.Liveness == Live {
			liveCount++
		}
	}
	return liveCount
}

// countInZone returns how many members other than excluded are in zone.
func (s *replicaSet) countInZone(zone string, excluded *loadedNode) (memberCount int) {
	for _, member := range s.members {
		if member != excluded && member.Zone == zone {
			memberCount++
		}
	}
	return memberCount
}

// compareCosts orders two holders of the replica that excluded has: by other members in the zone, then by
// this collection's load, then by total load. The loads include the replica and are per unit of capacity.
// x is not a member; y is not a member or is excluded itself.
func (s *replicaSet) compareCosts(x, y, excluded *loadedNode) int {
	yAdded := 1
	if y == excluded {
		yAdded = 0
	}
	return cmp.Or(
		s.countInZone(x.Zone, excluded)-s.countInZone(y.Zone, excluded),
		(x.collectionLoads[s.draftIndex]+1)*y.Capacity-(y.collectionLoads[s.draftIndex]+yAdded)*x.Capacity,
		(x.totalLoad+1)*y.Capacity-(y.totalLoad+yAdded)*x.Capacity)
}

// findTarget returns the best candidate to replace source, or to join if source is nil. It returns nil
// if every candidate is a member.
func (s *replicaSet) findTarget(source *loadedNode) (best *loadedNode) {
	getRank := func(node *loadedNode) int {
		switch {
		case slices.Contains(s.fullNodes, node):
			return 3*node.getHealthRank() + 2
		case slices.Contains(s.failedNodes, node):
			return 3*node.getHealthRank() + 1
		default:
			return 3 * node.getHealthRank()
		}
	}
	for _, node := range s.candidates {
		if slices.Contains(s.members, node) {
			continue
		}
		if best == nil || cmp.Or(getRank(node)-getRank(best), s.compareCosts(node, best, source), s.countOverlap(node)-s.countOverlap(best)) < 0 {
			best = node
		}
	}
	return best
}

// findTargetAmongAllNodes is findTarget without the limit to the candidates.
func (s *replicaSet) findTargetAmongAllNodes(source *loadedNode) *loadedNode {
	unrestricted := *s
	unrestricted.candidates = s.balancer.nodes
	return unrestricted.findTarget(source)
}

// findRepairTarget is findTarget, but leaves the mirror group if that lacks the disk space and another node does not.
func (s *replicaSet) findRepairTarget(source *loadedNode) *loadedNode {
	target := s.findTarget(source)
	if slices.Contains(s.fullNodes, target) {
		if other := s.findTargetAmongAllNodes(source); !slices.Contains(s.fullNodes, other) {
			return other
		}
	}
	return target
}

// fillEmpty chooses up to replicaCount first members, live nodes before others, and returns their names.
func (s *replicaSet) fillEmpty(replicaCount int) (names []string) {
	for range min(replicaCount, len(s.candidates)) {
		target := s.findTarget(nil)
		s.addMember(target)
		names = append(names, target.Name)
	}
	return names
}

// fillWithRemainingNodes is fillEmpty without the draining candidates, which may already have been reported as safe to stop.
func (s *replicaSet) fillWithRemainingNodes(replicaCount int) []string {
	candidates := s.candidates
	defer func() { s.candidates = candidates }()
	s.candidates = slices.DeleteFunc(slices.Clone(candidates), func(node *loadedNode) bool { return node.Draining })
	return s.fillEmpty(replicaCount)
}

// compareMembers orders last the member to release first: the least healthy, then the one in the
// zone with the most replicas, then the most loaded.
func (s *replicaSet) compareMembers(x, y *loadedNode) int {
	return cmp.Or(x.getHealthRank()-y.getHealthRank(), s.countInZone(x.Zone, x)-s.countInZone(y.Zone, y),
		x.collectionLoads[s.draftIndex]*y.Capacity-y.collectionLoads[s.draftIndex]*x.Capacity)
}

func (s *replicaSet) findWorstMember() *loadedNode {
	return slices.MaxFunc(s.members, s.compareMembers)
}

// startMove replaces source, which may be nil, by target. It returns nil if target cannot take a replica now.
func (s *replicaSet) startMove(source, target *loadedNode) *metapb.Move {
	if target == nil || !target.acceptsReplicas() || target.incomingMoveCount >= s.balancer.maxMovesPerNode || s.wouldLoseLists(source, target) ||
		isOptionalMove(source) && slices.Contains(s.fullNodes, target) {
		return nil
	}
	move := &metapb.Move{Target: target.Name}
	if source != nil {
		move.Source = source.Name
		s.removeMember(source)
	}
	s.addMember(target)
	target.incomingMoveCount++
	return move
}

// startRepair replaces a dead or draining member, if there is one and it can.
func (s *replicaSet) startRepair() *metapb.Move {
	if source := s.findWorstMember(); source.mustRelease() {
		return s.startMove(source, s.findRepairTarget(source))
	}
	return nil
}

// startRebalance improves the zone spread or the balance of a set whose members are all live, if it can.
func (s *replicaSet) startRebalance() *metapb.Move {
	if s.countLiveMembers() < len(s.members) {
		return nil
	}
	for _, source := range slices.Backward(slices.SortedStableFunc(slices.Values(s.members), s.compareMembers)) {
		target := s.findTarget(source)
		if target == nil || target.IsRecovering || s.compareCosts(target, source, source) >= 0 {
			continue
		}
		if s.countInZone(target.Zone, source) < s.countInZone(source.Zone, source) || s.isMostLoadedInZone(source) {
			return s.startMove(source, target)
		}
	}
	return nil
}

// isMostLoadedInZone keeps a node from releasing replicas that it would later have to take from another.
func (s *replicaSet) isMostLoadedInZone(node *loadedNode) bool {
	return !slices.ContainsFunc(s.candidates, func(other *loadedNode) bool {
		return other.Zone == node.Zone && other.acceptsReplicas() &&
			other.collectionLoads[s.draftIndex]*node.Capacity > node.collectionLoads[s.draftIndex]*other.Capacity
	})
}

// reassignOwner repairs or rebalances a set of one member, whose moves are instant, and returns that member.
func (s *replicaSet) reassignOwner() string {
	if s.startRepair() == nil {
		s.startRebalance()
	}
	return s.members[0].Name
}
