package processors

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// A low priority does not protect latency: the thread still holds a processor of the Go scheduler, shares a physical
// core, and delays every garbage collection. Work that can wait therefore also leaves cores idle (journal/index-build.md).
const (
	// idleReserveShare of the cores stay idle for bursts.
	idleReserveShare = 0.2
	// idleSampleInterval spans 20 ticks of the kernel's accounting.
	idleSampleInterval = 200 * time.Millisecond
	// idleGain is below 1, because the processes of one machine all react to the same idle cores.
	idleGain = 0.5
)

// idleLimiter admits as many workers as leave idleReserveShare of the cores idle, and at least one, in the order of their requests.
type idleLimiter struct {
	maxCount int
	permits  *semaphore.Weighted
	// readUsage returns cumulative measurements.
	readUsage func() coreUsage

	mutex sync.Mutex
	limit float64
	// withheldCount permits are acquired by no worker.
	withheldCount int
	previous      coreUsage
}

// coreUsage holds cumulative measurements. machineCoreCount is 0 if the system has none.
type coreUsage struct {
	readTime                     time.Time
	processTime, machineIdleTime time.Duration
	machineCoreCount             int
}

func readCoreUsage() coreUsage {
	usage := coreUsage{readTime: time.Now(), processTime: GetCPUTime()}
	usage.machineIdleTime, usage.machineCoreCount = readMachineIdleTime()
	return usage
}

func newIdleLimiter(maxCount int, readUsage func() coreUsage) *idleLimiter {
	l := &idleLimiter{maxCount: maxCount, permits: semaphore.NewWeighted(int64(maxCount)), readUsage: readUsage, limit: 1, withheldCount: maxCount - 1}
	l.permits.TryAcquire(int64(l.withheldCount))
	return l
}

var processIdleLimiter = newIdleLimiter(coreCount, readCoreUsage)

// AcquireIdleCore waits for a turn at the cores that other work leaves idle. A turn should last some milliseconds, and
// must not wait for another. One turn can always run, so the work finishes on a saturated machine too.
func AcquireIdleCore(ctx context.Context) (release func(), err error) {
	return processIdleLimiter.acquireCore(ctx)
}

func (l *idleLimiter) acquireCore(ctx context.Context) (release func(), err error) {
	if err := l.permits.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	return l.releaseCore, nil
}

func (l *idleLimiter) releaseCore() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Since(l.previous.readTime) >= idleSampleInterval {
		l.updateLimitLocked(l.readUsage())
	}
	l.withheldCount++
	if surplus := l.withheldCount - (l.maxCount - int(l.limit)); surplus > 0 {
		l.withheldCount -= surplus
		l.permits.Release(int64(surplus))
	}
}

// updateLimitLocked also counts the process against its own cores, of which a container's quota may allow fewer than the machine has idle.
func (l *idleLimiter) updateLimitLocked(current coreUsage) {
	previous := l.previous
	l.previous = current
	elapsed := current.readTime.Sub(previous.readTime)
	if elapsed > 10*idleSampleInterval {
		// The limit describes the load of an earlier task.
		l.limit = 1
		return
	}
	spareCores := (1-idleReserveShare)*float64(l.maxCount) - float64(current.processTime-previous.processTime)/float64(elapsed)
	if current.machineCoreCount > 0 && previous.machineCoreCount > 0 {
		idleCores := float64(current.machineIdleTime-previous.machineIdleTime) / float64(elapsed)
		spareCores = min(spareCores, idleCores-idleReserveShare*float64(current.machineCoreCount))
	}
	l.limit = max(1, min(l.limit+idleGain*spareCores, float64(l.maxCount)))
}
