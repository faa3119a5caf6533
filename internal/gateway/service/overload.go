package service

import (
	"context"
	"time"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
	"github.com/gunnarsen-visual/veclog/internal/gateway/admission"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
	"github.com/gunnarsen-visual/veclog/internal/gateway/decode"
)

// UnmarshalRequest decodes a protobuf request. It refuses an insert first if its gate would, which saves decoding it.
func (s *Service) UnmarshalRequest(data []byte, request decode.Request, now time.Time) error {
	if insert, isInsert := request.(*decode.Insert); isInsert {
		name, rowCount := decode.PeekInsert(data)
		if target := s.Writer.Collections.FindCached(string(name)); rowCount > 0 && target != nil {
			if err := target.InsertGate.CheckOpen(now); err != nil {
				// The metrics attribute the refusal to this name.
				insert.Collection = target.Schema.Name
				return apierror.RefuseAllRows(err, rowCount)
			}
		}
	}
	if err := decode.UnmarshalProtobuf(data, request); err != nil {
		return apierror.NewInvalid("%v", err)
	}
	return nil
}

// CheckJSONInsert returns the refusal of an insert into name with the JSON text body if its gate would refuse it, which saves decoding it.
func (s *Service) CheckJSONInsert(ctx context.Context, name string, body []byte) error {
	target := s.Writer.Collections.FindCached(name)
	if target == nil || !security.GetGrant(ctx).CoversName(name) {
		return nil
	}
	if err := target.InsertGate.CheckOpen(time.Now()); err != nil {
		if rowCount := decode.CountJSONRows(body); rowCount > 0 {
			return apierror.RefuseAllRows(err, rowCount)
		}
	}
	return nil
}

// admitInsert passes an insert through the gate of target. After a nil error, the caller must release the permit.
func admitInsert(target *backend.Collection, now time.Time, rows []*veclogv1.Row, size int) (admission.Permit, error) {
	permit, err := target.InsertGate.Admit(now, size, func(yield func(uint32) bool) {
		for _, row := range rows {
			if !yield(shard.RouteKey(row.GetKey(), target.Schema.ShardCount)) {
				return
			}
		}
	})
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
