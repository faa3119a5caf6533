package timerslack

import (
	"os"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
)

// This test does not use testify, which imports net and would link the test binary with cgo.
func TestMonitorThreadHasMoreSlackThanTheMainThread(t *testing.T) {
	if _, _, errno := syscall.AllThreadsSyscall(syscall.SYS_GETPID, 0, 0, 0); errno != 0 || runtime.GOMAXPROCS(0) < minProcessorCount {
		t.Skipf("the package does nothing with cgo or fewer than %d processors", minProcessorCount)
	}
	directory, err := os.Open("/proc/self/task")
	if err != nil {
		t.Fatal(err)
	}
	defer directory.Close()
	// The kernel lists threads in order of creation, and the monitor is the second.
	threadIDs, err := directory.Readdirnames(2)
	if err != nil {
		t.Fatal(err)
	}
	for index, threadID := range threadIDs {
		content, err := os.ReadFile("/proc/" + threadID + "/timerslack_ns")
		if err != nil {
			t.Skipf("reading another thread's slack needs CAP_SYS_NICE: %v", err)
		}
		slack, isMonitor := strings.TrimSpace(string(content)), index == 1
		if (slack == strconv.Itoa(monitorSlackNanoseconds)) != isMonitor {
			t.Errorf("thread %d has a slack of %s ns, expected %d for thread 1 only", index, slack, monitorSlackNanoseconds)
		}
	}
}
