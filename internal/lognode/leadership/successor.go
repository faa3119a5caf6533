// Package leadership decides to which replica a leader transfers its group, and announces new leaders to clients.
package leadership

import (
	"time"

	"go.etcd.io/raft/v3"

	"github.com/gunnarsen-visual/veclog/internal/lognode/membership"
)

// MinEligibleDuration is how long a node must have accepted leadership before a group returns to it.
const MinEligibleDuration = 3 * time.Second

// ChooseSuccessor returns the replica that the leader should transfer to, or raft.None. A leader that must
// leave takes the first eligible voter of desiredNodes; any other yields only to a node that precedes it there.
// The groups of an absent node thus spread as the coordinator has planned, whichever replicas won the elections.
// getEligibleDuration returns how long a node has accepted leadership, or 0 if it does not.
func ChooseSuccessor(members []membership.Status, desiredNodes []string, mustLeave bool, getEligibleDuration func(node string) time.Duration) uint64 {
	for _, node := range desiredNodes {
		for _, member := range members {
			if member.Node == node && member.IsLeader && !mustLeave {
				return raft.None
			}
			if member.Node != node || member.IsLeader || member.Learner || member.IsLost || !member.IsAvailable || !member.IsCaughtUp {
				continue
			}
			if duration := getEligibleDuration(node); (mustLeave && duration > 0) || duration >= MinEligibleDuration {
				return member.ReplicaId
			}
		}
	}
	return raft.None
}
