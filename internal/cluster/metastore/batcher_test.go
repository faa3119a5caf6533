package metastore_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore/metatest"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
)

func waitForKeys(t *testing.T, batcher metastore.PausedBatcher, expectedCount int) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, wait.PollUntil(ctx, time.Millisecond, func() bool { return batcher.CountOpenBatchKeys() == expectedCount }))
}

func TestWaitingReadsShareABatchAndOutlastItsSender(t *testing.T) {
	t.Parallel()
	const shardCount = 20
	store := metatest.Start(t).Store
	for index := range uint32(shardCount) {
		id := shard.ID{Collection: 1, Index: index}
		next, err := store.FenceShard(t.Context(), id, fmt.Sprint("flush-", index))
		require.NoError(t, err)
		next.Version++
		require.NoError(t, store.CommitManifest(t.Context(), id, next))
	}
	reads := store.PauseKeyReads()
	senderContext, cancelSender := context.WithCancel(t.Context())
	defer cancelSender()
	var sender, readers errgroup.Group
	sender.Go(func() error {
		_, err := store.GetManifest(senderContext, shard.ID{Collection: 2})
		return err
	})
	waitForKeys(t, reads, 1)
	owners := make([]string, shardCount)
	for index := range uint32(shardCount) {
		readers.Go(func() error {
			current, err := store.GetManifest(t.Context(), shard.ID{Collection: 1, Index: index})
			owners[index] = current.Owner
			return err
		})
	}
	waitForKeys(t, reads, 1+shardCount)
	cancelSender()
	require.ErrorIs(t, sender.Wait(), context.Canceled)
	waitForKeys(t, reads, shardCount)
	reads.Resume()
	require.NoError(t, readers.Wait())
	for index, owner := range owners {
		require.Equal(t, fmt.Sprint("flush-", index), owner)
	}
}

func TestFencesOfOneBatchHaveSeparateOutcomes(t *testing.T) {
	t.Parallel()
	store := metatest.Start(t).Store
	quiet, committed, repeated := shard.ID{Collection: 1}, shard.ID{Collection: 1, Index: 1}, shard.ID{Collection: 1, Index: 2}
	previous, err := store.FenceShard(t.Context(), committed, "previous")
	require.NoError(t, err)

	fences, ids := store.PauseFences(), []shard.ID{quiet, committed, repeated, repeated}
	results := make([]manifest.Manifest, len(ids))
	var owners errgroup.Group
	// The second fence of one shard begins a batch.
	for index, expectedKeyCount := range []int{1, 2, 3, 1} {
		owners.Go(func() (err error) {
			results[index], err = store.FenceShard(t.Context(), ids[index], "next")
			return err
		})
		waitForKeys(t, fences, expectedKeyCount)
	}
	// This commit follows the read of the waiting fence, so only that fence's condition fails.
	previous.Version++
	require.NoError(t, store.CommitManifest(t.Context(), committed, previous))
	fences.Resume()
	require.NoError(t, owners.Wait())

	require.Equal(t, manifest.Manifest{Epoch: 1, Owner: "next"}, results[0])
	require.Equal(t, []uint64{2, 1}, []uint64{results[1].Epoch, results[1].Version})
	require.ElementsMatch(t, []uint64{1, 2}, []uint64{results[2].Epoch, results[3].Epoch})
	previous.Version++
	require.ErrorIs(t, store.CommitManifest(t.Context(), committed, previous), metastore.ErrFenced)
}
