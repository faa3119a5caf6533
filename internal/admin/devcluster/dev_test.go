package devcluster_test

import (
	"encoding/json"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/cli"
)

const (
	waitTimeout  = time.Minute
	pollInterval = 20 * time.Millisecond
)

// TestMain lets the test binary stand in for the veclog binary.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		os.Exit(cli.Execute())
	}
	m.Run()
}

type clusterFile struct {
	HTTPAddress string            `json:"http_address"`
	Nodes       []devcluster.Node `json:"nodes"`
}

func newDevCommand(directory string, flags ...string) *exec.Cmd {
	return exec.Command(os.Args[0], append([]string{
		"dev", "--data-dir", directory, "--http-address", "127.0.0.1:0", "--grpc-address", "127.0.0.1:0",
		"--meta-nodes=1", "--log-nodes=1", "--query-nodes=1", "--flush-nodes=1",
	}, flags...)...)
}

func startCommand(t *testing.T, command *exec.Cmd) *exec.Cmd {
	t.Helper()
	command.Stderr = t.Output()
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Signal(syscall.SIGTERM)
		_ = command.Wait()
	})
	return command
}

// waitForClusterFile returns a cluster.json whose last node, the gateway, has another PID than oldPID.
func waitForClusterFile(t *testing.T, directory string, oldPID int) (file clusterFile, gateway devcluster.Node) {
	t.Helper()
	require.Eventually(t, func() bool {
		content, err := os.ReadFile(filepath.Join(directory, "cluster.json"))
		return err == nil && json.Unmarshal(content, &file) == nil && file.Nodes[len(file.Nodes)-1].PID != oldPID
	}, waitTimeout, pollInterval)
	return file, file.Nodes[len(file.Nodes)-1]
}

func isServing(url string) bool {
	response, err := http.Get(url)
	if err != nil {
		return false
	}
	response.Body.Close()
	return response.StatusCode == http.StatusOK
}

func waitUntilDown(t *testing.T, nodes ...devcluster.Node) {
	t.Helper()
	for _, node := range nodes {
		require.Eventually(t, func() bool { return !isServing("http://" + node.AdminAddress + "/healthz") }, waitTimeout, pollInterval, node.Name)
	}
}

func TestDevRestartsNodesAndReopensItsDirectory(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "a b#c")
	supervisor := startCommand(t, newDevCommand(directory, "--sample"))
	first, gateway := waitForClusterFile(t, directory, 0)
	collectionURL := "http://" + first.HTTPAddress + "/v1/collections/colors"
	require.Eventually(t, func() bool { return isServing(collectionURL) }, waitTimeout, pollInterval)
	output, err := newDevCommand(directory).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "is locked")

	require.NoError(t, supervisor.Process.Signal(syscall.SIGINT))
	require.NoError(t, supervisor.Wait())
	for _, node := range first.Nodes {
		require.ErrorIs(t, syscall.Kill(node.PID, 0), syscall.ESRCH, node.Name)
	}

	startCommand(t, newDevCommand(directory))
	second, gateway := waitForClusterFile(t, directory, gateway.PID)
	require.True(t, isServing(collectionURL))
	for index, node := range second.Nodes {
		require.Equal(t, first.Nodes[index].Command, node.Command)
	}
	require.NoError(t, syscall.Kill(gateway.PID, syscall.SIGKILL))
	waitForClusterFile(t, directory, gateway.PID)
	require.Eventually(t, func() bool { return isServing(collectionURL) }, waitTimeout, pollInterval)
}

func TestNodeCommandRestartsANodeThatDevLeavesDown(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	startCommand(t, newDevCommand(directory, "--no-restart"))
	file, gateway := waitForClusterFile(t, directory, 0)
	require.NoError(t, syscall.Kill(gateway.PID, syscall.SIGKILL))
	waitUntilDown(t, gateway)
	isGatewayServing := func() bool { return isServing("http://" + file.HTTPAddress + "/v1/collections") }
	// A count of polls, unlike a duration, cannot elapse during a stall.
	for range 50 {
		time.Sleep(pollInterval)
		require.False(t, isGatewayServing())
	}

	require.NoError(t, os.RemoveAll(gateway.DataDirectory))
	startCommand(t, exec.Command(gateway.Command[0], gateway.Command[1:]...))
	require.Eventually(t, isGatewayServing, waitTimeout, pollInterval)
}

func TestKillingDevLeavesNoNodeRunning(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	supervisor := startCommand(t, newDevCommand(directory))
	file, _ := waitForClusterFile(t, directory, 0)
	require.NoError(t, supervisor.Process.Kill())
	waitUntilDown(t, file.Nodes...)
}

// A node that has restarted itself has no parent-death signal, like this one.
func TestNodeExitsOnceItsSupervisorIsNotItsParent(t *testing.T) {
	t.Parallel()
	command := exec.CommandContext(t.Context(), os.Args[0], "node", "gateway", "--name=gateway", "--data-dir", t.TempDir(),
		"--meta-endpoints=127.0.0.1:1", "--http-address=127.0.0.1:0", "--grpc-address=127.0.0.1:0")
	command.Env = append(os.Environ(), "VECLOG_SUPERVISOR_PID=-1")
	output, err := command.CombinedOutput()
	require.EqualError(t, err, "exit status 1")
	require.NotContains(t, string(output), "veclog:")
}

func TestStartReportsWhyANodeExited(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	output, err := newDevCommand(t.TempDir(), "--http-address", listener.Addr().String()).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "node gateway-0 exited")
	require.Contains(t, string(output), "address already in use")
}
