package admission

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
)

func TestPeriodicBurstsDoNotProlongASearchOverload(t *testing.T) {
	var gate SearchGate
	now := time.Unix(0, 0)
	// countRefusals offers searchCount searches at once to a node that answers one in each millisecond.
	countRefusals := func(searchCount int) int {
		var permits []SearchPermit
		for range searchCount {
			if gate.CheckOpen(now, now.Add(time.Minute)) == nil {
				permits = append(permits, gate.StartSearch(now))
			}
		}
		for index, permit := range permits {
			wait := time.Duration(index+1) * time.Millisecond
			gate.FinishSearch(now.Add(wait), permit, &SearchOutcome{QueueWait: wait})
		}
		now = now.Add(time.Second)
		return searchCount - len(permits)
	}
	assert.Zero(t, countRefusals(100))
	assert.Positive(t, countRefusals(1000))
	for second := range 10 {
		assert.Zero(t, countRefusals(100), "second %d", second)
	}
}

func TestOnsetOfAnOverloadDelaysFewSearches(t *testing.T) {
	const searchTime, duration = 250 * time.Microsecond, time.Minute
	var gate SearchGate
	var queue []SearchPermit
	var answeredCount, lateCount int
	// The node answers one search in each searchTime, in which two arrive.
	for now := time.Unix(0, 0); now.Before(time.Unix(0, 0).Add(duration)); now = now.Add(searchTime) {
		if len(queue) > 0 {
			wait := now.Sub(queue[0].startTime)
			gate.FinishSearch(now, queue[0], &SearchOutcome{QueueWait: wait})
			if queue, answeredCount = queue[1:], answeredCount+1; wait > 150*time.Millisecond {
				lateCount++
			}
		}
		for range 2 {
			if gate.CheckOpen(now, now.Add(time.Minute)) == nil {
				queue = append(queue, gate.StartSearch(now))
			}
		}
	}
	assert.Greater(t, answeredCount, int(duration/searchTime)*99/100)
	assert.Less(t, lateCount, answeredCount/200)
}

// Two gateways share a node at 1.8 times its capacity (journal/bugs/unequal-search-refusals.md).
func TestGatewaysShareTheRefusalsOfSearches(t *testing.T) {
	const searchTime, duration, offeredShare = 500 * time.Microsecond, time.Minute, 0.9
	type queuedSearch struct {
		gatewayIndex int
		permit       SearchPermit
	}
	var gates [2]SearchGate
	var queue []queuedSearch
	var answeredCounts [2]int
	random := rand.New(rand.NewPCG(1, 0))
	for elapsed := time.Duration(0); elapsed < duration; elapsed += searchTime {
		now := time.Unix(0, 0).Add(elapsed)
		if len(queue) > 0 {
			next := queue[0]
			gates[next.gatewayIndex].FinishSearch(now, next.permit, &SearchOutcome{QueueWait: now.Sub(next.permit.startTime)})
			queue = queue[1:]
			answeredCounts[next.gatewayIndex]++
		}
		for index := range gates {
			// The second gateway gets its load one second later, and the first has all of it until then.
			searchCount := 1
			if elapsed < time.Second {
				searchCount = 2 * (1 - index)
			}
			for range searchCount {
				if random.Float64() < offeredShare && gates[index].CheckOpen(now, now.Add(time.Minute)) == nil {
					queue = append(queue, queuedSearch{index, gates[index].StartSearch(now)})
				}
			}
		}
	}
	t.Logf("answered searches: %v", answeredCounts)
	require.Greater(t, answeredCounts[0]+answeredCounts[1], int(duration/searchTime)*99/100)
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Greater(t, 2*answeredCounts[0], answeredCounts[1]) })
}
