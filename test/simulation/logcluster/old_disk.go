package logcluster

import (
	"github.com/gunnarsen-visual/veclog/internal/lognode/diskcheck"
	"github.com/gunnarsen-visual/veclog/internal/lognode/startup"
	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

// rollBackVolume removes the last frames of the volume. The WAL's recovery discards a corrupt last frame, so a count of 1 stands for that too.
func (m *machine) rollBackVolume(lostFrameCount int) {
	v := m.volume
	frameCount := max(len(v.frameEnds)-lostFrameCount, 0)
	m.TraceEvent("%s: the disk returns with %d of %d frames", m.name, frameCount, len(v.frameEnds))
	v.rollBack(frameCount)
}

// loseSyncsAndWitness lets two replicas of a group commit without the third. One of the two then loses its last frames, while the
// other crashes, pauses or has a hung disk.
func (c *cluster) loseSyncsAndWitness() {
	if !c.beginDiskLoss() {
		return
	}
	nodes, order := harness.DrawChoice(c.Random, c.metadata.placement.Groups...).Nodes, c.Random.Perm(3)
	lagging, damaged, witness := c.getMachine(nodes[order[0]]), c.getMachine(nodes[order[1]]), c.getMachine(nodes[order[2]])
	lag := c.DrawDuration(maxFaultDuration)
	if c.Random.IntN(2) == 0 || lagging.node == nil {
		lagging.restart(lag)
	} else {
		lagging.node.pause(lag)
	}
	c.isDiskLossPending = true
	c.ScheduleEvent(lag, func() {
		if c.isDiskLossPending = false; c.IsHealed {
			return
		}
		damaged.restart(c.DrawDuration(maxBreakDelay))
		damaged.lostFrameCount = 1 + c.Random.IntN(harness.DrawChoice(c.Random, 1, 4))
		switch absence := c.DrawDuration(2 * maxFaultDuration); {
		case witness.node == nil || c.Random.IntN(2) == 0:
			witness.restart(absence)
		case c.Random.IntN(2) == 0:
			witness.node.pause(absence)
		default:
			witness.node.wal.hangEndTime = c.Now + absence
		}
	})
}

// checkDiskWithLatePeer reports whether the peer has confirmed every start of the node's disk, as the real node's method does.
func (n *logNode) checkDiskWithLatePeer(peerName string) bool {
	if n.counters.GetUnconfirmedStart(peerName) == nil {
		return true
	}
	witness := n.machine.findWitness(peerName)
	if witness == nil {
		return false
	}
	if err := startup.CompareLateWitness(&n.counters, peerName, witness.counters.Get(n.machine.name)); err != nil {
		n.exitWithOldDisk(err)
		return false
	}
	n.counters.ConfirmStart(peerName)
	harness.CheckNoError(n.store.Sync())
	return true
}

// exitWithOldDisk makes the next start quarantine the volume.
func (n *logNode) exitWithOldDisk(cause error) {
	if m := n.machine; m.node == n {
		harness.CheckCondition(m.mayHaveOldDisk(), "%s rejects an intact disk: %v", m.name, cause)
		n.RecordBranch(branchOldByLateWitness)
		m.registeredCounter = diskcheck.InvalidSyncCounter
		m.restart(n.DrawDuration(maxBreakDelay))
	}
}

// mayHaveOldDisk reports whether the running node's volume has lost frames, or was reinstated after another.
func (m *machine) mayHaveOldDisk() bool {
	return m.volume.hasLostFrames || m.registered.Generation <= m.registered.HighestEarlierGeneration
}
