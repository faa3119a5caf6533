package service

import (
	"context"
	"fmt"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/internal/base/clock"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/format/ticket"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
)

// aliasClaimPrefix separates these claims from those of request IDs, and from filterDeletePrefix.
const aliasClaimPrefix = "\xfd"

// aliasCallSequence is the sequence of every result of getAliasCall.
const aliasCallSequence = 1

// getAliasCallIdentity is the same for all attempts of request whose tickets were issued between the same two switches.
func getAliasCallIdentity(request WriteRequest, sent ticket.Ticket) string {
	producer := request.GetProducer()
	return fmt.Sprintf("%s%d %q %x %d", aliasClaimPrefix, sent.AliasRevision, request.GetRequestId(), producer.GetId(), producer.GetSequence())
}

// getAliasCall returns the parent of the writes of a call that claimAliasTarget has accepted, or nil if nothing identifies its attempts.
// It also returns nil for a delete by filter, which has its own parent.
func (w *Writer) getAliasCall(request WriteRequest, sent ticket.Ticket) *record.WriteID {
	if !hasRecordedOutcome(request) || !w.hasWriteFences() {
		return nil
	}
	return &record.WriteID{Producer: hashRequestID(getAliasCallIdentity(request, sent) + " parent"), Sequence: aliasCallSequence}
}

// findReachableCollection returns the collection with id, or nil if it is dropped or the caller may not use it through name.
// A deletion erases an alias's former targets, and a ticket is not signed: it must not reach beyond the caller's scope.
func (w *Writer) findReachableCollection(ctx context.Context, name string, id uint64) *metapb.Collection {
	state := w.Catalog.GetState()
	schema := state.Collections[id]
	if schema == nil || state.IsDropped(schema.Id) || !state.IsAliasTarget(name, schema.Id) && !security.GetGrant(ctx).CoversName(schema.Name) {
		return nil
	}
	return schema
}

// claimAliasTarget reports whether the call of request writes to the target that sent, a ticket for an alias, names. The first
// attempt to commit a claim in that collection decides for all: it accepts the call if the ticket isCurrent. A call that is
// refused, and then resent to another target, can therefore never write here (journal/bugs/ticket-former-target.md).
func (w *Writer) claimAliasTarget(ctx context.Context, request WriteRequest, sent ticket.Ticket, isCurrent bool) (isAccepted bool, _ error) {
	requestID, producer := request.GetRequestId(), request.GetProducer()
	if err := validateWriteID(requestID, producer); err != nil || requestID == "" && producer == nil {
		return isCurrent, err
	}
	schema := w.findReachableCollection(ctx, request.GetCollection(), sent.CollectionID)
	if schema == nil {
		return false, nil
	}
	identity := getAliasCallIdentity(request, sent)
	isInsert := w.getCalls(request) != w.deleteCalls
	// A mismatch can come from a claim that is only proposed, so the other decision needs a commit too.
	for _, isAccepted = range []bool{isCurrent, !isCurrent} {
		claim := logclient.Write{Shard: shard.RouteKey(identity, schema.ShardCount), AgeTime: clock.Now()}
		claim.WriteHeader = record.NewClaim(hashRequestID(identity), 0, isInsert)
		if isAccepted {
			claim.PayloadHash, claim.RetryAgeMillis = 1, encodeRetryAge(getSentRetryAge(request)+w.getTransitTime(request, claim.AgeTime))
		}
		switch failure := w.Log.Append(ctx, schema, []logclient.Write{claim})[0].Err; {
		case failure == nil:
			return isAccepted, nil
		case failure.Code != logpb.Code_CODE_PAYLOAD_MISMATCH:
			return false, convertClaimError(&preparedWrite{target: w.Collections.GetState(schema)}, "the target of the alias", claim.Shard, failure)
		}
	}
	return false, apierror.New(codes.Unavailable, "another attempt of the call is claiming the target of alias %q", request.GetCollection())
}
