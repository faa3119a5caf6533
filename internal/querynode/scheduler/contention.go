package scheduler

import "time"

// The scheduler's cores need not be free: writes, background work and other processes use them too. The kernel then delays the threads of
// the jobs. The scheduler measures that delay for the jobs of Job.Run, and reacts in two ways (journal/marketplace-tail.md).
//
// Invariant: such a job leaves the first level only by its CPU time or its waits for a disk, and the later levels run on no more
// cores than they get. Otherwise:
//
//  1. Costly searches take every core of the scheduler, while half of the machine is busy with other work.
//  2. Each thread runs for a third of the time, so writes slow down, and a search of 3 ms outlasts its time slice.
//  3. That search waits behind the costly ones, or is refused as one of them.
const (
	// A time slice shows contention if it was delayed for more than its length divided by contendedDelayDivisor.
	contendedDelayDivisor = 2
	// longCoreLimit is multiplied by longCoreDecrease after such a slice, and gains longCoreIncrease after any other.
	longCoreDecrease, longCoreIncrease = 0.9, 0.5
	// It stays at or above minLongCoreCount, and the core count divided by minLongCoreDivisor.
	minLongCoreCount, minLongCoreDivisor = 2, 8
)

// startMeasurement follows each grant of a core to the work of Job.Run, whose goroutine is locked to its thread.
func (c *Core) startMeasurement() {
	if c.job.hasRun {
		c.startCPUTime, c.startFaultCount = c.job.scheduler.readThreadUsage()
	}
}

// hasUsedTimeSlice updates the delay of the current slice.
func (c *Core) hasUsedTimeSlice() bool {
	s, elapsed := c.job.scheduler, time.Since(c.changeTime)
	if elapsed-c.delay < s.timeSlice {
		return false
	}
	if c.startCPUTime > 0 {
		if cpuTime, faultCount := s.readThreadUsage(); cpuTime > 0 && faultCount == c.startFaultCount {
			c.delay = max(elapsed-(cpuTime-c.startCPUTime), 0)
		}
	}
	// The margin saves a series of ever shorter extensions.
	return elapsed-c.delay >= s.timeSlice-s.timeSlice/8
}

// recordSliceDelay follows a whole time slice.
func (c *Core) recordSliceDelay() {
	s := c.job.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if c.delay > s.timeSlice/contendedDelayDivisor {
		s.longCoreLimit = max(s.longCoreLimit*longCoreDecrease, float64(max(minLongCoreCount, s.coreCount/minLongCoreDivisor)))
	} else {
		s.longCoreLimit = min(s.longCoreLimit+longCoreIncrease, float64(s.coreCount))
	}
}

// isLimited reports whether the request or grant counts towards longCoreLimit.
func (c *Core) isLimited() bool { return c.job.hasRun && c.queue.cost > 1 }

func (c *Core) isWithinLongCoreLimitLocked() bool {
	return !c.isLimited() || c.job.scheduler.longCoreCount < int(c.job.scheduler.longCoreLimit)
}

func (c *Core) grantLocked(now time.Time) {
	s := c.job.scheduler
	if c.isLimited() {
		s.longCoreCount++
	}
	s.busyCoreCount++
	c.job.coreCount++
	c.isGranted, c.changeTime = true, now
}
