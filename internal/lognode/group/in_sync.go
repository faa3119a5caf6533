package group

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// maxInSyncLagTicks is the lag at which a follower leaves the in-sync set. It leaves its subscribers the time to
// move before their freshness proofs expire.
const maxInSyncLagTicks = 4

// followerMatch is the last index that the voter on a node has acknowledged.
type followerMatch struct {
	node  string
	index uint64
}

// inSyncSet holds the followers that a leader recommends to subscribers. It covers every cause of a lag: a failed
// node, a broken or slow link, and a slow disk. Commits do not depend on it.
type inSyncSet struct {
	// nodes is replaced, never modified.
	nodes []string
	// commitIndexes holds the commit index at the last updates, oldest first.
	commitIndexes [maxInSyncLagTicks]uint64
}

func newInSyncSet(commitIndex uint64) (s inSyncSet) {
	for index := range s.commitIndexes {
		s.commitIndexes[index] = commitIndex
	}
	return s
}

// update runs once per tick, and reports whether nodes has changed. A follower joins once it is within one tick.
func (s *inSyncSet) update(commitIndex uint64, followers []followerMatch) (isChanged bool) {
	var nodes []string
	for _, follower := range followers {
		if follower.index >= s.commitIndexes[maxInSyncLagTicks-1] || follower.index >= s.commitIndexes[0] && slices.Contains(s.nodes, follower.node) {
			nodes = append(nodes, follower.node)
		}
	}
	copy(s.commitIndexes[:], s.commitIndexes[1:])
	s.commitIndexes[maxInSyncLagTicks-1] = commitIndex
	isChanged, s.nodes = !slices.Equal(nodes, s.nodes), nodes
	return isChanged
}

// getPreviousCommit returns the commit index at the update before the last.
func (s *inSyncSet) getPreviousCommit() uint64 { return s.commitIndexes[maxInSyncLagTicks-2] }

// listFollowerMatches describes the other voters on available nodes, in the order of their replica IDs.
func (l *leader) listFollowerMatches() (followers []followerMatch) {
	g := l.group
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if p := g.router.routes[id]; id != g.replicaID && !progress.IsLearner && p.IsAvailable() {
			followers = append(followers, followerMatch{node: p.name, index: progress.Match})
		}
	})
	return followers
}

// listSources returns the in-sync followers whose nodes are neither stopping nor resigned.
func (l *leader) listSources() (nodes []string) {
	for _, follower := range l.delays.followers {
		if p := follower.peer; !p.isStopping.Load() && !p.leaderLoad.Load().GetDelaysReturn() {
			nodes = append(nodes, p.name)
		}
	}
	return nodes
}
