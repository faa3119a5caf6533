//go:build !linux

package processors

import "time"

// ReadThreadUsage returns zeros, which mean that the usage is unknown.
func ReadThreadUsage() (cpuTime time.Duration, majorFaultCount int64) { return 0, 0 }
