package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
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
