package service

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/clock"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/format/ticket"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
)

// The log forgets a write after limits.RetryWindow, and so must know the true age of each attempt. A ticket supplies the
// part that no sender can measure: the time until a gateway reads the attempt (journal/bugs/write-tickets.md).

func (w *Writer) hasWriteFences() bool {
	return w.Catalog.GetState().FeatureVersion >= feature.Version4
}

func (w *Writer) getWriteTicket(ctx context.Context, request *veclogv1.GetWriteTicketRequest) (_ *veclogv1.GetWriteTicketResponse, err error) {
	var binding ticket.Ticket
	if request.Collection != "" {
		if binding, err = w.resolveBinding(ctx, request.Collection); err != nil {
			return nil, err
		}
	}
	if !w.hasWriteFences() {
		return &veclogv1.GetWriteTicketResponse{}, nil
	}
	return &veclogv1.GetWriteTicketResponse{WriteTicket: w.issueTicket(binding)}, nil
}

// resolveBinding returns the current ticket for name, without readings.
func (w *Writer) resolveBinding(ctx context.Context, name string) (ticket.Ticket, error) {
	if _, err := w.Collections.ResolveName(ctx, name); err != nil {
		return ticket.Ticket{}, err
	}
	// Both fields must come from one state. This one is at least as recent as that of the resolution.
	state := w.Catalog.GetState()
	schema := state.ResolveName(name)
	if schema == nil {
		return ticket.Ticket{}, apierror.NewCollectionReplaced(name)
	}
	return ticket.Ticket{CollectionID: schema.Id, AliasRevision: state.AliasRevisions[name]}, nil
}

// issueTicket returns binding with the current readings.
func (w *Writer) issueTicket(binding ticket.Ticket) *veclogv1.WriteTicket {
	binding.Readings = w.Clocks.ReadClocks()
	return &veclogv1.WriteTicket{Value: binding.Encode()}
}

// getTicketBinding validates and decodes the ticket of request. The result is zero without one, or with an expected_id.
func getTicketBinding(request WriteRequest) (ticket.Ticket, error) {
	if request.GetWriteTicket() == nil {
		return ticket.Ticket{}, nil
	}
	decoded, err := ticket.Decode(request.GetWriteTicket().Value)
	if err != nil {
		return ticket.Ticket{}, apierror.NewInvalid("write_ticket.value: %v", err)
	}
	if request.GetExpectedId() != "" {
		return ticket.Ticket{}, nil
	}
	return decoded, nil
}

// applyTicket makes the collection of a ticket the default expected_id. A ticket also serves new calls, so it selects
// the former target of an alias only for a call that had an attempt accepted before the switch. For an alias, it returns the parent
// of the writes, and the target if the caller may write to it: because it was current when this attempt arrived, or is in the
// caller's scope. A second resolution could follow a switch, or a deletion of the alias.
func (w *Writer) applyTicket(ctx context.Context, request WriteRequest) (target *backend.Collection, parent *record.WriteID, _ error) {
	sent, err := getTicketBinding(request)
	if sent.CollectionID == 0 {
		return nil, nil, err
	}
	name, transitTime := request.GetCollection(), w.getTransitTime(request, clock.Now())
	current, err := w.resolveBinding(ctx, name)
	isCurrent := func() bool {
		return current.CollectionID == sent.CollectionID && current.AliasRevision == sent.AliasRevision
	}
	if err == nil && !isCurrent() && current.AliasRevision <= sent.AliasRevision {
		if _, err = w.Collections.SyncCatalog(ctx); err == nil {
			current, err = w.resolveBinding(ctx, name)
		}
	}
	isAccepted := isCurrent()
	if err == nil && sent.AliasRevision != 0 {
		isAccepted, err = w.claimAliasTarget(ctx, request, sent, isAccepted)
	}
	if err != nil {
		return nil, nil, w.replaceOutdatedTicket(request, transitTime, apierror.RefuseAllRows(err, countWrittenRows(request)))
	}
	schema := w.findReachableCollection(ctx, name, sent.CollectionID)
	if !isAccepted && schema == nil && getSentRetryAge(request) > 0 {
		// An earlier attempt may have written there, and an undrop or a recovery can have returned those rows.
		return nil, nil, apierror.NewCollectionIDNotFound(name, sent.CollectionID)
	} else if !isAccepted {
		return nil, nil, w.newSwitchError(name, sent.CollectionID, current)
	}
	message := request.ProtoReflect()
	message.Set(message.Descriptor().Fields().ByName("expected_id"), protoreflect.ValueOfString(shard.FormatCollectionID(sent.CollectionID)))
	if sent.AliasRevision == 0 {
		return nil, nil, nil
	}
	if schema != nil && (isCurrent() || security.GetGrant(ctx).CoversName(schema.Name)) {
		target = w.Collections.GetState(schema)
	}
	return target, w.getAliasCall(request, sent), nil
}

// newSwitchError returns the error that replaces a ticket for formerID with one for current.
func (w *Writer) newSwitchError(name string, formerID uint64, current ticket.Ticket) error {
	failure := apierror.New(codes.FailedPrecondition, "write_ticket was issued for collection ID %s, and %q has since been switched or created again; its ID is now %s",
		shard.FormatCollectionID(formerID), name, shard.FormatCollectionID(current.CollectionID))
	failure.WriteTicket = w.issueTicket(current)
	return failure
}

// getTransitTime returns an upper bound of the time from the sending of request to now, or 0 without a ticket.
// It returns limits.MaxRetryAge if this gateway knows none of the ticket's clocks.
func (w *Writer) getTransitTime(request WriteRequest, now clock.Instant) time.Duration {
	sent := request.GetWriteTicket()
	if sent == nil {
		return 0
	}
	decoded, _ := ticket.Decode(sent.Value) // getTicketBinding has validated it.
	ticketAge, isKnown := w.Clocks.GetMaxAge(decoded.Readings, now)
	if !isKnown {
		return limits.MaxRetryAge
	}
	return max(ticketAge-time.Duration(sent.HeldMs)*time.Millisecond, 0)
}

// getSentRetryAge returns the time from the first attempt of request to the sending of this one.
func getSentRetryAge(request WriteRequest) time.Duration {
	return time.Duration(max(request.GetProducer().GetRetryAgeMs(), request.GetWriteTicket().GetRetryAgeMs())) * time.Millisecond
}

// encodeRetryAge returns a record.WriteHeader.RetryAgeMillis.
func encodeRetryAge(age time.Duration) uint32 {
	return uint32(min(age, limits.MaxRetryAge).Milliseconds())
}

// replaceOutdatedTicket adds a new ticket to err, which may be nil, if only its ticket has made request too old.
// transitTime is from before the attempt, during which this gateway may have first sampled a clock of the ticket.
func (w *Writer) replaceOutdatedTicket(request WriteRequest, transitTime time.Duration, err error) error {
	if err == nil || request.GetWriteTicket() == nil {
		return err
	}
	failure, retryAge := apierror.Convert(err), getSentRetryAge(request)
	transitTime = max(transitTime, w.getTransitTime(request, clock.Now()))
	if failure.Code == codes.FailedPrecondition && retryAge < limits.MaxRetryAge && retryAge+transitTime >= limits.MaxRetryAge {
		outdated, _ := ticket.Decode(request.GetWriteTicket().Value)
		failure.WriteTicket = w.issueTicket(outdated)
		failure.Message = "write_ticket has expired, or the nodes that dated it have restarted: " + failure.Message
	}
	return failure
}
