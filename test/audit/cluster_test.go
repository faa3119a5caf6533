package audit

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestMain(m *testing.M) {
	os.Exit(harness.RunTests(m))
}

// devCluster is a `veclog dev` process, controlled only through cluster.json and signals.
type devCluster struct {
	HTTPAddress string     `json:"http_address"`
	GRPCAddress string     `json:"grpc_address"`
	Nodes       []*devNode `json:"nodes"`
	directory   string
	// objectStore is the URL from which the recorder reads flushed rows.
	objectStore string
	// proxyAddress, if not nil, returns the address through which clients reach that of a gateway.
	proxyAddress func(gatewayAddress string) string
}

type devNode struct {
	Name          string   `json:"name"`
	Role          string   `json:"role"`
	PID           int      `json:"pid"`
	DataDirectory string   `json:"data_dir"`
	Command       []string `json:"command"`
	AdminAddress  string   `json:"admin_address"`
	// EtcdClientAddress is empty except for a meta node.
	EtcdClientAddress string `json:"etcd_client_address"`

	logPath string
	process *os.Process // nil while the node is stopped
}

func startDevCluster(t *testing.T, flags ...string) *devCluster {
	return startClusterOfBinary(t, harness.GetBinary(t), flags...)
}

func startClusterOfBinary(t *testing.T, binary string, flags ...string) *devCluster {
	t.Setenv("PYTHONPATH", "../../clients/python/src")
	cluster := &devCluster{directory: t.TempDir()}
	cluster.objectStore = "file://" + filepath.Join(cluster.directory, "objects")
	command := exec.Command(binary, append([]string{
		"dev", "--data-dir", cluster.directory, "--http-address", "127.0.0.1:0", "--grpc-address", "127.0.0.1:0", "--no-restart",
	}, flags...)...)
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		for _, node := range cluster.Nodes {
			assert.NoError(t, node.stopProcess(syscall.SIGKILL))
		}
		assert.NoError(t, errors.Join(command.Process.Signal(syscall.SIGTERM), command.Wait()))
		cluster.checkLogs(t)
	})
	require.NoError(t, waitUntil("cluster.json exists", func() bool {
		data, err := os.ReadFile(filepath.Join(cluster.directory, "cluster.json"))
		return err == nil && assert.NoError(t, json.Unmarshal(data, cluster))
	}))
	for _, node := range cluster.Nodes {
		node.logPath = filepath.Join(cluster.directory, "logs", node.Name+".log")
		node.process, _ = os.FindProcess(node.PID) // It always succeeds on Unix.
	}
	return cluster
}

var crashPattern = regexp.MustCompile(`(?m)(^WARNING: DATA RACE|^panic: |^fatal error: |panic serving)(.*\n){1,30}`)

func (c *devCluster) checkLogs(t *testing.T) {
	for _, node := range c.Nodes {
		output, err := os.ReadFile(node.logPath)
		assert.NoError(t, err)
		assert.Empty(t, string(crashPattern.Find(output)), "node %s crashed", node.Name)
	}
	if t.Failed() {
		assert.NoError(t, os.CopyFS(t.ArtifactDir(), os.DirFS(filepath.Join(c.directory, "logs"))))
	}
}

func (c *devCluster) getNodes(role string) (nodes []*devNode) {
	for _, node := range c.Nodes {
		if node.Role == role {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// getGatewayFlags returns the address that a flag has in each gateway's command, or that of its proxy.
func (c *devCluster) getGatewayFlags(flag string) (values []string) {
	pattern := regexp.MustCompile(flag + `[= ]([^ \]]+)`)
	for _, node := range c.getNodes("gateway") {
		address := pattern.FindStringSubmatch(fmt.Sprint(node.Command))[1]
		if c.proxyAddress != nil {
			address = c.proxyAddress(address)
		}
		values = append(values, address)
	}
	return values
}

func waitUntil(description string, condition func() bool) error {
	for deadline := time.Now().Add(recoveryTimeout); !condition(); time.Sleep(retryInterval) {
		if time.Now().After(deadline) {
			return fmt.Errorf("timeout after %v waiting until %s", recoveryTimeout, description)
		}
	}
	return nil
}

// sendSignal fails if the node has exited by itself. It waits until a SIGSTOP has taken effect.
func (n *devNode) sendSignal(signal syscall.Signal) error {
	if n.process == nil {
		return fmt.Errorf("node %s is stopped", n.Name)
	}
	if err := n.process.Signal(signal); err != nil {
		return fmt.Errorf("send signal %d to node %s: %w", signal, n.Name, err)
	}
	if signal != syscall.SIGSTOP {
		return nil
	}
	var readErr error
	waitErr := waitUntil(n.Name+" has stopped", func() (hasStopped bool) {
		hasStopped, readErr = harness.HasProcessStopped(n.process.Pid)
		return hasStopped || readErr != nil
	})
	return errors.Join(waitErr, readErr)
}

func (n *devNode) stopProcess(signal syscall.Signal) error {
	defer func() { n.process = nil }()
	if err := n.sendSignal(signal); err != nil {
		return err
	}
	return waitUntil(n.Name+" exits", func() bool { return n.sendSignal(0) != nil })
}

func (n *devNode) startProcess() error {
	output, err := os.OpenFile(n.logPath, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	command := exec.Command(n.Command[0], n.Command[1:]...)
	command.Stdout, command.Stderr = output, output
	if err := command.Start(); err != nil {
		return errors.Join(err, output.Close())
	}
	n.process = command.Process
	go func() {
		defer output.Close()
		fmt.Fprintln(output, "the process ended:", command.Wait())
	}()
	return nil
}

func (n *devNode) waitUntilReady() error {
	client := http.Client{Timeout: time.Second}
	return waitUntil(n.Name+" is ready", func() bool {
		response, err := client.Get("http://" + n.AdminAddress + "/readyz")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
}
