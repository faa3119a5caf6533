package test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestCollectionIsCreatedWhileTheCoordinatorReachesNoLogQuorum(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{})
	_, catalog := cluster.OpenMetadata()
	harness.WaitUntil(t, "there is a coordinator", func() bool { return catalog.GetState().Coordinator != "" })
	coordinator := catalog.GetState().Coordinator
	// A partition would also cut their leases, until they have chosen another meta node.
	for _, name := range []string{"log-0", "log-1"} {
		cluster.AddFaults(coordinator, faults.Rule{Point: faults.NetworkSend, Subject: cluster.SelectNodes(name)[0].Address, Action: faults.Hang})
	}
	createSmallCollection(t, cluster.Client, "photos", 1)
	require.NotEqual(t, coordinator, catalog.GetState().Coordinator)
	harness.WaitUntil(t, "the status names the links", func() bool {
		status, err := cluster.Client.GetStatus(t.Context())
		return err == nil && strings.Contains(strings.Join(status.Problems, "\n"), coordinator+" has no working link with log-0, log-1")
	})
}
