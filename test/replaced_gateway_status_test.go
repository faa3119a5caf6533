package test

import (
	"os/exec"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// The record of a replaced gateway blocks a restore into an empty collection until an operator declares it stopped.
func TestReplacedGatewayIsAProblem(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, GatewayCount: 2})
	_, catalog := cluster.OpenMetadata()
	cluster.KillNodes("gateway-1")
	replaced := cluster.SelectNodes("gateway-1")[0]
	replacement := exec.CommandContext(t.Context(), replaced.Command[0], slices.Concat(replaced.Command[1:], []string{"--data-dir", t.TempDir(), "--listen-address", "127.0.0.1:0"})...)
	require.NoError(t, replacement.Start())
	t.Cleanup(func() { _ = replacement.Wait() }) // Reports the kill.
	harness.WaitUntil(t, "the replacement is registered", func() bool { return len(catalog.GetState().ListNodeNames(metapb.RoleGateway)) == 3 })
	replacedName := catalog.GetState().ListNodeNames(metapb.RoleGateway)[2]
	require.Contains(t, replacedName, "gateway-1~")

	status, err := cluster.Client.GetStatus(harness.NewContext(t))
	require.NoError(t, err)
	var problemNodes []string
	for _, problem := range status.ProblemDetails {
		problemNodes = append(problemNodes, problem.Nodes...)
	}
	knownbug.ExpectFailure(t, func(t require.TestingT) {
		require.Contains(t, problemNodes, replacedName, "no problem names the replaced gateway")
	})
}
