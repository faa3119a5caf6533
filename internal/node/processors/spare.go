package processors

import "runtime"

// The Go runtime polls the network promptly only on an idle processor, so a computation on all of them delays
// every message by 10 ms or more (journal/scale-out.md).

// coreCount is GOMAXPROCS before this package changes it.
var coreCount = runtime.GOMAXPROCS(0)

// GetComputeWorkerCount returns how many goroutines may compute without a pause. It leaves one core in eight free, and at most two.
func GetComputeWorkerCount() int { return coreCount - min(2, coreCount/8) }

// AddSpareProcessor raises GOMAXPROCS above GetComputeWorkerCount on a machine that is too small to leave a core
// free. It does nothing if the GOMAXPROCS variable is set.
func AddSpareProcessor() {
	if !isSetByUser() && GetComputeWorkerCount() == coreCount {
		runtime.GOMAXPROCS(coreCount + 1)
	}
}
