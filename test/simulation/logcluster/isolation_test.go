//go:build !race

package logcluster

import (
	"testing"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

const partitionDuration = 10 * time.Second

// partitionIdleMachines waits until the groups are idle, and cuts all links between log nodes for partitionDuration.
// Those of the first machine return a second after the others.
func (c *scriptedCluster) partitionIdleMachines() {
	c.AdvanceClock(5 * time.Second)
	for clientIndex, client := range c.machines {
		for serverIndex, server := range c.machines {
			c.cutUntil[client.endpoint][server.endpoint] = c.Now + partitionDuration
			if clientIndex == 0 || serverIndex == 0 {
				c.cutUntil[client.endpoint][server.endpoint] += time.Second
			}
		}
	}
}

func (c *scriptedCluster) countElections() (count float64) {
	for _, m := range c.machines {
		count += c.readCounter(m, "veclog_log_elections_total", "")
	}
	return count
}

func TestPartitionOfAllNodesEndsWithoutAnElectionOfIdleGroups(t *testing.T) {
	const groupCount = 6
	runScript(t, groupCount, func(c *scriptedCluster) {
		c.partitionIdleMachines()
		electionCount := c.countElections()
		c.AdvanceClock(partitionDuration - time.Second)
		harness.CheckCondition(len(c.readHead(c.machines[0]).FailedShards) == 1, "the isolated leader has confirmed a head")
		for g := range c.machines[0].node.host.Catalog.ListGroups() {
			_, isReported := group.ReportHealth(g, 0)
			status := group.GetStatus(g)
			harness.CheckCondition(!isReported && status.LacksLeader && !status.IsCatchingUp, "group %s is reported: %t, with status %+v", g.GetID(), isReported, status)
		}

		c.AdvanceClock(partitionDuration)
		for index := range uint32(groupCount) {
			c.commitWrite(c.createWrite(index))
		}
		harness.CheckCondition(c.countElections() == electionCount, "%v elections followed the partition, expected none", c.countElections()-electionCount)
	})
}

func TestIdleGroupReplacesALeaderThatFailedDuringAPartition(t *testing.T) {
	runScript(t, 1, func(c *scriptedCluster) {
		c.partitionIdleMachines()
		c.AdvanceClock(partitionDuration / 2)
		c.machines[0].crash()
		c.commitWrite(c.createWrite(0))
	})
}
