package processors

import "math"

const (
	// A limit is between minLimit and maxLimit. One processor would be held up by every system call, and more
	// than maxLimit save too little.
	minLimit = 2
	maxLimit = 4
	// A limit is chosen for targetUtilization, and removed above maxUtilization. The CPU time includes that of
	// threads in system calls, which need no processor.
	targetUtilization = 0.65
	maxUtilization    = 0.9
	// A limit is chosen from the mean of a window of samples. The window doubles after each limit that was
	// removed within one window, so that a bursty load does not stop the world every second.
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

// policy chooses the processor limit. The zero value has no limit.
type policy struct {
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
	switch {
	case p.limit > 0 && (s.isDelayed || s.cores > maxUtilization*float64(p.limit)):
		p.limit, p.windowSampleCount = 0, min(2*p.windowSampleCount, maxWindowSampleCount)
	case s.isDelayed:
	case p.sampleCount < p.windowSampleCount:
		return
	default:
		if p.limit > 0 {
			p.windowSampleCount = minWindowSampleCount
		}
		if p.limit = max(minLimit, int(math.Ceil(p.coreSum/float64(p.sampleCount)/targetUtilization))); p.limit > maxLimit {
			p.limit = 0
		}
	}
	p.sampleCount, p.coreSum = 0, 0
}
