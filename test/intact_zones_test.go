package test

import (
	"context"
	"testing"
	"time"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
)

// expectWaitForOperator marks as an expected failure that the running zones serve a write and a strong read within timeout.
func (c zoneCluster) expectWaitForOperator(timeout time.Duration) {
	c.t.Helper()
	expectNoRecovery(c.t, timeout, func(ctx context.Context) error {
		if _, err := c.Client.Insert(ctx, "test", []client.Row{{Key: "later-row", Vector: make([]float32, c.collection.Dimension)}}); err != nil {
			return err
		}
		_, err := c.Client.Count(ctx, "test", client.WithStrongConsistency())
		return err
	})
}

func TestZoneReturnsBesideALostZoneAfterAMetaNodeHasRestarted(t *testing.T) {
	t.Parallel()
	cluster := startZoneCluster(t, devcluster.Config{}, nil)
	cluster.PauseNodes("meta-0", "log-0")
	cluster.waitForRecordedAbsence("meta-2", "meta-0")
	waitForRecordedExclusion(t, cluster.Cluster, "log-0", "log-2")
	cluster.StopNodes("meta-2")
	cluster.StartNodes("meta-2")
	cluster.KillNodes("meta-1", "log-1")
	cluster.ResumeNodes("meta-0", "log-0")
	// Without the restart, meta-2 readmits meta-0 once its record of the absence has expired, which takes 15 s.
	cluster.expectWaitForOperator(25 * time.Second)
}

func TestZoneReturnsFromMaintenanceBesideALostZone(t *testing.T) {
	t.Parallel()
	cluster := startZoneCluster(t, devcluster.Config{}, nil)
	restartingFaults["maintenance"](cluster)
	cluster.launchRemainingNodes()
	cluster.expectWaitForOperator(recoveryTimeout)
}

func TestLogNodeReturnsBesideALostOneWithoutMetaNodes(t *testing.T) {
	t.Parallel()
	cluster := startZoneCluster(t, devcluster.Config{MetaNodeCount: 1}, nil)
	cluster.PauseNodes("log-0")
	waitForRecordedExclusion(t, cluster.Cluster, "log-0", "log-2")
	cluster.KillNodes("meta", "log-1")
	cluster.ResumeNodes("log-0")
	cluster.expectWaitForOperator(recoveryTimeout)
}
