package service

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
	"github.com/gunnarsen-visual/veclog/internal/gateway/decode"
)

// writeCodePrecedence decides the code of a request whose shards failed differently: the earliest one wins.
var writeCodePrecedence = []codes.Code{codes.NotFound, codes.FailedPrecondition, codes.ResourceExhausted, codes.Unavailable}

// lookupCodePrecedence replaces writeCodePrecedence for a call that may only look up its recorded outcome. Only the
// answers of all shards show which of its rows have committed, so a rejection is not final before those.
var lookupCodePrecedence = []codes.Code{codes.NotFound, codes.ResourceExhausted, codes.Unavailable, codes.FailedPrecondition}

// checkNotFenced is CollectionCache.CheckNotFenced, but a drop is retryable unless isTargetFinal. Without an expected_id
// or a commit, the write may have been meant for a successor that this gateway did not know.
func (w *Writer) checkNotFenced(target *backend.Collection, isTargetFinal bool) error {
	err := w.Collections.CheckNotFenced(target)
	if err != nil && !isTargetFinal && apierror.Convert(err).Code == codes.NotFound {
		return apierror.NewCollectionReplaced(target.Schema.Name)
	}
	return err
}

// buildWriteError describes a request of which at least one write failed. results[i] belongs to prepared.writes[i].
func buildWriteError(prepared *preparedWrite, results []logclient.AppendResult) *apierror.Error {
	schema, rows, writes, precedence := prepared.target.Schema, prepared.rows, prepared.writes, writeCodePrecedence
	if prepared.target.ScopeError != nil {
		precedence = lookupCodePrecedence
	}
	failures := map[uint32]*logclient.AppendError{}
	var reportedShard uint32
	var retryDelay time.Duration
	bestRank := len(precedence)
	for index, result := range results {
		if result.Err == nil {
			continue
		}
		failures[writes[index].Shard] = result.Err
		retryDelay = max(retryDelay, result.Err.RetryDelay)
		if rank := slices.Index(precedence, apierror.ConvertLogCode(result.Err.Code)); rank < bestRank {
			bestRank, reportedShard = rank, writes[index].Shard
		}
	}
	code, cause := precedence[bestRank], fmt.Sprintf("shard %d: %s", reportedShard, failures[reportedShard].Message)
	if code == codes.NotFound && prepared.attempt.HasExpectedID {
		cause = apierror.NewCollectionIDNotFound(schema.Name, schema.Id).Error()
	} else if code == codes.NotFound {
		// A retry resolves the name again.
		code = codes.Unavailable
	}
	var refusedRows, unknownRows []uint32
	for index := range rows {
		switch failure := failures[shard.RouteKey(string(rows[index].Key), schema.ShardCount)]; {
		case failure == nil:
		case failure.MayCommit:
			unknownRows = append(unknownRows, uint32(index))
		default:
			refusedRows = append(refusedRows, uint32(index))
		}
	}
	result := apierror.New(code, "%s (of %d rows, %d were refused and %d may still commit)", cause, len(rows), len(refusedRows), len(unknownRows))
	result.RefusedRows, result.UnknownRows = refusedRows, unknownRows
	result.IsWriteFenced = len(unknownRows) == 0 && !slices.ContainsFunc(results, func(result logclient.AppendResult) bool {
		return result.Err != nil && result.Err.Code != logpb.Code_CODE_FENCED
	})
	if retryDelay > 0 {
		result.RetryDelay = retryDelay
	}
	return result
}

// listUnknownRows adds all rows to the error of a write that is not acknowledged, unless the log has refused every shard
// of it. An undrop or a recovery can return such rows.
func listUnknownRows(err error, rowCount int, results []logclient.AppendResult) *apierror.Error {
	failure := apierror.Convert(err)
	if slices.ContainsFunc(results, func(result logclient.AppendResult) bool { return result.Err == nil || result.Err.MayCommit }) {
		failure.UnknownRows = backend.ListIndexes(rowCount)
	}
	return failure
}

// countWrittenRows returns the number of rows that request would write.
func countWrittenRows(request any) int {
	switch typed := request.(type) {
	case *decode.Insert:
		return len(typed.Rows)
	case *decode.Update:
		return len(typed.Rows)
	case *veclogv1.DeleteRequest:
		return len(typed.Keys)
	default:
		return 0
	}
}
