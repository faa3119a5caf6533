package lognode

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/record"
	"github.com/gunnarsen-visual/veclog/internal/rpc/logpb"
)

// nodeUsage holds the totals over all replicas of a node.
type nodeUsage struct {
	// backlogBytes is the sum of shardLog.backlogBytes.
	backlogBytes atomic.Int64
	// queuedBytes is the size of the records that have positions and are not applied.
	queuedBytes atomic.Int64
	// retryEntryCount is updated on each slow tick.
	retryEntryCount atomic.Int64
}

// admission decides whether a leader takes a new write. Its methods run on the shard's worker and return
// nil to admit. A refusal does not apply to a write that the retry table already holds.
type admission struct {
	config *Config
	usage  *nodeUsage

	shardBacklogFull, nodeBacklogFull, queueFull, retryTableFull *failure
}

func newAdmission(config *Config, usage *nodeUsage) *admission {
	newRefusal := func(retryDelay time.Duration, format string, limit int64) *failure {
		return &failure{code: logpb.Code_CODE_OVERLOADED, message: fmt.Sprintf(format, limit), retryDelay: retryDelay}
	}
	return &admission{
		config:           config,
		usage:            usage,
		shardBacklogFull: newRefusal(time.Second, "the shard's unflushed log has reached max-shard-backlog (%d bytes)", int64(config.MaxShardBacklog)),
		nodeBacklogFull:  newRefusal(time.Second, "the log node's unflushed log has reached max-backlog (%d bytes)", int64(config.MaxBacklog)),
		queueFull:        newRefusal(50*time.Millisecond, "the log node's uncommitted writes have reached max-queued (%d bytes)", int64(config.MaxQueued)),
		retryTableFull:   newRefusal(time.Second, "the log node's retry tables have reached max-retry-entries (%d)", config.MaxRetryEntries),
	}
}

func (a *admission) admitRecord(s *shardLog, _ record.Record) *failure {
	switch {
	case s.backlogBytes >= int64(a.config.MaxShardBacklog):
		return a.shardBacklogFull
	case a.usage.backlogBytes.Load() >= int64(a.config.MaxBacklog):
		return a.nodeBacklogFull
	case a.usage.queuedBytes.Load() >= int64(a.config.MaxQueued):
		return a.queueFull
	}
	return nil
}

func (a *admission) admitWrite(s *shardLog, header *record.WriteHeader) *failure {
	if a.usage.retryEntryCount.Load() >= a.config.MaxRetryEntries && !s.retries.UnblocksProducer(header) {
		return a.retryTableFull
	}
	return nil
}
