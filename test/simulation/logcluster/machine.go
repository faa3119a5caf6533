package logcluster

import (
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

// machine is a log node across its restarts.
type machine struct {
	*cluster
	name     string
	endpoint int
	// node is nil while the machine is down.
	node *logNode
	// volume is what the next start finds. detached is the real volume while it is not mounted.
	volume, detached *volume
	// lostFrameCount makes the next start find an earlier state of the volume.
	lostFrameCount int
	// metadataCutUntil is the time until which the running node writes nothing to the metadata store.
	metadataCutUntil time.Duration
	// startCount invalidates the scheduled start, if there is one.
	startCount int

	// The remaining fields are in the metadata store.
	registered        *metapb.LogDisk
	registeredCounter uint64
	exclusions        *metapb.LogExclusions
}

func (m *machine) scheduleStart(delay time.Duration) {
	m.startCount++
	startCount := m.startCount
	m.ScheduleEvent(delay, func() {
		if startCount == m.startCount {
			m.start()
		}
	})
}

// restart crashes the node, if it runs, and starts it again after downtime.
func (m *machine) restart(downtime time.Duration) {
	m.scheduleStart(downtime)
	n := m.node
	if n == nil {
		return
	}
	m.TraceEvent("%s: crash", m.name)
	n.isCrashed, m.node = true, nil
	n.wal.crash()
	// The kernel closes the connections of a killed process. A power loss leaves them silent.
	maxDelay := harness.DrawChoice(m.Random, m.parameters.maxLatency, maxBreakDelay)
	for _, c := range n.connections {
		c.breakAfter(m.DrawDuration(maxDelay))
	}
}

func (m *machine) isStopping() bool { return m.node != nil && m.node.host.IsStopping() }

// findWitness returns nil unless the peer answers the machine's calls.
func (m *machine) findWitness(name string) *logNode {
	if other := m.getMachine(name); other.node != nil && other.node.resumeTime <= m.Now && !m.isCut(m.endpoint, other.endpoint) {
		return other.node
	}
	return nil
}

// listWitnesses returns the peers that answer the disk check.
func (m *machine) listWitnesses() (witnesses []*logNode) {
	for _, other := range m.machines {
		if n := m.findWitness(other.name); n != nil {
			witnesses = append(witnesses, n)
		}
	}
	return witnesses
}

// getGroup returns nil unless the machine runs a replica of the group.
func (m *machine) getGroup(groupIndex uint32) *group.Group {
	if m.node == nil {
		return nil
	}
	return m.node.host.Catalog.GetCollection(collectionID).GetGroup(groupIndex)
}

// describeReplica returns nil unless the machine runs a replica of the group.
func (m *machine) describeReplica(groupIndex uint32) *peerpb.ReplicaDescription {
	if g := m.getGroup(groupIndex); g != nil {
		return group.DescribeReplica(g)
	}
	return nil
}

// drawLeader stands for a client's table of announcements. It returns any machine whose replica is in the leader state for
// the group, or nil.
func (c *cluster) drawLeader(groupIndex uint32) *machine {
	var leaders []*machine
	for _, m := range c.machines {
		isOfGroup := func(leadership *logpb.Leadership) bool { return leadership.Group == groupIndex }
		if m.node != nil && slices.ContainsFunc(group.ListLeaderships(&m.node.host.Catalog), isOfGroup) {
			leaders = append(leaders, m)
		}
	}
	if len(leaders) == 0 {
		return nil
	}
	c.RecordBranchIf(len(leaders) > 1, branchTwoLeaders)
	return harness.DrawChoice(c.Random, leaders...)
}
