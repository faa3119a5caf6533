package timerslack

import (
	"runtime"
	"syscall"
)

const (
	// monitorSlackNanoseconds is far below the 10 ms after which the monitor preempts a goroutine.
	monitorSlackNanoseconds = 1_000_000
	// defaultSlackNanoseconds is the kernel's default. The inherited value may be that of a thread that the parent missed.
	defaultSlackNanoseconds = 50_000
	// With fewer than minProcessorCount processors, the monitor must promptly free that of a blocked system call.
	minProcessorCount = 5
	// initialThreadCount exceeds the number of threads that the runtime starts before it initializes packages.
	initialThreadCount = 8
)

// An unprivileged thread can set only its own slack, and the monitor runs no goroutine. So all threads raise theirs,
// and those that run goroutines restore it. This cannot be done later: AllThreadsSyscall stops the world until
// every thread has returned from its disk I/O.
func init() {
	if runtime.GOMAXPROCS(0) < minProcessorCount {
		return
	}
	// With one processor, no thread spins or starts another, so the other threads wait on the runtime's idle list.
	defer restoreProcessorCount(runtime.GOMAXPROCS(1))
	// The call fails in a program that is linked with cgo.
	if _, _, errno := syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, monitorSlackNanoseconds, 0); errno != 0 {
		return
	}
	// Initialization stays on the main thread. The first lock starts the runtime's template thread, which inherits its slack.
	restoreThreadSlack()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()

	// The runtime uses its idle threads before it creates any. A thread that is missed only has less precise timers.
	restored, released := make(chan struct{}), make(chan struct{})
	defer close(released)
	for range initialThreadCount {
		go func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			restoreThreadSlack()
			restored <- struct{}{}
			<-released
		}()
		<-restored
	}
}

// restoreProcessorCount prefers the default, which follows changes of the cgroup's CPU limit.
func restoreProcessorCount(count int) {
	if runtime.SetDefaultGOMAXPROCS(); runtime.GOMAXPROCS(0) != count {
		runtime.GOMAXPROCS(count)
	}
}

func restoreThreadSlack() {
	_, _, _ = syscall.RawSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, defaultSlackNanoseconds, 0) // The same call has just succeeded.
}
