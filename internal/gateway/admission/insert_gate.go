package admission

import (
	"iter"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
)

// InsertGate is the one admission step of the inserts into a collection.
//
// A request spans many shards. If the log's leaders refused parts of it independently, nearly every request would fail
// while its other rows still consumed the capacity. The gate refuses a whole insert, before any work per row.
// A unary insert first waits for a Credit of the gate.
type InsertGate struct {
	CollectionName string

	queue           queueLimit
	backoff         shardBackoff
	isTickScheduled atomic.Bool
}

// Admit returns the refusal of an insert of size bytes into shards, or a permit that the caller must release. credit may be nil.
func (g *InsertGate) Admit(now time.Time, size int, shards iter.Seq[uint32], credit *Credit) (Permit, error) {
	if refusal, isRefused := g.backoff.findRefusal(now, shards); isRefused {
		err := apierror.New(codes.ResourceExhausted, "shard %d: %s", refusal.Shard, refusal.Message)
		if err.RetryDelay = refusal.Expiry.Sub(now); !refusal.TrialStartTime.IsZero() {
			err.RetryDelay = trialRetryDelay
		}
		return Permit{}, err
	}
	permit, isAdmitted := g.queue.tryAcquire(now, size, credit)
	if !isAdmitted {
		return Permit{}, g.newOverloadError()
	}
	permit.isTrial = g.backoff.startTrial(now, shards)
	return permit, nil
}

// CheckOpen returns a refusal if Admit would refuse every insert without a credit.
func (g *InsertGate) CheckOpen(now time.Time) error {
	if g.queue.isFull(now) {
		return g.newOverloadError()
	}
	return nil
}

func (g *InsertGate) newOverloadError() error {
	return apierror.New(codes.ResourceExhausted, "collection %q is overloaded: an insert would wait more than %s for the log", g.CollectionName, maxQueueDelay)
}

// Release ends an insert, after RecordRefusal for its refused writes. It ignores the zero Permit.
func (g *InsertGate) Release(permit Permit, now time.Time, succeeded bool) {
	if permit.isTrial {
		g.backoff.endTrial(permit.startTime)
	}
	if permit.size > 0 {
		g.queue.release(permit, now, succeeded)
	}
}

// RecordRefusal notes that the log leader of shard refused a write and asked for retryDelay.
func (g *InsertGate) RecordRefusal(now time.Time, shard uint32, message string, retryDelay time.Duration) {
	if retryDelay <= maxBackoff {
		g.backoff.recordRefusal(now, shard, message, retryDelay)
		g.queue.recordRefusal(now)
	}
}
