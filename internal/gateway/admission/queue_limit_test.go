// The simulations run on one goroutine, so the race detector would only slow them down.
//go:build !race

package admission

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	requestSize = 30_000
	// capacity is the number of requests that the simulated log serves per millisecond.
	capacity = 6
)

// simulation is a first-in, first-out server followed by a fixed delay, in steps of 1 ms.
type simulation struct {
	limit  queueLimit
	now    time.Time
	queued []Permit
	served []servedRequest
}

type servedRequest struct {
	permit  Permit
	endTime time.Time
}

type phase struct {
	duration, delay           time.Duration
	offeredCount, servedCount int
}

type phaseResult struct {
	completedCount, refusedCount int
	maxLatency                   time.Duration
}

func (s *simulation) runPhase(p phase) (result phaseResult) {
	for end := s.now.Add(p.duration); s.now.Before(end); s.now = s.now.Add(time.Millisecond) {
		for range p.offeredCount {
			if permit, isAdmitted := s.limit.tryAcquire(s.now, requestSize, nil); isAdmitted {
				s.queued = append(s.queued, permit)
			} else {
				result.refusedCount++
			}
		}
		for range min(p.servedCount, len(s.queued)) {
			s.served, s.queued = append(s.served, servedRequest{s.queued[0], s.now.Add(p.delay)}), s.queued[1:]
		}
		for ; len(s.served) > 0 && !s.served[0].endTime.After(s.now); s.served = s.served[1:] {
			s.limit.release(s.served[0].permit, s.now, true)
			result.completedCount++
			result.maxLatency = max(result.maxLatency, s.now.Sub(s.served[0].permit.startTime))
		}
	}
	return result
}

func newSimulation() *simulation {
	s := &simulation{now: time.Unix(0, 0)}
	s.runPhase(phase{time.Second, 5 * time.Millisecond, 1, capacity})
	return s
}

func TestOverloadKeepsGoodputAndBoundsLatency(t *testing.T) {
	s := newSimulation()
	s.runPhase(phase{5 * time.Second, 5 * time.Millisecond, 3 * capacity, capacity})
	result := s.runPhase(phase{time.Minute, 5 * time.Millisecond, 3 * capacity, capacity})
	require.Greater(t, result.completedCount, capacity*59_000)
	require.Less(t, result.maxLatency, 100*time.Millisecond)

	s.runPhase(phase{50 * time.Millisecond, 5 * time.Millisecond, capacity / 2, capacity})
	require.Zero(t, s.runPhase(phase{overloadHoldTime, 5 * time.Millisecond, capacity / 2, capacity}).refusedCount)
	require.True(t, s.now.After(s.limit.overloadEndTime) && s.now.After(s.limit.burstLimitExpiry))
}

func TestStallBeforeAnOverloadDoesNotLengthenItsQueue(t *testing.T) {
	s := newSimulation()
	s.runPhase(phase{2 * time.Second, 5 * time.Millisecond, 2 * capacity, 0})
	s.runPhase(phase{8 * time.Second, 5 * time.Millisecond, 2 * capacity, capacity})
	result := s.runPhase(phase{5 * time.Second, 5 * time.Millisecond, 2 * capacity, capacity})
	require.Greater(t, result.completedCount, capacity*4900)
	require.Less(t, result.maxLatency, 100*time.Millisecond)
}

func TestFailoverCausesNoRefusal(t *testing.T) {
	s := newSimulation()
	require.Zero(t, s.runPhase(phase{time.Second, 5 * time.Millisecond, capacity / 3, 0}).refusedCount)
	require.Zero(t, s.runPhase(phase{5 * time.Second, 5 * time.Millisecond, capacity / 3, capacity}).refusedCount)
}

func TestSurgeIsLimitedBeforeTheQueueIsLong(t *testing.T) {
	for _, idleDuration := range []time.Duration{0, time.Minute} {
		s := newSimulation()
		s.runPhase(phase{idleDuration, 5 * time.Millisecond, 0, capacity})
		result := s.runPhase(phase{5 * time.Second, 5 * time.Millisecond, 3 * capacity, capacity})
		require.Less(t, result.maxLatency, 700*time.Millisecond)
		require.Greater(t, result.completedCount, capacity*4900)
	}
}

// A saturated log commits large batches, so windows with few completions alternate with windows that have many.
func TestSurgeIsLimitedAlthoughCompletionsAreBursty(t *testing.T) {
	const windowDuration = 50 * time.Millisecond
	for _, gapWindowCount := range []int{1, 2, 3} {
		s, elapsed := newSimulation(), time.Duration(0)
		s.runPhase(phase{2 * time.Second, 5 * time.Millisecond, capacity / 2, capacity})
		for windowIndex, refusedCount := 0, 0; refusedCount == 0 && elapsed < time.Minute; windowIndex++ {
			servedCount := 1
			if windowIndex%(gapWindowCount+1) == gapWindowCount {
				servedCount = capacity + gapWindowCount*(capacity-1)
			}
			refusedCount = s.runPhase(phase{windowDuration, 5 * time.Millisecond, 3 * capacity, servedCount}).refusedCount
			elapsed += windowDuration
		}
		assert.LessOrEqual(t, elapsed, 400*time.Millisecond, "gap of %d windows", gapWindowCount)
	}
}

func TestPartialOutageIsNoSurge(t *testing.T) {
	s := newSimulation()
	s.runPhase(phase{2 * time.Second, 5 * time.Millisecond, capacity - 1, capacity})
	require.Zero(t, s.runPhase(phase{700 * time.Millisecond, 5 * time.Millisecond, capacity - 1, capacity / 2}).refusedCount)
	require.Zero(t, s.runPhase(phase{5 * time.Second, 5 * time.Millisecond, capacity - 1, capacity}).refusedCount)
}

func TestGradualSlowdownAtAConstantLoadIsNoSurge(t *testing.T) {
	const offeredCount = 10
	s := newSimulation()
	s.runPhase(phase{2 * time.Second, 5 * time.Millisecond, offeredCount, 2 * offeredCount})
	for _, servedCount := range []int{9, 7, 7, 9, 8, 2 * offeredCount} {
		require.Zero(t, s.runPhase(phase{300 * time.Millisecond, 5 * time.Millisecond, offeredCount, servedCount}).refusedCount)
	}
}

func TestRefusalsEndAtALoadNearTheCapacity(t *testing.T) {
	const delay = 37 * time.Millisecond
	s := newSimulation()
	require.Positive(t, s.runPhase(phase{2 * time.Second, delay, 3 * capacity, capacity}).refusedCount)
	sustainable := phase{3 * time.Second, delay, capacity - 1, capacity}
	s.runPhase(sustainable)
	require.Zero(t, s.runPhase(sustainable).refusedCount)
}

func TestRefusalsEndWhenLatencyIsNotQueueing(t *testing.T) {
	s := newSimulation()
	slow := phase{40 * time.Second, 700 * time.Millisecond, capacity / 3, capacity}
	s.runPhase(slow)
	require.Zero(t, s.runPhase(slow).refusedCount)
}

// A limit that aims below the latency of an idle system lowers the throughput, and with it the next limit.
func TestGoodputDoesNotCollapseAtAnyBaseLatency(t *testing.T) {
	for _, milliseconds := range []time.Duration{5, 110, 190, 210, 300, 700, 2000} {
		s, random := newSimulation(), rand.New(rand.NewPCG(1, 0))
		var completedCount, capacityCount int
		var maxLatency time.Duration
		for step := range 600 {
			servedCount := capacity - 2 + random.IntN(5)
			result := s.runPhase(phase{200 * time.Millisecond, milliseconds * time.Millisecond, 3 * capacity, servedCount})
			if step >= 50 {
				completedCount, capacityCount = completedCount+result.completedCount, capacityCount+200*servedCount
				maxLatency = max(maxLatency, result.maxLatency)
			}
		}
		t.Logf("base latency %d ms: goodput %d%%, maximum latency %s", milliseconds, 100*completedCount/capacityCount, maxLatency)
		assert.Greater(t, completedCount, capacityCount*9/10, "base latency %d ms", milliseconds)
		assert.Less(t, maxLatency, (3*milliseconds+1500)*time.Millisecond, "base latency %d ms", milliseconds)
	}
}

// Across machines, each hop forwards whole batches, so the latency grows with the bytes in flight before any link is full.
func TestGoodputOfASlowLogThatCommitsInBatches(t *testing.T) {
	const roundTrip, timePerRequest = 20 * time.Millisecond, 500 * time.Microsecond
	s, completedCount := newSimulation(), 0
	for millisecond := range 120_000 {
		if millisecond == 60_000 {
			completedCount = 0
		}
		step := phase{duration: time.Millisecond, offeredCount: 3}
		if len(s.served) == 0 {
			step.servedCount, step.delay = len(s.queued), roundTrip+time.Duration(len(s.queued))*timePerRequest
		}
		completedCount += s.runPhase(step).completedCount
	}
	goodputShare := float64(completedCount) / float64(time.Minute/timePerRequest)
	t.Logf("goodput %.0f%%", 100*goodputShare)
	require.Greater(t, goodputShare, 0.7)
}

func TestRefusalsEndAfterTheBaseLatencyHasRisenGradually(t *testing.T) {
	s := newSimulation()
	for delay := 5 * time.Millisecond; delay < time.Second; delay += 5 * time.Millisecond {
		s.runPhase(phase{100 * time.Millisecond, delay, capacity / 3, capacity})
	}
	slow := phase{40 * time.Second, time.Second, capacity / 3, capacity}
	s.runPhase(slow)
	require.Zero(t, s.runPhase(slow).refusedCount)
}

func TestRefusalsEndWithinASecondAfterAnyHistory(t *testing.T) {
	const delay = 5 * time.Millisecond
	for seed := range uint64(30) {
		s, random := newSimulation(), rand.New(rand.NewPCG(seed, 0))
		for range 6 {
			s.runPhase(phase{time.Duration(random.IntN(3000)) * time.Millisecond, delay, random.IntN(4 * capacity), random.IntN(2 * capacity)})
		}
		for len(s.queued) > int(capacity*maxQueueDelay.Milliseconds()) {
			s.runPhase(phase{time.Millisecond, delay, capacity / 2, capacity})
		}
		s.runPhase(phase{time.Second, delay, capacity / 2, capacity})
		require.Zero(t, s.runPhase(phase{3 * time.Second, delay, capacity - 1, capacity}).refusedCount, "seed %d", seed)
	}
}

// The first inserts of a burst meet an empty queue, but share their batch with the rest.
func TestFirstInsertsOfABurstDoNotRaiseTheBaseLatency(t *testing.T) {
	const frameInterval, timePerRequest = 5 * time.Millisecond, time.Millisecond
	s := newSimulation()
	for range 100 {
		s.runPhase(phase{frameInterval, 0, 50, 0})
		commitDuration := time.Duration(len(s.queued)) * timePerRequest
		s.runPhase(phase{commitDuration + time.Millisecond, commitDuration, 0, len(s.queued)})
		require.Less(t, s.limit.baseLatency, 20*time.Millisecond)
	}
}
