// Package probe is the mechanism of the failure detectors: a request with a timeout, to one target or several, at an
// interval, and the state that results. Each user supplies the request and its own timing.
package probe

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
)

// Send reports whether request succeeds on target within timeout.
func Send[Target any](ctx context.Context, timeout time.Duration, target Target, request func(context.Context, Target) bool) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return request(ctx, target)
}

// FindFirst calls Send for all targets concurrently, and returns the first that succeeds, or the zero value once all have
// failed. It neither cancels nor waits for the remaining requests. No target may be the zero value.
func FindFirst[Target comparable](ctx context.Context, timeout time.Duration, targets []Target, request func(context.Context, Target) bool) Target {
	var none Target
	results := make(chan Target, len(targets))
	for _, target := range targets {
		go func() {
			if !Send(ctx, timeout, target, request) {
				target = none
			}
			results <- target
		}()
	}
	for range targets {
		if target := <-results; target != none {
			return target
		}
	}
	return none
}

// State is whether a target is up, as it is at first. It is safe for concurrent use.
type State struct {
	// ReportChange, if not nil, receives each result that differs from the previous one.
	ReportChange func(isUp bool)
	isDown       atomic.Bool
}

// IsUp returns the last result.
func (s *State) IsUp() bool { return !s.isDown.Load() }

// RecordResult stores the result of a probe, or of other traffic.
func (s *State) RecordResult(isUp bool) (isChanged bool) {
	if isChanged = s.isDown.Swap(!isUp) == isUp; isChanged && s.ReportChange != nil {
		s.ReportChange(isUp)
	}
	return isChanged
}

// MonitorTarget records the result of check until ctx ends. Before each call it waits for interval, and then for a
// notification of demand unless that is nil.
func (s *State) MonitorTarget(ctx context.Context, interval time.Duration, demand wait.Signal, check func() (isUp bool)) {
	for wait.Sleep(ctx, interval) == nil && (demand == nil || demand.Wait(ctx) == nil) {
		// A probe that ctx has interrupted says nothing about its target.
		if isUp := check(); ctx.Err() == nil {
			s.RecordResult(isUp)
		}
	}
}
