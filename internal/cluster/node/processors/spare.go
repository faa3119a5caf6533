package processors

import "runtime"

// The Go runtime polls the network promptly only on an idle processor, so a computation on all of them delays
// every message by 10 ms or more (journal/scale-out.md).

// coreCount is GOMAXPROCS before this package changes it.
var coreCount = runtime.GOMAXPROCS(0)

// GetComputeWorkerCount returns how many goroutines may compute without a pause. It leaves one core in eight free, and at most two.
func GetComputeWorkerCount() int { return coreCount - min(2, coreCount/8) }

// AddSpareProcessors raises GOMAXPROCS above the core count, so that other goroutines find a processor while
// GetComputeWorkerCount goroutines compute. It does nothing if the GOMAXPROCS variable is set.
func AddSpareProcessors() {
	if !isSetByUser() {
		runtime.GOMAXPROCS(coreCount + max(1, coreCount/4))
	}
}
