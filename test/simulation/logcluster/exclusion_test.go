//go:build !race

package logcluster

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

// excludeWitness leaves witness paused, and listed in the exclusions of m, which can no longer change them.
func (c *scriptedCluster) excludeWitness(m, witness *machine) {
	witness.node.pause(2 * time.Second)
	c.advanceUntil("the witness is excluded", func() bool { return slices.Contains(m.exclusions.ExcludedNodes, witness.name) })
	m.metadataCutUntil, witness.metadataCutUntil = time.Hour, time.Hour
}

// loseWriteAndWitness makes the next start of damaged lose a write that only witness has, and crashes that.
func (c *scriptedCluster) loseWriteAndWitness(damaged, witness, lagging *machine) {
	c.advanceUntil("the damaged node leads three voters", func() bool {
		return c.drawLeader(0) == damaged && c.checkPlacementReached(0) == nil && damaged.node.host.Peers.Get(witness.name).IsAvailable()
	})
	c.AdvanceClock(time.Second)
	c.cutUntil[damaged.endpoint][lagging.endpoint] = time.Hour
	c.commitWrite(c.createWrite(0))
	witness.crash()
	damaged.lostFrameCount = 1
	clear(c.cutUntil[:])
}

// checkWaitForWitness requires that no leader is elected after loseWriteAndWitness.
func (c *scriptedCluster) checkWaitForWitness(damaged, witness, lagging *machine, startCount int) {
	c.loseWriteAndWitness(damaged, witness, lagging)
	for range startCount {
		damaged.restart(0)
		c.AdvanceClock(3 * time.Second)
		harness.CheckCondition(c.drawLeader(0) == nil, "the group has a leader without %s", witness.name)
	}
}

func TestRevokedExclusionStaysRevokedAcrossRestarts(t *testing.T) {
	runScript(t, 1, func(c *scriptedCluster) {
		c.excludeWitness(c.machines[0], c.machines[1])
		c.checkWaitForWitness(c.machines[0], c.machines[1], c.machines[2], 2)
	})
}

func TestNodeWithoutReplicasRevokesItsExclusionOnAnotherNode(t *testing.T) {
	runScript(t, 1, func(c *scriptedCluster) {
		emptied, witness, third := c.machines[0], c.machines[1], c.machines[2]
		c.excludeWitness(emptied, witness)
		emptied.crash()
		c.AdvanceClock(3 * time.Second)
		c.cutUntil[third.endpoint][emptied.endpoint] = c.Now + time.Second
		emptied.volume = c.createVolume()
		emptied.start()
		c.checkWaitForWitness(emptied, witness, third, 1)
	})
}

func TestRevocationIsRepeatedOnAReplacedDisk(t *testing.T) {
	runScript(t, 1, func(c *scriptedCluster) {
		damaged, witness, emptied := c.machines[0], c.machines[1], c.machines[2]
		c.excludeWitness(damaged, witness)
		c.advanceUntil("the witness is readmitted", damaged.node.host.Peers.Get(witness.name).IsAvailable)
		c.startWithoutVolume(emptied, damaged)
		c.checkWaitForWitness(damaged, witness, emptied, 1)
	})
}

// The revoking node never reaches the third voter's new disk, so it cannot repeat the revocation there.
func TestRevocationHoldsWithoutItsRepetitionOnAReplacedDisk(t *testing.T) {
	for name, damagedIndex := range map[string]int{"excluded node loses a frame": 0, "revoking node loses a frame": 1} {
		t.Run(name, func(t *testing.T) {
			runScript(t, 1, func(c *scriptedCluster) {
				leader, revoking, emptied := c.machines[0], c.machines[1], c.machines[2]
				damaged, witness := c.machines[damagedIndex], c.machines[1-damagedIndex]
				c.excludeWitness(revoking, leader)
				c.advanceUntil("the excluded node leads again", func() bool {
					return c.drawLeader(0) == leader && revoking.node.host.Peers.Get(leader.name).IsAvailable()
				})
				c.cutUntil[revoking.endpoint][emptied.endpoint] = time.Hour
				c.startWithoutVolume(emptied, leader)
				c.advanceUntil("the new replica votes", func() bool {
					return emptied.node != nil && emptied.getGroup(0) != nil && c.checkPlacementReached(0) == nil
				})
				c.AdvanceClock(time.Second)
				c.cutUntil[leader.endpoint][emptied.endpoint] = time.Hour
				c.commitWrite(c.createWrite(0))
				witness.crash()
				damaged.lostFrameCount = 1
				clear(c.cutUntil[:])
				damaged.restart(0)
				damaged.metadataCutUntil = 0
				c.AdvanceClock(5 * time.Second)
				harness.CheckCondition(c.drawLeader(0) == nil, "the group has a leader without %s", witness.name)
			})
		})
	}
}

// checkWaitWithoutThirdVoter commits a write on only damaged and witness. Both crash, and damaged returns with the first
// frameCount frames of its volume. The group must then elect no leader.
func (c *scriptedCluster) checkWaitWithoutThirdVoter(damaged, witness *machine, frameCount int) {
	c.commitWrite(c.createWrite(0))
	witness.crash()
	damaged.crash()
	damaged.rollBackVolume(len(damaged.volume.frameEnds) - frameCount)
	clear(c.cutUntil[:])
	damaged.restart(0)
	c.AdvanceClock(5 * time.Second)
	harness.CheckCondition(c.drawLeader(0) == nil, "the group has a leader without %s", witness.name)
}

// replaceDisk returns once the machine's new replica votes.
func (c *scriptedCluster) replaceDisk(m, other *machine) {
	c.startWithoutVolume(m, other)
	c.advanceUntil("the new replica votes", func() bool { return m.node != nil && m.getGroup(0) != nil && c.checkPlacementReached(0) == nil })
	c.AdvanceClock(time.Second)
}

// The revoking node never reaches the third voter's new disk. One disk at a time loses writes.
func TestRevocationReachesAReplacedDiskThroughTheLeader(t *testing.T) {
	start := func(c *scriptedCluster) (leader, revoking, third *machine, frameCount int) {
		leader, revoking, third = c.machines[0], c.machines[1], c.machines[2]
		c.excludeWitness(revoking, leader)
		frameCount = len(revoking.volume.frameEnds)
		c.advanceUntil("the excluded node leads again", func() bool {
			return c.drawLeader(0) == leader && revoking.node.host.Peers.Get(leader.name).IsAvailable()
		})
		return leader, revoking, third, frameCount
	}
	t.Run("revoking node returns from an older copy", func(t *testing.T) {
		runScript(t, 1, func(c *scriptedCluster) {
			leader, revoking, third, frameCount := start(c)
			c.cutUntil[revoking.endpoint][third.endpoint] = time.Hour
			c.replaceDisk(third, leader)
			c.cutUntil[leader.endpoint][third.endpoint] = time.Hour
			c.checkWaitWithoutThirdVoter(revoking, leader, frameCount)
		})
	})
	t.Run("excluded node loses a frame of a replaced disk", func(t *testing.T) {
		runScript(t, 1, func(c *scriptedCluster) {
			leader, revoking, third, _ := start(c)
			c.replaceDisk(leader, revoking)
			c.cutUntil[revoking.endpoint][third.endpoint] = time.Hour
			c.replaceDisk(third, leader)
			c.cutUntil[leader.endpoint][third.endpoint] = time.Hour
			c.checkWaitWithoutThirdVoter(leader, revoking, len(leader.volume.frameEnds))
		})
	})
}

// While its link to the leader is broken, the revoking node learns nothing of a move.
func TestRevocationReachesAVoterThatOnlyThePeerKnows(t *testing.T) {
	runScript(t, 1, func(c *scriptedCluster) {
		leader, revoking, drained := c.machines[0], c.machines[1], c.machines[2]
		c.cutUntil[revoking.endpoint][leader.endpoint] = time.Hour
		c.advanceUntil("the leader is excluded", func() bool { return slices.Contains(revoking.exclusions.ExcludedNodes, leader.name) })
		revoking.metadataCutUntil = time.Hour
		target := c.startDrainOfLastVoter(func(target *machine) { c.cutUntil[revoking.endpoint][target.endpoint] = time.Hour })
		c.advanceUntil("the move is complete", func() bool { return target.hasVoter(target.name) && !target.hasVoter(drained.name) })
		c.AdvanceClock(time.Second)
		frameCount := len(revoking.volume.frameEnds)
		c.cutUntil[leader.endpoint][target.endpoint], c.cutUntil[revoking.endpoint][leader.endpoint] = time.Hour, 0
		c.AdvanceClock(3 * time.Second)
		if !revoking.node.host.Peers.Get(leader.name).IsAvailable() {
			c.cutUntil[revoking.endpoint][target.endpoint] = 0
			c.advanceUntil("the leader is readmitted", revoking.node.host.Peers.Get(leader.name).IsAvailable)
			c.cutUntil[revoking.endpoint][target.endpoint] = time.Hour
		}
		drained.crash()
		leader.metadataCutUntil = time.Hour
		c.checkWaitWithoutThirdVoter(revoking, leader, frameCount)
	})
}

// drainWithoutFollower excludes the second machine, which misses drainCount moves of the third voter. The drained machines stop,
// and then the meta nodes. It returns the last move's target, and leaves the follower's links broken.
func (c *scriptedCluster) drainWithoutFollower(drainCount int) (target *machine) {
	leader, follower, target := c.machines[0], c.machines[1], c.machines[2]
	c.commitWrite(c.createWrite(0))
	for _, m := range []*machine{leader, target} {
		c.cutUntil[m.endpoint][follower.endpoint] = time.Hour
	}
	c.advanceUntil("the follower is excluded", func() bool { return slices.Contains(leader.exclusions.ExcludedNodes, follower.name) })
	for range drainCount {
		drained := target
		target = c.startDrainOfLastVoter(func(target *machine) { c.cutUntil[target.endpoint][follower.endpoint] = time.Hour })
		c.advanceUntil("the move is complete", func() bool { return target.hasVoter(target.name) && !target.hasVoter(drained.name) })
		c.AdvanceClock(time.Second)
		drained.crash()
		c.AdvanceClock(time.Second)
	}
	harness.CheckCondition(follower.hasVoter(c.machines[2].name), "%s has learned of the drain", follower.name)
	for _, m := range c.machines {
		m.metadataCutUntil = time.Hour
	}
	return target
}

// An attempted fix let a write be lost (journal/bugs/log-readmission-after-drain.md).
func TestReadmissionDoesNotWaitForADrainedNode(t *testing.T) {
	runScriptWithWaitForMetaNodes(t, func(c *scriptedCluster) {
		target := c.drainWithoutFollower(1)
		clear(c.cutUntil[:])
		c.AdvanceClock(5 * time.Second)
		target.crash()
	})
}

// checkRestartBesideDrainedNodes tries a write on the first two machines, and restarts the second from its first frameCount frames.
// At first, only the drained nodes answer it: the last one from an empty disk, and an earlier one with its removed replica.
func (c *scriptedCluster) checkRestartBesideDrainedNodes(target *machine, frameCount int) {
	leader, returned, drainedMachines := c.machines[0], c.machines[1], c.machines[2:len(c.machines)-1]
	target.node.pause(7 * time.Second)
	isAcknowledged := c.tryWrite(time.Second)
	leader.crash()
	returned.crash()
	returned.rollBackVolume(len(returned.volume.frameEnds) - frameCount)
	clear(c.cutUntil[:])
	drainedMachines[len(drainedMachines)-1].volume = c.createVolume()
	for _, m := range drainedMachines {
		m.metadataCutUntil = 0
		m.start()
	}
	returned.metadataCutUntil, target.metadataCutUntil = 0, 0
	returned.restart(time.Second)
	if !isAcknowledged {
		return
	}
	c.AdvanceClock(4 * time.Second)
	if returned.node != nil && returned.getGroup(0) != nil {
		harness.CheckCondition(len(returned.getGroup(0).GetRequirement().GetAwaitedNodes()) > 0, "%s may vote without %s, the only holder of a write", returned.name, leader.name)
	}
	// Even a brief leader appends an entry of a higher term, which replaces the write.
	for deadline := c.Now + 10*time.Second; c.Now < deadline; c.AdvanceClock(10 * time.Millisecond) {
		harness.CheckCondition(c.drawLeader(0) == nil, "the group has a leader without %s, the only holder of a write", leader.name)
	}
}

// The leader has no meta nodes when the follower returns. The follower then restarts from a copy that precedes the drains' entries.
func TestReturnAfterMissedDrainsLosesNoWrite(t *testing.T) {
	for name, drainCount := range map[string]int{"one drain": 1, "two drains": 2} {
		t.Run(name+", return through the leader", func(t *testing.T) {
			runScript(t, 1, func(c *scriptedCluster) {
				leader, returned, target := c.machines[0], c.machines[1], c.drainWithoutFollower(drainCount)
				frameCount := len(returned.volume.frameEnds)
				c.cutUntil[leader.endpoint][returned.endpoint] = 0
				c.AdvanceClock(3 * time.Second)
				c.checkRestartBesideDrainedNodes(target, frameCount)
			})
		})
		// The follower learns of the drains before the revocation, which therefore reaches no drained node.
		t.Run(name+", return through the target", func(t *testing.T) {
			runScript(t, 1, func(c *scriptedCluster) {
				leader, returned, target := c.machines[0], c.machines[1], c.drainWithoutFollower(drainCount)
				returned.metadataCutUntil, target.metadataCutUntil = 0, 0
				c.cutUntil[target.endpoint][returned.endpoint], c.cutUntil[leader.endpoint][target.endpoint] = 0, time.Hour
				c.advanceUntil("the follower admits the target", func() bool { return returned.node.host.Peers.Get(target.name).IsAvailable() })
				frameCount := len(returned.volume.frameEnds)
				returned.metadataCutUntil = time.Hour
				c.advanceUntil("the follower learns of the drains", func() bool { return returned.hasVoter(target.name) })
				clear(c.cutUntil[:])
				c.AdvanceClock(3 * time.Second)
				c.advanceUntil("the leader admits the follower", func() bool {
					return c.drawLeader(0) == leader && leader.node.host.Peers.Get(returned.name).IsAvailable()
				})
				c.AdvanceClock(time.Second)
				c.checkRestartBesideDrainedNodes(target, frameCount)
			})
		})
	}
}

// The drain follows the revocation, and the drained node returns from an empty disk. At first, only it answers a node whose
// older copy precedes both.
func TestDrainedNodeConfirmsNoExclusion(t *testing.T) {
	runScript(t, 1, func(c *scriptedCluster) {
		leader, revoking, drained := c.machines[0], c.machines[1], c.machines[2]
		c.excludeWitness(revoking, leader)
		frameCount := len(revoking.volume.frameEnds)
		c.advanceUntil("the excluded node leads again", func() bool {
			return c.drawLeader(0) == leader && revoking.node.host.Peers.Get(leader.name).IsAvailable()
		})
		leader.metadataCutUntil = 0
		target := c.startDrainOfLastVoter(func(target *machine) { c.cutUntil[revoking.endpoint][target.endpoint] = time.Hour })
		c.advanceUntil("the move is complete", func() bool { return target.hasVoter(target.name) && !target.hasVoter(drained.name) })
		c.AdvanceClock(time.Second)
		drained.crash()
		c.cutUntil[leader.endpoint][target.endpoint] = time.Hour
		c.commitWrite(c.createWrite(0))
		leader.crash()
		revoking.crash()
		revoking.rollBackVolume(len(revoking.volume.frameEnds) - frameCount)
		c.cutUntil[revoking.endpoint][target.endpoint] = c.Now + 5*time.Second
		revoking.metadataCutUntil, drained.volume = 0, c.createVolume()
		drained.start()
		revoking.restart(time.Second)
		c.AdvanceClock(15 * time.Second)
		harness.CheckCondition(c.drawLeader(0) == nil, "the group has a leader without %s", leader.name)
	})
}

// The third voter loses the revocation, and afterwards receives only reports. Its disk no longer counts as lost when the next one fails.
func TestRestartRestoresALostRevocation(t *testing.T) {
	runScript(t, 1, func(c *scriptedCluster) {
		revoking, witness, third := c.machines[0], c.machines[1], c.machines[2]
		c.excludeWitness(revoking, witness)
		third.metadataCutUntil = time.Hour
		frameCount, thirdFrameCount := len(revoking.volume.frameEnds), 0
		c.advanceUntil("the third voter stores the revocation", func() bool {
			_, revoked := third.node.counters.ListExclusions()
			if revoked[revoking.name+"/"+witness.name] == 0 {
				thirdFrameCount = len(third.volume.frameEnds)
				return false
			}
			return true
		})
		third.crash()
		third.rollBackVolume(len(third.volume.frameEnds) - thirdFrameCount)
		c.cutUntil[revoking.endpoint][third.endpoint], c.cutUntil[witness.endpoint][third.endpoint] = time.Hour, time.Hour
		c.AdvanceClock(time.Second)
		third.start()
		c.AdvanceClock(time.Second)
		c.checkWaitWithoutThirdVoter(revoking, witness, frameCount)
	})
}

func TestGroupWaitsForAnAbsentWitnessDuringAnUpgrade(t *testing.T) {
	runScript(t, 1, func(c *scriptedCluster) {
		c.metadata.catalogState.FeatureVersion = feature.Minimum
		c.checkWaitForWitness(c.machines[0], c.machines[1], c.machines[2], 1)
	})
}

// returnBesideAFailedWitness lets an excluded node return after the meta nodes and the third voter have failed.
func (c *scriptedCluster) returnBesideAFailedWitness() (excluding, returned, third *machine, frameCount int) {
	excluding, returned, third = c.machines[0], c.machines[1], c.machines[2]
	c.excludeWitness(excluding, returned)
	c.advanceUntil("the third voter has its exclusion too", func() bool { return slices.Contains(third.exclusions.ExcludedNodes, returned.name) })
	third.crash()
	frameCount = len(excluding.volume.frameEnds)
	c.AdvanceClock(5 * time.Second)
	return excluding, returned, third, frameCount
}

// tryWrite reports whether a write is acknowledged within timeout.
func (c *scriptedCluster) tryWrite(timeout time.Duration) bool {
	w := c.createWrite(0)
	w.nextAttemptTime, c.gateway.pending = c.Now, append(c.gateway.pending, w)
	c.AdvanceClock(timeout)
	c.gateway.pending = nil
	return w.isAcknowledged
}

// runScriptWithWaitForMetaNodes marks as an expected failure, in each seed, that the group acknowledges a write after script.
// It requires that the group does so once the meta nodes have returned.
func runScriptWithWaitForMetaNodes(t *testing.T, script func(*scriptedCluster)) {
	runScript(t, 1, func(c *scriptedCluster) {
		script(c)
		isAcknowledged := c.tryWrite(5 * time.Second)
		knownbug.ExpectFailure(t, func(t require.TestingT) { require.True(t, isAcknowledged, "two intact replicas commit nothing") })
		for _, m := range c.machines {
			m.metadataCutUntil = 0
		}
		c.commitWrite(c.createWrite(0))
	})
}

// Service here would fail the next test (journal/bugs/log-unavoidable-waits.md).
func TestReturnedNodeCompletesAQuorumWithoutMetaNodes(t *testing.T) {
	runScriptWithWaitForMetaNodes(t, func(c *scriptedCluster) { c.returnBesideAFailedWitness() })
}

// To the restarted nodes and the metadata, the excluded node has never returned. They must therefore serve, and lack no acknowledged write.
func TestReturnWithoutAWitnessLosesNoWrite(t *testing.T) {
	runScript(t, 1, func(c *scriptedCluster) {
		excluding, returned, third, frameCount := c.returnBesideAFailedWitness()
		c.tryWrite(2 * time.Second)
		returned.crash()
		excluding.crash()
		excluding.rollBackVolume(len(excluding.volume.frameEnds) - frameCount)
		c.AdvanceClock(time.Second)
		excluding.metadataCutUntil = 0
		excluding.start()
		third.start()
		c.commitWrite(c.createWrite(0))
	})
}

func TestFollowersThatExcludeEachOtherCommitOnlyWithTheLeader(t *testing.T) {
	runScript(t, 1, func(c *scriptedCluster) {
		leader, first, second := c.machines[0], c.machines[1], c.machines[2]
		c.commitWrite(c.createWrite(0))
		c.cutUntil[first.endpoint][second.endpoint] = time.Hour
		c.advanceUntil("a follower excludes the other", func() bool { return slices.Contains(first.exclusions.ExcludedNodes, second.name) })
		c.AdvanceClock(time.Second)
		leader.node.wal.hangEndTime = c.Now + 300*time.Millisecond
		pending := c.createWrite(0)
		c.sendWrite(leader, pending)
		c.AdvanceClock(100 * time.Millisecond)
		harness.CheckCondition(c.readHead(leader).Heads[0] == 1, "a write is committed on only %s and %s", first.name, second.name)
		c.commitWrite(pending)
	})
}

func TestNodeRestartsBesideAPeerThatFailedWithoutMetaNodes(t *testing.T) {
	runScript(t, 1, func(c *scriptedCluster) {
		restarted := c.machines[0]
		restarted.metadataCutUntil = time.Hour
		c.machines[2].crash()
		c.commitWrite(c.createWrite(0))
		c.AdvanceClock(5 * time.Second)
		restarted.restart(time.Second)
		c.AdvanceClock(time.Second / 2)
		restarted.metadataCutUntil = 0
		c.AdvanceClock(5 * time.Second)
		harness.CheckCondition(c.drawLeader(0) != nil, "two intact replicas wait for a peer that failed before their last write")
	})
}

// excludeWithoutMetaNodes leaves peer paused, and excluded by m in a record that only third has.
func (c *scriptedCluster) excludeWithoutMetaNodes(m, peer, third *machine) {
	m.metadataCutUntil, peer.metadataCutUntil = time.Hour, time.Hour
	peer.node.pause(6 * time.Second)
	c.advanceUntil("the third node holds an unrevoked exclusion", func() bool {
		stored, revoked := third.node.counters.ListExclusions()
		key := m.name + "/" + peer.name
		return stored[key] > revoked[key]
	})
}

func TestExclusionWithoutMetaNodesEndsWithEachRevocation(t *testing.T) {
	runScript(t, 1, func(c *scriptedCluster) {
		damaged, witness, third := c.machines[0], c.machines[1], c.machines[2]
		for range 2 {
			c.excludeWithoutMetaNodes(damaged, witness, third)
			c.advanceUntil("the witness is readmitted", damaged.node.host.Peers.Get(witness.name).IsAvailable)
		}
		c.checkWaitForWitness(damaged, witness, third, 2)
	})
}

func TestExclusionWithoutMetaNodesEndsWithALaterRecord(t *testing.T) {
	runScript(t, 1, func(c *scriptedCluster) {
		damaged, witness, third := c.machines[0], c.machines[1], c.machines[2]
		c.excludeWithoutMetaNodes(damaged, witness, third)
		damaged.metadataCutUntil = 0
		c.checkWaitForWitness(damaged, witness, third, 2)
	})
}

func TestShortPauseWithoutMetaNodesCausesNoExclusion(t *testing.T) {
	runScript(t, 1, func(c *scriptedCluster) {
		for _, m := range c.machines {
			m.metadataCutUntil = time.Hour
		}
		c.machines[1].node.pause(2500 * time.Millisecond)
		c.AdvanceClock(2 * time.Second)
		c.machines[2].crash()
		c.commitWrite(c.createWrite(0))
	})
}

func TestLeaderAssignsNoPositionThroughTheCheckpoint(t *testing.T) {
	runScript(t, 1, func(c *scriptedCluster) {
		leader, refused := c.machines[0], c.createWrite(0)
		leader.node.host.Catalog.ObserveManifest(shard.ID{Collection: collectionID}, manifest.Manifest{Checkpoint: 1})
		c.sendWrite(leader, refused)
		c.AdvanceClock(2 * time.Second)
		harness.CheckCondition(c.readHead(leader).Heads[0] == 0, "position 1 was assigned despite checkpoint 1")
	})
}

func TestNodeRestartsBesideAPeerWhoseDiskHangsBeforeASnapshot(t *testing.T) {
	runScript(t, 1, func(c *scriptedCluster) {
		restarted, hung := c.machines[0], c.machines[2]
		c.parameters.host.RetentionTime = 0
		for _, m := range c.machines {
			m.restart(0)
		}
		c.commitWrite(c.createWrite(0))
		c.startOwner(c.shards[0])
		c.AdvanceClock(5 * time.Second)
		missingIndex := hung.describeReplica(0).AppliedIndex + 1
		hung.crash()
		for range 20 {
			c.commitWrite(c.createWrite(0))
		}
		c.advanceUntil("the leader has truncated the missed entries", func() bool {
			firstIndex, err := restarted.getGroup(0).GetStorage().FirstIndex()
			return err == nil && firstIndex > missingIndex
		})
		hung.start()
		hung.node.wal.hangEndTime = time.Hour
		c.advanceUntil("a snapshot is applied but not stored", func() bool {
			if hung.getGroup(0) == nil {
				return false
			}
			storedIndex, err := hung.getGroup(0).GetStorage().LastIndex()
			return err == nil && storedIndex < hung.describeReplica(0).AppliedIndex
		})
		c.AdvanceClock(time.Second)
		restarted.restart(0)
		c.commitWrite(c.createWrite(0))
	})
}

// Each sync of the only follower outlasts the new leader's check of its quorum.
func TestNewLeaderKeepsAFollowerWithASlowDisk(t *testing.T) {
	runScript(t, 1, func(c *scriptedCluster) {
		c.commitWrite(c.createWrite(0))
		c.machines[1].node.wal.minSyncDuration = 2200 * time.Millisecond
		c.machines[0].crash()
		harness.CheckCondition(c.tryWrite(30*time.Second), "two replicas commit nothing, because one has a slow disk")
	})
}
