package processors

import "math"

const (
	// Under light load, the limit is at most maxLightLimit. A higher one saves too few wake-ups.
	maxLightLimit = 4
	// busyLimit applies to a higher load for as long as it suffices. A garbage collection runs on every processor, and
	// waits for each thread that the kernel has descheduled (journal/overload-latency.md).
	busyLimit = 12
	// A limit is chosen for targetUtilization, and raised above maxUtilization. The CPU time includes that of
	// threads in system calls, which need no processor.
	targetUtilization = 0.65
	maxUtilization    = 0.9
	// A limit is chosen from the mean of a window of samples. The window doubles after each limit that was
	// raised within one window, so that a bursty load does not stop the world every second.
	minWindowSampleCount = 10
	maxWindowSampleCount = 320
)

// sample describes one sampling interval of the process.
type sample struct {
	// cores is the CPU time divided by the elapsed time.
	cores float64
	// isDelayed is set if runnable goroutines waited long for a processor.
	isDelayed bool
}

// policy chooses the processor limit. It starts without one.
type policy struct {
	minLimit int
	// limit is 0 if there is none.
	limit             int
	windowSampleCount int
	// These describe the current window.
	sampleCount int
	coreSum     float64
}

// recordSample updates limit.
func (p *policy) recordSample(s sample) {
	p.windowSampleCount = max(p.windowSampleCount, minWindowSampleCount)
	p.sampleCount, p.coreSum = p.sampleCount+1, p.coreSum+s.cores
	isSaturated := s.cores > maxUtilization*float64(p.limit)
	switch {
	case p.limit == busyLimit && isSaturated:
		p.raiseLimit(0)
	case p.limit > 0 && p.limit < busyLimit && (s.isDelayed || isSaturated):
		p.raiseLimit(busyLimit)
	case s.isDelayed:
	case p.sampleCount < p.windowSampleCount:
		return
	default:
		previousLimit := p.limit
		if p.limit = p.chooseLimit(p.coreSum / float64(p.sampleCount)); p.limit > 0 && p.limit == previousLimit {
			p.windowSampleCount = minWindowSampleCount
		}
	}
	p.sampleCount, p.coreSum = 0, 0
}

func (p *policy) raiseLimit(limit int) {
	p.limit, p.windowSampleCount = limit, min(2*p.windowSampleCount, maxWindowSampleCount)
}

func (p *policy) chooseLimit(meanCores float64) int {
	switch neededCount := int(math.Ceil(meanCores / targetUtilization)); {
	case neededCount <= maxLightLimit:
		return max(p.minLimit, neededCount)
	case neededCount <= busyLimit:
		return busyLimit
	default:
		return 0
	}
}
