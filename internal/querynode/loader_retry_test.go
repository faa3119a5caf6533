package querynode

import (
	"context"
	"io"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/querynode/diskcache"
)

func TestBackoffGrowsOnlyWithoutProgress(t *testing.T) {
	const segmentCount = 10
	f := newFixture(t).startNode()
	for index := range segmentCount {
		f.insertRow(makeKey(0, index), 1)
		f.sealShard(0)
	}
	shared := &dependencies{
		logger: slog.New(slog.DiscardHandler), metrics: f.node.metrics, memory: f.node.memory,
		cache: diskcache.New(t.TempDir(), f.objects, &f.faults, 0),
	}
	loader := newShardLoader(shared, f.node.getAssignment()[f.schema.Id], 0)
	defer loader.shard.index.Close()
	defer loader.unloadShard()
	for range 2 {
		_, err := loader.loadSegments(t.Context(), f.manifests[0])
		require.NoError(t, err)
		require.Equal(t, segmentCount, loader.loadCount)
	}

	synctest.Test(t, func(t *testing.T) {
		start, loadsPerAttempt := time.Now(), []int{0, 0, 0, 1, 1, 0}
		require.True(t, loader.retryOperation(t.Context(), "rebuild", func(context.Context) error {
			if len(loadsPerAttempt) == 0 {
				return nil
			}
			loader.loadCount, loadsPerAttempt = loader.loadCount+loadsPerAttempt[0], loadsPerAttempt[1:]
			return io.ErrUnexpectedEOF
		}))
		require.Equal(t, (1+2+4+1+1+2)*minRetryDelay, time.Since(start))
	})
}
