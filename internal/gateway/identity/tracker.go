// Package identity makes a write apply at most once, however often it is sent and however late an attempt arrives.
//
// A write is identified by a collection ID, a producer and a sequence. A request_id is a producer with a single write, and the
// gateway's own producer numbers the requests that have neither. Each shard's retry table maps that identity to the write's
// position for limits.RetryWindow. A ticket adds only the age of an attempt, which no sender can measure alone.
//
// Invariant: the log accepts a write as new only while its age is below limits.MaxRetryAge. Every attempt therefore either
// finds the entry of an earlier attempt, or is too old. Without the age, this history would undo a write:
//
//  1. A client sends "insert k", and the request waits in the socket of a paused gateway.
//  2. The client resends it to another gateway, which succeeds. The client then deletes k.
//  3. After 5 minutes the retry table forgets the insert.
//  4. The first gateway resumes. With a ticket, it finds the attempt 5 minutes old, and the log refuses it.
//
// The control writes of record.Kind extend that rule to the cases that one shard cannot decide: a request_id that is reused
// for other shards (request_id.go), a write that its producer has abandoned (producer_fences.go), and a delete by filter,
// whose attempts write different rows (lease.go). journal/one-write-identity.md has the alternatives.
package identity

import (
	"golang.org/x/sync/singleflight"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/base/producer"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
)

// Tracker identifies the writes of one gateway, and sends their control writes.
type Tracker struct {
	cluster *backend.Cluster
	// ownProducer numbers the requests without an identity, so that the gateway's own resends to the log apply once.
	ownProducer    *producer.Producer
	sequenceFences singleflight.Group
	pauseDetector
}

// NewTracker returns the Tracker of a gateway.
func NewTracker(cluster *backend.Cluster) *Tracker {
	return &Tracker{cluster: cluster, ownProducer: producer.New()}
}

// BeginWrite returns the header of the rows of attempt, whose age counts from attempt.ReceiptTime. FinishWrite must follow.
func (t *Tracker) BeginWrite(target *backend.Collection, attempt *Attempt, payloadHash uint64) record.WriteHeader {
	header := record.WriteHeader{PayloadHash: payloadHash, RetryAgeMillis: encodeAge(attempt.retryAge + attempt.transitTime)}
	switch caller := attempt.producer; {
	case attempt.requestID != "":
		header.Producer = deriveProducerID(attempt.requestID)
	case caller != nil:
		header.Producer, header.Sequence, header.LowestPendingSequence = record.ProducerID(caller.Id), caller.Sequence, caller.LowestPendingSequence
	default:
		attempt.ownSequence = t.ownProducer.BeginWrite()
		header.Producer, header.Sequence, header.LowestPendingSequence = t.ownProducer.ID, attempt.ownSequence, t.ownProducer.GetLowestPendingSequence()
	}
	if target.ScopeError != nil {
		// The log answers a write of this age only from its retry table.
		header.RetryAgeMillis = encodeAge(limits.MaxRetryAge)
	}
	return header
}

// FinishWrite records that the gateway will not send the rows of attempt again. It does nothing without BeginWrite.
func (t *Tracker) FinishWrite(attempt *Attempt) {
	if attempt.ownSequence != 0 {
		t.ownProducer.FinishWrite(attempt.ownSequence)
	}
}
