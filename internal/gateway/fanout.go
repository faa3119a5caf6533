package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/token"
)

const (
	// viewWaitTimeout is how long a query node waits for a lagging shard before the gateway tries another replica.
	viewWaitTimeout = 100 * time.Millisecond
	// retryInterval separates two attempts on the same node.
	retryInterval = 25 * time.Millisecond
	// hedgeCheckInterval is how often a waiting read probes its nodes and looks for overdue calls.
	hedgeCheckInterval = 20 * time.Millisecond
)

var (
	errNoReplica = errors.New("no query node is assigned")
	errNotFresh  = errors.New("the shard is not loaded, not fresh or behind the required position")
)

type queryResponse interface {
	GetCoverage() *querypb.Coverage
}

// queryFunc sends one call of a read to a query node.
type queryFunc[Response queryResponse] func(context.Context, querypb.QueryClient, *querypb.Selection) (Response, error)

type callResult[Response queryResponse] struct {
	call     *replicaCall
	response Response
	err      error
}

// fanOut is one read in progress. Only the goroutine in run modifies it.
type fanOut[Response queryResponse] struct {
	service *service
	plan    *readPlan
	query   queryFunc[Response]
	tracker *coverageTracker
	results chan callResult[Response]
	// tokenErrors is nil until token validation starts.
	tokenErrors chan error
	responses   []Response
	lastFailure error
}

// readShards returns responses that together cover each of shards, which ascend, exactly once, and their position token.
func readShards[Response queryResponse](
	ctx context.Context, s *service, plan *readPlan, shards []uint32, query queryFunc[Response],
) (responses []Response, position string, err error) {
	minimumPositions, err := s.getMinimumPositions(ctx, plan, shards)
	if err != nil {
		return nil, "", err
	}
	read := fanOut[Response]{
		service: s, plan: plan, query: query,
		tracker: newCoverageTracker(shards, minimumPositions), results: make(chan callResult[Response]),
	}
	if err := read.run(ctx); err != nil {
		return nil, "", err
	}
	for _, shardIndex := range shards {
		plan.advanceServedPosition(shardIndex, read.tracker.appliedPositions[shardIndex])
	}
	return read.responses, token.FromPositions(plan.schema.Id, read.tracker.appliedPositions).Encode(), nil
}

func (f *fanOut[Response]) run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	f.service.health.recordRead()
	hedgeChecks := time.NewTicker(hedgeCheckInterval)
	defer hedgeChecks.Stop()
	if f.plan.usesIndex {
		routes, health := f.service.getRoutes(f.plan.collection), f.service.health
		f.tracker.preferMirrors(routes, chooseMirrors(routes.mirrorSets, health.listSuspects(time.Now()), &health.calls))
		// A node that lacks a served position is behind its mirror, which can answer at once. Any other position is worth waiting for.
		f.tracker.isTentative = f.plan.requiresOnlyServedPositions()
	}
	for f.tracker.uncoveredCount > 0 {
		if err := f.service.collections.checkNotDropped(f.plan.collection); err != nil {
			return err
		}
		f.startCalls(ctx, time.Now())
		select {
		case <-hedgeChecks.C:
			f.markOverdueCalls(time.Now())
		case result := <-f.results:
			if err := f.handleResult(ctx, result); err != nil {
				return err
			}
		case err := <-f.tokenErrors:
			return err
		case <-ctx.Done():
			uncovered := f.tracker.listUncovered(f.tracker.shards)
			return newError(convertError(ctx.Err()).code, "no fresh replica answered in time for %d of %d shards, including shard %d: %v",
				len(uncovered), len(f.tracker.shards), uncovered[0], cmp.Or(f.lastFailure, ctx.Err()))
		}
	}
	return nil
}

func (f *fanOut[Response]) startCalls(ctx context.Context, now time.Time) {
	for _, call := range f.tracker.planCalls(f.service.getRoutes(f.plan.collection), f.service.health.listSuspects(now), now) {
		if call.isHedge {
			f.service.metrics.hedges.Inc()
		}
		var callContext context.Context
		callContext, call.cancel = context.WithCancel(ctx)
		callCount := f.service.health.calls.getCounter(call.nodeName)
		callCount.Add(1)
		f.service.callGoroutines.Go(func() { f.runCall(callContext, call, callCount) })
	}
}

// markOverdueCalls stops relying on every call to an unresponsive node, and on slow calls within the hedge budget.
func (f *fanOut[Response]) markOverdueCalls(now time.Time) {
	health := f.service.health
	suspects := health.listSuspects(now)
	for _, call := range f.tracker.activeCalls {
		if call.isOverdue || call.nodeName == "" {
			continue
		}
		health.checkNode(call.nodeName, now)
		if slices.Contains(suspects, call.nodeName) || f.tracker.isSlow(call, now) && health.reserveHedge() {
			f.tracker.markOverdue(call)
			f.lastFailure = fmt.Errorf("query node %q has not answered", call.nodeName)
		}
	}
}

// runCall delivers no result after ctx ends, which happens only once the tracker has removed call or the read is over.
func (f *fanOut[Response]) runCall(ctx context.Context, call *replicaCall, callCount *atomic.Int32) {
	response, err := f.sendCall(ctx, call)
	callCount.Add(-1)
	select {
	case f.results <- callResult[Response]{call, response, err}:
	case <-ctx.Done():
	}
}

func (f *fanOut[Response]) sendCall(ctx context.Context, call *replicaCall) (none Response, _ error) {
	if call.isRepeat {
		if err := wait.Sleep(ctx, retryInterval); err != nil {
			return none, err
		}
	}
	if call.nodeName == "" {
		return none, errNoReplica
	}
	connection, err := f.service.connect(call.nodeName)
	if err != nil {
		return none, err
	}
	return f.query(ctx, querypb.NewQueryClient(connection), &querypb.Selection{
		CollectionId:     f.plan.schema.Id,
		Shards:           call.shards,
		MinimumPositions: selectPositions(f.tracker.minimumPositions, call.shards),
		WaitTimeoutMs:    uint32(viewWaitTimeout.Milliseconds()),
		IsTentative:      call.isTentative,
	})
}

// handleResult returns an error only if the whole read must fail.
func (f *fanOut[Response]) handleResult(ctx context.Context, result callResult[Response]) error {
	call, err := result.call, result.err
	if !f.tracker.removeCall(call) {
		return nil
	}
	call.cancel()
	switch status.Code(err) {
	case codes.OK:
		err = f.acceptResponse(call, result.response)
	case codes.InvalidArgument:
		return newInvalidError("%s", status.Convert(err).Message())
	case codes.OutOfRange:
		return errReservationTooSmall
	case codes.ResourceExhausted:
		if f.tracker.recordRefusal(call, f.service.getRoutes(f.plan.collection)) {
			return newError(codes.ResourceExhausted, "query node %q: %s", call.nodeName, status.Convert(err).Message())
		}
	}
	if call.isTentative && errors.Is(err, errNotFresh) {
		f.service.metrics.readRedirects.Inc()
	} else if len(f.tracker.listUncovered(call.shards)) > 0 && ctx.Err() == nil {
		f.service.metrics.readRetries.Inc()
		if status.Code(err) != codes.ResourceExhausted {
			f.service.health.calls.recordFailure(call.nodeName)
		}
		f.lastFailure = fmt.Errorf("query node %q: %w", call.nodeName, cmp.Or(err, errNotFresh))
		f.startTokenValidation(ctx)
	}
	return nil
}

func (f *fanOut[Response]) acceptResponse(call *replicaCall, response Response) error {
	overlapping, err := f.tracker.acceptCoverage(call, response.GetCoverage(), time.Now())
	if err != nil {
		return err
	}
	f.responses = append(f.responses, response)
	for _, other := range overlapping {
		other.cancel()
	}
	return nil
}

// startTokenValidation checks the tokens of the uncovered shards against the confirmed heads, once. A replica that
// has applied a position proves it valid, so a read whose first calls succeed never contacts the log.
func (f *fanOut[Response]) startTokenValidation(ctx context.Context) {
	if f.tokenErrors != nil {
		return
	}
	f.tokenErrors = make(chan error, 1)
	unproven := slices.DeleteFunc(f.tracker.listUncovered(f.tracker.shards), func(shardIndex uint32) bool {
		return f.plan.tokenPositions[shardIndex] <= f.plan.servedPositions[shardIndex].Load()
	})
	if len(unproven) == 0 {
		return
	}
	go func() {
		if _, err := f.service.validateTokens(ctx, f.plan, unproven); status.Code(err) == codes.InvalidArgument {
			f.tokenErrors <- err
		}
	}()
}

// selectPositions returns positions[s] for each s in shards.
func selectPositions(positions []uint64, shards []uint32) []uint64 {
	selected := make([]uint64, len(shards))
	for index, shardIndex := range shards {
		selected[index] = positions[shardIndex]
	}
	return selected
}
