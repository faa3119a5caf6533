//go:build !race

package logcluster

import (
	"context"
	"testing"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/admin/quorumrecovery"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

// flushShard returns once shard 0 has the checkpoint position. Its flush node discards the later records.
func (c *scriptedCluster) flushShard(position uint64) {
	o := c.startOwner(c.shards[0])
	var readPosition uint64
	o.getPosition = func() (uint64, bool) {
		_, isReady := o.machine.GetReadPosition()
		return readPosition, isReady
	}
	o.consume = func(firstPosition uint64, r record.Record) {
		if readPosition += uint64(r.RowCount()); readPosition <= position {
			o.appendRecord(firstPosition, r)
		}
	}
	o.requestSeal(position)
	c.advanceUntil("the shard is flushed", func() bool { return c.shards[0].manifest.Checkpoint == position })
}

// recoverCollection runs a whole recovery, and returns the final plan of shard 0.
func (c *scriptedCluster) recoverCollection() (shardPlan quorumrecovery.ShardPlan) {
	c.StartTask(func() {
		plan, err := quorumrecovery.BuildPlan(context.Background(), c.operator, c.schema, []string{"log-0", "log-1", "log-2"})
		harness.CheckNoError(err)
		harness.CheckCondition(plan.IsNeeded(), "the group has a quorum")
		plan, err = quorumrecovery.Execute(context.Background(), c.operator, plan, collectionID+1)
		harness.CheckNoError(err)
		shardPlan = plan.Shards[0]
	})
	c.advanceUntil("the recovery ends", func() bool { return c.operator.hasReplaced })
	return shardPlan
}

// restartDeposedLeaderBesideOldDisk flushes position 1 without machine 0, whose log has other writes at positions 1 and 2.
// Machine 1 then returns with an undetected old disk, and machine 2 stays down.
func (c *scriptedCluster) restartDeposedLeaderBesideOldDisk() {
	deposed, old, lost := c.machines[0], c.machines[1], c.machines[2]
	c.AdvanceClock(time.Second)
	frameCount := len(old.volume.frameEnds)
	for _, m := range c.machines {
		m.metadataCutUntil = time.Hour
	}
	c.cutUntil[deposed.endpoint][old.endpoint], c.cutUntil[deposed.endpoint][lost.endpoint] = time.Hour, time.Hour
	c.cutUntil[old.endpoint][deposed.endpoint], c.cutUntil[lost.endpoint][deposed.endpoint] = time.Hour, time.Hour
	c.sendWrite(deposed, c.createWrite(0))
	c.sendWrite(deposed, c.createWrite(0))
	c.flushShard(c.commitWrite(c.createWrite(0)))

	for _, m := range c.machines {
		m.crash()
	}
	clear(c.cutUntil[:])
	old.lostFrameCount = len(old.volume.frameEnds) - frameCount
	old.restart(0)
	deposed.restart(0)
	c.AdvanceClock(time.Second)
	harness.CheckCondition(old.volume.hasLostFrames, "the old disk was detected")
	replicas, err := deposed.node.describeReplicas()
	harness.CheckNoError(err)
	harness.CheckCondition(replicas[0].LastPositions[0] >= 2, "the deposed leader's log ends at position %d, expected at least 2", replicas[0].LastPositions[0])
}

func TestRecoveryDiscardsTheTailOfADeposedLeaderBesideAnOldDisk(t *testing.T) {
	runScript(t, 1, func(c *scriptedCluster) {
		c.restartDeposedLeaderBesideOldDisk()
		plan := c.recoverCollection()
		harness.CheckCondition(plan.LastPosition == 1, "the recovery keeps position %d, expected 1", plan.LastPosition)
	})
}

// An empty node under the lost name ends the wait of the other two. Their leader would commit its tail after the flushed position.
func TestDeposedLeaderIsNotElectedBesideAnOldAndAnEmptyDisk(t *testing.T) {
	runScript(t, 1, func(c *scriptedCluster) {
		c.restartDeposedLeaderBesideOldDisk()
		c.machines[2].volume = c.createVolume()
		c.machines[2].restart(0)
		c.AdvanceClock(5 * time.Second)
		harness.CheckCondition(c.drawLeader(0) == nil, "the group has a leader that lacks the flushed entry")
		// The flushed write is all that is left of the acknowledged ones.
		plan := c.recoverCollection()
		harness.CheckCondition(plan.LastPosition == 1, "the recovery keeps position %d, expected 1", plan.LastPosition)
	})
}

// The survivor stores both writes before it learns of the first commit, so its applied position is before the checkpoint after its restart.
func TestRecoveryKeepsTheTailOfALoneSurvivorThatHoldsTheCheckpointEntry(t *testing.T) {
	runScript(t, 1, func(c *scriptedCluster) {
		survivor, others := c.machines[0], c.machines[1:]
		c.AdvanceClock(time.Second)
		first, second := c.createWrite(0), c.createWrite(0)
		for _, m := range others {
			m.node.pause(100 * time.Millisecond)
		}
		c.sendWrite(survivor, first)
		c.AdvanceClock(30 * time.Millisecond)
		c.sendWrite(survivor, second)
		c.advanceUntil("both writes are acknowledged", func() bool { return first.isAcknowledged && second.isAcknowledged })
		c.flushShard(1)

		for _, m := range c.machines {
			m.crash()
		}
		survivor.restart(0)
		c.AdvanceClock(time.Second)
		harness.CheckCondition(survivor.describeReplica(0).AppliedPositions[0] == 0, "the survivor has stored the commit of the first write")
		plan := c.recoverCollection()
		harness.CheckCondition(plan.LastPosition == 2, "the recovery keeps position %d, expected 2", plan.LastPosition)
	})
}
