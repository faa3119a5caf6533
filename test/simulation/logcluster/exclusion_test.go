//go:build !race

package logcluster

import (
	"slices"
	"testing"
	"time"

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

func TestGroupWaitsForAnAbsentWitnessDuringAnUpgrade(t *testing.T) {
	runScript(t, 1, func(c *scriptedCluster) {
		c.metadata.catalogState.FeatureVersion = feature.Version3
		c.checkWaitForWitness(c.machines[0], c.machines[1], c.machines[2], 1)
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
