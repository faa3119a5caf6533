package processors

import "github.com/gunnarsen-visual/veclog/internal/base/parallel"

// NewLowPriorityWorkers returns count workers for background work, whose threads have a lowered priority.
func NewLowPriorityWorkers(count int) parallel.Workers {
	return parallel.Workers{Count: count, Prepare: LowerThreadPriority}
}

// NewIdleWorkers returns count low-priority workers that run each batch in a turn of AcquireIdleCore.
func NewIdleWorkers(count int) parallel.Workers {
	return parallel.Workers{Count: count, Prepare: LowerThreadPriority, Acquire: AcquireIdleCore}
}
