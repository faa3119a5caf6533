package processors

import (
	"sync"
	"sync/atomic"
	"time"
)

// A machine is busy while under maxBusyIdleShare of its cores' time is idle. Threads then often wait for a core, because
// two virtual cores share a physical one, and the kernel stops looking for idle ones at about 85%.
const maxBusyIdleShare = 1.0 / 3

// busyDetector measures only while it is asked.
type busyDetector struct {
	readUsage func() coreUsage
	isBusy    atomic.Bool
	mutex     sync.Mutex
	previous  coreUsage
}

var machineBusyDetector = busyDetector{readUsage: readCoreUsage}

// IsMachineBusy reports whether the cores on which the process may run have recently had little idle time. It never waits.
func IsMachineBusy() bool { return machineBusyDetector.checkBusy(time.Now()) }

func (d *busyDetector) checkBusy(now time.Time) bool {
	if !d.mutex.TryLock() {
		return d.isBusy.Load()
	}
	defer d.mutex.Unlock()
	if previous := d.previous; now.Sub(previous.readTime).Abs() >= idleSampleInterval {
		d.previous = d.readUsage()
		coreCount, elapsed := d.previous.machineCoreCount, d.previous.readTime.Sub(previous.readTime)
		d.isBusy.Store(coreCount > 0 && coreCount == previous.machineCoreCount &&
			float64(d.previous.machineIdleTime-previous.machineIdleTime) < maxBusyIdleShare*float64(coreCount)*float64(elapsed))
	}
	return d.isBusy.Load()
}
