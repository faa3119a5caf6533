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

func TestSmallUsesNeverReceiveLargeBuffers(t *testing.T) {
	var pool SizeClasses[[]byte]
	for range 100 {
		for _, size := range []int{100, 1, 0, 64} {
			buffer := pool.Get(size)
			require.LessOrEqual(t, len(*buffer), 2*size)
			*buffer = make([]byte, max(size, len(*buffer)))
			pool.Put(size, buffer)
		}
	}
}

func TestLargeBufferIsReusedUntilItIsCollected(t *testing.T) {
	var pool Pool[bool]
	// A sync.Pool drops some buffers under the race detector.
	for pool.PutUntilCollected(new(true)); !*pool.Get(); {
		pool.PutUntilCollected(new(true))
	}
	pool.PutUntilCollected(new(true))
	runtime.GC()
	runtime.GC()
	require.False(t, *pool.Get())
}
