package shedding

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
	blocked []time.Time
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
			} else if s.limiter.Acquire(s.now, requestSize) {
				s.blocked = append(s.blocked, s.now)
			}
		}
		for ; len(s.blocked) > 0 && s.now.Sub(s.blocked[0]) >= timeout; s.blocked = s.blocked[1:] {
			s.limiter.Release(s.blocked[0], s.now, requestSize, false)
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
