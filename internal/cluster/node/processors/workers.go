package processors

import "github.com/gunnarsen-visual/veclog/internal/base/parallel"

// NewLowPriorityWorkers returns count workers for background work, whose threads have a lowered priority.
func NewLowPriorityWorkers(count int) parallel.Workers {
	return parallel.Workers{Count: count, Prepare: LowerThreadPriority}
}
