package admission

import (
	"iter"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/shedding"
)

// InsertGate is the one admission step of the inserts into a collection. It refuses a whole insert, before any work per
// row, if the log could not take all of it.
type InsertGate struct {
	CollectionName string

	limiter shedding.Limiter
	backoff shedding.ShardBackoff
}

func (g *InsertGate) newOverloadError() error {
	return apierror.New(codes.ResourceExhausted, "collection %q is overloaded: inserts arrive faster than the log commits them", g.CollectionName)
}

// Admit returns the refusal of an insert of size bytes into shards. After a nil error, the caller must call Release.
func (g *InsertGate) Admit(now time.Time, size int, shards iter.Seq[uint32]) error {
	if refusal, isRefused := g.backoff.FindRefusal(now, shards); isRefused {
		err := apierror.New(codes.ResourceExhausted, "shard %d: %s", refusal.Shard, refusal.Message)
		err.RetryDelay = refusal.Expiry.Sub(now)
		return err
	}
	if !g.limiter.Acquire(now, size) {
		return g.newOverloadError()
	}
	return nil
}

// CheckOpen returns a refusal if Admit would refuse every insert, so that the caller need not decode one.
func (g *InsertGate) CheckOpen(now time.Time) error {
	if g.limiter.ShouldReject(now) {
		return g.newOverloadError()
	}
	return nil
}

// Release ends an insert that Admit accepted at startTime.
func (g *InsertGate) Release(startTime, now time.Time, size int, succeeded bool) {
	g.limiter.Release(startTime, now, size, succeeded)
}

// RecordRefusal notes that the log leader of shard refused a write and asked for retryDelay.
func (g *InsertGate) RecordRefusal(now time.Time, shard uint32, message string, retryDelay time.Duration) {
	g.backoff.RecordRefusal(now, shard, message, retryDelay)
}
