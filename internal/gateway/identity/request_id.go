package identity

import (
	"context"
	"crypto/sha256"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
)

// These prefixes separate the derived producer IDs. No request_id begins with one, because they are not UTF-8.
const (
	bindingPrefix      = "\xff"
	filterDeletePrefix = "\xfe"
)

// deriveProducerID returns the producer with the given name, which is the same on every gateway.
func deriveProducerID(name string) record.ProducerID {
	digest := sha256.Sum256([]byte(name))
	return record.ProducerID(digest[:])
}

// BindRequestID commits the request_id of attempt, if it has one, with the payload hash of header in the shard to which the ID
// itself routes. Every use of the ID meets there, so a reuse for another request fails before any row is sent (journal/write-identity.md).
func (t *Tracker) BindRequestID(ctx context.Context, target *backend.Collection, attempt *Attempt, header record.WriteHeader, isInsert bool) error {
	// A caller outside its scope may only look up a recorded outcome.
	if attempt.requestID == "" || target.ScopeError != nil {
		return nil
	}
	binding := logclient.Write{Shard: shard.RouteKey(attempt.requestID, target.Schema.ShardCount), AgeTime: attempt.ReceiptTime}
	binding.WriteHeader = record.NewBinding(deriveProducerID(bindingPrefix+attempt.requestID), header.PayloadHash, isInsert)
	binding.RetryAgeMillis = header.RetryAgeMillis
	switch failure := t.cluster.Log.Append(ctx, target.Schema, []logclient.Write{binding})[0].Err; {
	case failure == nil:
		return nil
	case failure.Code == logpb.Code_CODE_PAYLOAD_MISMATCH:
		return apierror.NewInvalid("request_id: value %.64q was already used for a request with other rows or another filter", attempt.requestID)
	default:
		return convertControlError(target, attempt, "request_id", binding.Shard, failure)
	}
}

// BindInheritedRequestID binds the request_id of a call that has committed in a predecessor of target to no request. Until that
// binding expires, target therefore refuses a resend instead of writing it. After a failure only the predecessor knows the ID.
func (t *Tracker) BindInheritedRequestID(ctx context.Context, target *backend.Collection, attempt *Attempt) {
	_ = t.BindRequestID(ctx, target, attempt, record.WriteHeader{}, false)
}

// convertControlError returns the public error for a control write about subject that shardIndex has not acknowledged.
func convertControlError(target *backend.Collection, attempt *Attempt, subject string, shardIndex uint32, failure *logclient.AppendError) error {
	switch {
	case failure.Code == logpb.Code_CODE_DROPPED && attempt.HasExpectedID:
		return apierror.NewCollectionIDNotFound(target.Schema.Name, target.Schema.Id)
	case failure.Code == logpb.Code_CODE_DROPPED:
		return apierror.NewCollectionReplaced(target.Schema.Name)
	}
	err := apierror.New(apierror.ConvertLogCode(failure.Code), "record %s in shard %d: %s", subject, shardIndex, failure.Message)
	if failure.RetryDelay > 0 {
		err.RetryDelay = failure.RetryDelay
	}
	return err
}
