package client

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

func TestWriteFencesACanceledCallThatHasNotReturned(t *testing.T) {
	for _, keys := range [][2][]string{{{"a"}, {"a"}}, {{"a", "b"}, {"a"}}, {{"a"}, {"b", "a"}}} {
		producers := make(chan *veclogv1.Producer, 2)
		c := connectToFakeGateway(t, func(ctx context.Context, request any) (any, error) {
			sent := request.(*veclogv1.DeleteRequest).Producer
			if producers <- sent; sent.Sequence == 1 {
				<-ctx.Done()
			}
			return &veclogv1.WriteResponse{}, ctx.Err()
		})
		ctx, cancel := context.WithCancel(t.Context())
		// The observer stands for a goroutine that is scheduled late.
		go func() {
			_, _ = c.Delete(ctx, "photos", keys[0], WithFailureObserver(func(*Error) { time.Sleep(200 * time.Millisecond) }))
		}()
		canceled := <-producers
		cancel()
		_, err := c.Delete(t.Context(), "photos", keys[1])
		require.NoError(t, err)
		require.Greater(t, (<-producers).LowestPendingSequence, canceled.Sequence, keys)
	}
}

func TestWriteWithoutRetriesDoesNotWaitForAnOlderWrite(t *testing.T) {
	var requestCount atomic.Int64
	c := connectToFakeGateway(t, func(context.Context, any) (any, error) {
		requestCount.Add(1)
		return nil, status.Error(codes.Unavailable, "reply lost")
	})
	defer c.producer.FinishWrite(c.producer.BeginWrite())
	rows := []Row{{Key: "a", Vector: []float32{1}}}
	_, err := c.Insert(t.Context(), "photos", rows, WithoutRetries())
	require.Equal(t, []int{0}, requireClientError(t, err).UnknownRows)

	_, err = c.Insert(t.Context(), "photos", rows, WithoutRetries())
	require.ErrorIs(t, err, ErrOverloaded)
	require.Equal(t, []int{0}, requireClientError(t, err).RefusedRows)
	_, err = c.DeleteByFilter(t.Context(), "photos", "true", WithoutRetries(), WithExpectedID(cachedCollectionID))
	require.ErrorIs(t, err, ErrOverloaded)
	require.EqualValues(t, 1, requestCount.Load())
}

// BenchmarkRunningCallTable measures one call beside 1,000 running ones with the same number of keys.
func BenchmarkRunningCallTable(b *testing.B) {
	for _, keyCount := range []int{1, 10} {
		b.Run(fmt.Sprint(keyCount, " keys"), func(b *testing.B) {
			var table runningCallTable
			beginCall := func(ctx context.Context, key string) *runningCall {
				running, _ := table.beginCall(ctx, ctx.Done(), keyList{keyCount, func(int) string { return key }})
				return running
			}
			for index := range 1000 {
				ctx, cancel := context.WithCancel(b.Context())
				b.Cleanup(cancel)
				beginCall(ctx, fmt.Sprint(index))
			}
			for b.Loop() {
				beginCall(b.Context(), "key").finishCall()
			}
		})
	}
}
