package test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// startReplacement returns once a process with the name of a node, on another host and in directory, is registered.
func startReplacement(t *testing.T, cluster *harness.Cluster, name, directory string) *os.Process {
	replaced := cluster.SelectNodes(name)[0]
	flags := []string{"--data-dir", directory, "--listen-address", "127.0.0.2:0", "--admin-address", "127.0.0.2:0"}
	if replaced.GRPCAddress != "" {
		flags = append(flags, "--grpc-address", "127.0.0.2:0", "--http-address", "127.0.0.2:0")
	}
	replacement := exec.CommandContext(t.Context(), replaced.Command[0], slices.Concat(replaced.Command[1:], flags)...)
	require.NoError(t, replacement.Start())
	t.Cleanup(func() { _ = replacement.Wait() }) // Reports the kill.
	_, catalog := cluster.OpenMetadata()
	harness.WaitUntil(t, "the replacement of "+name+" is registered", func() bool { return catalog.GetState().Nodes[name].Address != replaced.Address })
	return replacement.Process
}

// findProblemSeverity returns "" if no problem names the node.
func findProblemSeverity(t *testing.T, gateway *client.Client, name string) string {
	status, err := gateway.GetStatus(harness.NewContext(t))
	require.NoError(t, err)
	for _, problem := range status.ProblemDetails {
		if slices.Contains(problem.Nodes, name) {
			return problem.Severity
		}
	}
	return ""
}

// While a log node with replicas is down, the record of a replaced gateway blocks a restore into an empty collection until an
// operator declares it stopped.
func TestReplacedGatewayIsAProblem(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, GatewayCount: 2})
	operator := cluster.NewClient(client.Config{Addresses: cluster.GetGRPCAddresses()[:1]})
	_, catalog := cluster.OpenMetadata()
	cluster.CreateCollection(client.Collection{ShardCount: 1})
	cluster.KillNodes("gateway-1", "log-0")
	startReplacement(t, cluster, "gateway-1", t.TempDir())
	harness.WaitUntil(t, "the predecessor is listed", func() bool { return len(catalog.GetState().ListNodeNames(metapb.RoleGateway)) == 3 })
	replacedName := catalog.GetState().ListNodeNames(metapb.RoleGateway)[2]
	require.Contains(t, replacedName, "gateway-1~")

	harness.WaitUntil(t, "it is a warning", func() bool { return findProblemSeverity(t, operator, replacedName) == "warning" })
	cluster.KillNodes("log-1")
	harness.WaitUntil(t, "it is critical", func() bool { return findProblemSeverity(t, operator, replacedName) == "critical" })
	runOnFirstGateway(t, cluster, "drain", replacedName, "--stopped")
	require.Empty(t, findProblemSeverity(t, operator, replacedName))
}

func TestAliasSwitchNeedsNoOperatorAfterMachinesAreReplaced(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, GatewayCount: 2})
	operator := cluster.NewClient(client.Config{Addresses: cluster.GetGRPCAddresses()[:1]})
	_, catalog := cluster.OpenMetadata()
	// A gateway that is neither replaced nor drained is never retired.
	cluster.KillNodes("gateway-1")
	for _, name := range []string{"log-0", "log-1"} {
		cluster.KillNodes(name)
		startReplacement(t, cluster, name, t.TempDir())
		harness.WaitUntil(t, "the predecessor of "+name+" is deleted", func() bool {
			state, err := catalog.Sync(harness.NewContext(t))
			return err == nil && len(state.ListNodeNames(metapb.RoleLog)) == 3
		})
	}
	cluster.CreateCollection(client.Collection{ShardCount: 1})
	cluster.KillNodes("log-2")
	_, err := operator.SetAlias(harness.NewContext(t), "current", "test")
	require.NoError(t, err)
}

// The gateway, log-0 and the replaced process of log-1 are partitioned from the meta nodes, before or after that record is deleted.
func TestReplacedLogNodeRenewsNoAliasLeaseAfterASwitch(t *testing.T) {
	t.Parallel()
	for _, isRecordDeleted := range []bool{false, true} {
		t.Run(fmt.Sprint(isRecordDeleted), func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, GatewayCount: 2})
			operator := cluster.NewClient(client.Config{Addresses: cluster.GetGRPCAddresses()[:1]})
			for _, name := range []string{"former", "next"} {
				cluster.CreateCollection(client.Collection{Name: name, ShardCount: 1})
			}
			runOnFirstGateway(t, cluster, "alias", "set", "current", "former")
			_, catalog := cluster.OpenMetadata()
			partition := func(name string) {
				cluster.PartitionNodes(name, "meta")
				harness.WaitUntil(t, name+" has no lease", func() bool { return !catalog.GetState().LiveNodes[name] })
			}
			partition("gateway-1")
			partition("log-1")
			if !isRecordDeleted {
				partition("log-0")
			}
			directory := t.TempDir()
			directoryID, err := os.ReadFile(filepath.Join(cluster.SelectNodes("log-1")[0].DataDirectory, "directory-id"))
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(filepath.Join(directory, "directory-id"), directoryID, 0o600))
			startReplacement(t, cluster, "log-1", directory)
			timeout := 5 * time.Second
			if isRecordDeleted {
				harness.WaitUntil(t, "the predecessor is deleted", func() bool {
					state, err := catalog.Sync(harness.NewContext(t))
					return err == nil && len(state.ListNodeNames(metapb.RoleLog)) == 3
				})
				partition("log-0")
				timeout = harness.Timeout
			}

			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			_, err = operator.SetAlias(ctx, "current", "next")
			require.Equal(t, isRecordDeleted, err == nil, err)
			if isRecordDeleted {
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				defer cancel()
				_, err = cluster.NewClient(client.Config{Addresses: cluster.GetGRPCAddresses()[1:]}).DescribeCollection(ctx, "current")
				require.Error(t, err, "the partitioned gateway resolves the alias")
			}
		})
	}
}
