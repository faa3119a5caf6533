// Package processors lowers GOMAXPROCS while a process needs only a part of the machine, and keeps a processor free beside a long computation.
//
// As long as the Go scheduler has an idle processor, it wakes a thread for nearly every goroutine that becomes
// runnable. A node that handles small messages on a large machine spends a fifth of its CPU time on that, and on the
// cache misses of work that moves between cores (journal/peak-cpu.md).
package processors

import (
	"context"
	"os"
	"runtime"
	"runtime/metrics"
	"syscall"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
)

const (
	// sampleInterval is the longest time for which a sudden load is confined to the limit.
	sampleInterval = 100 * time.Millisecond
	// An interval counts as delayed if more than maxDelayedFraction of the waits for a processor, and at least
	// minDelayedCount of those that the runtime samples, took schedulingDelayLimit or longer.
	schedulingDelayLimit = 2 * time.Millisecond
	maxDelayedFraction   = 0.05
	minDelayedCount      = 3
)

// FollowLoad adjusts GOMAXPROCS until ctx ends. It does nothing if the GOMAXPROCS variable is set.
// It sets no limit below minProcessorCount.
func FollowLoad(ctx context.Context, minProcessorCount int) {
	if isSetByUser() || runtime.GOMAXPROCS(0) <= maxLightLimit {
		return
	}
	defer SetLimit(0)
	p := policy{minLimit: minProcessorCount}
	buffer := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	for previous := readCounters(buffer); wait.Sleep(ctx, sampleInterval) == nil; {
		current, previousLimit := readCounters(buffer), p.limit
		p.recordSample(current.subtract(previous))
		if previous = current; p.limit != previousLimit {
			SetLimit(p.limit)
		}
	}
}

func isSetByUser() bool { return os.Getenv("GOMAXPROCS") != "" }

// SetLimit sets GOMAXPROCS to its default, or to a positive limit below that. It does nothing if the GOMAXPROCS variable is set.
func SetLimit(limit int) {
	if isSetByUser() {
		return
	}
	if runtime.SetDefaultGOMAXPROCS(); limit > 0 && limit < runtime.GOMAXPROCS(0) {
		runtime.GOMAXPROCS(limit)
	}
}

// counters holds cumulative measurements of the process.
type counters struct {
	readTime                time.Time
	cpuTime                 time.Duration
	waitCount, delayedCount uint64
}

func readCounters(buffer []metrics.Sample) counters {
	result := counters{readTime: time.Now(), cpuTime: GetCPUTime()}
	metrics.Read(buffer)
	histogram := buffer[0].Value.Float64Histogram()
	for index, count := range histogram.Counts {
		result.waitCount += count
		if histogram.Buckets[index] >= schedulingDelayLimit.Seconds() {
			result.delayedCount += count
		}
	}
	return result
}

func (c counters) subtract(earlier counters) sample {
	delayedCount := c.delayedCount - earlier.delayedCount
	return sample{
		cores:     float64(c.cpuTime-earlier.cpuTime) / float64(c.readTime.Sub(earlier.readTime)),
		isDelayed: delayedCount >= minDelayedCount && float64(delayedCount) > maxDelayedFraction*float64(c.waitCount-earlier.waitCount),
	}
}

// GetCPUTime returns the user and system time of the process.
func GetCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
