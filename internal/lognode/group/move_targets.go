package group

import (
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/gunnarsen-visual/veclog/internal/lognode/leadership"
	"github.com/gunnarsen-visual/veclog/internal/lognode/membership"
)

// A move's target is a node of the placement that does not vote yet. Only the leader sends it entries. A leader that does not
// reach a target therefore names it in its probes, and transfers the group to a voter that answers that it does. The same
// probes keep that voter from returning the group until the target votes.

// blockedMoveTicks is how long a target must be unavailable, so that a restart or a short pause causes no transfer.
const blockedMoveTicks = 30

// nodeNames is a list of names that is safe for concurrent use. The zero value is empty.
type nodeNames struct{ names atomic.Pointer[[]string] }

func (n *nodeNames) getNames() []string {
	if names := n.names.Load(); names != nil {
		return *names
	}
	return nil
}

// setNames copies names, which may alias a receive buffer.
func (n *nodeNames) setNames(names []string) {
	if slices.Equal(names, n.getNames()) {
		return
	}
	copied := make([]string, len(names))
	for index, name := range names {
		copied[index] = strings.Clone(name)
	}
	n.names.Store(&copied)
}

// listUnavailableTargets returns the peers that have blocked a move, and have not been available since.
func (s *PeerSet) listUnavailableTargets() (names []string) {
	for _, p := range s.List() {
		if p.hasBlockedMove.Load() && !p.IsAvailable() {
			names = append(names, p.name)
		}
	}
	return names
}

// selectAvailableTargets returns those of names that a leader on this node could add to its group.
func (s *PeerSet) selectAvailableTargets(names []string) (available []string) {
	for _, name := range names {
		if name == s.host.config.Name {
			continue
		}
		if p := s.Get(name); p.GetDisk() != nil {
			available = append(available, p.name)
		}
	}
	return available
}

func listMoveTargets(members []membership.Status, desiredNodes []string) (targets []string) {
	for _, node := range desiredNodes {
		if !slices.ContainsFunc(members, func(member membership.Status) bool { return member.Node == node && !member.Learner }) {
			targets = append(targets, node)
		}
	}
	return targets
}

// detectBlockedMove runs on each tick of a serving leader.
func (l *leader) detectBlockedMove(members []membership.Status) {
	peers, state := &l.group.host.Peers, &l.transfer
	state.moveTargets = listMoveTargets(members, l.group.GetPlacement().Nodes)
	unavailable := slices.DeleteFunc(slices.Clone(state.moveTargets), func(node string) bool { return peers.Get(node).IsAvailable() })
	if state.blockedTicks++; len(unavailable) == 0 {
		state.blockedTicks = 0
	}
	if state.blockedTicks < blockedMoveTicks {
		state.blockingTargets = nil
		return
	}
	state.blockingTargets = unavailable
	for _, node := range unavailable {
		peers.Get(node).hasBlockedMove.Store(true)
	}
}

// missesMoveTarget reports whether p has announced that a target of this group's move is unavailable to it.
func (l *leader) missesMoveTarget(p *Peer) bool {
	return slices.ContainsFunc(p.unavailableTargets.getNames(), func(node string) bool { return slices.Contains(l.transfer.moveTargets, node) })
}

// chooseSuccessorForMove returns a voter that reaches the targets that block this leader's move, or raft.None.
func (l *leader) chooseSuccessorForMove(members []membership.Status) uint64 {
	g, targets := l.group, l.transfer.blockingTargets
	if len(targets) == 0 {
		return raft.None
	}
	candidates := slices.DeleteFunc(slices.Clone(g.GetPlacement().Nodes), func(node string) bool {
		if node == g.host.config.Name {
			return true
		}
		p := g.host.Peers.Get(node)
		return p.leaderLoad.Load().GetDelaysReturn() || l.missesMoveTarget(p) ||
			slices.ContainsFunc(targets, func(target string) bool { return !slices.Contains(p.availableTargets.getNames(), target) })
	})
	return leadership.ChooseSuccessor(members, candidates, false, func(node string) time.Duration { return g.host.Peers.Get(node).getEligibleDuration() })
}
