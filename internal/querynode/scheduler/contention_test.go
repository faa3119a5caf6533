package scheduler

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// sharedMachine divides freeCoreCount cores evenly among the running jobs, so all their threads have the same CPU time.
type sharedMachine struct {
	mutex                       sync.Mutex
	freeCoreCount, runningCount float64
	cpuTime                     time.Duration
	changeTime                  time.Time
}

func (m *sharedMachine) advance(freeChange, runningChange float64) (cpuTime time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.cpuTime += time.Duration(float64(time.Since(m.changeTime)) * min(1, m.freeCoreCount/max(m.runningCount, 1)))
	m.changeTime, m.freeCoreCount, m.runningCount = time.Now(), m.freeCoreCount+freeChange, m.runningCount+runningChange
	return m.cpuTime
}

func (s *simulation) shareMachine(freeCoreCount float64) *sharedMachine {
	m := &sharedMachine{freeCoreCount: freeCoreCount, cpuTime: time.Second, changeTime: time.Now()}
	s.readThreadUsage = func() (time.Duration, int64) { return m.advance(0, 0), 0 }
	return m
}

// runSharedJob returns the latency of a refusable job that needs cost of CPU time.
func (s *simulation) runSharedJob(ctx context.Context, m *sharedMachine, cost time.Duration) (time.Duration, error) {
	start, job := time.Now(), s.StartJob(ctx, Class{})
	defer job.Finish()
	job.IsRefusable = true
	err := job.Run(func(core *Core) {
		isAborted := false
		core.Abort = func() { isAborted = true }
		for remaining := cost; remaining > 0 && !isAborted && ctx.Err() == nil; core.Yield() {
			startCPUTime := m.advance(0, 1)
			time.Sleep(4 * workStep)
			remaining -= m.advance(0, -1) - startCPUTime
		}
	})
	return time.Since(start), err
}

func TestCostlyJobsLeaveAContendedMachineToCheapOnes(t *testing.T) {
	runSimulation(t, 30, func(s *simulation) {
		ctx, cancel := context.WithCancel(s.t.Context())
		defer cancel()
		machine := s.shareMachine(6)
		for range 70 {
			s.jobs.Go(func() { _, _ = s.runSharedJob(ctx, machine, time.Hour) })
		}
		time.Sleep(500 * time.Millisecond)
		for range 20 {
			latency, err := s.runSharedJob(ctx, machine, 3*time.Millisecond)
			require.NoError(s.t, err)
			require.Less(s.t, latency, 8*time.Millisecond)
		}

		machine.advance(30, 0)
		time.Sleep(500 * time.Millisecond)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		require.Equal(s.t, 30, s.busyCoreCount, "the costly jobs take all cores once those are free")
	})
}

func TestDelayedJobStaysInTheFirstLevel(t *testing.T) {
	runSimulation(t, 30, func(s *simulation) {
		machine, job := s.shareMachine(0.05), s.StartJob(s.t.Context(), Class{})
		defer job.Finish()
		require.NoError(s.t, job.Run(func(core *Core) {
			machine.advance(0, 1)
			s.compute(s.t.Context(), core, 2*CostlyRunTime)
			require.Same(s.t, job.state.levels[0], core.queue)
		}))
	})
}
