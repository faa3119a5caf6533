package devcluster

import (
	"os/exec"
	"syscall"
)

// bindToSupervisor makes the kernel kill the node, even a paused one, when this process exits.
func bindToSupervisor(command *exec.Cmd) {
	command.SysProcAttr.Pdeathsig = syscall.SIGKILL
}

// ExitWithSupervisor ends a node when the Cluster that started it exits. On Linux the kernel does that.
func ExitWithSupervisor() {}
