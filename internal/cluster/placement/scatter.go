package placement

// Among equally loaded nodes, a new log group prefers those that share the fewest groups. Replication then uses
// many links, and a failed or slow node's leaderships spread over many others (journal/placement.md).

func (s *replicaSet) recordOverlap() {
	for _, member := range s.members {
		for _, other := range s.members {
			member.sharedGroupCounts[other]++
		}
	}
}

// countOverlap sums the new log groups that candidate shares with each member.
func (s *replicaSet) countOverlap(candidate *loadedNode) (groupCount int) {
	for _, member := range s.members {
		groupCount += member.sharedGroupCounts[candidate]
	}
	return groupCount
}
