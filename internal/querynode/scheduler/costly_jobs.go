package scheduler

import (
	"errors"
	"time"
)

// A gateway admits a search before its cost is known, by the wait of a typical one. The scheduler therefore refuses the costly
// minority itself, when it learns their cost (journal/costly-searches.md).
//
// Invariant: costly jobs that can be refused do not accumulate. Otherwise they would make cheap ones fail:
//
//  1. A tenth of the searches take a second each, which is more than the cores can do.
//  2. They wait in the lower levels until their deadlines. The typical search is not delayed, so the gateway admits all.
//  3. The waiting searches reach the node's limit on pending reads, which then refuses cheap and costly ones alike.
const (
	firstCostlyLevel = 2
	// CostlyRunTime is the run time at which a job reaches firstCostlyLevel.
	CostlyRunTime = firstLevelRunTime * levelGrowth
	// A costly job is refused while another of its class has waited for a core MaxCostlyWait longer than itself. The jobs of a
	// burst wait equally long, so they do not refuse each other.
	MaxCostlyWait = 250 * time.Millisecond
	// The refusal of a job that has run discards its work. Below minCheapShare that would lower the goodput, and is not needed:
	// the typical search then waits, so the gateway refuses the excess.
	minCheapShare = 2.0 / 3
	// The cheap share moves by cheapShareWeight towards the outcome of each job.
	cheapShareWeight = 1.0 / 64
)

// ErrOverloaded refuses a job with IsRefusable.
var ErrOverloaded = errors.New("costly jobs exceed the cores")

// DeclareCostly makes a job that has not run yet wait behind cheap ones.
func (j *Job) DeclareCostly() {
	j.scheduler.mutex.Lock()
	defer j.scheduler.mutex.Unlock()
	j.isCostly = true
}

// isRefusedAtStart applies the rule of admitIfCostly to a job that was declared costly. That discards no work.
func (j *Job) isRefusedAtStart() bool {
	if !j.isCostly || !j.IsRefusable {
		return false
	}
	j.scheduler.mutex.Lock()
	defer j.scheduler.mutex.Unlock()
	return j.hasCostlyBacklogLocked(time.Now())
}

// admitIfCostly is called at the end of a time slice. It reports whether the job may continue.
func (c *Core) admitIfCostly() bool {
	job, now := c.job, time.Now()
	job.scheduler.mutex.Lock()
	defer job.scheduler.mutex.Unlock()
	if !job.isCostly && job.runTime-job.delay+now.Sub(c.changeTime)-c.delay >= CostlyRunTime {
		job.isCostly, job.isRefused = true, job.mayDiscardWorkLocked() && job.hasCostlyBacklogLocked(now)
	}
	return !job.isRefused
}

func (j *Job) mayDiscardWorkLocked() bool {
	return j.IsRefusable && j.scheduler.cheapShare >= minCheapShare
}

func (j *Job) hasCostlyBacklogLocked(now time.Time) bool {
	for _, q := range j.state.levels[min(firstCostlyLevel, len(j.state.levels)):] {
		for element := q.requests.Front(); element != nil; element = element.Next() {
			request := element.Value.(*Core)
			if request.getWaitLocked(now) > j.waitTime+MaxCostlyWait {
				return true
			}
		}
	}
	return false
}

func (s *Scheduler) recordJobCostLocked(job *Job) {
	sample := 1.0
	if job.isCostly || job.isRefused {
		sample = 0
	}
	s.cheapShare += (sample - s.cheapShare) * cheapShareWeight
}
