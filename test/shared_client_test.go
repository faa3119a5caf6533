package test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// startPendingWrite begins a write of c that stays pending, in its failure observer, until the returned function is called.
func startPendingWrite(t *testing.T, c *client.Client) (finishWrite func()) {
	ctx, cancel := context.WithCancel(t.Context())
	isObserved, isFinished := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(isFinished)
		_, _ = c.Delete(t.Context(), "test", []string{""}, client.WithoutRetries(), client.WithFailureObserver(func(*client.Error) {
			close(isObserved)
			<-ctx.Done()
		}))
	}()
	<-isObserved
	return func() {
		cancel()
		<-isFinished
	}
}

func TestAbandonedRowDoesNotReplaceALaterWriteOfASharedClient(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1, QueryNodeCount: 1})
	cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 4, LogGroupCount: 2})
	holder := startAttemptHolder(t, cluster)
	shared := cluster.NewClient(client.Config{Addresses: []string{holder.address}, UnaryWrites: true})
	for _, write := range listRowWrites() {
		for _, requestID := range []string{"", write.name} {
			key := write.name + "/" + requestID
			insertNewerRow(t, cluster, key)
			finishOlderWrite := startPendingWrite(t, shared)
			holder.holdCount.Store(1)
			_, err := shared.Insert(harness.NewContext(t), "test", []client.Row{{Key: key, Vector: []float32{99}}}, client.WithoutRetries())
			require.ErrorIs(t, err, client.ErrUnavailable)
			lateAttempt := holder.takeAttempt(t)
			insertRows(t, shared, "test", client.Row{Key: "other key", Vector: []float32{1}})

			ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
			_, err = write.call(ctx, shared, key, client.WithRequestID(requestID))
			cancel()
			var failure *client.Error
			require.ErrorAs(t, err, &failure, "%s: the write has succeeded although it could not fence the abandoned row", key)
			require.Empty(t, failure.UnknownRows, key)

			finishOlderWrite()
			_, err = write.call(harness.NewContext(t), shared, key, client.WithRequestID(requestID))
			require.NoError(t, err, key)
			expected := getRows(t, shared, "test", key)
			releaseAttempt(t, lateAttempt)
			actual, err := cluster.Client.Get(harness.NewContext(t), "test", []string{key}, client.WithStrongConsistency())
			require.NoError(t, err)
			require.Equal(t, expected, actual.Rows, key)
		}
	}
}

func TestResentDeleteByFilterOfAClientSparesANewerRow(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1, QueryNodeCount: 1})
	cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 2})
	for _, expectedCount := range []uint64{1, 0} {
		insertNewerRow(t, cluster, "a")
		result, err := cluster.NewClient(client.Config{}).DeleteByFilter(harness.NewContext(t), "test", "true", client.WithRequestID("takedown"))
		require.NoError(t, err)
		require.Equal(t, expectedCount, result.DeletedCount)
	}
	require.Empty(t, listChangedKeys(t, cluster, "a"))
}

func TestAbandonedCallOfAnyKindDoesNotUndoALaterInsert(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1, QueryNodeCount: 1})
	cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 4, LogGroupCount: 2})
	holder := startAttemptHolder(t, cluster)
	c := cluster.NewClient(client.Config{Addresses: []string{holder.address}, UnaryWrites: true})
	for _, write := range listRowWrites() {
		for _, idPrefixes := range [][2]string{{"", ""}, {"abandoned", ""}, {"", "later"}, {"abandoned", "later"}} {
			key, requestIDs := fmt.Sprint(write.name, idPrefixes), idPrefixes
			for index, prefix := range idPrefixes {
				if prefix != "" {
					requestIDs[index] += key
				}
			}
			holder.holdCount.Store(1)
			_, err := write.call(harness.NewContext(t), c, key, client.WithoutRetries(), client.WithRequestID(requestIDs[0]))
			require.ErrorIs(t, err, client.ErrUnavailable, key)
			_, err = c.Insert(harness.NewContext(t), "test", []client.Row{{Key: key, Vector: newerRow.Vector}}, client.WithRequestID(requestIDs[1]))
			require.NoError(t, err, key)
			releaseAttempt(t, holder.takeAttempt(t))
			require.Empty(t, listChangedKeys(t, cluster, key))

			// The fence ends only the attempts of that call. A resend is a later call.
			_, err = write.call(harness.NewContext(t), c, key, client.WithRequestID(requestIDs[0]))
			require.NoError(t, err, key)
			require.NotEmpty(t, listChangedKeys(t, cluster, key), "the resend of %s had no effect", key)
		}
	}
}
