package processors

import (
	"runtime"
	"syscall"
)

// workerNiceness gives background work a third of the weight of another thread. A much lower weight could stall the
// whole process on a saturated machine, because a garbage collection waits for every running goroutine.
const workerNiceness = 5

// LowerThreadPriority binds the calling goroutine to its thread permanently, and lowers that thread's priority. The
// thread ends with the goroutine.
func LowerThreadPriority() {
	runtime.LockOSThread()
	// The system call returns 20 minus the niceness. Without either call, the work only runs at the normal priority.
	if priority, err := syscall.Getpriority(syscall.PRIO_PROCESS, syscall.Gettid()); err == nil {
		_ = syscall.Setpriority(syscall.PRIO_PROCESS, syscall.Gettid(), 20-priority+workerNiceness)
	}
}
