package client

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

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
