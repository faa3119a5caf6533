package bucket

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

// slowStore takes a second for each listing, and fails that of failingPrefix.
type slowStore struct {
	objectstore.Store
	failingPrefix string
}

func (s slowStore) List(ctx context.Context, prefix string) ([]string, error) {
	if time.Sleep(time.Second); prefix == s.failingPrefix {
		return nil, io.ErrUnexpectedEOF
	}
	return s.Store.List(ctx, prefix)
}

func TestPruneListsShardsConcurrentlyAndContinuesAfterAFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shardCount, concurrency = 256, 16
		store, keptKeys := objectstore.NewMemory(), map[string]bool{}
		getPrefix := func(index int) string { return manifest.GetShardPrefix(shard.ID{Collection: 7, Index: uint32(index)}) }
		for index := range shardCount {
			keptKeys[getPrefix(index)+"kept"] = true
			for _, name := range []string{"kept", "garbage"} {
				require.NoError(t, objectstore.CreateFromBytes(t.Context(), store, getPrefix(index)+name, nil))
			}
		}
		startTime := time.Now()
		require.ErrorIs(t, PruneCollection(t.Context(), slowStore{store, getPrefix(0)}, 7, keptKeys, concurrency), io.ErrUnexpectedEOF)
		require.Less(t, time.Since(startTime), shardCount/4*time.Second, "simulated time")
		for index := 1; index < shardCount; index++ {
			keys, err := store.List(t.Context(), getPrefix(index))
			require.NoError(t, err)
			require.Equal(t, []string{getPrefix(index) + "kept"}, keys)
		}
	})
}
