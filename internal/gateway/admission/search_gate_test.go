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
