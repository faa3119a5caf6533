package simulation

import (
	"iter"
	"slices"
	"sort"
	"time"
)

// scheduler is a discrete-event loop with a virtual clock. Tasks are coroutines, so exactly one piece
// of code runs at a time, in an order that depends only on the events' times.
type scheduler struct {
	now time.Duration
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

func (s *scheduler) getTime() time.Time { return clockOrigin.Add(s.now) }

func (s *scheduler) scheduleEvent(delay time.Duration, run func()) {
	index := sort.Search(len(s.events), func(index int) bool { return s.events[index].time <= s.now+delay })
	s.events = slices.Insert(s.events, index, event{s.now + delay, run})
}

// startTask schedules task, which unlike an event may call sleep.
func (s *scheduler) startTask(task func()) {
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
			s.scheduleEvent(delay, resume)
		}
	}
	s.scheduleEvent(0, resume)
}

func (s *scheduler) sleep(delay time.Duration) { s.suspendTask(delay) }

func (s *scheduler) runNextEvent() {
	next := s.events[len(s.events)-1]
	s.events, s.now = s.events[:len(s.events)-1], next.time
	next.run()
}

func (s *scheduler) advanceClock(duration time.Duration) {
	end := s.now + duration
	for len(s.events) > 0 && s.events[len(s.events)-1].time <= end {
		s.runNextEvent()
	}
	s.now = end
}
