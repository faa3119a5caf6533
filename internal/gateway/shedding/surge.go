package shedding

import "time"

const (
	// In a surge, bytes arrive at least surgeArrivalRatio times as fast as they complete for surgeWindowCount windows,
	// while the throughput stays above surgeThroughputRatio of its earlier average. They also arrive that much faster
	// than the recent peak throughput, which decays with peakTimeConstant.
	surgeArrivalRatio    = 1.25
	surgeThroughputRatio = 0.9
	surgeWindowCount     = 3
	peakTimeConstant     = 20 * time.Second
)

// surgeDetector recognizes an offered load above the capacity long before the latency shows it. A failover or a
// slow sync also builds a backlog, but lowers the throughput; a burst of closed-loop clients stops arriving.
type surgeDetector struct {
	windowCount int
	// baselineBytesPerSecond is the average throughput before the backlog began to grow.
	baselineBytesPerSecond float64
	peakBytesPerSecond     float64
	isBacklogGrowing       bool
}

// recordWindow reports whether the window continues a surge. averageBytesPerSecond includes the window.
func (d *surgeDetector) recordWindow(elapsed time.Duration, arrivedBytes, completedBytes, averageBytesPerSecond float64) bool {
	if !d.isBacklogGrowing {
		d.baselineBytesPerSecond = averageBytesPerSecond
	}
	d.isBacklogGrowing = arrivedBytes >= surgeArrivalRatio*completedBytes
	d.peakBytesPerSecond = max(averageBytesPerSecond, d.peakBytesPerSecond*(1-elapsed.Seconds()/peakTimeConstant.Seconds()))
	hasLoadRisen := arrivedBytes/elapsed.Seconds() >= surgeArrivalRatio*d.peakBytesPerSecond
	d.windowCount++
	if !d.isBacklogGrowing || !hasLoadRisen || completedBytes/elapsed.Seconds() < surgeThroughputRatio*d.baselineBytesPerSecond {
		d.windowCount = 0
	}
	return d.windowCount >= surgeWindowCount
}
