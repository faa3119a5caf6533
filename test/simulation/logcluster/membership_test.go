//go:build !race

package logcluster

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

const electionsMetric = "veclog_log_elections_total"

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
	target = &machine{cluster: c.cluster, name: fmt.Sprint("log-", len(c.machines)), endpoint: c.addEndpoint(), volume: c.createVolume()}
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

func TestDrainEndsBesideABrokenLinkBetweenLeaderAndTarget(t *testing.T) {
	// With a hung disk, the target takes far longer to catch up than the group to return to its preferred leader.
	for name, hangDuration := range map[string]time.Duration{"fast target": 0, "slow target": 20 * time.Second} {
		t.Run(name, func(t *testing.T) {
			runScript(t, 1, func(c *scriptedCluster) {
				leader, follower := c.machines[0], c.machines[1]
				target := c.startDrainOfLastVoter(func(target *machine) {
					c.cutUntil[leader.endpoint][target.endpoint], target.node.wal.hangEndTime = time.Hour, c.Now+hangDuration
				})
				c.AdvanceClock(hangDuration + 10*time.Second)
				harness.CheckCondition(follower.hasVoter(target.name) && !follower.hasVoter("log-2"), "log-2 still votes")
				c.commitWrite(c.createWrite(0))
				electionCount := c.readCounter(leader, electionsMetric, "") + c.readCounter(follower, electionsMetric, "")
				harness.CheckCondition(c.drawLeader(0) == leader && electionCount == 3, "%v elections, expected the first, one transfer and one return", electionCount)
			})
		})
	}
}

func TestDeadTargetCausesNoTransfer(t *testing.T) {
	runScript(t, 1, func(c *scriptedCluster) {
		c.startDrainOfLastVoter((*machine).crash)
		c.AdvanceClock(15 * time.Second)
		harness.CheckCondition(c.readCounter(c.machines[1], electionsMetric, "") == 0, "log-1 has led the group")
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

// An empty replica knows no member, and no node of the placement can name one.
func TestEmptyLearnersFindTheirLeaderAfterACrash(t *testing.T) {
	runScript(t, 1, func(c *scriptedCluster) {
		c.metadata.placement = c.metadata.placement.CloneVT()
		nodes := []string{"log-3", "log-4", "log-5"}
		for _, name := range nodes {
			target := &machine{cluster: c.cluster, name: name, endpoint: c.addEndpoint(), volume: c.createVolume()}
			c.machines = append(c.machines, target)
			target.start()
			// After a crash, a new replica takes no entry before its first verification.
			target.restart(0)
		}
		c.AdvanceClock(time.Second)
		c.metadata.placement.Groups[0].Nodes = nodes
		c.publishCatalog()
		targets := c.machines[3:]
		c.advanceUntil("each target has crashed with an empty replica", func() bool {
			for _, target := range targets {
				if target.getGroup(0) != nil {
					harness.CheckNoError(target.node.store.Sync())
					target.crash()
				}
			}
			return !slices.ContainsFunc(targets, func(target *machine) bool { return target.node != nil })
		})
		for _, target := range targets {
			target.restart(0)
		}
		c.advanceUntil("the move is complete", func() bool { return c.checkPlacementReached(0) == nil })
	})
}
