package service

import (
	"context"
	"crypto/sha256"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
)

// claimPrefix separates the ID of a claim from the IDs of writes. No request_id has it, because it is not UTF-8.
const claimPrefix = "\xff"

// hashRequestID returns the one-request producer of requestID, which is the same on every gateway.
func hashRequestID(requestID string) record.ProducerID {
	digest := sha256.Sum256([]byte(requestID))
	return record.ProducerID(digest[:])
}

// claimRequestID commits the request's ID and payload hash in the shard to which the ID itself routes. Every use of
// the ID meets there, so a reuse with other rows fails before any row is sent (journal/write-identity.md).
func (w *Writer) claimRequestID(ctx context.Context, prepared *preparedWrite, requestID string) error {
	if prepared.target.ScopeError != nil {
		// No row is written, and a claim would be.
		return nil
	}
	schema := prepared.target.Schema
	claim := logclient.Write{Shard: shard.RouteKey(requestID, schema.ShardCount), AgeTime: prepared.ageTime}
	claim.WriteHeader = record.NewClaim(hashRequestID(claimPrefix+requestID), prepared.writes[0].PayloadHash, !prepared.rows[0].Deleted)
	claim.RetryAgeMillis = prepared.writes[0].RetryAgeMillis
	failure := w.Log.Append(ctx, schema, []logclient.Write{claim})[0].Err
	switch {
	case failure == nil:
		return nil
	case failure.Code == logpb.Code_CODE_PAYLOAD_MISMATCH:
		return apierror.NewInvalid("request_id: value %.64q was already used for a request with other rows", requestID)
	}
	return convertClaimError(prepared, "request_id", claim.Shard, failure)
}

// convertClaimError returns the public error for a claim of subject that shardIndex has not acknowledged.
func convertClaimError(prepared *preparedWrite, subject string, shardIndex uint32, failure *logclient.AppendError) error {
	schema := prepared.target.Schema
	switch {
	case failure.Code == logpb.Code_CODE_DROPPED && prepared.hasExpectedID:
		return apierror.NewCollectionIDNotFound(schema.Name, schema.Id)
	case failure.Code == logpb.Code_CODE_DROPPED:
		return apierror.NewCollectionReplaced(schema.Name)
	}
	err := apierror.New(convertLogCode(failure.Code), "record %s in shard %d: %s", subject, shardIndex, failure.Message)
	if failure.RetryDelay > 0 {
		err.RetryDelay = failure.RetryDelay
	}
	return err
}
