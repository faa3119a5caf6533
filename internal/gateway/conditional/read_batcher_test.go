package conditional

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
)

func TestReadsShareBatchesAndSurviveAnUnavailableShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var batchSizes []int
		batcher := readBatcher{queues: map[queueID][]*readBatch{}, readRows: func(ctx context.Context, _ queueID, keys []string) (storedRows, error) {
			if batchSizes = append(batchSizes, len(keys)); slices.Contains(keys, "unavailable") {
				<-ctx.Done()
			}
			time.Sleep(time.Millisecond)
			return storedRows{}, ctx.Err()
		}}
		id := queueID{target: &backend.Collection{Schema: &metapb.Collection{}}}
		// run starts a read of firstKey, then followerCount reads of 32 keys, and counts their outcomes.
		run := func(firstKey string, followerCount int) map[string]int {
			outcomes, counts := make(chan string), map[string]int{}
			for index := range 1 + followerCount {
				keys := make([]string, MaxBatchedRowCount)
				if index == 0 {
					keys = []string{firstKey}
				}
				go func() {
					rows, err := batcher.read(t.Context(), id, keys)
					outcomes <- fmt.Sprint(rows != nil, " ", status.Code(err))
				}()
				synctest.Wait()
			}
			for range 1 + followerCount {
				counts[<-outcomes]++
			}
			synctest.Wait()
			require.Empty(t, batcher.queues)
			return counts
		}
		require.Equal(t, map[string]int{"true OK": 41}, run("a", 40))
		require.Equal(t, []int{1, 1024, 256}, batchSizes)

		startTime := time.Now()
		require.Equal(t, map[string]int{"false OK": 513, "false " + codes.ResourceExhausted.String(): 8}, run("unavailable", 520))
		require.Equal(t, batchTimeout+time.Millisecond, time.Since(startTime))
		require.Equal(t, map[string]int{"true OK": 1}, run("a", 0))
	})
}
