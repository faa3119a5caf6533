package gateway

import (
	"context"
	"crypto/sha256"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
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
func (s *service) claimRequestID(ctx context.Context, prepared *preparedWrite, requestID string) error {
	schema := prepared.target.schema
	claim := logclient.Write{Shard: shard.RouteKey(requestID, schema.ShardCount)}
	claim.WriteHeader = record.NewClaim(hashRequestID(claimPrefix+requestID), prepared.writes[0].PayloadHash, prepared.insertBytes > 0)
	failure := s.log.Append(ctx, schema, []logclient.Write{claim})[0].Err
	switch {
	case failure == nil:
		return nil
	case failure.Code == logpb.Code_CODE_PAYLOAD_MISMATCH:
		return newInvalidError("request_id: value %.64q was already used for a request with other rows", requestID)
	case failure.Code == logpb.Code_CODE_DROPPED && s.isTargetDropped(prepared):
		return newCollectionIDNotFoundError(schema.Name, schema.Id)
	case failure.Code == logpb.Code_CODE_DROPPED:
		return newCollectionReplacedError(schema.Name)
	}
	err := newError(convertLogCode(failure.Code), "record request_id in shard %d: %s", claim.Shard, failure.Message)
	if failure.RetryDelay > 0 {
		err.retryDelay = failure.RetryDelay
	}
	return err
}
