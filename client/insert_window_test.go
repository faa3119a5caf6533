package client

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

var throughputRefusal = &Error{Code: codes.ResourceExhausted, RetryDelay: 100 * time.Millisecond}

// holdSlots acquires slots of 1 MiB until the window is full or maxCount are held.
func holdSlots(ctx context.Context, c *Client, maxCount int) (slots []*windowSlot) {
	for len(slots) < maxCount {
		slot := c.newWindowSlot("photos", 1<<20)
		if !slot.acquire(ctx, false) {
			break
		}
		slots = append(slots, slot)
	}
	return slots
}

func TestWindowHalvesOnceForEachRoundOfRefusalsAndGrowsWithSuccesses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Client{}
		runRound := func(failure *Error) int {
			slots := holdSlots(t.Context(), c, 64)
			for _, slot := range slots {
				slot.recordOutcome(failure)
				slot.release()
			}
			return len(slots)
		}
		require.Equal(t, 64, runRound(&Error{Code: codes.ResourceExhausted, RetryDelay: time.Second}))
		require.Equal(t, 64, runRound(&Error{Code: codes.Unavailable}))
		for _, expected := range []int{64, 32, 16, 8} {
			require.Equal(t, expected, runRound(throughputRefusal))
		}
		for _, expected := range []int{4, 5, 7, 8} {
			require.Equal(t, expected, runRound(nil))
		}
		for range 10 {
			runRound(throughputRefusal)
		}
		require.Equal(t, 1, runRound(throughputRefusal))
		time.Sleep(6 * windowDoublingInterval)
		require.Equal(t, 64, runRound(nil))
	})
}

func TestWaitingInsertsProceedInOrderAlthoughNoneCompletes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 5500*time.Millisecond)
		defer cancel()
		c, startTime := &Client{}, time.Now()
		holdSlots(ctx, c, 1)[0].recordOutcome(throughputRefusal)
		waits := make([]string, 8)
		var inserts sync.WaitGroup
		for index := range waits {
			inserts.Go(func() {
				waits[index] = fmt.Sprint(c.newWindowSlot("photos", 1<<20).acquire(ctx, true), " ", time.Since(startTime))
			})
			synctest.Wait()
		}
		require.True(t, c.newWindowSlot("other", 1<<20).acquire(ctx, false))
		inserts.Wait()
		require.Equal(t, []string{"true 1s", "true 2s", "true 2s", "true 3s", "true 3s", "true 3s", "true 3s", "false 3.5s"}, waits)
	})
}

func TestRefusedInsertsShrinkTheWindowAndAllSucceed(t *testing.T) {
	const insertCount = 12
	rows := []Row{{Key: "a", Vector: make([]float32, minWindowBytes/4)}}
	var attemptCount atomic.Int64
	c := connectToFakeGateway(t, func(context.Context, any) (any, error) {
		if attemptCount.Add(1) > insertCount/2 {
			return &veclogv1.WriteResponse{}, nil
		}
		return nil, newRetryableError(codes.ResourceExhausted, time.Millisecond, &veclogv1.ErrorDetail{RefusedRows: []uint32{0}})
	})
	var inserts errgroup.Group
	for range insertCount {
		inserts.Go(func() error {
			_, err := c.Insert(t.Context(), "photos", rows)
			return err
		})
	}
	require.NoError(t, inserts.Wait())
	window := c.newWindowSlot("photos", 0).window
	require.Positive(t, window.decreaseCount)
	require.Zero(t, window.usedBytes)
}

func TestResendWaitsForTheWindow(t *testing.T) {
	var c *Client
	var attemptCount atomic.Int64
	c = connectToFakeGateway(t, func(context.Context, any) (any, error) {
		// Other inserts fill the window while the first attempt is in flight.
		window := c.newWindowSlot("photos", 0).window
		window.mutex.Lock()
		defer window.mutex.Unlock()
		window.usedBytes += 2 * maxWindowBytes
		attemptCount.Add(1)
		return nil, newRetryableError(codes.ResourceExhausted, time.Millisecond, &veclogv1.ErrorDetail{RefusedRows: []uint32{0}})
	})
	ctx, cancel := context.WithCancel(t.Context())
	var inserts errgroup.Group
	inserts.Go(func() error {
		_, err := c.Insert(ctx, "photos", []Row{{Key: "a"}})
		return err
	})
	window := c.newWindowSlot("photos", 0).window
	require.Eventually(t, func() bool {
		window.mutex.Lock()
		defer window.mutex.Unlock()
		return window.waiters.Len() > 0 || attemptCount.Load() > 1
	}, time.Minute, time.Millisecond)
	cancel()
	require.Error(t, inserts.Wait())
	require.EqualValues(t, 1, attemptCount.Load())
}

func TestInsertWithoutRetriesIsRefusedUnsentWhileTheWindowIsFull(t *testing.T) {
	c := connectToFakeGateway(t, func(context.Context, any) (any, error) {
		return nil, status.Error(codes.Internal, "the insert was sent")
	})
	require.True(t, c.newWindowSlot("photos", maxWindowBytes).acquire(t.Context(), false))
	_, err := c.Insert(t.Context(), "photos", []Row{{Key: "a"}, {Key: "b"}}, WithoutRetries())
	require.ErrorIs(t, err, ErrOverloaded)
	require.Equal(t, []int{0, 1}, requireClientError(t, err).RefusedRows)
}

func TestRetryWaitsAheadOfLaterInserts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		c := &Client{}
		refused := holdSlots(ctx, c, 2)
		refused[0].recordOutcome(throughputRefusal)
		refused[0].release()
		time.Sleep(time.Millisecond)
		granted := make(chan *windowSlot, 2)
		for _, slot := range []*windowSlot{c.newWindowSlot("photos", 1<<20), refused[0]} {
			go func() {
				slot.acquire(ctx, true)
				granted <- slot
			}()
			synctest.Wait()
		}
		refused[1].release()
		require.Same(t, refused[0], <-granted)
	})
}
