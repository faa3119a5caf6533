package conditional

import (
	"context"
	"time"
)

// A request computes without a permit for maxUnqueuedTime, and then in slices of sliceDuration, each with one of the Executor's
// permits. Costly conditions therefore leave cores to other calls, and a cheap one never waits (journal/bugs/costly-conditions.md).
const maxUnqueuedTime, sliceDuration = 10 * time.Millisecond, 5 * time.Millisecond

// timeSlice belongs to one goroutine of an execution.
type timeSlice struct {
	execution *execution
	// startTime is zero unless a slice is running.
	startTime time.Time
	hasPermit bool
}

// renew precedes the computation of each row. It fails only if ctx ends.
func (s *timeSlice) renew(ctx context.Context) error {
	if !s.startTime.IsZero() && time.Since(s.startTime) < sliceDuration {
		return nil
	}
	s.end()
	if time.Duration(s.execution.computeTime.Load()) >= maxUnqueuedTime {
		if err := s.execution.permits.Acquire(ctx, 1); err != nil {
			return err
		}
		s.hasPermit = true
	}
	s.startTime = time.Now()
	return nil
}

func (s *timeSlice) end() {
	if !s.startTime.IsZero() {
		s.execution.computeTime.Add(int64(time.Since(s.startTime)))
	}
	if s.hasPermit {
		s.execution.permits.Release(1)
	}
	s.startTime, s.hasPermit = time.Time{}, false
}
