package querynode

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

// logConsumer applies the records of one subscription. It implements logclient.Consumer.
type logConsumer struct {
	shard *servedShard
	// fail makes the loader close the subscription and rebuild the replica.
	fail context.CancelCauseFunc
	// paused signals that a memory limit has paused the subscription.
	paused wait.Signal
	// firstPause ends with the first such signal.
	firstPause       context.Context
	reportFirstPause context.CancelFunc
}

func newLogConsumer(served *servedShard, fail context.CancelCauseFunc) *logConsumer {
	c := &logConsumer{shard: served, fail: fail, paused: wait.NewSignal()}
	c.firstPause, c.reportFirstPause = context.WithCancel(context.Background())
	return c
}

func (c *logConsumer) Consume(firstPosition uint64, _ shard.EntryID, committed record.Record) bool {
	size := estimateChunkBytes(committed)
	if !c.shard.memory.tryReserve(c.shard.id.Collection, size) {
		c.paused.Notify()
		c.reportFirstPause()
		return false
	}
	defer c.shard.memory.releaseReservation(size)
	err := c.shard.applyRecord(firstPosition, committed)
	if err != nil {
		c.fail(err)
	}
	return err == nil
}

// estimateChunkBytes adds two bytes per component, for the codes.
func estimateChunkBytes(committed record.Record) int64 {
	return int64(len(committed.Bytes()) + 2*committed.GetComponentCount())
}

func (c *logConsumer) Fail(err error) { c.fail(err) }

// resumeAfterPauses resumes subscription whenever memory is available again, until ctx ends.
// Meanwhile the backlog waits in the log.
func (c *logConsumer) resumeAfterPauses(ctx context.Context, subscription logSubscription, pauses prometheus.Counter) {
	for c.paused.Wait(ctx) == nil {
		pauses.Inc()
		for ctx.Err() == nil && !c.shard.memory.canApplyRecord(c.shard.id.Collection) {
			wait.Sleep(ctx, memoryPollInterval)
		}
		subscription.Resume()
	}
}
