package processors

import (
	"context"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// A low priority does not protect latency: the thread still holds a processor of the Go scheduler, shares a physical
// core, and delays every garbage collection. Work that can wait therefore also leaves cores idle (journal/index-build.md).
const (
	// Background work gets maxIdleShare of the cores, less burstRatio times those of all other work, and at least minIdleCores.
	maxIdleShare = 0.9
	burstRatio   = 1.5
	minIdleCores = 0.5
	// idleSampleInterval spans 20 ticks of the kernel's accounting.
	idleSampleInterval = 200 * time.Millisecond
	// idleGain is low, because the processes of one machine all react to the same idle cores.
	idleGain = 0.25
)

// idleLimiter admits turns in the order of their requests.
type idleLimiter struct {
	maxCount  int
	permits   *semaphore.Weighted
	readUsage func() coreUsage

	mutex sync.Mutex
	// limit is in cores. The fraction is achieved by a pause after each turn.
	limit float64
	// withheldCount permits belong to no turn.
	withheldCount int
	// turnTime sums the turns since previous.
	turnTime time.Duration
	previous coreUsage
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
	l := &idleLimiter{maxCount: maxCount, permits: semaphore.NewWeighted(int64(maxCount)), readUsage: readUsage, withheldCount: maxCount - 1}
	l.permits.TryAcquire(int64(l.withheldCount))
	return l
}

var processIdleLimiter = newIdleLimiter(coreCount, readCoreUsage)

// AcquireIdleCore waits for a turn at the cores that other work leaves idle. A turn should last some milliseconds, and
// must not wait for another. The work also finishes on a saturated machine.
func AcquireIdleCore(ctx context.Context) (release func(), err error) {
	return processIdleLimiter.acquireCore(ctx)
}

func (l *idleLimiter) acquireCore(ctx context.Context) (release func(), err error) {
	if err := l.permits.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	start := time.Now()
	return func() {
		if pause := l.recordTurn(time.Since(start)); pause > 0 {
			time.AfterFunc(pause, l.releasePermit)
		} else {
			l.releasePermit()
		}
	}, nil
}

// recordTurn returns how long the turn's permit must stay unused.
func (l *idleLimiter) recordTurn(duration time.Duration) (pause time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.turnTime += duration; time.Since(l.previous.readTime) >= idleSampleInterval {
		l.updateLimitLocked(l.readUsage())
	}
	// A turn of a paused process can seem to take any time.
	return min(time.Duration(float64(duration)*(math.Ceil(l.limit)/l.limit-1)), idleSampleInterval)
}

func (l *idleLimiter) releasePermit() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.withheldCount++
	if surplus := l.withheldCount - (l.maxCount - int(math.Ceil(l.limit))); surplus > 0 {
		l.withheldCount -= surplus
		l.permits.Release(int64(surplus))
	}
}

// updateLimitLocked also counts the process against its own cores, of which a container's quota may allow fewer than the machine has idle.
func (l *idleLimiter) updateLimitLocked(current coreUsage) {
	previous, turnTime := l.previous, l.turnTime
	l.previous, l.turnTime = current, 0
	elapsed := current.readTime.Sub(previous.readTime)
	if elapsed > 10*idleSampleInterval {
		// The limit describes the load of an earlier task.
		l.limit = 1
		return
	}
	getSpareCores := func(coreCount int, busyTime time.Duration) float64 {
		return maxIdleShare*float64(coreCount) - burstRatio*float64(max(busyTime-turnTime, 0))/float64(elapsed)
	}
	spareCores := getSpareCores(l.maxCount, current.processTime-previous.processTime)
	if count := current.machineCoreCount; count > 0 && count == previous.machineCoreCount {
		spareCores = min(spareCores, getSpareCores(count, time.Duration(count)*elapsed-(current.machineIdleTime-previous.machineIdleTime)))
	}
	l.limit = max(minIdleCores, l.limit+idleGain*(spareCores-l.limit))
}

// AcquireSlotOrIdleCore takes whichever is available first.
func AcquireSlotOrIdleCore(ctx context.Context, slots *semaphore.Weighted) (release func(), err error) {
	releaseSlot := func() { slots.Release(1) }
	if slots.TryAcquire(1) {
		return releaseSlot, nil
	}
	either, cancel := context.WithCancel(ctx)
	slotResult := make(chan error)
	go func() {
		err := slots.Acquire(either, 1)
		cancel()
		slotResult <- err
	}()
	release, err = AcquireIdleCore(either)
	if cancel(); <-slotResult != nil {
		return release, err
	}
	if err == nil {
		release()
	}
	return releaseSlot, nil
}
