package processors

import (
	"time"

	"golang.org/x/sys/unix"
)

// ReadThreadUsage returns the CPU time and the major page faults of the calling thread, to which the goroutine must be locked.
// The CPU time is 0 after an error.
func ReadThreadUsage() (cpuTime time.Duration, majorFaultCount int64) {
	// The times of getrusage advance only with the kernel's ticks.
	var clock unix.Timespec
	var usage unix.Rusage
	if unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &clock) != nil || unix.Getrusage(unix.RUSAGE_THREAD, &usage) != nil {
		return 0, 0
	}
	return time.Duration(clock.Nano()), usage.Majflt
}
