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
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore/metatest"
)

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
	waitForKeys := func(expectedCount int) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.NoError(t, wait.PollUntil(ctx, time.Millisecond, func() bool { return store.CountOpenBatchKeys() == expectedCount }))
	}
	resumeReads := store.PauseKeyReads()
	senderContext, cancelSender := context.WithCancel(t.Context())
	defer cancelSender()
	var sender, readers errgroup.Group
	sender.Go(func() error {
		_, err := store.GetManifest(senderContext, shard.ID{Collection: 1})
		return err
	})
	waitForKeys(1)
	owners := make([]string, shardCount)
	for index := range uint32(shardCount) {
		readers.Go(func() error {
			current, err := store.GetManifest(t.Context(), shard.ID{Collection: 1, Index: index})
			owners[index] = current.Owner
			return err
		})
	}
	waitForKeys(1 + shardCount)
	cancelSender()
	require.ErrorIs(t, sender.Wait(), context.Canceled)
	waitForKeys(shardCount)
	resumeReads()
	require.NoError(t, readers.Wait())
	for index, owner := range owners {
		require.Equal(t, fmt.Sprint("flush-", index), owner)
	}
}
