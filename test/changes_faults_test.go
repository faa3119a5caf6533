package test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker/feedcheck"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// feedRun is a load of versioned writes with checked consumers of their feed.
type feedRun struct {
	cluster    *harness.Cluster
	collection client.Collection
	history    *feedcheck.History
	// caughtUpCounts holds the number of pages of each consumer that were caught up and had changes.
	caughtUpCounts [feedConsumerCount]atomic.Int64
}

const (
	feedWriterCount   = 3
	feedPartCount     = 2
	feedConsumerCount = feedPartCount + 1
)

func isRetryable(err error) bool {
	failure, isClientError := errors.AsType[*client.Error](err)
	return isClientError && failure.Retryable
}

// writeChanges writes the keys of one writer until isStopped. A few keys take half of the writes.
func (r *feedRun) writeChanges(ctx context.Context, writerIndex int, isStopped *atomic.Bool) error {
	random := rand.New(rand.NewPCG(1, uint64(writerIndex)))
	for version := uint64(1); !isStopped.Load(); version++ {
		writes, isDelete := map[string]client.Change{}, random.IntN(3) == 0
		for range 1 + random.IntN(20) {
			write := client.Change{Row: client.Row{Key: fmt.Sprint(writerIndex, "-", random.IntN([]int{20, 2000}[random.IntN(2)])), Version: version}, Deleted: isDelete}
			if !isDelete {
				write.Vector, write.Attributes = []float32{random.Float32(), float32(version)}, map[string]any{"title": fmt.Sprint(write.Key, "/", version)}
			}
			writes[write.Key] = write
		}
		var rows []client.Row
		var keys []string
		var versions []uint64
		for _, write := range writes {
			r.history.RecordAttempt(write)
			rows, keys, versions = append(rows, write.Row), append(keys, write.Key), append(versions, version)
		}
		for isAcknowledged := false; !isAcknowledged; {
			var err error
			if isDelete {
				_, err = r.cluster.Client.Delete(ctx, r.collection.Name, keys, client.WithVersions(versions...))
			} else {
				_, err = r.cluster.Client.Insert(ctx, r.collection.Name, rows)
			}
			if isAcknowledged = err == nil; !isAcknowledged && !isRetryable(err) {
				return err
			}
		}
		for _, write := range writes {
			r.history.RecordAcknowledgement(write)
		}
	}
	return nil
}

// consumeChanges returns once a page that began after isStopped is caught up. It keeps no state but the cursor between calls.
func (r *feedRun) consumeChanges(ctx context.Context, c *client.Client, consumerIndex int, query client.ChangesQuery, isStopped *atomic.Bool) (*feedcheck.Consumer, error) {
	consumer, random := r.history.NewConsumer(query.Part, query.PartCount), rand.New(rand.NewPCG(2, uint64(consumerIndex)))
	for {
		isLast, options := isStopped.Load(), []client.ReadOption{client.WithoutSessionPositions()}
		var acknowledgedVersions map[string]uint64
		if isLast || random.IntN(2) == 0 {
			acknowledgedVersions, options = r.history.ListAcknowledgedVersions(), append(options, client.WithStrongConsistency())
		}
		query.Limit = []int{1, 30, 1000}[random.IntN(3)]
		page, err := c.Changes(ctx, r.collection.Name, query, options...)
		if isRetryable(err) {
			continue
		} else if err == nil {
			err = consumer.ApplyPage(page.Changes)
		}
		if query.Cursor = page.NextCursor; err == nil && page.IsCaughtUp {
			err = consumer.CheckCaughtUp(acknowledgedVersions)
			r.caughtUpCounts[consumerIndex].Add(int64(min(len(page.Changes), 1)))
		}
		if err != nil || isLast && page.IsCaughtUp {
			return consumer, err
		}
	}
}

func TestApplyingTheFeedGivesTheCollectionUnderFaultsAndCompaction(t *testing.T) {
	t.Parallel()
	config := buildEagerCompactionConfig()
	config.GatewayCount, config.QueryNodeCount = 2, 3
	cluster := harness.StartCluster(t, config)
	collection := cluster.CreateCollection(client.Collection{Dimension: 2, ShardCount: 6, TombstoneRetention: time.Hour})
	run := &feedRun{cluster: cluster, collection: collection.Collection, history: feedcheck.NewHistory(collection.ShardCount)}

	var areWritersStopped, areConsumersStopped atomic.Bool
	var consumers [feedConsumerCount]*feedcheck.Consumer
	readers, ctx := errgroup.WithContext(t.Context())
	writers, ctx := errgroup.WithContext(ctx)
	startConsumer := func(index, part, partCount int) {
		c, query := cluster.NewClient(client.Config{}), client.ChangesQuery{Part: part, PartCount: partCount, Wait: 200 * time.Millisecond}
		readers.Go(func() (err error) {
			consumers[index], err = run.consumeChanges(t.Context(), c, index, query, &areConsumersStopped)
			return err
		})
	}
	stopLoad := func() error {
		areWritersStopped.Store(true)
		err := writers.Wait()
		areConsumersStopped.Store(true)
		return errors.Join(err, readers.Wait())
	}
	waitForProgress := func(consumerCount int) {
		cluster.WaitForMetricIncrease("flush", "veclog_flush_compactions_total", 6)
		for index := range consumerCount {
			expected := run.caughtUpCounts[index].Load() + 5
			harness.WaitUntil(t, "a consumer catches up", func() bool { return run.caughtUpCounts[index].Load() >= expected || ctx.Err() != nil })
		}
		if ctx.Err() != nil {
			require.NoError(t, stopLoad())
		}
	}
	for index := range feedWriterCount {
		writers.Go(func() error { return run.writeChanges(ctx, index, &areWritersStopped) })
	}
	for part := range feedPartCount {
		startConsumer(part, part, feedPartCount)
	}
	waitForProgress(feedPartCount)

	for _, name := range []string{"query-0", "log-0", "flush-0", "gateway-0"} {
		cluster.KillNodes(name)
		waitForProgress(feedPartCount)
		if name == "query-0" {
			cluster.DeleteNodeData(name)
		}
		cluster.StartNodes(name)
	}
	// This consumer's first read overlaps the remaining faults.
	startConsumer(feedPartCount, 0, 1)
	cluster.PauseNodes("query-1")
	waitForProgress(feedConsumerCount)
	cluster.ResumeNodes("query-1")
	harness.WaitUntil(t, "the shards have left query-2", func() bool {
		remainingCount, err := cluster.Client.DrainNode(t.Context(), "query-2")
		return err == nil && remainingCount == 0
	})
	waitForProgress(feedConsumerCount)
	require.NoError(t, stopLoad())

	var rows []client.Row
	for page, err := range cluster.Client.ScanPages(t.Context(), collection.Name, client.ScanQuery{IncludeVector: true}, client.WithStrongConsistency()) {
		require.NoError(t, err)
		rows = append(rows, page.Rows...)
	}
	require.NotEmpty(t, rows)
	for _, consumer := range consumers {
		require.NoError(t, consumer.CompareRows(rows))
	}
}
