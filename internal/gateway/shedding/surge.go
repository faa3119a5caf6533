package shedding

import "time"

const (
	// In a surge, bytes arrive at least surgeArrivalRatio times as fast as they complete, and as the recent peak
	// throughput, which decays with peakTimeConstant. Such windows must outnumber the others by surgeWindowCount.
	surgeArrivalRatio = 1.25
	surgeWindowCount  = 3
	peakTimeConstant  = 20 * time.Second
)

// surgeDetector recognizes an offered load above the capacity long before the latency shows it. A failover or a
// slow sync also builds a backlog, but at a constant load; a burst of closed-loop clients stops arriving.
type surgeDetector struct {
	windowCount        int
	peakBytesPerSecond float64
}

// recordWindow reports whether the window continues a surge. averageBytesPerSecond includes the window.
func (d *surgeDetector) recordWindow(elapsed time.Duration, arrivedBytes, completedBytes, averageBytesPerSecond float64) bool {
	d.peakBytesPerSecond = max(averageBytesPerSecond, d.peakBytesPerSecond*(1-elapsed.Seconds()/peakTimeConstant.Seconds()))
	if arrivedBytes >= surgeArrivalRatio*max(completedBytes, d.peakBytesPerSecond*elapsed.Seconds()) {
		d.windowCount = min(d.windowCount+1, surgeWindowCount)
	} else {
		// One large commit must not restart the count.
		d.windowCount = max(d.windowCount-1, 0)
	}
	return d.windowCount == surgeWindowCount
}
