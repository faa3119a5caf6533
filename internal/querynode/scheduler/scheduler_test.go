package scheduler

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// workStep is the default simulated time between two calls of Yield.
const workStep = 50 * time.Microsecond

// simulation runs jobs on a simulated clock.
type simulation struct {
	*Scheduler
	t                                         *testing.T
	step                                      time.Duration
	jobs                                      sync.WaitGroup
	runningCount, threadCount, completedCount atomic.Int64
	areJobsRefusable                          bool
}

func runSimulation(t *testing.T, coreCount int, test func(*simulation)) {
	synctest.Test(t, func(t *testing.T) {
		s := &simulation{Scheduler: New(coreCount), t: t, step: workStep}
		s.readThreadUsage = func() (time.Duration, int64) { return 0, 0 }
		test(s)
		s.jobs.Wait()
		s.Close()
		require.Zero(t, s.busyCoreCount)
		require.Zero(t, s.longCoreCount)
		require.Empty(t, s.classes)
		require.Empty(t, s.waitingQueues)
	})
}

func (s *simulation) compute(ctx context.Context, core *Core, cost time.Duration) {
	for ; cost > 0 && ctx.Err() == nil; cost -= s.step {
		assert.LessOrEqual(s.t, s.runningCount.Add(1), int64(s.coreCount))
		time.Sleep(s.step)
		s.runningCount.Add(-1)
		core.Yield()
	}
}

// runJob returns the latency of a job that computes for cost.
func (s *simulation) runJob(ctx context.Context, class Class, cost time.Duration) (time.Duration, error) {
	start, job := time.Now(), s.StartJob(ctx, class)
	defer job.Finish()
	job.IsRefusable = s.areJobsRefusable
	err := job.Run(func(core *Core) {
		s.threadCount.Add(1)
		defer s.threadCount.Add(-1)
		isAborted, remaining := false, cost
		core.Abort = func() { isAborted = true }
		for ; remaining > 0 && !isAborted && ctx.Err() == nil; remaining -= s.step {
			s.compute(ctx, core, s.step)
		}
		if remaining <= 0 && !isAborted {
			s.completedCount.Add(1)
		}
	})
	return time.Since(start), err
}

func (s *simulation) startJobs(ctx context.Context, count int, class Class, cost time.Duration) {
	for range count {
		s.jobs.Go(func() { _, _ = s.runJob(ctx, class, cost) })
	}
	synctest.Wait()
}

func TestUsageSumsTheCoresButNotTheirWaits(t *testing.T) {
	runSimulation(t, 2, func(s *simulation) {
		runWorkers := func(job *Job, workerCount int) Usage {
			var workers sync.WaitGroup
			for range workerCount {
				workers.Go(func() {
					if core, err := job.AcquireCore(s.t.Context()); assert.NoError(s.t, err) {
						time.Sleep(time.Second)
						core.Release()
					}
				})
			}
			workers.Wait()
			return job.Finish()
		}
		s.jobs.Go(func() { runWorkers(s.StartJob(s.t.Context(), Class{}), 2) })
		synctest.Wait()
		// Two workers wait for the other job, and two more for those.
		require.Equal(s.t, Usage{RunTime: 4 * time.Second, WaitTime: time.Second}, runWorkers(s.StartJob(s.t.Context(), Class{}), 4))
	})
}

func TestCheapJobWaitsForAboutOneTimeSlice(t *testing.T) {
	for name, load := range map[string]struct {
		class Class
		count int
		cost  time.Duration
	}{
		"costly jobs of its class":         {Class{}, 64, time.Second},
		"costly jobs of another class":     {Class{CollectionID: 1}, 1000, time.Second},
		"many cheap jobs of another class": {Class{CollectionID: 1}, 3000, 500 * time.Microsecond},
	} {
		runSimulation(t, 2, func(s *simulation) {
			ctx, cancel := context.WithCancel(s.t.Context())
			defer cancel()
			s.startJobs(ctx, load.count, load.class, load.cost)
			time.Sleep(300 * time.Millisecond)
			for range 50 {
				latency, err := s.runJob(ctx, Class{}, 500*time.Microsecond)
				require.NoError(t, err)
				require.LessOrEqual(t, latency, 3*minTimeSlice, name)
				require.LessOrEqual(t, s.threadCount.Load(), int64(2+maxPreemptedJobCount), name)
				time.Sleep(3 * time.Millisecond)
			}
		})
	}
}

func TestCostlyJobFinishesBesideOverloadOfCheapOnes(t *testing.T) {
	runSimulation(t, 1, func(s *simulation) {
		ctx, cancel := context.WithCancel(s.t.Context())
		defer cancel()
		s.startJobs(ctx, 2000, Class{}, time.Millisecond)
		latency, err := s.runJob(ctx, Class{Kind: 1}, 50*time.Millisecond)
		require.NoError(t, err)
		require.Less(t, latency, (secondLevelCost+1)*CostlyRunTime+(costlyLevelCost+1)*(50*time.Millisecond-CostlyRunTime))
	})
}

func TestBackgroundJobTakesLittleFromOthers(t *testing.T) {
	runSimulation(t, 1, func(s *simulation) {
		ctx, cancel := context.WithCancel(s.t.Context())
		defer cancel()
		s.startJobs(ctx, 1, Class{IsBackground: true}, time.Hour)
		latency, err := s.runJob(ctx, Class{}, 200*time.Millisecond)
		require.NoError(t, err)
		require.Less(t, latency, 220*time.Millisecond)
	})
}

func TestJobThatWouldMissItsDeadlineDoesNotStart(t *testing.T) {
	runSimulation(t, 1, func(s *simulation) {
		s.startJobs(s.t.Context(), 10, Class{}, 3*time.Millisecond)
		ctx, cancel := context.WithTimeout(s.t.Context(), 32*time.Millisecond)
		defer cancel()
		latency, err := s.runJob(ctx, Class{}, 3*time.Millisecond)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Equal(t, 30*time.Millisecond, latency)
	})
}

func TestRandomJobsEndAndReleaseEverything(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		runSimulation(t, 1+random.IntN(4), func(s *simulation) {
			s.areJobsRefusable, s.cheapShare = seed%2 == 0, 1
			for range 150 {
				class, cost := Class{CollectionID: random.Uint64N(2), Kind: uint8(random.IntN(2))}, workStep<<random.IntN(9)
				ctx, cancel := context.WithTimeout(s.t.Context(), time.Millisecond<<random.IntN(12))
				s.jobs.Go(func() {
					defer cancel()
					if class.Kind == 0 {
						_, _ = s.runJob(ctx, class, cost)
						return
					}
					job := s.StartJob(ctx, class)
					defer job.Finish()
					var workers sync.WaitGroup
					for range 3 {
						workers.Go(func() {
							if core, err := job.AcquireCore(ctx); err == nil {
								s.compute(ctx, core, cost)
								core.Release()
							}
						})
					}
					workers.Wait()
				})
				time.Sleep(workStep * time.Duration(random.IntN(10)))
			}
		})
	}
}

func TestBlockedJobsHoldNoCoreAndAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, diskRead := New(1), make(chan struct{})
		defer s.Close()
		var blockedCount, finishedCount atomic.Int64
		for range 2 * maxPreemptedJobCount {
			go func() {
				job := s.StartJob(t.Context(), Class{})
				defer job.Finish()
				err := job.Run(func(core *Core) {
					core.RunBlocking(func() {
						blockedCount.Add(1)
						<-diskRead
					})
				})
				if err == nil {
					finishedCount.Add(1)
				}
			}()
		}
		synctest.Wait()
		require.EqualValues(t, 1+maxPreemptedJobCount, blockedCount.Load())
		close(diskRead)
		synctest.Wait()
		require.EqualValues(t, 2*maxPreemptedJobCount, finishedCount.Load())
	})
}

func TestJobAtTheThreadLimitDoesNotBlockTheJobsThatHoldThreads(t *testing.T) {
	runSimulation(t, 1, func(s *simulation) {
		ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
		defer cancel()
		oldest := s.StartJob(ctx, Class{})
		defer oldest.Finish()
		for range 1 + maxPreemptedJobCount {
			s.jobs.Go(func() {
				job := s.StartJob(s.t.Context(), Class{})
				defer job.Finish()
				assert.NoError(t, job.Run(func(core *Core) { core.RunBlocking(func() { time.Sleep(time.Second) }) }))
			})
		}
		synctest.Wait()
		assert.NoError(t, oldest.Run(func(*Core) {}))
	})
}
