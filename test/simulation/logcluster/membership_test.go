//go:build !race

package logcluster

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

// hasVoter reports whether the machine has applied a membership of group 0 in which node votes.
func (m *machine) hasVoter(node string) bool {
	return slices.ContainsFunc(m.describeReplica(0).GetMembership().GetMembers(), func(member *peerpb.Member) bool { return member.Node == node && !member.Learner })
}

func TestGroupSurvivesTheFailureOfARepairsTargetAtItsPromotion(t *testing.T) {
	runScript(t, 1, func(c *scriptedCluster) {
		leader, target := c.machines[0], &machine{cluster: c.cluster, name: "log-3", endpoint: c.addEndpoint(), volume: c.createVolume()}
		c.machines = append(c.machines, target)
		target.start()
		c.machines[2].crash()
		// The coordinator starts a repair many seconds later.
		c.advanceUntil("the leader has detected the failure", func() bool { return !leader.node.host.Peers.Get("log-2").IsAvailable() })
		c.metadata.placement = c.metadata.placement.CloneVT()
		c.metadata.placement.Groups[0].Nodes[2] = target.name
		c.publishCatalog()
		c.advanceUntil("the target votes", func() bool { return leader.hasVoter(target.name) })
		target.crash()
		c.commitWrite(c.createWrite(0))
		c.advanceUntil("the head is confirmed", func() bool {
			c.AdvanceClock(group.TickInterval)
			return len(c.readHead(leader).Heads) == 1
		})
	})
}

// startDrainOfLastVoter moves the replica of log-2 to a fourth machine, after injectFault has run for that.
func (c *scriptedCluster) startDrainOfLastVoter(injectFault func(target *machine)) (target *machine) {
	target = &machine{cluster: c.cluster, name: "log-3", endpoint: c.addEndpoint(), volume: c.createVolume()}
	c.machines = append(c.machines, target)
	target.start()
	c.AdvanceClock(time.Second)
	injectFault(target)
	c.metadata.placement = c.metadata.placement.CloneVT()
	c.metadata.placement.Groups[0].Nodes[2] = target.name
	c.publishCatalog()
	return target
}

// Without the drained voter, the group would have two working disks.
func TestDrainWaitsForTheHungDiskOfItsTarget(t *testing.T) {
	runScript(t, 1, func(c *scriptedCluster) {
		leader := c.machines[0]
		target := c.startDrainOfLastVoter(func(target *machine) { target.node.wal.hangEndTime = c.Now + 12*time.Second })
		c.AdvanceClock(10 * time.Second)
		c.commitWrite(c.createWrite(0))
		harness.CheckCondition(leader.hasVoter("log-2") && !leader.hasVoter(target.name), "log-2 was replaced by a replica on a hung disk")
		c.advanceUntil("the move is complete", func() bool { return leader.hasVoter(target.name) && !leader.hasVoter("log-2") })
	})
}

// log-1 reaches every node, so it could complete the move as the leader (journal/log-drain-beside-fault.md).
func TestDrainEndsBesideABrokenLinkBetweenLeaderAndTarget(t *testing.T) {
	var stalledCount atomic.Int64
	t.Cleanup(func() {
		knownbug.ExpectFailure(t, func(t require.TestingT) { require.Zero(t, stalledCount.Load(), "seeds in which log-2 still votes") })
	})
	runScript(t, 1, func(c *scriptedCluster) {
		leader, follower := c.machines[0], c.machines[1]
		target := c.startDrainOfLastVoter(func(target *machine) { c.cutUntil[leader.endpoint][target.endpoint] = time.Hour })
		c.AdvanceClock(40 * time.Second)
		c.commitWrite(c.createWrite(0))
		if follower.hasVoter("log-2") {
			stalledCount.Add(1)
		}
		clear(c.cutUntil[:])
		c.advanceUntil("the move is complete", func() bool { return follower.hasVoter(target.name) && !follower.hasVoter("log-2") })
	})
}

// startWithoutVolume returns the machine's real volume, once leader has learned of its empty one.
func (c *scriptedCluster) startWithoutVolume(m, leader *machine) (detached *volume) {
	m.restart(0)
	detached, m.volume = m.volume, c.createVolume()
	c.advanceUntil("the leader has probed the empty disk", func() bool { return leader.node.host.Peers.Get(m.name).GetDisk().GetStoreId() == m.volume.storeID })
	return detached
}

func TestReinstatedVoterCompletesAQuorum(t *testing.T) {
	runScript(t, 1, func(c *scriptedCluster) {
		leader, reinstated, failed := c.machines[0], c.machines[1], c.machines[2]
		failed.crash()
		c.advanceUntil("the failed node is excluded", func() bool { return len(reinstated.exclusions.ExcludedNodes)+len(leader.exclusions.ExcludedNodes) == 2 })
		detached := c.startWithoutVolume(reinstated, leader)
		c.AdvanceClock(2 * group.TickInterval)
		reinstated.restart(0)
		reinstated.volume = detached
		c.AdvanceClock(3 * time.Second)
		c.commitWrite(c.createWrite(0))
	})
}

func TestOutdatedProbeResponseRemovesNoReinstatedVoter(t *testing.T) {
	runScript(t, 1, func(c *scriptedCluster) {
		leader, follower := c.machines[0], c.machines[1]
		c.AdvanceClock(3 * group.TickInterval)
		replicaID := follower.describeReplica(0).ReplicaId
		// This is a delayed response of an earlier process, which ran without the follower's volume.
		emptyDisk := follower.registered.CloneVT()
		emptyDisk.StoreId, emptyDisk.Generation, emptyDisk.EarlierCollectionIds = c.createVolume().storeID, 2, []uint64{collectionID}
		leader.node.host.Peers.Get(follower.name).HandleProbeResponse(&peerpb.ProbeResponse{ReachesSender: true, Disk: emptyDisk})
		c.AdvanceClock(3 * group.TickInterval)
		isIntact := leader.hasVoter(follower.name) && follower.describeReplica(0).GetReplicaId() == replicaID
		harness.CheckCondition(isIntact, "the leader has removed the voter of %s", follower.name)
	})
}

func TestLeaderWithAnOutdatedPlacementUndoesNoMove(t *testing.T) {
	runScript(t, 1, func(c *scriptedCluster) {
		leader, outdated, drained := c.machines[0], c.machines[1], c.machines[2]
		target := &machine{cluster: c.cluster, name: "log-3", endpoint: c.addEndpoint(), volume: c.createVolume()}
		c.machines = append(c.machines, target)
		target.start()
		earlierState := c.metadata.catalogState
		c.metadata.placement = c.metadata.placement.CloneVT()
		c.metadata.placement.Groups[0].Nodes[2] = target.name
		c.publishCatalog()
		c.advanceUntil("the move is complete", func() bool { return c.checkPlacementReached(0) == nil })
		// The node has not seen the change.
		outdated.node.host.Catalog.Apply(earlierState)
		leader.node.host.BeginShutdown()
		c.advanceUntil("the outdated node leads", func() bool { return c.drawLeader(0) == outdated })
		c.AdvanceClock(3 * time.Second)
		harness.CheckCondition(outdated.hasVoter(target.name) && !outdated.hasVoter(drained.name), "the membership is %v", outdated.describeReplica(0).Membership)
	})
}
