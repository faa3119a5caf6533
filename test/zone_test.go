package test

import (
	"testing"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestConsumersReadFromTheirOwnZoneWhileItsReplicaIsInSync(t *testing.T) {
	t.Parallel()
	// log-0, query-0 and flush-0 share a zone.
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, Zones: []string{"a", "b", "c"}})
	collection := cluster.CreateCollection(client.Collection{})
	background := collection.StartLoad(sparseLoad)
	waitForSources := func(isRemote bool) {
		for _, consumer := range []string{"query-0", "flush-0"} {
			harness.WaitUntil(t, consumer+" has the expected sources", func() bool {
				return cluster.SumMetric(consumer, "veclog_cross_zone_subscriptions") > 0 == isRemote
			})
		}
		background.WaitForProgress()
	}
	background.WaitForProgress()
	waitForSources(false)
	for _, fault := range []struct{ inject, heal func() }{
		{func() { cluster.KillNodes("log-0") }, func() { cluster.StartNodes("log-0") }},
		// The consumers still reach the follower, which receives no more entries.
		{func() { cluster.PartitionNodes("log-0", "log-1"); cluster.PartitionNodes("log-0", "log-2") }, func() { cluster.ClearFaults() }},
	} {
		fault.inject()
		waitForSources(true)
		collection.Flush()
		fault.heal()
		waitForSources(false)
	}
	background.StopAndVerify()
}
