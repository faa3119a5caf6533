// Package harness holds what the simulations share: a virtual clock, the parallel runner of seeds, and mutation testing.
package harness

import (
	"iter"
	"slices"
	"sort"
	"time"
)

// Scheduler is a discrete-event loop with a virtual clock. Tasks are coroutines, so exactly one piece
// of code runs at a time, in an order that depends only on the events' times.
type Scheduler struct {
	Now time.Duration
	// events descend by time. Events with equal times run in the order of their scheduling.
	events []event
	// suspendTask suspends the running task for a delay. It is nil outside a task.
	suspendTask func(time.Duration) bool
}

type event struct {
	time time.Duration
	run  func()
}

var clockOrigin = time.Unix(1_700_000_000, 0)

// GetTime returns Now as a time.Time.
func (s *Scheduler) GetTime() time.Time { return clockOrigin.Add(s.Now) }

// ScheduleEvent calls run after delay.
func (s *Scheduler) ScheduleEvent(delay time.Duration, run func()) {
	index := sort.Search(len(s.events), func(index int) bool { return s.events[index].time <= s.Now+delay })
	s.events = slices.Insert(s.events, index, event{s.Now + delay, run})
}

// StartTask schedules task, which unlike an event may call Sleep.
func (s *Scheduler) StartTask(task func()) {
	var suspend func(time.Duration) bool
	next, _ := iter.Pull(func(yield func(time.Duration) bool) {
		suspend, s.suspendTask = yield, yield
		task()
	})
	var resume func()
	resume = func() {
		s.suspendTask = suspend
		delay, isSuspended := next()
		s.suspendTask = nil
		if isSuspended {
			s.ScheduleEvent(delay, resume)
		}
	}
	s.ScheduleEvent(0, resume)
}

// Sleep suspends the running task.
func (s *Scheduler) Sleep(delay time.Duration) { s.suspendTask(delay) }

func (s *Scheduler) runNextEvent() {
	next := s.events[len(s.events)-1]
	s.events, s.Now = s.events[:len(s.events)-1], next.time
	next.run()
}

// AdvanceClock runs the events that are due within duration.
func (s *Scheduler) AdvanceClock(duration time.Duration) {
	end := s.Now + duration
	for len(s.events) > 0 && s.events[len(s.events)-1].time <= end {
		s.runNextEvent()
	}
	s.Now = end
}

// DrainEvents runs events until none is left.
func (s *Scheduler) DrainEvents() {
	for len(s.events) > 0 {
		s.runNextEvent()
	}
}
