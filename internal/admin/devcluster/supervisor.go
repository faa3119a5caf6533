package devcluster

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"syscall"
	"time"
)

const (
	// terminationTimeout bounds the exit of a single node after SIGTERM.
	terminationTimeout = 30 * time.Second
	// The restart delay doubles while a node keeps exiting within stableUptime of its start.
	minRestartDelay = 100 * time.Millisecond
	maxRestartDelay = 3 * time.Second
	stableUptime    = 2 * time.Second
)

var errStopped = errors.New("the cluster is stopped")

// supervisedNode is guarded by Cluster.mutex.
type supervisedNode struct {
	layout      nodeLayout
	description Node
	process     *process
	// stopRequested suppresses restarts from KillNode or StopNode until StartNode.
	stopRequested       bool
	unexpectedExitCount int
	restartDelay        time.Duration
}

func (n *supervisedNode) getStatus() Node {
	status := n.description
	status.PID, status.Running, status.UnexpectedExitCount = n.process.handle.Pid, n.process.isRunning(), n.unexpectedExitCount
	if !status.Running {
		status.ExitState = n.process.state
	}
	return status
}

// KillNode sends SIGKILL and waits for the exit. The node stays down until StartNode.
func (c *Cluster) KillNode(name string) error {
	return c.terminateNode(name, syscall.SIGKILL, terminationTimeout)
}

// StopNode sends SIGTERM and waits for the exit. The node stays down until StartNode. It is an error
// if the node has to be killed or exits with a nonzero status.
func (c *Cluster) StopNode(name string) error {
	return c.terminateNode(name, syscall.SIGTERM, terminationTimeout)
}

// PauseNode sends SIGSTOP.
func (c *Cluster) PauseNode(name string) error {
	return c.withNode(name, func(node *supervisedNode) error { return node.process.handle.Signal(syscall.SIGSTOP) })
}

// ResumeNode sends SIGCONT.
func (c *Cluster) ResumeNode(name string) error {
	return c.withNode(name, func(node *supervisedNode) error { return node.process.handle.Signal(syscall.SIGCONT) })
}

// StartNode starts the named nodes, unless they are running, and then waits until they are ready. Pass
// nodes that need each other, such as a quorum of meta nodes, in one call.
func (c *Cluster) StartNode(ctx context.Context, names ...string) error {
	for _, name := range names {
		if err := c.LaunchNode(name); err != nil {
			return err
		}
	}
	return c.WaitUntilReady(ctx, names...)
}

// LaunchNode starts the named node, unless it is running, without waiting for it.
func (c *Cluster) LaunchNode(name string) error {
	return c.withNode(name, c.launchProcess)
}

// withNode calls action while holding c.mutex.
func (c *Cluster) withNode(name string, action func(*supervisedNode) error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, node := range c.nodes {
		if node.description.Name == name {
			return action(node)
		}
	}
	return fmt.Errorf("node %q does not exist", name)
}

func (c *Cluster) terminateNode(name string, signal syscall.Signal, timeout time.Duration) error {
	var target *process
	err := c.withNode(name, func(node *supervisedNode) error {
		node.stopRequested, target = true, node.process
		return nil
	})
	if err != nil || !target.isRunning() {
		return err
	}
	if !target.terminate(signal, timeout) {
		return fmt.Errorf("node %s did not exit within %s and was killed", name, timeout)
	}
	if target.state.ExitCode() > 0 {
		return fmt.Errorf("node %s ended with %w", name, &exec.ExitError{ProcessState: target.state})
	}
	return nil
}

// startNewNode requires c.mutex.
func (c *Cluster) startNewNode(layout nodeLayout) error {
	node := &supervisedNode{layout: layout}
	c.nodes = append(c.nodes, node)
	err := c.launchProcess(node)
	if node.process == nil {
		c.nodes = c.nodes[:len(c.nodes)-1]
	}
	return err
}

// launchProcess requires c.mutex.
func (c *Cluster) launchProcess(node *supervisedNode) error {
	select {
	case <-c.stopping:
		return errStopped
	default:
	}
	if node.process.isRunning() {
		return nil
	}
	description := c.describeNode(node.layout)
	started, err := startProcess(description, c.config.Environment)
	if err != nil {
		return fmt.Errorf("start node %s: %w", description.Name, err)
	}
	node.description, node.process, node.stopRequested = description, started, false
	c.supervisors.Go(func() { c.superviseProcess(node, started) })
	if !c.ready {
		return nil
	}
	return c.writeClusterFile()
}

func (c *Cluster) superviseProcess(node *supervisedNode, supervised *process) {
	<-supervised.exited
	delay, shouldRestart := c.recordExit(node, supervised)
	for shouldRestart {
		select {
		case <-time.After(delay):
		case <-c.stopping:
			return
		}
		delay, shouldRestart = maxRestartDelay, !c.tryRestart(node, supervised)
	}
}

func (c *Cluster) recordExit(node *supervisedNode, exited *process) (restartDelay time.Duration, shouldRestart bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if node.stopRequested || node.process != exited || !c.ready {
		return 0, false
	}
	node.unexpectedExitCount++
	c.config.Logger.Warn("node exited", "node", node.description.Name, "status", exited.state.String(),
		"log_file", node.description.LogFile, "restart", !c.config.NoRestart)
	if time.Since(exited.startTime) > stableUptime {
		node.restartDelay = 0
	}
	node.restartDelay = min(max(2*node.restartDelay, minRestartDelay), maxRestartDelay)
	return node.restartDelay, !c.config.NoRestart
}

// tryRestart returns false if the node still needs a restart.
func (c *Cluster) tryRestart(node *supervisedNode, exited *process) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if node.stopRequested || node.process != exited {
		return true
	}
	if err := c.launchProcess(node); err != nil && !errors.Is(err, errStopped) {
		c.config.Logger.Error("restart failed", "node", node.description.Name, "error", err)
	}
	return node.process != exited
}
