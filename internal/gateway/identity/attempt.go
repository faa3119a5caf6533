package identity

import (
	"time"
	"unicode/utf8"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/clock"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/format/ticket"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
)

// Request holds the fields that identify an insert, update or delete.
type Request interface {
	GetExpectedId() string
	GetRequestId() string
	GetProducer() *veclogv1.Producer
	GetWriteTicket() *veclogv1.WriteTicket
}

// minReplacedTransitTime is below the time between the start of a mirror and its switch.
const minReplacedTransitTime = 500 * time.Millisecond

// Attempt is the validated identity and age of one request.
type Attempt struct {
	// HasExpectedID means that no attempt of the write can reach a successor of its collection.
	HasExpectedID bool
	// ReceiptTime is when the gateway measured transitTime.
	ReceiptTime clock.Instant

	// If both requestID and producer are set, requestID is the identity, and producer is the parent of this call's attempts.
	requestID string
	producer  *veclogv1.Producer
	// ownSequence is set by Tracker.BeginWrite if neither is.
	ownSequence uint64

	hasTicket bool
	// retryAge is the time from the write's first attempt to the sending of this one, as the sender states it.
	retryAge time.Duration
	// transitTime is an upper bound of the time from that sending to ReceiptTime, or 0 without a ticket.
	transitTime time.Duration
}

// ParseAttempt validates the identity of request, and measures its age.
func (t *Tracker) ParseAttempt(request Request) (Attempt, error) {
	sent := request.GetWriteTicket()
	a := Attempt{
		HasExpectedID: request.GetExpectedId() != "", ReceiptTime: clock.Now(), requestID: request.GetRequestId(), producer: request.GetProducer(),
		hasTicket: sent != nil, retryAge: time.Duration(max(request.GetProducer().GetRetryAgeMs(), sent.GetRetryAgeMs())) * time.Millisecond,
	}
	if err := a.validateFields(); err != nil || sent == nil {
		return a, err
	}
	readings, err := ticket.Decode(sent.Value)
	if err != nil {
		return a, apierror.NewInvalid("write_ticket.value: %v", err)
	}
	a.transitTime = limits.MaxRetryAge
	if ticketAge, isKnown := t.cluster.Clocks.GetMaxAge(readings, a.ReceiptTime); isKnown {
		a.transitTime = max(ticketAge-time.Duration(sent.HeldMs)*time.Millisecond, 0)
	}
	return a, nil
}

func (a *Attempt) validateFields() error {
	switch {
	case len(a.requestID) > limits.MaxRequestIDSize:
		return apierror.NewInvalid("request_id: value %.64q has %d bytes, expected at most %d", a.requestID, len(a.requestID), limits.MaxRequestIDSize)
	case !utf8.ValidString(a.requestID):
		return apierror.NewInvalid("request_id: value %.64q is not valid UTF-8", a.requestID)
	case a.hasTicket && !a.HasExpectedID:
		return apierror.NewInvalid("expected_id: value is empty, but a write with a write_ticket needs it; send the id that DescribeCollection (GET /v1/collections/NAME) returns")
	case a.producer == nil:
		return nil
	case len(a.producer.Id) != len(record.ProducerID{}):
		return apierror.NewInvalid("producer.id: value has %d bytes, expected %d", len(a.producer.Id), len(record.ProducerID{}))
	case a.requestID != "" && record.ProducerID(a.producer.Id).IsMirror():
		return apierror.NewInvalid("request_id: value is %.64q, expected none because producer is a mirror", a.requestID)
	case a.producer.Sequence == 0:
		return apierror.NewInvalid("producer.sequence: value is 0, expected at least 1")
	case a.producer.LowestPendingSequence > a.producer.Sequence:
		return apierror.NewInvalid("producer.lowest_pending_sequence: value is %d, expected at most sequence (%d)",
			a.producer.LowestPendingSequence, a.producer.Sequence)
	case !a.hasTicket:
		return apierror.NewInvalid("write_ticket: value is absent, but a write with a producer needs it; send the result of GetWriteTicket " +
			"(POST /v1/collections/NAME/write-ticket) and expected_id, or upgrade the client library")
	}
	return nil
}

// IsIdentified reports whether the log can recognize the other attempts of the write.
func (a *Attempt) IsIdentified() bool { return a.requestID != "" || a.producer != nil }

// GetParent returns nil unless the write has both a request_id and a producer. The log then rejects the rows of this attempt once
// the producer has fenced that sequence. A resend of the request_id is another call with another sequence, and stays valid.
func (a *Attempt) GetParent() *record.WriteID {
	if a.requestID == "" {
		return nil
	}
	return a.getProducerWriteID()
}

func (a *Attempt) getProducerWriteID() *record.WriteID {
	if a.producer == nil {
		return nil
	}
	return &record.WriteID{Producer: record.ProducerID(a.producer.Id), Sequence: a.producer.Sequence}
}

// NeedsControlWrites reports whether BindRequestID or FenceAbandonedWrites would wait for the log.
func (a *Attempt) NeedsControlWrites() bool { return a.requestID != "" || a.needsSequenceFence() }

// IssueTicket returns a ticket with the current readings of the cluster's clocks.
func (t *Tracker) IssueTicket() *veclogv1.WriteTicket {
	return &veclogv1.WriteTicket{Value: ticket.Encode(t.cluster.Clocks.ReadClocks())}
}

// ReplaceExpiredTicket adds a new ticket to err, which may be nil, if only its ticket has made attempt too old. mayFollowMirror means that
// a mirror may have replaced the collection's rows. The logs then also refuse a write whose ticket makes it older than that mirror.
func (t *Tracker) ReplaceExpiredTicket(attempt *Attempt, err error, mayFollowMirror bool) error {
	if err == nil || !attempt.hasTicket {
		return err
	}
	failure, age := apierror.Convert(err), attempt.retryAge+attempt.transitTime+clock.Now().Sub(attempt.ReceiptTime)
	mayBeExpired := age >= limits.MaxRetryAge || attempt.transitTime >= minReplacedTransitTime && mayFollowMirror
	if failure.Code == codes.FailedPrecondition && attempt.retryAge < limits.MaxRetryAge && mayBeExpired {
		failure.WriteTicket = t.IssueTicket()
		failure.Message = "write_ticket has expired, or the nodes that dated it have restarted: " + failure.Message
	}
	return failure
}

// encodeAge returns a record.WriteHeader.RetryAgeMillis.
func encodeAge(age time.Duration) uint32 {
	return uint32(min(age, limits.MaxRetryAge).Milliseconds())
}
