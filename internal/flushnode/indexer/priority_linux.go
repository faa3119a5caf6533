package indexer

import (
	"runtime"
	"syscall"
)

// workerNiceness gives a worker a third of the weight of another thread. A much lower weight would stall the whole
// process on a saturated machine, because a garbage collection waits for every running goroutine, and would delay
// the index exactly when exact searches saturate the machine.
const workerNiceness = 5

// lowerThreadPriority binds the calling goroutine to its thread for good, and lowers that thread's priority. The
// thread ends with the goroutine.
func lowerThreadPriority() {
	runtime.LockOSThread()
	// The system call returns 20 minus the niceness. Without either call, the work only runs at the normal priority.
	if priority, err := syscall.Getpriority(syscall.PRIO_PROCESS, syscall.Gettid()); err == nil {
		_ = syscall.Setpriority(syscall.PRIO_PROCESS, syscall.Gettid(), 20-priority+workerNiceness)
	}
}
