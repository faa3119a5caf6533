package harness

import (
	"fmt"
	"math/rand/v2"
	"time"
)

// World is the clock, the randomness and the trace of one run.
type World struct {
	Scheduler
	Random *rand.Rand
	// IsHealed ends the injection of faults.
	IsHealed     bool
	BranchCounts BranchCounts
	trace        func(string)
}

// NewWorld takes the arguments of a Simulation.
func NewWorld(seed uint64, trace func(line string)) World {
	return World{Random: rand.New(rand.NewPCG(seed, 0)), BranchCounts: BranchCounts{}, trace: trace}
}

// DrawFault returns true with probability rate, until the world is healed.
func (w *World) DrawFault(rate float64) bool { return !w.IsHealed && w.Random.Float64() < rate }

// DrawDuration returns a duration in [0, limit).
func (w *World) DrawDuration(limit time.Duration) time.Duration {
	return time.Duration(w.Random.Int64N(int64(limit)))
}

// RepeatEvent runs an event at random intervals of at most maxInterval, until endTime.
func (w *World) RepeatEvent(endTime, maxInterval time.Duration, run func()) {
	if delay := w.DrawDuration(maxInterval); w.Now+delay < endTime {
		w.ScheduleEvent(delay, func() {
			run()
			w.RepeatEvent(endTime, maxInterval, run)
		})
	}
}

// RecordBranch counts and traces branch.
func (w *World) RecordBranch(branch Branch) {
	w.BranchCounts[branch]++
	w.TraceEvent("%s", branch)
}

// RecordBranchIf calls RecordBranch if isReached.
func (w *World) RecordBranchIf(isReached bool, branch Branch) {
	if isReached {
		w.RecordBranch(branch)
	}
}

// IsTracing reports whether TraceEvent has an effect.
func (w *World) IsTracing() bool { return w.trace != nil }

// TraceEvent adds a line to the trace.
func (w *World) TraceEvent(format string, arguments ...any) {
	if w.trace != nil {
		w.trace(fmt.Sprintf("%11.6f ", w.Now.Seconds()) + fmt.Sprintf(format, arguments...))
	}
}
