package test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestRestoreCompletesWhileOneFlushNodeCannotList(t *testing.T) {
	t.Parallel()
	for _, action := range []faults.Action{faults.Fail, faults.Hang} {
		t.Run(fmt.Sprint(action), func(t *testing.T) {
			t.Parallel()
			cluster, backupURL := startSmallCluster(t), "file://"+t.TempDir()
			model := createFlushedCollections(t, cluster, "a")["a"]
			runBackup(t, cluster, backupURL)
			cluster.AddFaults("flush-0", faults.Rule{Point: objectstore.FaultList, Action: action})
			// The gateway selects a random flush node for each restore.
			for range 6 {
				requireRestoredRows(t, cluster, backupURL, "a", model)
			}
		})
	}
}

func TestFlushNodeThatCannotSealLosesItsShards(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*harness.Cluster){
		"NoLogLink": func(cluster *harness.Cluster) { cluster.PartitionNodes("flush-0", "log") },
		"OnlySegmentUploadsHang": func(cluster *harness.Cluster) {
			cluster.AddFaults("flush-0", faults.Rule{Point: objectstore.FaultPut, Subject: ".arrow", Action: faults.Hang})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startSmallCluster(t)
			model := createFlushedCollections(t, cluster, "a")["a"]
			injectFault(cluster)
			sendRandomWrites(t, cluster, "a", rand.New(rand.NewPCG(1, 2)), model)
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			_, err := cluster.Client.Flush(ctx, "a")
			knownbug.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
		})
	}
}
