package objectstore

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
)

var errSlowDown = minio.ErrorResponse{StatusCode: http.StatusServiceUnavailable, Code: "SlowDown"}

// simulatedUploads repeats uploads as the shards of a flush node do, in virtual time and without a server.
type simulatedUploads struct {
	client                       *s3Client
	isThrottling                 atomic.Bool
	requestCount, completedCount atomic.Int64
}

func startSimulatedUploads(t *testing.T, shardCount int, getKey func(shard, attempt int) string) *simulatedUploads {
	client, err := newS3Client(url.Values{"endpoint": {"http://127.0.0.1:1"}}, nodeRetryTimeout, slog.Default())
	require.NoError(t, err)
	return startClientUploads(t, client, shardCount, getKey)
}

func startClientUploads(t *testing.T, client *s3Client, shardCount int, getKey func(shard, attempt int) string) *simulatedUploads {
	uploads := &simulatedUploads{client: client}
	uploads.isThrottling.Store(true)
	var shards sync.WaitGroup
	t.Cleanup(shards.Wait)
	for shard := range shardCount {
		shards.Go(func() {
			for attempt := 0; wait.Sleep(t.Context(), time.Second+time.Duration(shard)*time.Millisecond) == nil; attempt++ {
				if uploads.uploadObject(t.Context(), getKey(shard, attempt), uploads.isThrottling.Load) == nil {
					uploads.completedCount.Add(1)
					return
				}
			}
		})
	}
	return uploads
}

func (u *simulatedUploads) uploadObject(ctx context.Context, key string, isThrottled func() bool) error {
	return u.client.sendRequest(ctx, requestTarget{operation: "PutObject", key: key}, 0, func(ctx context.Context, _ *minio.Core) error {
		u.requestCount.Add(1)
		if err := wait.Sleep(ctx, 30*time.Millisecond); err != nil || !isThrottled() {
			return err
		}
		return errSlowDown
	})
}

func TestThrottledStoreGetsFewRequestsAndThenFullSpeed(t *testing.T) {
	const shardCount = 1000
	for name, getKey := range map[string]func(shard, attempt int) string{
		"same key": func(shard, _ int) string { return fmt.Sprintf("%d/segment", shard) },
		"new keys": func(shard, attempt int) string { return fmt.Sprintf("%d/%d", shard, attempt) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				uploads := startSimulatedUploads(t, shardCount, getKey)
				time.Sleep(10 * time.Second)
				uploads.requestCount.Store(0)
				time.Sleep(20 * time.Second)
				require.InDelta(t, 20*retriesPerSecond, uploads.requestCount.Load(), retryBurst)

				err := uploads.uploadObject(t.Context(), getKey(0, 0), uploads.isThrottling.Load)
				require.ErrorIs(t, err, errSlowDown)

				uploads.isThrottling.Store(false)
				time.Sleep(6 * time.Second)
				require.EqualValues(t, shardCount, uploads.completedCount.Load())
			})
		})
	}
}

func TestFailingKeysDoNotDelayOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		uploads := startSimulatedUploads(t, 256, func(shard, _ int) string { return fmt.Sprintf("%d/failing", shard) })
		time.Sleep(10 * time.Second)
		uploads.requestCount.Store(0)
		startTime := time.Now()
		for index := range 100 {
			for _, directory := range []string{"0", "other"} {
				// The first attempt fails, as some requests to a healthy store do.
				attemptCount := 0
				require.NoError(t, uploads.uploadObject(t.Context(), fmt.Sprintf("%s/%d", directory, index), func() bool {
					attemptCount++
					return attemptCount == 1
				}))
			}
		}
		require.Equal(t, 200*80*time.Millisecond, time.Since(startTime))
		// The successes have not raised the rate for the failing keys.
		require.LessOrEqual(t, uploads.requestCount.Load(), int64(400+16*retriesPerSecond+retryBurst))
	})
}

func TestRetriesInFlightAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, target, isReleased := newRetryBudget(), requestTarget{operation: "GetObject", key: "key"}, make(chan struct{})
		for range failureThreshold {
			require.Error(t, budget.sendRequest(t.Context(), target, func() error { return errSlowDown }))
		}
		var inFlightCount atomic.Int64
		for range 2 * maxRetriesInFlight {
			go func() {
				_ = budget.sendRequest(t.Context(), target, func() error {
					inFlightCount.Add(1)
					<-isReleased
					return errSlowDown
				})
			}()
			time.Sleep(time.Second)
		}
		require.EqualValues(t, maxRetriesInFlight, inFlightCount.Load())
		close(isReleased)
		synctest.Wait()
		require.NoError(t, budget.sendRequest(t.Context(), target, func() error { return nil }))
	})
}

func TestFailingPrefixDoesNotDelayTheRecoveryOfOthers(t *testing.T) {
	for name, test := range map[string]struct {
		keyFormat  string
		shardCount int
	}{
		"probe":            {"probe-%d", 1},
		"small collection": {"collections/b/%d/segment", 4},
		"large collection": {"collections/b/%d/segment", 256},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				failing := startSimulatedUploads(t, 400, func(shard, _ int) string { return fmt.Sprintf("collections/a/%d/segment", shard) })
				recovering := startClientUploads(t, failing.client, test.shardCount, func(shard, _ int) string { return fmt.Sprintf(test.keyFormat, shard) })
				time.Sleep(10 * time.Second)
				failing.requestCount.Store(0)
				recovering.requestCount.Store(0)
				time.Sleep(20 * time.Second)
				require.InDelta(t, 20*retriesPerSecond, failing.requestCount.Load()+recovering.requestCount.Load(), retryBurst)

				recovering.isThrottling.Store(false)
				time.Sleep(6 * time.Second)
				require.EqualValues(t, test.shardCount, recovering.completedCount.Load())
			})
		})
	}
}
