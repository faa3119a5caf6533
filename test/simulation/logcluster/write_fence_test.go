//go:build !race

package logcluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

func TestSimulationWithFences(t *testing.T) {
	var total Result
	require.NoError(t, harness.RunSeeds(*firstSeed, *scheduleCount/2, RunWithFences, total.Add))
	require.Positive(t, total.FencedCount)
	require.Positive(t, total.AcknowledgedCount)
	t.Logf("%d faults, %d acknowledged writes, %d fenced attempts", total.FaultCount, total.AcknowledgedCount, total.FencedCount)
}

// A restart resumes the log time of the last entry. If that were the fence of the switch back, the write's age would exceed the replacement's.
func TestNewWriteOutlastsALogRestartAfterASwitchBack(t *testing.T) {
	runScript(t, 1, func(c *scriptedCluster) {
		c.fences = newFenceModel()
		noProducer, mirror := record.ProducerID{}, record.NewMirrorProducerID()
		for _, writer := range []record.ProducerID{noProducer, mirror, record.AllProducers} {
			c.gateway.startFence(writer)
			c.advanceUntil("the fence is acknowledged", func() bool { return len(c.gateway.pending) == 0 })
		}
		c.AdvanceClock(40 * time.Second)
		const downtime = 12 * time.Second
		for _, m := range c.machines {
			m.restart(downtime)
		}
		w := c.createWrite(0)
		c.AdvanceClock(downtime)
		c.commitWrite(w)
	})
}
