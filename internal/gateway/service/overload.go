package service

import (
	"context"
	"time"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
	"github.com/gunnarsen-visual/veclog/internal/gateway/admission"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
)

// waitingMemoryFactor is the memory of the inserts that wait for a credit, as a multiple of that of a class of requests.
const waitingMemoryFactor = 4

// AcquireInsertCredit precedes the reading of a unary insert's body of size bytes. It returns once the insert holds a
// credit of the collection name, or returns its refusal. An insert whose collection is not cached passes the gate only after its decoding.
func (s *Service) AcquireInsertCredit(ctx context.Context, name string, size int64) error {
	target := s.Writer.Collections.FindCached(name)
	if target == nil || size > limits.MaxMessageSize || !security.GetGrant(ctx).CoversName(name) {
		return nil
	}
	return s.InsertWaiter.AcquireCredit(ctx, &target.InsertGate, size, admission.GetReservation(ctx))
}

// admitInsert passes an insert through the gate of target. After a nil error, the caller must release the permit.
func admitInsert(target *backend.Collection, now time.Time, rows []*veclogv1.Row, size int, credit *admission.Credit) (admission.Permit, error) {
	permit, err := target.InsertGate.Admit(now, size, func(yield func(uint32) bool) {
		for _, row := range rows {
			if !yield(shard.RouteKey(row.GetKey(), target.Schema.ShardCount)) {
				return
			}
		}
	}, credit)
	if err != nil {
		return permit, apierror.RefuseAllRows(err, len(rows))
	}
	return permit, nil
}

// recordRefusals passes the log's refusals to the gate of target. results[i] belongs to writes[i].
func recordRefusals(target *backend.Collection, writes []logclient.Write, results []logclient.AppendResult) {
	now := time.Now()
	for index, result := range results {
		if result.Err != nil && result.Err.Code == logpb.Code_CODE_OVERLOADED {
			target.InsertGate.RecordRefusal(now, writes[index].Shard, result.Err.Message, result.Err.RetryDelay)
		}
	}
}
