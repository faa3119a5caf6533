//go:build !race

package logcluster

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/lognode/diskcheck"
	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

// The first zone is cut off, and returns after the second is lost. The meta nodes regain their quorum 15 s after that loss.
func TestNodeReturnsFromAPartitionBesideALostZone(t *testing.T) {
	for name, damagedIndex := range map[string]int{"returned node is rolled back": 0, "remaining node is rolled back": 2} {
		t.Run(name, func(t *testing.T) {
			runScript(t, 1, func(c *scriptedCluster) {
				returned, lost, remaining := c.machines[0], c.machines[1], c.machines[2]
				returned.metadataCutUntil = time.Hour
				for _, m := range []*machine{lost, remaining} {
					c.cutUntil[m.endpoint][returned.endpoint], c.cutUntil[returned.endpoint][m.endpoint] = time.Hour, time.Hour
				}
				c.advanceUntil("both peers exclude the node", func() bool {
					return slices.Contains(lost.exclusions.ExcludedNodes, returned.name) && slices.Contains(remaining.exclusions.ExcludedNodes, returned.name)
				})
				lost.crash()
				damaged, witness := c.machines[damagedIndex], c.machines[2-damagedIndex]
				frameCount := len(damaged.volume.frameEnds)
				returned.metadataCutUntil, remaining.metadataCutUntil = c.Now+15*time.Second, c.Now+15*time.Second
				clear(c.cutUntil[:])
				c.commitWrite(c.createWrite(0))

				witness.crash()
				damaged.crash()
				damaged.rollBackVolume(len(damaged.volume.frameEnds) - frameCount)
				lost.start()
				damaged.start()
				c.AdvanceClock(5 * time.Second)
				harness.CheckCondition(c.drawLeader(0) == nil, "the group has a leader without %s", witness.name)
			})
		})
	}
}

// stopCleanly returns the number of frames of the stopped disk.
func (c *scriptedCluster) stopCleanly(m *machine) (frameCount int) {
	n := m.node
	harness.CheckNoError(n.store.Sync())
	m.crash()
	harness.CheckNoError(n.start.Excluder.RecordCleanStop(diskcheck.GetOwnCounter(n.store), startEnvironment{n}.PutExclusions))
	return len(m.volume.frameEnds)
}

func TestCleanStopServesOnlyTheNextStart(t *testing.T) {
	runScript(t, 1, func(c *scriptedCluster) {
		damaged, witness, lagging := c.machines[0], c.machines[1], c.machines[2]
		c.commitWrite(c.createWrite(0))
		frameCount := c.stopCleanly(damaged)
		c.stopCleanly(witness)
		c.stopCleanly(lagging)
		damaged.start()
		witness.start()
		// The metadata learns no later sync counter.
		damaged.metadataCutUntil, witness.metadataCutUntil = time.Hour, time.Hour
		c.commitWrite(c.createWrite(0))

		witness.crash()
		damaged.crash()
		damaged.rollBackVolume(len(damaged.volume.frameEnds) - frameCount)
		damaged.start()
		lagging.start()
		c.AdvanceClock(5 * time.Second)
		harness.CheckCondition(c.drawLeader(0) == nil, "the group has a leader without %s", witness.name)
	})
}

// losePower crashes all machines after a write, and starts all but the first.
func (c *scriptedCluster) losePower() {
	c.commitWrite(c.createWrite(0))
	for _, m := range c.machines {
		m.crash()
	}
	c.machines[1].start()
	c.machines[2].start()
}

func TestDeclarationEndsTheWaitOfOneStart(t *testing.T) {
	runScript(t, 1, func(c *scriptedCluster) {
		lost := c.machines[0]
		c.losePower()
		harness.CheckCondition(!c.tryWrite(3*time.Second), "the group commits without %s", lost.name)
		for _, m := range c.machines[1:] {
			m.node.start.DeclareLost([]string{lost.name})
		}
		c.commitWrite(c.createWrite(0))

		lost.start()
		c.checkWaitForWitness(lost, c.machines[1], c.machines[2], 1)
	})
}

// The second machine has learned that the first has the longest log, which it cannot receive.
func TestDeclarationEndsTheWaitForALongerLog(t *testing.T) {
	runScript(t, 1, func(c *scriptedCluster) {
		lost, restarted, third := c.machines[0], c.machines[1], c.machines[2]
		c.commitWrite(c.createWrite(0))
		c.AdvanceClock(time.Second)
		restarted.crash()
		third.crash()
		c.sendWrite(lost, c.createWrite(0))
		c.AdvanceClock(100 * time.Millisecond)
		lost.crash()
		lost.start()
		restarted.start()
		c.advanceUntil("the longer log is required", func() bool {
			return restarted.getGroup(0) != nil && restarted.getGroup(0).GetRequirement().GetLogNode() == lost.name
		})
		lost.crash()
		third.start()
		for _, m := range c.machines[1:] {
			m.node.start.DeclareLost([]string{lost.name})
		}
		c.commitWrite(c.createWrite(0))
	})
}

func TestTrustedDisksServeAfterAPowerLoss(t *testing.T) {
	runScript(t, 1, func(c *scriptedCluster) {
		c.parameters.trustsDisks = true
		c.losePower()
		c.commitWrite(c.createWrite(0))
	})
}

func TestSimulationWithTrustedDisks(t *testing.T) {
	simulate := func(seed uint64, trace func(string)) (Result, error) {
		return runSchedule(seed, trace, func(c *cluster) { c.parameters.trustsDisks = true })
	}
	require.NoError(t, harness.RunSeeds(*firstSeed, *scheduleCount/4, simulate, func(Result) {}))
}
