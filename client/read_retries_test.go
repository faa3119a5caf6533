package client

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

func TestRefusedReadsAreRetriedAFewAtATimeAndAllSucceed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readCount, retryDelay, overloadDuration = 2000, 100 * time.Millisecond, 5 * time.Second
		c := &Client{timeout: DefaultTimeout, balancer: newUnconnectedBalancer("a")}
		overloadEnd := time.Now().Add(overloadDuration)
		var refusalCount, successCount atomic.Int64
		read := call{readCollection: "photos", send: func(context.Context, veclogv1.VeclogClient) error {
			if time.Now().Before(overloadEnd) {
				refusalCount.Add(1)
				return newRetryableError(codes.ResourceExhausted, retryDelay, &veclogv1.ErrorDetail{})
			}
			return nil
		}}
		var readers sync.WaitGroup
		for range readCount {
			readers.Go(func() {
				if c.runCall(t.Context(), read) == nil {
					successCount.Add(1)
				}
			})
		}
		readers.Wait()
		require.EqualValues(t, readCount, successCount.Load())
		require.LessOrEqual(t, refusalCount.Load(), int64(readCount+maxReadRetryCount*overloadDuration/retryDelay))
	})
}

func TestLastingOverloadFailsReadsAtOnceAndRetriesResumeAfterIt(t *testing.T) {
	for readsPerSecond, timeout := range map[time.Duration]time.Duration{1050: DefaultTimeout, 2000: 2 * time.Second, 10_000: DefaultTimeout} {
		synctest.Test(t, func(t *testing.T) {
			const serviceTime, concurrencyLimit, warmUp, duration = 50 * time.Millisecond, 50, 7 * time.Second, 9 * time.Second
			c := &Client{timeout: timeout, balancer: newUnconnectedBalancer("a")}
			read := newLimitedRead(concurrencyLimit, serviceTime)
			var readers sync.WaitGroup
			for elapsed := time.Duration(0); elapsed < duration; elapsed += time.Second / readsPerSecond {
				readers.Go(func() {
					startTime := time.Now()
					_ = c.runCall(t.Context(), read) // Only the latency matters.
					if elapsed > warmUp {
						assert.LessOrEqual(t, time.Since(startTime), serviceTime)
					}
				})
				time.Sleep(time.Second / readsPerSecond)
			}
			readers.Wait()
			time.Sleep(overloadHoldTime)
			for range 4 * concurrencyLimit {
				readers.Go(func() { assert.Nil(t, c.runCall(t.Context(), read)) })
			}
			readers.Wait()
		})
	}
}

func TestBurstSucceedsAlthoughLaterReadsAreRefusedToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Client{timeout: DefaultTimeout, balancer: newUnconnectedBalancer("a")}
		read := newLimitedRead(25, 50*time.Millisecond)
		var readers sync.WaitGroup
		var failureCount atomic.Int64
		for index := range 2500 {
			readers.Go(func() {
				time.Sleep(time.Duration(max(index-2000, 0)) * 10 * time.Millisecond)
				if c.runCall(t.Context(), read) != nil {
					failureCount.Add(1)
				}
			})
		}
		readers.Wait()
		require.Zero(t, failureCount.Load())
	})
}

// newLimitedRead returns a read that is refused while concurrencyLimit others are in progress.
func newLimitedRead(concurrencyLimit int, serviceTime time.Duration) call {
	slots := make(chan struct{}, concurrencyLimit)
	return call{readCollection: "photos", send: func(context.Context, veclogv1.VeclogClient) error {
		select {
		case slots <- struct{}{}:
			time.Sleep(serviceTime)
			<-slots
			return nil
		default:
			return newRetryableError(codes.ResourceExhausted, 100*time.Millisecond, &veclogv1.ErrorDetail{})
		}
	}}
}
