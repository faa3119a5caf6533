package lognode

import (
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/outlier"
)

const (
	// releaseTimeout ends a release for which no group finds a successor.
	releaseTimeout = 5 * tickInterval
	// releaseTransferTicks replaces transferTimeoutTicks in a release, whose messages are as slow as the node.
	releaseTransferTicks = 10
)

// leaderLoad connects the groups that this node leads to its outlier detector.
type leaderLoad struct {
	ledGroupCount atomic.Int64

	mutex    sync.Mutex
	detector outlier.Detector
	// sample accumulates the groups' reports since sampleTime, which is an uptime.
	sample     outlier.Load
	sampleTime time.Duration
	// Until releaseDeadline, releaseCount more groups may move to peers that are far faster than releaseLoad.
	releaseCount    int
	releaseDeadline time.Duration
	releaseLoad     outlier.Load
}

// reportLoad runs on each tick of a serving leader. A write that is still waiting counts with its age.
func (g *group) reportLoad() {
	load := g.transfer.load
	g.transfer.load = outlier.Load{}
	if batches := g.proposals.batches; len(batches) > 0 {
		load.MaxLatency = max(load.MaxLatency, g.worker.now.Sub(batches[0].openedAt))
	}
	l := &g.node.leaderLoad
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sample.Add(load)
}

// sampleLeaderLoad runs once per tickInterval.
func (n *logNode) sampleLeaderLoad() {
	peers, now, l := n.listPeerLoads(), n.getUptime(), &n.leaderLoad
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// While the whole process stalls, writes wait in its sockets, where only a late tick reveals them.
	l.sample.Add(outlier.Load{MaxLatency: now - l.sampleTime - tickInterval})
	if count := l.detector.AddSample(now, l.sample, peers, int(l.ledGroupCount.Load())); count > 0 {
		l.releaseCount, l.releaseDeadline, l.releaseLoad = count, now+releaseTimeout, l.detector.GetLoad()
		n.logger.Warn("commits are far slower than a peer's; transferring leadership",
			"commit_latency", l.releaseLoad.MaxLatency, "group_count", count, "led_group_count", l.ledGroupCount.Load())
	}
	l.sample, l.sampleTime = outlier.Load{}, now
}

func (n *logNode) listPeerLoads() (loads []outlier.Load) {
	n.peersMutex.Lock()
	defer n.peersMutex.Unlock()
	for _, p := range n.peers {
		loads = append(loads, p.getLoad())
	}
	return loads
}

// getLoad returns the zero value for a peer that accepts no leadership.
func (p *peer) getLoad() outlier.Load {
	if p.getFitDuration() == 0 {
		return outlier.Load{}
	}
	load := p.leaderLoad.Load()
	return outlier.Load{MaxLatency: time.Duration(load.GetMaxLatencyNs()), CommittedBytes: load.GetCommittedBytes()}
}

func (n *logNode) describeLeaderLoad() *peerpb.LeaderLoad {
	l := &n.leaderLoad
	l.mutex.Lock()
	defer l.mutex.Unlock()
	load, now := l.detector.GetLoad(), n.getUptime()
	return &peerpb.LeaderLoad{
		MaxLatencyNs: int64(load.MaxLatency), CommittedBytes: load.CommittedBytes,
		DelaysReturn: l.detector.IsReturnDelayed(now) || now < time.Duration(n.catchingUpUntil.Load()),
	}
}

// startRelease transfers the group to a far faster voter if the node is releasing groups, and reports whether it did.
func (g *group) startRelease() bool {
	l := &g.node.leaderLoad
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.releaseCount == 0 || g.node.getUptime() > l.releaseDeadline || g.proposals.membershipIndex > g.election.expectedMatch {
		return false
	}
	// Behind a slow link, no follower is within a tick of the leader. One that has every committed entry
	// lacks at most maxProposedBatches.
	members := g.listMembers(g.commitIndex)
	successor := chooseSuccessor(members, g.getPlacement().Nodes, true, func(node string) time.Duration {
		if p := g.node.getPeer(node); l.releaseLoad.IsFarSlowerThan(p.getLoad()) {
			return p.getFitDuration()
		}
		return 0
	})
	if successor == raft.None {
		return false
	}
	l.releaseCount--
	g.node.metrics.releasedGroups.Inc()
	g.transfer.remainingTicks = releaseTransferTicks
	g.transferLeadership(successor)
	return true
}
