//go:build !race

package logcluster

import (
	"slices"
	"testing"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/lognode/admission"
	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

// These tests depend on which replica leads. On a real clock, a false suspicion could change that at any time.

func TestIsolatedLeaderConfirmsNothingAndForgetsItsProposals(t *testing.T) {
	runScript(t, 1, func(c *scriptedCluster) {
		isolated, others := c.machines[0], c.machines[1:]
		for _, other := range others {
			c.cutUntil[isolated.endpoint][other.endpoint] = time.Hour
		}
		lost := c.createWrite(0)
		c.sendWrite(isolated, lost)
		harness.CheckCondition(len(c.readHead(isolated).FailedShards) == 1, "the isolated leader has confirmed a head")
		harness.CheckCondition(c.commitWrite(c.createWrite(0)) == 1 && !lost.isAcknowledged, "the isolated leader has committed a write")
		harness.CheckCondition(c.readCounter(isolated, "veclog_log_proposed_entries_total", "") > 0, "the isolated leader has proposed nothing")

		// With one more node down and the other's log shorter, only the former leader can win an election.
		clear(c.cutUntil[:])
		others[0].crash()
		c.commitWrite(c.createWrite(0))
		// Otherwise the first node would wait for the second after its restart.
		c.advanceUntil("the crashed node is excluded", func() bool { return slices.Contains(others[1].exclusions.ExcludedNodes, others[0].name) })
		others[1].crash()
		others[0].scheduleStart(0)
		position := c.commitWrite(lost)
		harness.CheckCondition(position == 3, "the retry has position %d, expected 3", position)
		reader := c.startReader(c.shards[0])
		c.advanceUntil("a reader has verified all rows", func() bool { return reader.replica.Applied() == 3 })
	})
}

func TestHeadCoversEntriesThatOnlyFollowersHaveApplied(t *testing.T) {
	runScript(t, 1, func(c *scriptedCluster) {
		leader := c.machines[0]
		c.advanceUntil("the leader's disk is idle", func() bool { return leader.node.wal.syncing == nil })
		// No event completes this sync.
		leader.node.wal.syncing, leader.node.wal.syncStart = &batch{}, c.Now
		c.sendWrite(leader, c.createWrite(0))
		for _, follower := range c.machines[1:] {
			c.advanceUntil("the followers apply the write", func() bool { return follower.describeReplica(0).AppliedPositions[0] == 1 })
		}
		heads := c.readHead(leader).Heads
		harness.CheckCondition(slices.Equal(heads, []uint64{1}), "the heads are %v, expected [1]", heads)
		harness.CheckCondition(leader.describeReplica(0).AppliedPositions[0] == 0, "the leader has applied an entry that it has not stored")
	})
}

func TestIdleGroupsSendFewMessagesAndStillFailOver(t *testing.T) {
	const groupCount = 30
	runScript(t, groupCount, func(c *scriptedCluster) {
		c.commitWrite(c.createWrite(0))
		// An active group sends a heartbeat on every slow tick.
		messageCount, changeTime := 0.0, c.Now
		c.advanceUntil("the groups skip heartbeats", func() bool {
			c.AdvanceClock(group.TickInterval)
			if count := c.readCounter(c.machines[0], "veclog_log_sent_messages_total", ""); count != messageCount {
				messageCount, changeTime = count, c.Now
			}
			return c.Now-changeTime > 2*group.MaintenanceInterval
		})
		c.machines[0].crash()
		c.AdvanceClock(time.Second)
		for index := range uint32(groupCount) {
			harness.CheckCondition(c.drawLeader(index) != nil, "group %d has no leader 1 s after the crash", index)
		}
		for index := range uint32(groupCount) {
			c.commitWrite(c.createWrite(index))
		}
	})
}

func TestSmallDiskLosesLeadershipAndStopsOnlyAStalledShard(t *testing.T) {
	runScript(t, 1, func(c *scriptedCluster) {
		small := c.machines[0]
		small.volume.freeBytes = c.parameters.limits.DiskReserveBytes - 1
		c.advanceUntil("another machine leads", func() bool { return slices.Contains(c.machines[1:], c.drawLeader(0)) })
		// The third machine leads first if it becomes eligible a probe earlier than the second, which the placement prefers.
		successor, acknowledgedCount := c.machines[1], 0
		c.advanceUntil("the preferred successor leads", func() bool {
			leader := c.drawLeader(0)
			harness.CheckCondition(leader != small, "%s leads again", small.name)
			return leader == successor
		})
		c.advanceUntil("the overdue checkpoint causes a refusal", func() bool {
			w := c.createWrite(0)
			c.sendWrite(successor, w)
			c.AdvanceClock(group.TickInterval)
			harness.CheckCondition(c.drawLeader(0) == successor, "%s has lost the leadership", successor.name)
			if w.isAcknowledged {
				acknowledgedCount++
			}
			return !w.isAcknowledged
		})
		refusedCount := c.readCounter(successor, "veclog_log_refused_rows_total", admission.ReplicaDiskSpace.String())
		harness.CheckCondition(acknowledgedCount > 0 && refusedCount == 1, "%d writes were acknowledged and %v refused for a replica's disk", acknowledgedCount, refusedCount)

		c.startOwner(c.shards[0])
		c.commitWrite(c.createWrite(0))
	})
}

func TestStoppingLeaderTransfersOnceAFollowerIsCurrent(t *testing.T) {
	runScript(t, 1, func(c *scriptedCluster) {
		leader, followers := c.machines[0], c.machines[1:]
		c.commitWrite(c.createWrite(0))
		// The pause is too short for a suspicion.
		pauseDuration := harness.DrawChoice(c.Random, 0, 2*group.TickInterval)
		for _, follower := range followers {
			follower.node.pause(pauseDuration)
		}
		c.sendWrite(leader, c.createWrite(0))
		c.AdvanceClock(pauseDuration * 3 / 4)

		leader.node.host.BeginShutdown()
		g, startTime, mustWait := leader.getGroup(0), c.Now, true
		c.advanceUntil("the shutdown ends", func() bool {
			g.GetWorker().Post(func() { mustWait = mustWait && g.ContinueShutdown() })
			c.AdvanceClock(group.TickInterval / 10)
			return !mustWait
		})
		harness.CheckCondition(len(group.ListLeaderships(&leader.node.host.Catalog)) == 0, "the shutdown has ended while the node leads")
		c.advanceUntil("a follower leads", func() bool { return slices.Contains(followers, c.drawLeader(0)) })
		harness.CheckCondition(c.Now-startTime < time.Second, "the transfer took %s, expected less than 1s", c.Now-startTime)
	})
}

func TestFullRetryTableExpiresDespiteRestarts(t *testing.T) {
	runScript(t, 1, func(c *scriptedCluster) {
		c.parameters.limits.RetryEntryCount = 8
		restartMachines := func() {
			for _, m := range c.machines {
				m.restart(0)
			}
			c.AdvanceClock(time.Second)
			c.advanceUntil("the first machine leads", func() bool { return c.drawLeader(0) == c.machines[0] })
		}
		tryWrite := func() bool {
			w := c.createWrite(0)
			c.sendWrite(c.machines[0], w)
			c.AdvanceClock(2 * time.Second)
			return w.isAcknowledged
		}
		restartMachines()
		c.advanceUntil("the retry table is full", func() bool { return !tryWrite() })
		for range 3 {
			c.AdvanceClock(limits.RetryWindow / 2)
			restartMachines()
		}
		c.advanceUntil("the retry table admits a write", tryWrite)
	})
}

func TestFollowersReplaceALeaderWithAHungDiskBesideABrokenLink(t *testing.T) {
	runScript(t, 1, func(c *scriptedCluster) {
		leader, separated := c.machines[0], c.machines[2]
		c.cutUntil[leader.endpoint][separated.endpoint], c.cutUntil[separated.endpoint][leader.endpoint] = time.Hour, time.Hour
		c.AdvanceClock(3 * time.Second)
		c.commitWrite(c.createWrite(0))
		leader.node.wal.hangEndTime = time.Hour
		c.commitWrite(c.createWrite(0))
	})
}
