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
	"github.com/gunnarsen-visual/veclog/internal/format/ticket"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
)

// The log forgets a write after limits.RetryWindow, and so must know the true age of each attempt. A ticket supplies the
// part that no sender can measure: the time until a gateway reads the attempt (journal/write-tickets.md).

func (w *Writer) hasWriteFences() bool {
	return w.Catalog.GetState().FeatureVersion >= feature.Version4
}

func (w *Writer) getWriteTicket(ctx context.Context, request *veclogv1.GetWriteTicketRequest) (*veclogv1.GetWriteTicketResponse, error) {
	var collectionID uint64
	if request.Collection != "" {
		target, err := w.Collections.ResolveName(ctx, request.Collection)
		if err != nil {
			return nil, err
		}
		collectionID = target.Schema.Id
	}
	if !w.hasWriteFences() {
		return &veclogv1.GetWriteTicketResponse{}, nil
	}
	return &veclogv1.GetWriteTicketResponse{WriteTicket: w.issueTicket(collectionID)}, nil
}

func (w *Writer) issueTicket(collectionID uint64) *veclogv1.WriteTicket {
	return &veclogv1.WriteTicket{Value: ticket.Ticket{CollectionID: collectionID, Readings: w.Clocks.ReadClocks()}.Encode()}
}

// getTicketCollection validates the ticket of request, and returns its collection ID. That is 0 without one, or with an expected_id.
func getTicketCollection(request WriteRequest) (uint64, error) {
	if request.GetWriteTicket() == nil {
		return 0, nil
	}
	decoded, err := ticket.Decode(request.GetWriteTicket().Value)
	if err != nil {
		return 0, apierror.NewInvalid("write_ticket.value: %v", err)
	}
	if request.GetExpectedId() != "" {
		return 0, nil
	}
	return decoded.CollectionID, nil
}

// applyTicket makes the collection of a ticket the default expected_id. A ticket also serves new calls, so unlike
// an expected_id it must not select the former target of an alias.
func (w *Writer) applyTicket(ctx context.Context, request WriteRequest) error {
	collectionID, err := getTicketCollection(request)
	if collectionID == 0 {
		return err
	}
	name := request.GetCollection()
	target, err := w.Collections.ResolveName(ctx, name)
	if err == nil && target.Schema.Id != collectionID {
		if _, err = w.Collections.SyncCatalog(ctx); err == nil {
			target, err = w.Collections.ResolveName(ctx, name)
		}
	}
	if err != nil {
		return apierror.RefuseAllRows(err, countWrittenRows(request))
	}
	if target.Schema.Id != collectionID {
		failure := apierror.New(codes.FailedPrecondition, "write_ticket was issued for collection ID %s, and the ID of %q is now %s",
			shard.FormatCollectionID(collectionID), name, shard.FormatCollectionID(target.Schema.Id))
		failure.WriteTicket = w.issueTicket(target.Schema.Id)
		return failure
	}
	message := request.ProtoReflect()
	message.Set(message.Descriptor().Fields().ByName("expected_id"), protoreflect.ValueOfString(shard.FormatCollectionID(collectionID)))
	return nil
}

// getTransitTime returns an upper bound of the time from the sending of request to now, or 0 without a ticket.
// It returns limits.MaxRetryAge if this gateway knows none of the ticket's clocks.
func (w *Writer) getTransitTime(request WriteRequest, now clock.Instant) time.Duration {
	sent := request.GetWriteTicket()
	if sent == nil {
		return 0
	}
	decoded, _ := ticket.Decode(sent.Value) // getTicketCollection has validated it.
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
func (w *Writer) replaceOutdatedTicket(request WriteRequest, err error) error {
	if err == nil || request.GetWriteTicket() == nil {
		return err
	}
	failure, retryAge := apierror.Convert(err), getSentRetryAge(request)
	if failure.Code == codes.FailedPrecondition && retryAge < limits.MaxRetryAge && retryAge+w.getTransitTime(request, clock.Now()) >= limits.MaxRetryAge {
		outdated, _ := ticket.Decode(request.GetWriteTicket().Value)
		failure.WriteTicket = w.issueTicket(outdated.CollectionID)
		failure.Message = "write_ticket has expired, or the nodes that dated it have restarted: " + failure.Message
	}
	return failure
}
