package bufferpool

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBufferCountFollowsUsersNotProcessors(t *testing.T) {
	const userCount = 3
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(32))
	var bufferCount atomic.Int64
	pool := Pool[int64]{New: func() *int64 { return new(bufferCount.Add(1)) }}
	for round := range 1000 {
		var users sync.WaitGroup
		for range userCount {
			users.Go(func() {
				defer pool.Put(pool.Get())
				runtime.Gosched()
			})
		}
		if users.Wait(); round%100 == 0 {
			runtime.GC()
		}
	}
	require.LessOrEqual(t, bufferCount.Load(), int64(userCount))
}
