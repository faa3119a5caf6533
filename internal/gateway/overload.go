package gateway

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/logclient"
	"github.com/gunnarsen-visual/veclog/internal/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/shard"
)

// insertUnlessOverloaded refuses a whole insert, before any work per row, if the log could not take all of it.
func (s *service) insertUnlessOverloaded(ctx context.Context, request *veclogv1.InsertRequest) (_ *veclogv1.WriteResponse, err error) {
	target, err := s.collections.resolveName(ctx, request.Collection)
	if err != nil {
		return nil, refuseAllRows(err, len(request.Rows))
	}
	startTime, size := time.Now(), getRequestBytes(request)
	if err := target.checkShardBackoff(startTime, request.Rows); err != nil {
		return nil, refuseAllRows(err, len(request.Rows))
	}
	if !target.insertLimiter.Acquire(startTime, size) {
		return nil, refuseAllRows(newError(codes.ResourceExhausted,
			"collection %q is overloaded: inserts arrive faster than the log commits them", target.schema.Name), len(request.Rows))
	}
	defer func() { target.insertLimiter.Release(startTime, time.Now(), size, err == nil) }()
	return s.insertRows(ctx, target, request)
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
