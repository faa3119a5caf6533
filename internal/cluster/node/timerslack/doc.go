// Package timerslack raises the timer slack of the Go runtime's monitor thread (sysmon) on Linux, when it is imported.
//
// The monitor sleeps for 20 µs at a time while any goroutine runs or is in a system call, which is a sixth of a log
// node's CPU time (journal/peak-cpu.md). The runtime has no setting for that interval.
//
// The package imports only runtime and syscall, so that it is initialized before any package that starts threads.
package timerslack
