package gateway

import (
	"time"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/gateway/decode"
)

// admitInsert refuses a whole insert, before any work per row, if the log could not take all of it.
// After a nil error, the caller must release size bytes of insertLimiter.
func (c *collection) admitInsert(now time.Time, rows []*veclogv1.Row, size int) error {
	if err := c.checkShardBackoff(now, rows); err != nil {
		return refuseAllRows(err, len(rows))
	}
	if !c.insertLimiter.Acquire(now, size) {
		return c.newOverloadError(len(rows))
	}
	return nil
}

// decodeWire decodes a protobuf request. It refuses an insert first if admitInsert would, which saves decoding it.
func (s *service) decodeWire(data []byte, request decode.Request, now time.Time) error {
	if _, isInsert := request.(*veclogv1.InsertRequest); isInsert {
		name, rowCount := decode.PeekInsert(data)
		if target := s.collections.findCached(string(name)); rowCount > 0 && target != nil && target.insertLimiter.Refuse(now) {
			return target.newOverloadError(rowCount)
		}
	}
	if err := decode.Wire(data, request); err != nil {
		return newInvalidError("%v", err)
	}
	return nil
}

func (c *collection) newOverloadError(rowCount int) error {
	return refuseAllRows(newError(codes.ResourceExhausted,
		"collection %q is overloaded: inserts arrive faster than the log commits them", c.schema.Name), rowCount)
}

func (c *collection) checkShardBackoff(now time.Time, rows []*veclogv1.Row) error {
	refusal, isRefused := c.shardBackoff.FindRefusal(now, func(yield func(uint32) bool) {
		for _, row := range rows {
			if !yield(shard.RouteKey(row.GetKey(), c.schema.ShardCount)) {
				return
			}
		}
	})
	if !isRefused {
		return nil
	}
	err := newError(codes.ResourceExhausted, "shard %d: %s", refusal.Shard, refusal.Message)
	err.retryDelay = refusal.Expiry.Sub(now)
	return err
}

// recordRefusals passes the log's refusals to the shard backoff. results[i] belongs to writes[i].
func (c *collection) recordRefusals(writes []logclient.Write, results []logclient.AppendResult) {
	now := time.Now()
	for index, result := range results {
		if result.Err != nil && result.Err.Code == logpb.Code_CODE_OVERLOADED {
			c.shardBackoff.RecordRefusal(now, writes[index].Shard, result.Err.Message, result.Err.RetryDelay)
		}
	}
}
