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

func getLargeSize(buffer *int64) int64 { return *buffer }

func TestPoolsKeepLargeBuffersWithinTheirCommonBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := &Budget{MaxByteCount: 100}
		newPool := func() *ExpiringPool[int64] {
			return &ExpiringPool[int64]{New: func() *int64 { return nil }, GetLargeSize: getLargeSize, Budget: budget}
		}
		abandoned, pool := newPool(), newPool()
		listKeptSizes := func(sizes ...int64) (keptSizes []int64) {
			for _, size := range sizes {
				pool.Put(&size)
			}
			for buffer := pool.Get(); buffer != nil; buffer = pool.Get() {
				keptSizes = append(keptSizes, *buffer)
			}
			return keptSizes
		}
		abandoned.Put(new(int64(60)))
		for range 2 {
			require.ElementsMatch(t, []int64{30, 10, 0}, listKeptSizes(30, 20, 10, 1, 0))
		}
		time.Sleep(3 * expiryInterval)
		require.ElementsMatch(t, []int64{100}, listKeptSizes(101, 100, 1))
	})
}

func TestOnlyUnusedLargeAndSurplusBuffersExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		createdCount := 0
		pool := ExpiringPool[int64]{New: func() *int64 { createdCount++; return new(int64) }, GetLargeSize: getLargeSize, Budget: &Budget{MaxByteCount: 50}}
		useBuffers := func(count int, largeSize int64) {
			for range count {
				buffer := pool.Get()
				*buffer = largeSize
				defer pool.Put(buffer)
			}
		}
		for range 10 {
			useBuffers(50, 1)
			time.Sleep(expiryInterval * 9 / 10)
		}
		require.Equal(t, 50, createdCount)
		time.Sleep(3 * expiryInterval)
		useBuffers(50, 0)
		require.Equal(t, 100, createdCount)
		time.Sleep(3 * expiryInterval)
		useBuffers(maxIdleBufferCount+1, 0)
		require.Equal(t, 101, createdCount)
	})
}
