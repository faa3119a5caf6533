//go:build !linux

package processors

import "time"

func readMachineIdleTime() (idleTime time.Duration, machineCoreCount int) { return 0, 0 }
