package audit

import (
	"errors"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// An operator tries a rolling upgrade, restarts each refused node with its earlier release, and then upgrades the stopped cluster.
func TestRollingUpgradeFromBelowTheMinimumVersionIsRefused(t *testing.T) {
	if !harness.IsLongRun() {
		t.Skip("requires -long")
	}
	for _, release := range []string{"a00c133", "0daf24f", "d25c06e"} {
		t.Run(release, func(t *testing.T) {
			binary := harness.BuildRelease(t, release)
			cluster := startClusterOfBinary(t, binary)
			runCommand := func(arguments ...string) {
				output, err := exec.CommandContext(t.Context(), binary, append(arguments, "--address", cluster.GRPCAddress)...).CombinedOutput()
				require.NoError(t, err, "%s", output)
			}
			runCommand("collection", "create", "test", "--dimension", "1", "--metric", "l2")
			keys := []string{"meta", "log"}
			for _, role := range keys {
				node := cluster.getNodes(role)[0]
				node.Command[0] = harness.GetBinary(t)
				require.NoError(t, errors.Join(node.stopProcess(syscall.SIGTERM), node.startProcess()))
				require.NoError(t, waitUntil(node.Name+" exits", func() bool { return node.sendSignal(0) != nil }))
				output, err := os.ReadFile(node.logPath)
				require.NoError(t, err)
				require.Contains(t, string(output), "stop every node of the cluster and start them all with this build")
				node.Command[0] = binary
				require.NoError(t, errors.Join(node.startProcess(), node.waitUntilReady()))
				runCommand("insert", "test", role, "--vector", "1")
			}

			nodes := cluster.listNodesInUpgradeOrder()
			for _, node := range slices.Backward(nodes) {
				require.NoError(t, node.stopProcess(syscall.SIGTERM))
			}
			for _, node := range nodes {
				node.Command[0] = harness.GetBinary(t)
				require.NoError(t, node.startProcess())
			}
			api := connectToGateways(t, cluster)
			require.NoError(t, waitForLatestVersion(t, api))
			result, err := api.Get(t.Context(), "test", keys, client.WithStrongConsistency())
			require.NoError(t, err)
			require.Len(t, result.Rows, len(keys))
		})
	}
}
