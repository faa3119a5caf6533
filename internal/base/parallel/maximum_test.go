package parallel

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStoreMaximumNeverLowersTheTarget(t *testing.T) {
	const valueCount = 10_000
	var target, lastValue atomic.Uint64
	Workers{Count: 4}.Run(func() {
		for value := lastValue.Add(1); value <= valueCount; value = lastValue.Add(1) {
			StoreMaximum(&target, value)
		}
	})
	require.False(t, StoreMaximum(&target, 1))
	require.False(t, StoreMaximum(&target, valueCount))
	require.EqualValues(t, valueCount, target.Load())
	require.True(t, StoreMaximum(&target, valueCount+1))
}
