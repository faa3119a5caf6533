package querynode

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGCPercentFollowsTheKeyIndexes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, percents := newMemoryBudget(4<<30, 0), make(chan int, 100)
		go budget.followKeyIndexSize(t.Context(), func(percent int) { percents <- percent })
		time.Sleep(gcPercentInterval / 2)
		for _, change := range []int64{1 << 20, 200 << 20, 100 << 30, -100 << 30} {
			budget.addKeyIndexBytes(1, change)
			time.Sleep(3 * gcPercentInterval)
		}
		var actual []int
		for len(percents) > 0 {
			actual = append(actual, <-percents)
		}
		require.Equal(t, []int{50, 30, 10, 30}, actual)
	})
}

func TestLargeNodeCollectsLessOften(t *testing.T) {
	for memoryLimit, expected := range map[int64]int{1 << 30: 50, 8 << 30: 100, 1 << 40: 200} {
		require.Equal(t, expected, computeGCPercent(newMemoryBudget(memoryLimit, 0).garbageBytes, 0), memoryLimit)
	}
}
