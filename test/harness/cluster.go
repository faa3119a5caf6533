package harness

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/base/racetest"
	"github.com/gunnarsen-visual/veclog/internal/base/wait/waittest"
)

// Timeout bounds every wait. It detects a hang; tests do not assert speed.
const Timeout = 2 * time.Minute

// Cluster is a running cluster that fails its test on any error. Call its methods from the test's goroutine.
//
// A target is a node name, such as "log-1", or a role, such as "log". Passing no targets selects all nodes.
type Cluster struct {
	*devcluster.Cluster
	// Client uses all gateways.
	Client        *client.Client
	DataDirectory string

	t     *testing.T
	rules map[string][]faults.Rule
	// expectedExitCounts counts, by node name, the exits that WaitForCrash observed.
	expectedExitCounts map[string]int
	expectsReadPanics  bool
}

// StartCluster starts a cluster with fault injection and without automatic restarts. When the test
// ends it stops the cluster, and fails the test if a node panicked, raced or exited unexpectedly.
func StartCluster(t *testing.T, config devcluster.Config) *Cluster {
	t.Helper()
	if config.Binary == "" {
		config.Binary = GetBinary(t)
	}
	ReserveCores(t)
	if config.DataDirectory == "" {
		config.DataDirectory = t.TempDir()
	}
	config.NoRestart, config.FaultInjection = true, true
	config.Logger = slog.New(slog.NewTextHandler(t.Output(), nil))
	started, err := devcluster.Start(NewContext(t), config)
	require.NoError(t, err)
	c := &Cluster{Cluster: started, DataDirectory: config.DataDirectory, t: t, rules: map[string][]faults.Rule{}, expectedExitCounts: map[string]int{}}
	t.Cleanup(func() {
		c.Stop()
		c.checkNodes()
	})
	c.Client = c.NewClient(client.Config{})
	return c
}

var (
	clusterSlots   = make(chan struct{}, getClusterLimit())
	testsWithSlots sync.Map
)

// A test cluster uses about one core on average; see journal/test-suite-duration.md.
func getClusterLimit() int {
	coresPerCluster := 2
	if racetest.IsEnabled() {
		coresPerCluster = 8
	}
	return max(1, runtime.GOMAXPROCS(0)/coresPerCluster)
}

// ReserveCores blocks until few enough tests run clusters, and counts t among them until it ends.
// StartCluster calls it.
func ReserveCores(t *testing.T) {
	// A test and its subtests share a slot, so that a second cluster cannot deadlock. Those subtests must not call t.Parallel, because the
	// tests that wait here can occupy all of -parallel.
	for name := t.Name(); name != ""; name = name[:max(0, strings.LastIndex(name, "/"))] {
		if _, hasSlot := testsWithSlots.Load(name); hasSlot {
			return
		}
	}
	clusterSlots <- struct{}{}
	testsWithSlots.Store(t.Name(), nil)
	t.Cleanup(func() {
		testsWithSlots.Delete(t.Name())
		<-clusterSlots
	})
}

// NewContext returns a context that ends after Timeout or with the test.
func NewContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	t.Cleanup(cancel)
	return ctx
}

// WaitUntil polls condition on the calling goroutine, and fails the test after Timeout.
func WaitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	waittest.WaitUntil(t, Timeout, 25*time.Millisecond, description, condition)
}

// NewClient returns a client with its own session. Addresses defaults to all gateways, and Timeout to this package's.
func (c *Cluster) NewClient(config client.Config) *client.Client {
	c.t.Helper()
	if config.Addresses == nil {
		config.Addresses = c.GetGRPCAddresses()
	}
	config.Timeout = cmp.Or(config.Timeout, Timeout)
	result, err := client.New(config)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { result.Close() })
	return result
}

// RunCommand runs a client command of the veclog binary against the cluster.
func (c *Cluster) RunCommand(arguments ...string) (string, error) {
	c.t.Helper()
	return RunCommand(c.t, append(slices.Clip(arguments), "--address", strings.Join(c.GetGRPCAddresses(), ","))...)
}

// SelectNodes returns the nodes that match targets.
func (c *Cluster) SelectNodes(targets ...string) []devcluster.Node {
	c.t.Helper()
	nodes := c.Nodes()
	for _, target := range targets {
		require.True(c.t, slices.ContainsFunc(nodes, func(node devcluster.Node) bool { return node.Name == target || node.Role == target }),
			"target %q is neither a node name nor a role", target)
	}
	return slices.DeleteFunc(nodes, func(node devcluster.Node) bool {
		return len(targets) > 0 && !slices.Contains(targets, node.Name) && !slices.Contains(targets, node.Role)
	})
}

// KillNodes sends SIGKILL and waits for the exits. It pauses all targets first, so that none reacts to another's exit.
func (c *Cluster) KillNodes(targets ...string) {
	c.t.Helper()
	c.PauseNodes(targets...)
	c.applyToRunningNodes(targets, c.KillNode)
}

// StopNodes sends SIGTERM to one node after another and waits for each exit.
func (c *Cluster) StopNodes(targets ...string) {
	c.t.Helper()
	c.applyToRunningNodes(targets, c.StopNode)
}

// PauseNodes sends SIGSTOP and waits until HasProcessStopped.
func (c *Cluster) PauseNodes(targets ...string) {
	c.t.Helper()
	c.applyToRunningNodes(targets, c.PauseNode)
	for _, node := range c.selectRunningNodes(targets...) {
		waittest.WaitUntil(c.t, Timeout, time.Millisecond, node.Name+" has stopped", func() bool {
			hasStopped, err := HasProcessStopped(node.PID)
			require.NoError(c.t, err)
			return hasStopped
		})
	}
}

// HasProcessStopped reports whether a SIGSTOP has taken effect. Until the thread that receives the signal is scheduled,
// the other threads of a node still serve requests. Without Linux, it always returns true.
func HasProcessStopped(processID int) (bool, error) {
	if runtime.GOOS != "linux" {
		return true, nil
	}
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", processID))
	return strings.Contains(string(status), "\nState:\tT"), err
}

// ResumeNodes sends SIGCONT.
func (c *Cluster) ResumeNodes(targets ...string) {
	c.t.Helper()
	c.applyToRunningNodes(targets, c.ResumeNode)
}

// StartNodes starts the targets that are down, with no fault rules, and waits until they are ready.
func (c *Cluster) StartNodes(targets ...string) {
	c.t.Helper()
	var names []string
	for _, node := range c.SelectNodes(targets...) {
		if !node.Running {
			names = append(names, node.Name)
			delete(c.rules, node.Name)
		}
	}
	require.NoError(c.t, c.StartNode(NewContext(c.t), names...))
}

// RestartNodes kills the targets together and starts them again.
func (c *Cluster) RestartNodes(targets ...string) {
	c.t.Helper()
	c.KillNodes(targets...)
	c.StartNodes(targets...)
}

// DeleteNodeData empties the data directories of targets, which must be down.
func (c *Cluster) DeleteNodeData(targets ...string) {
	c.t.Helper()
	for _, node := range c.SelectNodes(targets...) {
		require.False(c.t, node.Running, "node %s is running", node.Name)
		require.NoError(c.t, os.RemoveAll(node.DataDirectory))
	}
}

// WaitForCrash waits until the named node exits by itself, and accepts that exit.
func (c *Cluster) WaitForCrash(name string) {
	c.t.Helper()
	c.expectedExitCounts[name]++
	WaitUntil(c.t, name+" exits", func() bool { return c.SelectNodes(name)[0].UnexpectedExitCount >= c.expectedExitCounts[name] })
}

func (c *Cluster) selectRunningNodes(targets ...string) []devcluster.Node {
	c.t.Helper()
	return slices.DeleteFunc(c.SelectNodes(targets...), func(node devcluster.Node) bool { return !node.Running })
}

func (c *Cluster) applyToRunningNodes(targets []string, action func(name string) error) {
	c.t.Helper()
	for _, node := range c.selectRunningNodes(targets...) {
		require.NoError(c.t, action(node.Name))
	}
}
