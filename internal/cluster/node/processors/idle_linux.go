package processors

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// readMachineIdleTime sums over the cores on which the thread may run. After an error, their count is 0.
func readMachineIdleTime() (idleTime time.Duration, machineCoreCount int) {
	var allowed unix.CPUSet
	files, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return 0, 0
	}
	statistics, _ := files.Stat() // After an error it has no cores.
	for index, core := range statistics.CPU {
		if allowed.IsSet(int(index)) {
			idleTime, machineCoreCount = idleTime+time.Duration((core.Idle+core.Iowait)*float64(time.Second)), machineCoreCount+1
		}
	}
	return idleTime, machineCoreCount
}
