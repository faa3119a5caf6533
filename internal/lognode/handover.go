package lognode

import (
	"context"
	"time"

	"go.etcd.io/raft/v3"
)

// handOverTimeout bounds the transfers of a shutdown.
const handOverTimeout = 3 * time.Second

// handOver returns once the node leads no group that another node could lead, or after handOverTimeout.
func (n *logNode) handOver() {
	n.stopping.Store(true)
	n.runtime.SetReady(false)
	ctx, cancel := context.WithTimeout(n.ctx, handOverTimeout)
	defer cancel()
	for {
		pending, err := collectFromGroups(ctx, n, func(g *group) (struct{}, bool) { return struct{}{}, g.continueHandOver() })
		if err != nil || len(pending) == 0 {
			return
		}
		time.Sleep(tickInterval / 10)
	}
}

// continueHandOver reports whether the shutdown must still wait for this replica. Having no successor now does
// not end the wait: a new leader's followers, or those of a leader under load, catch up a moment later.
func (g *group) continueHandOver() bool {
	role := g.raft.BasicStatus().RaftState
	if (role != raft.StateLeader && role != raft.StateCandidate) || g.collection.frozen.Load() || len(g.listRemainingVoters()) == 0 {
		return false
	}
	if g.isServing() && g.transfer.remainingTicks == 0 {
		g.startTransfer(g.listMembers(g.election.expectedMatch))
	}
	return true
}

// listRemainingVoters returns the nodes of the other voters that are available and are not shutting down.
func (g *group) listRemainingVoters() (nodes []string) {
	for _, member := range g.membership.GetMembers() {
		if p := g.routes[member.ReplicaId]; !member.Learner && p.isAvailable() && !p.stopping.Load() {
			nodes = append(nodes, member.Node)
		}
	}
	return nodes
}
