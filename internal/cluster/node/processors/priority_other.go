//go:build !linux

package processors

// LowerThreadPriority does nothing, because only Linux has a niceness for each thread.
func LowerThreadPriority() {}
