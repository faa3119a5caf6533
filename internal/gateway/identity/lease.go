package identity

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/internal/base/clock"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
)

// firstBatchSequence is the lowest pending sequence of a lease's renewals, which therefore reject no batch.
const firstBatchSequence = 2

var (
	leaseRenewalInterval = limits.RetryWindow / 10
	// ErrCallClosed means that another attempt of the call has deleted every match. It is not retryable.
	ErrCallClosed = apierror.New(codes.Aborted, "another attempt of the call has finished")
)

// Lease is the right of one attempt of a delete by filter to delete rows.
//
// The attempts of such a call find different rows, so no retry table entry can stand for the call. Instead, all attempts write
// their batches as one producer, which is derived from the call's identity. The first attempt to finish closes that producer
// in every log group before it reports success.
//
// Invariant: no attempt deletes a row after one has succeeded. The close alone would not ensure that:
//
//  1. Attempt A stalls in its scan.
//  2. Attempt B succeeds, and the caller inserts a new row that matches.
//  3. After 5 minutes the close expires.
//  4. Attempt A resumes, and deletes the new row.
//
// So a batch is as old as its attempt's last renewal, which proves that no log group had the close, and step 4 is refused.
type Lease struct {
	// Parent is nil unless the caller has a producer. The batches must name it, so that the caller's fences end the call too.
	Parent *record.WriteID

	tracker    *Tracker
	target     *backend.Collection
	attempt    *Attempt
	filter     string
	producerID record.ProducerID
	// lastSequence starts at random, so that the attempts use different sequences.
	lastSequence atomic.Uint64

	mutex sync.Mutex
	// The lease had ageAtRenewal at renewalTime.
	ageAtRenewal time.Duration
	renewalTime  clock.Instant
}

// NewLease returns the lease of a delete by filter, which Acquire must confirm.
func (t *Tracker) NewLease(target *backend.Collection, attempt *Attempt, filter string) (*Lease, error) {
	if !attempt.IsIdentified() {
		return nil, apierror.NewInvalid("request_id: value is empty, but a delete by filter needs it or a producer, so that a resend deletes no newer rows; " +
			"send a unique request_id with each call, and repeat it in that call's resends")
	}
	caller := attempt.producer
	if attempt.requestID != "" {
		// The resends of a request_id have other producers.
		caller = nil
	}
	name := fmt.Sprintf("%s%q %x %d %s", filterDeletePrefix, attempt.requestID, caller.GetId(), caller.GetSequence(), filter)
	l := &Lease{
		Parent: attempt.getProducerWriteID(), tracker: t, target: target, attempt: attempt, filter: filter, producerID: deriveProducerID(name),
		ageAtRenewal: attempt.retryAge + attempt.transitTime, renewalTime: attempt.ReceiptTime,
	}
	l.lastSequence.Store(firstBatchSequence + rand.Uint64()>>1)
	return l, nil
}

// Acquire binds the request_id to the filter, and then calls Renew.
func (l *Lease) Acquire(ctx context.Context) error {
	header := record.WriteHeader{PayloadHash: xxhash.Sum64String(filterDeletePrefix + l.filter)}
	header.RetryAgeMillis = encodeAge(l.attempt.retryAge + l.attempt.transitTime)
	if err := l.tracker.BindRequestID(ctx, l.target, l.attempt, header, false); err != nil {
		return err
	}
	return l.Renew(ctx)
}

// Renew returns nil if no log group has closed the call, and ErrCallClosed if one has.
func (l *Lease) Renew(ctx context.Context) error {
	_, err := l.renewAfter(ctx, 0)
	return err
}

// RenewIfDue returns the instant from which the age of a new batch counts.
func (l *Lease) RenewIfDue(ctx context.Context) (clock.Instant, error) {
	return l.renewAfter(ctx, leaseRenewalInterval)
}

func (l *Lease) renewAfter(ctx context.Context, interval time.Duration) (renewalTime clock.Instant, _ error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := clock.Now()
	if now.Sub(l.renewalTime) < interval {
		return l.renewalTime, nil
	}
	header := record.NewSequenceFence(l.producerID, firstBatchSequence)
	header.RetryAgeMillis = encodeAge(l.ageAtRenewal)
	renewals := logclient.BuildGroupWrites(l.target.Schema, header, l.renewalTime)
	for index := range renewals {
		renewals[index].Parent = l.Parent
	}
	results := l.tracker.cluster.Log.Append(ctx, l.target.Schema, renewals)
	if slices.ContainsFunc(results, func(r logclient.AppendResult) bool {
		return r.Err != nil && r.Err.Code == logpb.Code_CODE_PAYLOAD_MISMATCH
	}) {
		return now, ErrCallClosed
	}
	if err := l.convertResults(results); err != nil {
		return now, err
	}
	l.ageAtRenewal, l.renewalTime = 0, now
	return now, nil
}

// NewBatchHeader returns the identity of the next batch of deletes.
func (l *Lease) NewBatchHeader() record.WriteHeader {
	return record.WriteHeader{Producer: l.producerID, Sequence: l.lastSequence.Add(1)}
}

// CloseCall returns nil once every log group rejects the batches of all attempts.
func (l *Lease) CloseCall(ctx context.Context) error {
	return l.convertResults(l.tracker.appendToGroups(ctx, l.target, record.NewProducerClose(l.producerID)))
}

// convertResults returns the error of the first log group that has not committed its control write, or nil.
func (l *Lease) convertResults(results []logclient.AppendResult) error {
	for groupIndex, result := range results {
		if result.Err != nil {
			return convertControlError(l.target, l.attempt, "the call", uint32(groupIndex), result.Err)
		}
	}
	return l.tracker.cluster.Collections.CheckNotFenced(l.target)
}
