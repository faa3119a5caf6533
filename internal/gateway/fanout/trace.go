package fanout

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
)

// The values of veclogv1.QueryNodeProfile.Outcome.
const (
	outcomeAnswered   = "answered"
	outcomeUnanswered = "unanswered"
	outcomeLagging    = "lagging"
	outcomeLacksLists = "lacks_lists"
	outcomeFailed     = "failed"
)

// Trace keeps the calls of the slowest read that has used its context. A batch, or a search by key, makes several reads.
// A read only hands over the calls that it has tracked anyway, so a trace costs little unless BuildProfile is called.
type Trace struct {
	// parent is nil, or the trace of an enclosing context, which gets the reads too.
	parent *Trace

	mutex              sync.Mutex
	startTime, endTime time.Time
	calls              []*replicaCall
}

type traceKey struct{}

// StartTrace returns a context whose reads the trace observes.
func StartTrace(ctx context.Context) (context.Context, *Trace) {
	trace := &Trace{parent: GetTrace(ctx)}
	return context.WithValue(ctx, traceKey{}, trace), trace
}

// GetTrace returns the innermost trace of ctx, or nil.
func GetTrace(ctx context.Context) *Trace {
	trace, _ := ctx.Value(traceKey{}).(*Trace)
	return trace
}

// recordRead takes the calls of a read that has ended. t may be nil.
func (t *Trace) recordRead(startTime, endTime time.Time, calls []*replicaCall) {
	for ; t != nil; t = t.parent {
		t.mutex.Lock()
		if endTime.Sub(startTime) >= t.endTime.Sub(t.startTime) {
			t.startTime, t.endTime, t.calls = startTime, endTime, calls
		}
		t.mutex.Unlock()
	}
}

// BuildProfile describes each call of the slowest read. It returns nil if there was none, or t is nil.
func (t *Trace) BuildProfile() (profile []*veclogv1.QueryNodeProfile) {
	if t == nil {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, call := range t.calls {
		outcome, endTime, cost := call.outcome, call.endTime, call.cost
		if outcome == "" {
			outcome, endTime = outcomeUnanswered, t.endTime
		}
		profile = append(profile, &veclogv1.QueryNodeProfile{
			Node: call.nodeName, ShardCount: uint32(len(call.shards)), Outcome: outcome,
			StartMs: convertToMilliseconds(call.startTime.Sub(t.startTime)), DurationMs: convertToMilliseconds(endTime.Sub(call.startTime)),
			Method: formatMethod(cost.GetMethod()), QueueMs: convertToMilliseconds(time.Duration(cost.GetQueueNs())), CpuMs: convertToMilliseconds(time.Duration(cost.GetCpuNs())),
			ListCount: cost.GetListCount(), EntryCount: cost.GetEntryCount(), VectorCount: cost.GetVectorCount(),
		})
	}
	return profile
}

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration.Microseconds()) / 1000
}

func formatMethod(method querypb.SearchMethod) string {
	if method == querypb.SearchMethod_SEARCH_METHOD_UNSPECIFIED {
		return ""
	}
	return strings.ToLower(strings.TrimPrefix(method.String(), "SEARCH_METHOD_"))
}

// appendTracedCall adds call to the earlier calls of its read. A read can retry until its deadline, so a repeated call
// replaces those that its node has already rejected.
func appendTracedCall(calls []*replicaCall, call *replicaCall) []*replicaCall {
	if call.isRepeat {
		calls = slices.DeleteFunc(calls, func(earlier *replicaCall) bool {
			return earlier.nodeName == call.nodeName && earlier.outcome != "" && earlier.outcome != outcomeAnswered
		})
	}
	return append(calls, call)
}

// recordOutcome takes the response to c, and the error for which the read has not used that response, if any.
func (c *replicaCall) recordOutcome(response queryResponse, err error, now time.Time) {
	switch c.endTime = now; {
	case err == nil:
		c.outcome = outcomeAnswered
		if search, isSearch := response.(interface{ GetCost() *querypb.SearchCost }); isSearch {
			c.cost = search.GetCost()
		}
	case errors.Is(err, errNoLists):
		c.outcome = outcomeLacksLists
	case errors.Is(err, errShardOmitted) || response.GetCoverage().GetOmissionCause() != "":
		c.outcome = outcomeLagging
	default:
		c.outcome = outcomeFailed
	}
}
