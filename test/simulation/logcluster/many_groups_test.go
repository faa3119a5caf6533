//go:build !race

package logcluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

// With this many groups, the workers give only slow ticks to those without pending work.
func TestThrottledGroupsFailOverAndReturnToTheirPreferredLeaders(t *testing.T) {
	t.Parallel()
	const groupCount = 1600
	require.NoError(t, harness.RunSeeds(*firstSeed, 2, func(seed uint64, trace func(string)) (_ struct{}, err error) {
		c := &scriptedCluster{cluster: &cluster{World: harness.NewWorld(seed, trace), objects: objectstore.NewMemory()}}
		defer c.RecoverViolation(seed, &err)
		c.startMachines(groupCount)
		c.AdvanceClock(15 * time.Second)
		c.machines[0].restart(5 * time.Second)
		c.AdvanceClock(time.Second)
		for index := range uint32(groupCount) {
			harness.CheckCondition(c.drawLeader(index) != nil, "group %d has no leader 1 s after the crash", index)
		}
		for index := range uint32(3) {
			c.commitWrite(c.createWrite(index))
		}
		for index := range uint32(groupCount) {
			c.advanceUntil("the preferred machine leads", func() bool { return c.drawLeader(index) == c.machines[index%3] })
		}
		c.finishSteps()
		return struct{}{}, nil
	}, func(struct{}) {}))
}
