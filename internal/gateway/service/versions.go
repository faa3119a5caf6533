package service

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/gateway/admission"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
	"github.com/gunnarsen-visual/veclog/internal/gateway/conditional"
	"github.com/gunnarsen-visual/veclog/internal/gateway/decode"
)

// streamedRepeatTimeout bounds repeatWithVersions for a streamed write, whose abort does not reach it.
const streamedRepeatTimeout = time.Second

func hasVersions(request WriteRequest) bool {
	switch typed := request.(type) {
	case *decode.Insert:
		return slices.ContainsFunc(typed.Rows, func(row *veclogv1.Row) bool { return row.Version != nil })
	case *decode.Update:
		return slices.ContainsFunc(typed.Rows, func(row *veclogv1.RowUpdate) bool { return row.Version != nil })
	default:
		return len(request.(*veclogv1.DeleteRequest).Versions) > 0
	}
}

// isMirrored reports whether request comes from a mirror, whose versions are stored without a comparison, even 0.
func isMirrored(request WriteRequest) bool { return isMirrorProducerID(request.GetProducer().GetId()) }

func newZeroVersionError(pathFormat string, index int, key string) error {
	return apierror.NewInvalid("%s: value is 0, expected an integer above 0 (key %.64q)", fmt.Sprintf(pathFormat, index), key)
}

// checkRetention refuses versions unless the tombstones of target are retained. A delete would otherwise forget its version.
func (w *Writer) checkRetention(ctx context.Context, target *backend.Collection, request WriteRequest) error {
	if !hasVersions(request) || target.ScopeError != nil {
		return nil
	}
	return w.RequireTombstoneRetention(ctx, target, "a write with versions")
}

func requiresVersions(result logclient.AppendResult) bool {
	return result.Err != nil && result.Err.Code == logpb.Code_CODE_VERSIONS_REQUIRED
}

// repeatWithVersions replaces each of results for which requiresVersions is true by that of a conditional write, which keeps the
// versions of its keys. The gateway's later writes to the collection are conditional from their start.
func (w *Writer) repeatWithVersions(ctx context.Context, prepared *preparedWrite, results []logclient.AppendResult) {
	target, request := prepared.target, &conditional.Request{Parent: prepared.attempt.GetParent()}
	target.HasVersions.Store(true)
	if prepared.rows[0].Deleted {
		request.Operation = conditional.Delete
	}
	var writeIndexes []int
	for index, result := range results {
		if requiresVersions(result) {
			writeIndexes, request.Rows = append(writeIndexes, index), append(request.Rows, prepared.writes[index].Rows...)
		}
	}
	// The executor takes its own permit, after its read.
	target.InsertGate.Release(prepared.permit, time.Now(), false)
	prepared.permit = admission.Permit{}
	first := &prepared.writes[0]
	outcome, err := w.executor.Run(ctx, target, request, first.WriteHeader, first.AgeTime, admission.GetReservation(ctx).GetSize())
	for partIndex, writeIndex := range writeIndexes {
		refusal := results[writeIndex].Err
		if err != nil {
			refusal.Message = fmt.Sprintf("read the versions of the keys: %v", err)
		} else if results[writeIndex] = outcome.Results[partIndex]; results[writeIndex].Err != nil && refusal.MayCommit {
			results[writeIndex].Err.MayCommit = true
		}
	}
}
