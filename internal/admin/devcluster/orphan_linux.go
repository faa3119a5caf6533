package devcluster

import (
	"os/exec"
	"syscall"
)

// setParentDeathSignal makes the kernel kill the node, even a paused one, when this process exits.
func setParentDeathSignal(command *exec.Cmd) {
	command.SysProcAttr.Pdeathsig = syscall.SIGKILL
}
