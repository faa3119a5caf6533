package epoch

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestDeferredFunctionRunsOnceWhenTheEarlierReadsHaveEnded(t *testing.T) {
	type read struct {
		epoch *Epoch
		// deferredCount is the number of functions that were deferred before the read began.
		deferredCount int
	}
	rapid.Check(t, func(t *rapid.T) {
		var readers Readers
		var reads []read
		var callCounts []int
		t.Repeat(map[string]func(*rapid.T){
			"begin": func(*rapid.T) { reads = append(reads, read{readers.BeginRead(), len(callCounts)}) },
			"end": func(t *rapid.T) {
				if len(reads) > 0 {
					index := rapid.IntRange(0, len(reads)-1).Draw(t, "read")
					reads[index].epoch.EndRead()
					reads = slices.Delete(reads, index, index+1)
				}
			},
			"defer": func(*rapid.T) {
				index := len(callCounts)
				callCounts = append(callCounts, 0)
				readers.Defer(func() { callCounts[index]++ })
			},
			"": func(t *rapid.T) {
				for index, callCount := range callCounts {
					expected := 1
					if len(reads) > 0 && reads[0].deferredCount <= index {
						expected = 0
					}
					require.Equal(t, expected, callCount, "function %d", index)
				}
			},
		})
	})
}

func TestCloseWaitsForRunningReadsAndRefusesLaterOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var readers Readers
		running, closed := readers.BeginRead(), make(chan struct{}, 1)
		go func() {
			readers.Close()
			closed <- struct{}{}
		}()
		synctest.Wait()
		require.Empty(t, closed)
		require.Nil(t, readers.BeginRead())
		running.EndRead()
		<-closed
	})
}

func TestCloseWaitsForARunningDeferredFunction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var readers Readers
		read, proceed, closed := readers.BeginRead(), make(chan struct{}), make(chan struct{}, 1)
		readers.Defer(func() { <-proceed })
		go read.EndRead()
		synctest.Wait()
		go func() {
			readers.Close()
			closed <- struct{}{}
		}()
		synctest.Wait()
		closedCount := len(closed)
		close(proceed)
		<-closed
		require.Zero(t, closedCount, "Close returned while the function could read the memory")
	})
}
