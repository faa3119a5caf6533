package service

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/clock"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/format/token"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
)

// All attempts of one delete by filter write as one producer. The first to finish closes it in every log group before it
// reports success, so the log rejects the batches of the others. A close expires, so an attempt also holds a lease: its
// batches are as old as its last proof that no group had the close (journal/bugs/late-filter-delete.md).
// The batches and the lease name the caller's producer as their parent, so that its close or its sequence fence ends the call too.

const (
	// filterDeletePrefix separates these producers from those of request IDs, which are UTF-8, and from claimPrefix.
	filterDeletePrefix = "\xfe"
	// firstBatchSequence is the lowest pending sequence of a lease's claims, which therefore reject no batch.
	firstBatchSequence = 2
)

var (
	leaseRenewalInterval = limits.RetryWindow / 10
	// errCallClosed means that an attempt of the call has deleted every match. Like any code that is not retryable, it ends runStep.
	errCallClosed = apierror.New(codes.Aborted, "another attempt of the call has finished")
)

// callFence is the state of one attempt.
type callFence struct {
	producerID record.ProducerID
	// lastSequence starts at random, so that the attempts use different sequences.
	lastSequence atomic.Uint64

	mutex sync.Mutex
	// The lease had the age leaseAge at leaseTime.
	leaseAge  time.Duration
	leaseTime clock.Instant
}

// newCallFence returns nil if nothing identifies the attempts of request.
func (w *Writer) newCallFence(request *veclogv1.DeleteRequest) *callFence {
	if request.Producer == nil && (request.RequestId == "" || request.WriteTicket == nil) {
		return nil
	}
	identity := fmt.Sprintf("%s%q %x %d %s", filterDeletePrefix, request.RequestId, request.Producer.GetId(), request.Producer.GetSequence(), request.Filter)
	now := clock.Now()
	// The call had not succeeded when this attempt was sent, which is its first lease.
	fence := &callFence{producerID: hashRequestID(identity), leaseAge: w.getTransitTime(request, now), leaseTime: now}
	fence.lastSequence.Store(firstBatchSequence + rand.Uint64()>>1)
	return fence
}

// renewLease does so if the lease is at least minAge old. It returns the time of the last renewal.
func (d *filterDelete) renewLease(ctx context.Context, minAge time.Duration) (clock.Instant, error) {
	f := d.fence
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if now := clock.Now(); now.Sub(f.leaseTime) >= minAge {
		header := record.NewSequenceFence(f.producerID, firstBatchSequence)
		header.RetryAgeMillis = encodeRetryAge(f.leaseAge)
		claims := logclient.BuildGroupClaims(d.target.Schema, header, f.leaseTime)
		if d.template.Parent != nil {
			for index := range claims {
				claims[index].Condition = &record.Condition{Parent: d.template.Parent}
			}
		}
		results := d.Log.Append(ctx, d.target.Schema, claims)
		if slices.ContainsFunc(results, func(r logclient.AppendResult) bool {
			return r.Err != nil && r.Err.Code == logpb.Code_CODE_PAYLOAD_MISMATCH
		}) {
			return now, errCallClosed
		}
		if err := d.convertClaimResults(results); err != nil {
			return now, err
		}
		f.leaseAge, f.leaseTime = 0, now
	}
	return f.leaseTime, nil
}

// getLeaseTime returns the instant from which the age of a new batch counts, after any renewal that is due.
func (d *filterDelete) getLeaseTime(ctx context.Context) (leaseTime clock.Instant, err error) {
	if d.fence == nil {
		return clock.Now(), nil
	}
	err = d.runStep(ctx, func(ctx context.Context) (err error) {
		leaseTime, err = d.renewLease(ctx, leaseRenewalInterval)
		return err
	})
	return leaseTime, err
}

// deleteFenced is deleteAll between the first renewal of the lease and the close.
func (d *filterDelete) deleteFenced(ctx context.Context) error {
	renewLease := func(ctx context.Context) error {
		_, err := d.renewLease(ctx, 0)
		return err
	}
	err := d.runStep(ctx, renewLease)
	if err == nil {
		if err = d.deleteAll(ctx); err != nil && apierror.Convert(err).Code == codes.FailedPrecondition {
			// The log has rejected a batch, because of a fence or of its age.
			if err = d.runStep(ctx, renewLease); !errors.Is(err, errCallClosed) {
				err = apierror.New(codes.Unavailable, "the attempt was given up by its producer, or interrupted for too long to continue")
			}
		}
	}
	if errors.Is(err, errCallClosed) {
		// The position must cover the other attempt's deletes.
		var heads []uint64
		heads, err = d.ReadHeads(ctx, d.target, d.target.AllShards)
		d.addPositions(token.FromPositions(d.target.Schema.Id, heads))
	}
	if err != nil {
		return err
	}
	return d.runStep(ctx, func(ctx context.Context) error {
		return d.convertClaimResults(d.Log.Append(ctx, d.target.Schema, logclient.BuildProducerClose(d.target.Schema, d.fence.producerID)))
	})
}

// convertClaimResults returns the error of the first log group that has not committed its claim, or nil.
func (d *filterDelete) convertClaimResults(results []logclient.AppendResult) error {
	for groupIndex, result := range results {
		if result.Err != nil {
			return convertClaimError(&preparedWrite{target: d.target, hasExpectedID: d.hasExpectedID}, "the call", uint32(groupIndex), result.Err)
		}
	}
	return d.Collections.CheckNotFenced(d.target)
}
