//go:build !linux

package indexer

// lowerThreadPriority does nothing, because only Linux has a niceness for each thread.
func lowerThreadPriority() {}
