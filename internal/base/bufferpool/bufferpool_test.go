package bufferpool

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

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

func TestOnlyUnusedLargeAndSurplusBuffersExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		createdCount := 0
		pool := ExpiringPool[bool]{New: func() *bool { createdCount++; return new(bool) }, IsLarge: func(isLarge *bool) bool { return *isLarge }}
		useBuffers := func(count int, isLarge bool) {
			for range count {
				buffer := pool.Get()
				*buffer = isLarge
				defer pool.Put(buffer)
			}
		}
		for range 10 {
			useBuffers(50, true)
			time.Sleep(expiryInterval * 9 / 10)
		}
		require.Equal(t, 50, createdCount)
		time.Sleep(3 * expiryInterval)
		useBuffers(50, false)
		require.Equal(t, 100, createdCount)
		time.Sleep(3 * expiryInterval)
		useBuffers(maxIdleBufferCount+1, false)
		require.Equal(t, 101, createdCount)
	})
}
