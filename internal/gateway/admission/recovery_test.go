// The simulations run on one goroutine, so the race detector would only slow them down.
//go:build !race

package admission

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
)

// burstInterval leaves no gap of minIdleDuration between two bursts.
const burstInterval = 250 * time.Millisecond

// burstLoad offers a burst that takes serviceTime, waits for the rest of burstInterval, and returns the number of refusals.
type burstLoad func(serviceTime time.Duration) (refusedCount int)

// newInsertBurstLoad offers each burst at surgeFactor times the capacity.
func newInsertBurstLoad(surgeFactor int) burstLoad {
	const delay = 5 * time.Millisecond
	s := newSimulation()
	return func(serviceTime time.Duration) int {
		offerDuration := serviceTime / time.Duration(surgeFactor)
		refusedCount := s.runPhase(phase{offerDuration, delay, surgeFactor * capacity, capacity}).refusedCount
		s.runPhase(phase{burstInterval - offerDuration, delay, 0, capacity})
		return refusedCount
	}
}

// newSearchBurstLoad simulates a query node that answers one search in each millisecond.
func newSearchBurstLoad() burstLoad {
	var gate SearchGate
	var queue []SearchPermit
	now := time.Unix(0, 0)
	return func(serviceTime time.Duration) (refusedCount int) {
		for range serviceTime.Milliseconds() {
			if gate.CheckOpen(now, now.Add(time.Minute)) == nil {
				queue = append(queue, gate.StartSearch(now))
			} else {
				refusedCount++
			}
		}
		for range burstInterval.Milliseconds() {
			if now = now.Add(time.Millisecond); len(queue) > 0 {
				gate.FinishSearch(now, queue[0], &SearchOutcome{QueueWait: now.Sub(queue[0].startTime)})
				queue = queue[1:]
			}
		}
		return refusedCount
	}
}

// countLastingRefusals interrupts bursts of serviceTime with an overload, and counts their refusals from 6 s after it on.
func countLastingRefusals(t *testing.T, offerBurst burstLoad, serviceTime time.Duration) int {
	countRefusals := func(serviceTime time.Duration) (refusedCount int) {
		for range 6 * time.Second / burstInterval {
			refusedCount += offerBurst(serviceTime)
		}
		return refusedCount
	}
	require.Zero(t, countRefusals(serviceTime))
	require.Positive(t, countRefusals(3*burstInterval))
	countRefusals(serviceTime)
	return countRefusals(serviceTime)
}

func TestFrequentBurstsDoNotProlongAnOverload(t *testing.T) {
	const serviceTime = 110 * time.Millisecond
	assert.Zero(t, countLastingRefusals(t, newInsertBurstLoad(10), serviceTime), "inserts")
	assert.Zero(t, countLastingRefusals(t, newSearchBurstLoad(), serviceTime), "searches")
}

// The admitted part of each burst keeps the queue long for over half of the time (journal/bugs/bursts-prolong-overload.md).
func TestBurstsNearTheCapacityDoNotProlongAnOverload(t *testing.T) {
	refusedCount := countLastingRefusals(t, newInsertBurstLoad(3), burstInterval*8/10)
	require.Zero(t, refusedCount)
}

// During an outage, the limit admits a few inserts in each trialInterval.
func TestFirstSuccessesAfterAnOutageEndTheRefusals(t *testing.T) {
	const trialInterval = 2*maxQueueDelay + 10*time.Millisecond
	for outage := 30 * time.Second; outage < 30*time.Second+trialInterval; outage += 200 * time.Millisecond {
		s := newOutageSimulation()
		s.countRefusals(outage, 1, 1)
		s.countRefusals(trialInterval+maxWindowDuration, 1, 0)
		assert.Zero(t, s.countRefusals(15*time.Second, 1, 0), "outage of %s", outage)
	}
}

// The limit does not know an insert's shards, so those for the unavailable one use up some of its trials (journal/bugs/refusals-after-outage.md).
func TestAvailableShardsAreServedWithinASecondAfterAnOutage(t *testing.T) {
	const blockedShare = 0.5
	for outage := 30 * time.Second; outage < 32*time.Second; outage += 100 * time.Millisecond {
		s := newOutageSimulation()
		s.countRefusals(outage, 1, 1)
		s.countRefusals(time.Second, 1, blockedShare)
		assert.Zero(t, s.countRefusals(15*time.Second, 1, blockedShare), "outage of %s", outage)
	}
}

// The capacity is unknown at the start of a surge (journal/bugs/surge-onset.md).
func TestTenfoldSurgeQueuesForLessThanASecond(t *testing.T) {
	const duration = 5 * time.Second
	s := newSimulation()
	var waiting []*Credit
	var refusedCount, completedCount int
	var maxLatency time.Duration
	arrivalTimes := map[Permit]time.Time{}
	for millisecond := range duration.Milliseconds() {
		for range 10 * capacity {
			waiting = append(waiting, s.limit.requestCredit(s.now, requestSize-RequestOverheadBytes, math.MaxInt64))
		}
		if millisecond%creditTickInterval.Milliseconds() == 0 {
			s.limit.advanceCredits(s.now)
		}
		waiting = slices.DeleteFunc(waiting, func(credit *Credit) bool {
			if credit.state == creditWaiting && s.now.Sub(credit.arrivalTime) < MaxCreditWait {
				return false
			} else if !credit.endWait() {
				refusedCount++
				return true
			}
			permit, isAdmitted := s.limit.tryAcquire(s.now, requestSize, credit)
			require.True(t, isAdmitted)
			s.queued, arrivalTimes[permit] = append(s.queued, permit), credit.arrivalTime
			return true
		})
		completedCount += s.runPhase(phase{time.Millisecond, 5 * time.Millisecond, 0, capacity}).completedCount
		for _, request := range s.served {
			if arrivalTime, isOfSurge := arrivalTimes[request.permit]; isOfSurge {
				maxLatency = max(maxLatency, request.endTime.Sub(arrivalTime))
			}
		}
	}
	t.Logf("accepted inserts take up to %s", maxLatency)
	require.Positive(t, refusedCount)
	require.Greater(t, completedCount, capacity*4900)
	require.Less(t, maxLatency, time.Second)
}

// Streamed and conditional writes take no credit.
func TestTenfoldSurgeWithoutCreditsQueuesForLessThanASecond(t *testing.T) {
	result := newSimulation().runPhase(phase{5 * time.Second, 5 * time.Millisecond, 10 * capacity, capacity})
	require.Positive(t, result.refusedCount)
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Less(t, result.maxLatency, time.Second) })
}
