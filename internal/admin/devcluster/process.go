package devcluster

import (
	"bytes"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"
)

const (
	logDirectoryName = "logs"
	// A log file above maxLogFileSize is renamed to NAME.log.old when its node starts.
	maxLogFileSize = 64 << 20
	logTailSize    = 2048
)

// process is one run of a node.
type process struct {
	handle    *os.Process
	startTime time.Time
	// exited is closed after state is set.
	exited chan struct{}
	state  *os.ProcessState
}

// startProcess runs node.Command in its own process group, so that the terminal's SIGINT reaches only
// the supervisor, which stops the nodes in order.
func startProcess(node Node, environment []string) (*process, error) {
	logFile, err := openLogFile(node.LogFile)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command := exec.Command(node.Command[0], node.Command[1:]...)
	command.Stdout, command.Stderr = logFile, logFile
	command.Env = append(os.Environ(), environment...)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	bindToSupervisor(command)

	started := make(chan error)
	p := &process{startTime: time.Now(), exited: make(chan struct{})}
	go func() {
		// Linux sends the parent-death signal when the thread that forked ends.
		runtime.LockOSThread()
		err := command.Start()
		started <- err
		if err == nil {
			_ = command.Wait()
			p.state = command.ProcessState
			close(p.exited)
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	p.handle = command.Process
	return p, nil
}

func (p *process) isRunning() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// terminate sends signal and waits for the exit. After timeout it sends SIGKILL and returns false.
func (p *process) terminate(signal syscall.Signal, timeout time.Duration) bool {
	// Signal fails only if the process has already exited.
	_ = p.handle.Signal(signal)
	_ = p.handle.Signal(syscall.SIGCONT)
	select {
	case <-p.exited:
		return true
	case <-time.After(timeout):
		_ = p.handle.Kill()
		<-p.exited
		return false
	}
}

func openLogFile(path string) (*os.File, error) {
	if info, err := os.Stat(path); err == nil && info.Size() > maxLogFileSize {
		if err := os.Rename(path, path+".old"); err != nil {
			return nil, err
		}
	}
	return os.OpenFile(path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
}

// readLogTail returns the last whole lines of a log file, for an error message.
func readLogTail(path string) string {
	content, err := os.ReadFile(path)
	if err != nil {
		return err.Error()
	}
	if len(content) > logTailSize {
		_, content, _ = bytes.Cut(content[len(content)-logTailSize:], []byte("\n"))
	}
	return string(bytes.TrimSpace(content))
}
