package test

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestQueryNodeIsNotReadyUntilAFailedLoadSucceeds(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1})
	collection := cluster.CreateCollection(client.Collection{})
	collection.InsertKeys(0, 100)
	collection.Flush()
	cluster.KillNodes("query-0", "flush")
	cluster.DeleteNodeData("query-0")
	storeDirectory := filepath.Join(cluster.DataDirectory, "objects")
	require.NoError(t, os.Rename(storeDirectory, storeDirectory+"-unmounted"))
	cluster.StartNodes("query-0")
	waitForReadiness(t, cluster, "query-0", http.StatusServiceUnavailable)

	require.NoError(t, os.Rename(storeDirectory+"-unmounted", storeDirectory))
	waitForReadiness(t, cluster, "query-0", http.StatusOK)
	cluster.KillNodes("query-1")
	collection.VerifyHistory()
}

func TestFlushNodeThatWritesOnlySmallObjectsLosesItsShardsUntilItRecovers(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, ExtraFlags: map[string][]string{"meta": {"--replacement-delay=2s"}}})
	collection := cluster.CreateCollection(client.Collection{})
	cluster.AddFaults("flush-0", faults.Rule{Point: objectstore.FaultPut, Subject: "seal-", Action: faults.Fail},
		faults.Rule{Point: objectstore.FaultPut, Subject: "upload-probe-", Action: faults.Fail})
	collection.InsertKeys(0, 1000)
	collection.Flush()
	cluster.WaitForMetricIncrease("flush-0", "veclog_flush_failures_total", 2)
	waitForFlushOwnership(t, collection, "flush-0", false)

	cluster.ClearFaults("flush-0")
	waitForFlushOwnership(t, collection, "flush-0", true)
	require.NoFileExists(t, filepath.Join(cluster.DataDirectory, "objects", "upload-probe-flush-0"))
	collection.VerifyHistory()
}
