package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestRebuildOfTheMetadataOutlastsACorruptManifestCopy(t *testing.T) {
	t.Parallel()
	config := devcluster.Config{MetaNodeCount: 1, QueryNodeCount: 1, FlushNodeCount: 1, ExtraFlags: map[string][]string{"flush": {"--gc-grace-period", "100ms"}}}
	cluster := metaCluster{harness.StartCluster(t, config), t}
	scratch := cluster.CreateCollection(client.Collection{Name: "scratch", ShardCount: 1, SealInterval: manualSealInterval})
	scratch.InsertKeys(0, 10)
	scratch.Flush()
	listManifestCopies := func() []string {
		paths, err := filepath.Glob(filepath.Join(cluster.DataDirectory, "objects/collections/*/*/manifest-*"))
		require.NoError(t, err)
		return paths
	}
	harness.WaitUntil(t, "the store has a copy of the manifest", func() bool { return len(listManifestCopies()) > 0 })
	cluster.KillNodes("meta", "flush")
	cluster.DeleteNodeData("meta")
	cluster.launchNodes("meta-0")
	path := slices.Max(listManifestCopies())
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[len(content)/2] ^= 1
	require.NoError(t, os.Remove(path))
	require.NoError(t, os.WriteFile(path, content, 0o600))

	isTooEarly := regexp.MustCompile("no meta node answers|have not reported that they lack a meta quorum").MatchString
	harness.WaitUntil(t, "the nodes answer the command", func() bool {
		_, err = cluster.runDeclareLost("--accept-data-loss", "--object-store", cluster.GetObjectStoreURL())
		return err == nil || !isTooEarly(err.Error())
	})
	if err != nil {
		require.ErrorContains(t, err, "manifest")
	}
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}

func TestStatusNamesRecoverAfterTheLossOfTwoLogNodes(t *testing.T) {
	t.Parallel()
	cluster := metaCluster{harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, QueryNodeCount: 1, FlushNodeCount: 1}), t}
	cluster.createUnflushedCollection("test")
	cluster.KillNodes("log")
	cluster.launchNodes("log-0")
	readStatus := func() string {
		// The command also prints the problems if it exits with an error.
		output, _ := cluster.RunCommand("status", "--meta-endpoints", strings.Join(cluster.GetMetaEndpoints(), ","))
		return output
	}
	harness.WaitUntil(t, "the status names a remedy", func() bool {
		return regexp.MustCompile("veclog (declare-lost log-1 log-2|recover)").MatchString(readStatus())
	})
	cluster.declareLost("log-1", "log-2")
	status := readStatus()
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Contains(t, status, "veclog recover") })
}

func TestRebuildOfTheMetadataOutlastsALogNodeOfASecondBootstrap(t *testing.T) {
	t.Parallel()
	cluster := metaCluster{harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, QueryNodeCount: 1, FlushNodeCount: 1}), t}
	cluster.createUnflushedCollection("test")
	cluster.KillNodes()
	cluster.DeleteNodeData("meta", "log-2")
	cluster.launchNodes("meta-0")
	output, err := harness.RunCommand(t, "bootstrap", "--meta-endpoints", cluster.GetMetaEndpoints()[0])
	require.NoError(t, err, output)
	cluster.launchNodes("log-2")
	harness.WaitUntil(t, "log-2 has stored the metadata of the second cluster", func() bool {
		_, err := os.Stat(filepath.Join(cluster.SelectNodes("log-2")[0].DataDirectory, "metadata-copy"))
		return err == nil
	})
	cluster.KillNodes("meta")
	cluster.DeleteNodeData("meta")
	cluster.launchNodes("meta-0", "log-0", "log-1")

	isTooEarly := regexp.MustCompile("no meta node answers|have not reported that they lack a meta quorum|no log node has the metadata").MatchString
	harness.WaitUntil(t, "the nodes answer the command", func() bool {
		_, err = cluster.runDeclareLost("--accept-data-loss", "--object-store", cluster.GetObjectStoreURL(), "--timeout", "10s")
		return err == nil || !isTooEarly(err.Error())
	})
	// A refusal that names another step than a repeat is a valid result.
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.NotContains(t, fmt.Sprint(err), "run this command again") })
}

func TestDeclarationReachesLogNodesAtNewAddresses(t *testing.T) {
	t.Parallel()
	cluster := startZoneCluster(t, devcluster.Config{QueryNodeCount: 1, FlushNodeCount: 1}, nil)
	restartingFaults["power loss"](cluster)
	cluster.launchNodes("meta-0", "meta-2")
	for _, node := range cluster.SelectNodes("log-0", "log-2") {
		process := exec.CommandContext(t.Context(), node.Command[0], slices.Concat(node.Command[1:], []string{"--listen-address", "127.0.0.1:0"})...)
		require.NoError(t, process.Start())
		t.Cleanup(func() { _ = process.Wait() }) // Reports the kill.
	}

	var output string
	var err error
	harness.WaitUntil(t, "a meta node answers", func() bool {
		output, err = cluster.runDeclareLost("--zone", "b", "--accept-data-loss", "--timeout", "15s")
		return err == nil || !strings.Contains(err.Error(), "no meta node answers")
	})
	// With a timeout above 30 s, the command exits with 0 instead, while the log nodes still wait.
	knownbug.ExpectFailure(t, func(t require.TestingT) {
		require.NoError(t, err)
		require.Contains(t, output, "The other log nodes vote again")
	})
}
