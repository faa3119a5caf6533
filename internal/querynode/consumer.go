package querynode

import (
	"context"

	"github.com/gunnarsen-visual/veclog/internal/record"
)

// logConsumer applies the records of one subscription. It implements logclient.Consumer.
type logConsumer struct {
	shard *servedShard
	// fail makes the loader close the subscription and rebuild the replica.
	fail context.CancelCauseFunc
}

func (c *logConsumer) Consume(firstPosition uint64, committed record.Record) bool {
	err := c.shard.applyRecord(firstPosition, committed)
	if err != nil {
		c.fail(err)
	}
	return err == nil
}

func (c *logConsumer) Fail(err error) { c.fail(err) }
