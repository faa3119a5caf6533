// The simulations run on one goroutine, so the race detector would only slow them down.
//go:build !race

package admission

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// outageSimulation adds requests for a shard without a quorum, which stay in flight until their timeout.
type outageSimulation struct {
	*simulation
	random  *rand.Rand
	blocked []Permit
}

func newOutageSimulation() *outageSimulation {
	return &outageSimulation{simulation: newSimulation(), random: rand.New(rand.NewPCG(1, 0))}
}

// countRefusals offers offeredCount requests per millisecond, and counts the refusals of those for available shards.
func (s *outageSimulation) countRefusals(duration time.Duration, offeredCount int, blockedShare float64) (refusedCount int) {
	const timeout = 10 * time.Second
	for range duration.Milliseconds() {
		availableCount := 0
		for range offeredCount {
			if s.random.Float64() >= blockedShare {
				availableCount++
			} else if permit, isAdmitted := s.limit.tryAcquire(s.now, requestSize, nil); isAdmitted {
				s.blocked = append(s.blocked, permit)
			}
		}
		for ; len(s.blocked) > 0 && s.now.Sub(s.blocked[0].startTime) >= timeout; s.blocked = s.blocked[1:] {
			s.limit.release(s.blocked[0], s.now, false)
		}
		refusedCount += s.runPhase(phase{time.Millisecond, 5 * time.Millisecond, availableCount, capacity}).refusedCount
	}
	return refusedCount
}

func TestUnavailableShardCausesNoRefusal(t *testing.T) {
	for _, blockedShare := range []float64{0.02, 0.1, 0.25, 0.5} {
		assert.Zero(t, newOutageSimulation().countRefusals(time.Minute, 1, blockedShare), "blocked share %g", blockedShare)
	}
}

func TestRefusalsEndAfterOverloadAlthoughAShardIsUnavailable(t *testing.T) {
	for _, blockedShare := range []float64{0.02, 0.1, 0.25, 0.5} {
		s := newOutageSimulation()
		assert.Positive(t, s.countRefusals(2*time.Second, 3*capacity, blockedShare))
		s.countRefusals(15*time.Second, 1, blockedShare)
		assert.Zero(t, s.countRefusals(time.Minute, 1, blockedShare), "blocked share %g", blockedShare)
	}
}

// A lost zone blocks some shards until their elections, and adds the backlog and the load of its gateway.
func TestZoneFailoverCausesNoRefusal(t *testing.T) {
	s := newOutageSimulation()
	assert.Zero(t, s.countRefusals(350*time.Millisecond, 2, 0.6))
	assert.Zero(t, s.countRefusals(200*time.Millisecond, 6, 0.6))
	assert.Zero(t, s.countRefusals(100*time.Millisecond, 4, 0.6))
	s.queued, s.blocked = append(s.queued, s.blocked...), nil
	assert.Zero(t, s.countRefusals(5*time.Second, 4, 0))
}

func TestDrainingBacklogCausesNoRefusal(t *testing.T) {
	s := newSimulation()
	assert.Zero(t, s.runPhase(phase{800 * time.Millisecond, 5 * time.Millisecond, 4, 0}).refusedCount)
	assert.Zero(t, s.runPhase(phase{5 * time.Second, 5 * time.Millisecond, 4, capacity}).refusedCount)
}

// The slowest shard delays every large insert, whereas most single rows avoid it.
func TestSmallInsertsThatCompleteAtOnceDoNotHideTheQueue(t *testing.T) {
	const smallSize = 1000
	s := newSimulation()
	var small Permit
	var total phaseResult
	for step := range 500 {
		// The large inserts complete in bursts, 200 ms apart.
		servedCount := 0
		if step%10 == 0 {
			servedCount = 10 * capacity
		}
		for range 20 {
			if small.size > 0 {
				s.limit.release(small, s.now, true)
			}
			small, _ = s.limit.tryAcquire(s.now, smallSize, nil)
			result := s.runPhase(phase{time.Millisecond, 5 * time.Millisecond, 10 * capacity, servedCount})
			if step >= 250 {
				total.completedCount, total.maxLatency = total.completedCount+result.completedCount, max(total.maxLatency, result.maxLatency)
			}
		}
	}
	assert.Less(t, total.maxLatency, 700*time.Millisecond)
}

// The log also commits the inserts that have timed out, so after a stall every admitted insert can time out.
func TestOverloadIsLimitedAlthoughNoInsertSucceeds(t *testing.T) {
	const timeout = 2 * time.Second
	s := newSimulation()
	var abandonedCount, completedCount int
	for elapsed := time.Duration(0); elapsed < 12*time.Second; elapsed += time.Millisecond {
		for ; len(s.queued) > 0 && s.now.Sub(s.queued[0].startTime) >= timeout; s.queued = s.queued[1:] {
			s.limit.release(s.queued[0], s.now, false)
			abandonedCount++
		}
		step := phase{time.Millisecond, 5 * time.Millisecond, 2 * capacity, 0}
		if elapsed >= timeout {
			step.servedCount, abandonedCount = max(capacity-abandonedCount, 0), max(abandonedCount-capacity, 0)
		}
		if result := s.runPhase(step); elapsed >= 10*time.Second {
			completedCount += result.completedCount
		}
	}
	assert.Greater(t, completedCount, capacity*1800)
}

func TestPeriodicBurstsDoNotProlongAnInsertOverload(t *testing.T) {
	s := newSimulation()
	assert.Positive(t, s.runPhase(phase{3 * time.Second, 5 * time.Millisecond, 3 * capacity, capacity}).refusedCount)
	for second := range 10 {
		refusedCount := s.runPhase(phase{20 * time.Millisecond, 5 * time.Millisecond, 10 * capacity, capacity}).refusedCount
		refusedCount += s.runPhase(phase{980 * time.Millisecond, 5 * time.Millisecond, 0, capacity}).refusedCount
		if second > 0 {
			assert.Zero(t, refusedCount, "second %d", second)
		}
	}
}

func TestOneTimeoutCausesNoRefusal(t *testing.T) {
	s := newSimulation()
	permit, _ := s.limit.tryAcquire(s.now, requestSize, nil)
	s.runPhase(phase{10 * time.Second, 5 * time.Millisecond, 0, capacity})
	s.limit.release(permit, s.now, false)
	assert.Zero(t, s.runPhase(phase{10 * time.Millisecond, 5 * time.Millisecond, 2 * capacity, capacity}).refusedCount)
}

func TestRefusalsEndAfterAnOutageAlthoughAShardStaysUnavailable(t *testing.T) {
	for _, blockedShare := range []float64{0.02, 0.5, 0.9, 0.99} {
		s := newOutageSimulation()
		s.countRefusals(30*time.Second, 1, 1)
		s.countRefusals(5*time.Second, 1, blockedShare)
		assert.Zero(t, s.countRefusals(time.Minute, 1, blockedShare), "blocked share %g", blockedShare)
	}
}

// The clients leave a gateway that is cut off or paused. Their cancellations reach it only on its return, with new inserts.
func TestReturningGatewayRefusesNothing(t *testing.T) {
	for seed := range uint64(200) {
		s, random := newSimulation(), rand.New(rand.NewPCG(seed, 0))
		drawDuration := func(minMillis, maxMillis int) time.Duration {
			return time.Duration(minMillis+random.IntN(maxMillis-minMillis)) * time.Millisecond
		}
		s.runPhase(phase{5 * time.Second, 20 * time.Millisecond, 2, capacity})
		refusedCount := s.runPhase(phase{drawDuration(50, 500), 0, 2, 0}).refusedCount
		s.runPhase(phase{drawDuration(1000, 8000), 0, 0, 0})
		canceled := s.queued[:random.IntN(len(s.queued)+1)]
		s.queued = s.queued[len(canceled):]
		refusedCount += s.runPhase(phase{drawDuration(0, 20), 0, random.IntN(3), 0}).refusedCount
		for _, permit := range canceled {
			s.limit.release(permit, s.now, false)
		}
		refusedCount += s.runPhase(phase{drawDuration(0, 300), 0, random.IntN(3), 0}).refusedCount
		refusedCount += s.runPhase(phase{3 * time.Second, drawDuration(20, 200), 2, capacity}).refusedCount
		assert.Zero(t, refusedCount, "seed %d", seed)
	}
}
