package placement

// balanceLeaders evens out the leaders of new groups. A leadership can only move within its group, so a node
// may have to pass one on in order to take another.
func balanceLeaders(leaders []*replicaSet) {
	for improved := true; improved; {
		improved = false
		ledSets := map[*loadedNode][]*replicaSet{}
		for _, set := range leaders {
			ledSets[set.members[0]] = append(ledSets[set.members[0]], set)
		}
		for _, set := range leaders {
			if source := set.members[0]; ledSets[source][0] == set && shiftLeadership(source, source, ledSets, map[*loadedNode]bool{source: true}) {
				improved = true
				break
			}
		}
	}
}

// shiftLeadership searches depth first for a chain of moves from current to a node that stays less loaded
// than source was, and makes those moves.
func shiftLeadership(source, current *loadedNode, ledSets map[*loadedNode][]*replicaSet, visited map[*loadedNode]bool) bool {
	for _, set := range ledSets[current] {
		for _, target := range set.candidates {
			if visited[target] || !target.acceptsReplicas() {
				continue
			}
			visited[target] = true
			isLessLoaded := (target.collectionLoads[set.draftIndex]+1)*source.Capacity < source.collectionLoads[set.draftIndex]*target.Capacity
			if isLessLoaded || shiftLeadership(source, target, ledSets, visited) {
				set.removeMember(current)
				set.addMember(target)
				return true
			}
		}
	}
	return false
}
