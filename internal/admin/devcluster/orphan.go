package devcluster

import (
	"os"
	"os/exec"
	"strconv"
	"time"
)

const (
	supervisorVariable     = "VECLOG_SUPERVISOR_PID"
	supervisorPollInterval = 200 * time.Millisecond
)

func bindToSupervisor(command *exec.Cmd) {
	command.Env = append(command.Env, supervisorVariable+"="+strconv.Itoa(os.Getpid()))
	setParentDeathSignal(command)
}

// ExitWithSupervisor ends a node, from the background, when the Cluster that started it exits. The parent-death signal of Linux
// does not suffice: it belongs to one thread, and is lost when a node restarts itself from another.
func ExitWithSupervisor() {
	supervisorPID, err := strconv.Atoi(os.Getenv(supervisorVariable))
	if err != nil {
		return
	}
	go func() {
		for os.Getppid() == supervisorPID {
			time.Sleep(supervisorPollInterval)
		}
		os.Exit(1)
	}()
}
