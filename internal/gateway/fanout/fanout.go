// Package fanout sends a read to query nodes until their responses cover each shard exactly once. It chooses replicas,
// and retries and hedges calls.
package fanout

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/base/panics"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/searchstream"
	"github.com/gunnarsen-visual/veclog/internal/format/token"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
)

const (
	// viewWaitTimeout is how long a query node waits for a lagging shard before the gateway tries another replica.
	viewWaitTimeout = 100 * time.Millisecond
	// noWaitThreshold is the Query.ExpectedWait at which waiting for a lagging node becomes faster than queueing on its mirror.
	noWaitThreshold = viewWaitTimeout / 2
	// retryInterval separates two attempts on the same node.
	retryInterval = 25 * time.Millisecond
	// A call with at least costlyCPUTime, or whose node refuses it for its cost, says little about other calls to that node.
	costlyCPUTime = 32 * time.Millisecond
	// costlyRetryDelay is long, because each refusal of a costly search can waste costlyCPUTime on every replica.
	costlyRetryDelay = time.Second
	// A waiting read probes its nodes and looks for overdue calls every hedgeCheckInterval. That grows to a fraction of
	// its age, because many reads wait during an overload.
	hedgeCheckInterval    = 20 * time.Millisecond
	hedgeCheckDivisor     = 8
	maxHedgeCheckInterval = 100 * time.Millisecond
)

var (
	errNoReplica    = errors.New("no query node is assigned")
	errNoLists      = errors.New("the node has no lists of the index")
	errShardOmitted = errors.New("the response omits a shard")
)

type queryResponse interface {
	GetCoverage() *querypb.Coverage
}

// SendFunc makes one call of a read to a query node. It runs concurrently with others, and may outlive the read.
type SendFunc[Response queryResponse] func(context.Context, querypb.QueryClient, *querypb.Selection) (Response, error)

// Query describes one read.
type Query[Response queryResponse] struct {
	// Shards ascend.
	Shards []uint32
	// Rows is nil for a read that returns no rows.
	Rows *RowReservation
	// countKeys is nil unless the read is a get.
	countKeys func(shards []uint32) int
	Send      SendFunc[Response]
	// StartInStream is nil, or is tried before Send. It has the contract of searchstream.Starter, and runs on the goroutine of the read.
	StartInStream func(_ searchstream.Starter, _ *querypb.Selection, deadline time.Time, onEnd func(Response, error)) (cancel func())
	// UsesIndex is true for a search that query nodes are expected to answer from their inverted lists.
	UsesIndex bool
	// AcceptsProbeSet is true if that search can follow a querypb.ProbeSet. Shards must then have all shards. QueryHash
	// chooses the shards that compute it.
	AcceptsProbeSet bool
	QueryHash       uint64
	// ExpectedWait is how long each call is expected to queue. A hedge would queue as long, so none starts before twice that.
	ExpectedWait time.Duration
	// IsBackground means that slow calls are expected. Only those to an unresponsive node are hedged.
	IsBackground bool
	// IsRefusable lets a query node refuse the first round of the read if it is costly.
	IsRefusable bool
	// Refine, if not nil, receives responses that cover all shards. It returns nil to accept them, or the Send with which
	// the read starts again.
	Refine func([]Response) SendFunc[Response]
}

// fanOut is one read in progress. Only the goroutine in run modifies it.
type fanOut[Response queryResponse] struct {
	reader  *Reader
	route   *ReadRoute
	query   Query[Response]
	tracker *coverageTracker
	results resultQueue[Response]
	// tokenErrors is nil until token validation starts.
	tokenErrors         chan error
	stopTokenValidation context.CancelFunc
	responses           []Response
	lastFailure         error
	// tracedCalls includes the calls before a restart.
	tracedCalls []*replicaCall
}

// ReadShards returns responses that together cover each of query.Shards exactly once, and their position token.
func ReadShards[Response queryResponse](ctx context.Context, reader *Reader, route *ReadRoute, query Query[Response]) (responses []Response, position string, err error) {
	tracker := trackers.Get().(*coverageTracker)
	defer trackers.Put(tracker)
	tracker.reset(query.Shards, resizeAndClear(tracker.minimumPositions, int(route.Schema.ShardCount)))
	if err := reader.setMinimumPositions(ctx, route, query.Shards, tracker.minimumPositions); err != nil {
		return nil, "", err
	}
	setCount := len(reader.getRoutes(route.Collection).mirrorSets)
	read := fanOut[Response]{
		reader: reader, route: route, query: query,
		tracker: tracker, results: resultQueue[Response]{isReady: make(chan struct{}, 1)},
		responses: make([]Response, 0, setCount), tracedCalls: make([]*replicaCall, 0, setCount),
	}
	if err := read.run(ctx); err != nil {
		return nil, "", err
	}
	for _, shardIndex := range query.Shards {
		route.AdvanceServedPosition(shardIndex, read.tracker.appliedPositions[shardIndex])
	}
	return read.responses, token.EncodePositions(route.Schema.Id, read.tracker.appliedPositions), nil
}

// run is the only retry loop of a read.
func (f *fanOut[Response]) run(ctx context.Context) error {
	defer f.cancelWork()
	f.reader.health.recordRead()
	startTime, hedgeChecks := time.Now(), time.NewTimer(hedgeCheckInterval)
	defer hedgeChecks.Stop()
	defer func() { GetTrace(ctx).recordRead(startTime, time.Now(), f.tracedCalls) }()
	f.startFirstPhase()
	for !f.isComplete(ctx) {
		if err := f.reader.Collections.CheckNotDropped(f.route.Collection); err != nil {
			return err
		}
		if !f.tracker.isAwaitingAllShards() {
			f.startCalls(ctx, time.Now())
		}
		select {
		case <-hedgeChecks.C:
			f.markOverdueCalls(time.Now())
			hedgeChecks.Reset(max(hedgeCheckInterval, min(time.Since(startTime)/hedgeCheckDivisor, maxHedgeCheckInterval)))
		case <-f.results.isReady:
			for _, result := range f.results.takeResults() {
				if err := f.handleResult(ctx, result); err != nil {
					return err
				}
			}
		case err := <-f.tokenErrors:
			return err
		case <-ctx.Done():
			uncovered := f.tracker.listUncovered(f.tracker.shards)
			return apierror.New(apierror.Convert(ctx.Err()).Code, "no fresh replica answered in time for %d of %d shards, including shard %d: %v",
				len(uncovered), len(f.tracker.shards), uncovered[0], cmp.Or(f.lastFailure, ctx.Err()))
		}
	}
	return nil
}

func (f *fanOut[Response]) startFirstPhase() {
	if f.query.AcceptsProbeSet {
		f.tracker.phase = getFirstPhase(f.reader.getRoutes(f.route.Collection), f.query.QueryHash)
	}
	f.preferMirrors()
}

func (f *fanOut[Response]) preferMirrors() {
	routes, now := f.reader.getRoutes(f.route.Collection), time.Now()
	f.tracker.lateNodes = f.reader.listLateNodes(routes.mirrorSets, f.query.UsesIndex, now)
	if f.query.UsesIndex {
		avoided := append(f.reader.health.listSuspects(now), f.tracker.lateNodes...)
		f.tracker.preferMirrors(routes, chooseMirrors(routes.mirrorSets, f.tracker.isNeeded, avoided, &f.reader.loads, now))
		f.tracker.needsLists = true
		// A node that lacks a served position is behind its mirror, which can answer at once unless searches queue. Otherwise it waits.
		f.tracker.noWait = f.query.ExpectedWait < noWaitThreshold && f.route.requiresOnlyServedPositions()
	}
}

// isComplete reports whether the read has its responses. It restarts a read whose responses query.Refine rejects.
func (f *fanOut[Response]) isComplete(ctx context.Context) bool {
	if f.tracker.uncoveredCount > 0 {
		return false
	}
	if f.query.Refine != nil {
		if send := f.query.Refine(f.responses); send != nil {
			f.query.Send = send
			f.restart()
			return false
		}
	}
	return true
}

func (f *fanOut[Response]) cancelCalls() {
	for _, call := range f.tracker.activeCalls {
		call.cancel()
	}
}

func (f *fanOut[Response]) cancelWork() {
	if f.cancelCalls(); f.stopTokenValidation != nil {
		f.stopTokenValidation()
	}
}

// restart discards all responses and calls.
func (f *fanOut[Response]) restart() {
	f.cancelCalls()
	f.tracker.reset(f.tracker.shards, f.tracker.minimumPositions)
	f.responses = nil
	f.startFirstPhase()
}

func (f *fanOut[Response]) startCalls(ctx context.Context, now time.Time) {
	for _, call := range f.tracker.planCalls(f.reader.getRoutes(f.route.Collection), f.reader.health.listSuspects(now), now) {
		if f.tracedCalls = appendTracedCall(f.tracedCalls, call); call.isHedge {
			f.reader.Metrics.Hedges.Inc()
		}
		selection := &querypb.Selection{
			CollectionId:         f.route.Schema.Id,
			Shards:               call.shards,
			MinimumPositions:     backend.SelectPositions(f.tracker.minimumPositions, call.shards),
			WaitTimeoutMs:        uint32(viewWaitTimeout.Milliseconds()),
			NoWait:               call.noWait,
			RequiresLists:        call.requiresLists,
			ReturnsProbeSet:      f.tracker.phase.planningSet != nil,
			ProbeSet:             f.tracker.phase.probeSet,
			IsRefusable:          f.query.IsRefusable && !f.tracker.phase.isSecondRound,
			ReservedResponseSize: f.query.Rows.getAllowedSize(),
		}
		if f.query.countKeys != nil {
			selection.ReservedResponseSize = f.query.Rows.getAllowedShare(f.query.countKeys(call.shards))
		}
		f.startCall(ctx, call, selection)
	}
}

// markOverdueCalls stops relying on every call to an unresponsive or late node, and on slow calls within the hedge budget.
func (f *fanOut[Response]) markOverdueCalls(now time.Time) {
	health := f.reader.health
	suspects := health.listSuspects(now)
	if !f.query.IsBackground {
		suspects = append(suspects, f.reader.listLateNodes(f.reader.getRoutes(f.route.Collection).mirrorSets, f.query.UsesIndex, now)...)
	}
	for _, call := range f.tracker.activeCalls {
		if call.isOverdue || call.nodeName == "" {
			continue
		}
		if health.checkNode(call.nodeName, now); now.Sub(call.startTime) < 2*f.query.ExpectedWait {
			continue
		}
		isSuspect := slices.Contains(suspects, call.nodeName)
		if isSuspect || !f.query.IsBackground && f.tracker.isSlow(call, now) && health.reserveHedge() {
			f.tracker.markOverdue(call)
			// The call may be canceled, so this is all that the estimate learns of it. Unless another node has answered the same search
			// faster, a responsive node is probably running a costly one.
			call.isCostly = !isSuspect && f.tracker.longestCallNodeName == ""
			f.updateLatency(call, 0, f.getReferenceDuration(call), nil)
			f.lastFailure = fmt.Errorf("query node %q has not answered", call.nodeName)
		}
	}
}

// ErrTextIndexRebuilt means that a query node no longer has the text index that a read names, or not with the words of its analyzer.Version.
var ErrTextIndexRebuilt error = apierror.New(codes.Unavailable, "the text index was rebuilt, replaced or dropped, and this gateway has not yet seen that")

// handleResult returns an error only if the whole read must fail.
func (f *fanOut[Response]) handleResult(ctx context.Context, result callResult[Response]) error {
	call, err, reference := result.call, result.err, f.getReferenceDuration(result.call)
	// A call that the end of the read has canceled stays unanswered, whichever of the two events the read receives first.
	if err != nil && ctx.Err() != nil || !f.tracker.removeCall(call) {
		return nil
	}
	if err == nil {
		err = f.acceptResponse(call, result.response)
	}
	call.recordOutcome(result.response, err, time.Now())
	code := status.Code(result.err)
	switch code {
	case codes.InvalidArgument:
		return apierror.NewInvalid("%s", status.Convert(err).Message())
	case panics.Code:
		// Every replica runs the same code, so another attempt would only repeat the panic.
		return apierror.Convert(result.err)
	case codes.NotFound:
		return ErrTextIndexRebuilt
	case codes.Aborted:
		return apierror.New(codes.DeadlineExceeded, "query node %q: %s", call.nodeName, status.Convert(err).Message())
	case codes.OutOfRange:
		if f.query.Rows != nil {
			f.restart()
			return f.query.Rows.growEstimate()
		}
	case codes.ResourceExhausted, codes.FailedPrecondition:
		if f.tracker.recordRefusal(call, f.reader.getRoutes(f.route.Collection)) {
			return newRefusal(call.nodeName, status.Convert(err))
		}
	}
	isRefused := code == codes.ResourceExhausted || code == codes.FailedPrecondition
	call.isCostly = code == codes.FailedPrecondition || time.Duration(call.cost.GetCpuNs()) >= costlyCPUTime
	f.updateLatency(call, getQueueWait(result.response), reference, err)
	isRedirect := call.noWait && errors.Is(err, errShardOmitted)
	if err != nil && !isRedirect && !isRefused {
		f.tracker.recordFailure(call, errors.Is(err, errNoLists))
	}
	if isRedirect || errors.Is(err, errNoLists) {
		f.reader.Metrics.ReadRedirects.Inc()
	} else if len(f.tracker.listUncovered(call.shards)) > 0 && ctx.Err() == nil {
		f.reader.Metrics.ReadRetries.Inc()
		f.lastFailure = fmt.Errorf("query node %q: %w", call.nodeName, cmp.Or(err, errShardOmitted))
		f.startTokenValidation(ctx)
	}
	return nil
}

// newRefusal returns the error of a read that all replicas of a shard have refused, the last with cause.
func newRefusal(nodeName string, cause *status.Status) error {
	refusal := apierror.New(codes.ResourceExhausted, "query node %q: %s", nodeName, cause.Message())
	if cause.Code() == codes.FailedPrecondition {
		refusal.RetryDelay = costlyRetryDelay
	}
	refusal.IsQueryNodeFull = cause.Code() == codes.ResourceExhausted
	return refusal
}

// getQueueWait returns 0 unless response is that of a search.
func getQueueWait(response queryResponse) time.Duration {
	if search, isSearch := response.(interface{ GetQueueWaitNs() uint64 }); isSearch {
		return time.Duration(search.GetQueueWaitNs())
	}
	return 0
}

// getReferenceDuration returns how long a healthy node takes for call. That is the longest earlier call of the search, which has
// the same cost. If there is none, or the same node has answered it, it is the latency of the node's mirrors.
func (f *fanOut[Response]) getReferenceDuration(call *replicaCall) (reference time.Duration) {
	if nodeName := f.tracker.longestCallNodeName; nodeName != "" && nodeName != call.nodeName {
		return f.tracker.longestCallDuration
	}
	for _, mirror := range call.firstSet.nodes {
		if mirror.name != call.nodeName {
			reference = max(reference, f.reader.loads.getLoad(mirror.name).getMeasuredLatency(true))
		}
	}
	return reference
}

// updateLatency passes the outcome of call to the estimate by which searches of the index choose their mirrors.
func (f *fanOut[Response]) updateLatency(call *replicaCall, queueWait, reference time.Duration, err error) {
	if !f.query.UsesIndex {
		if err == nil && !f.query.IsBackground {
			f.reader.loads.getLoad(call.nodeName).recordExactCall(time.Since(call.startTime))
		}
		return
	}
	if call.isCostly {
		f.reader.loads.getLoad(call.nodeName).recordCostlyCall(time.Since(call.startTime))
		return
	}
	var factor time.Duration
	if call.noWait && errors.Is(err, errShardOmitted) {
		factor = redirectFactor
	} else if err != nil {
		factor = failureFactor
	}
	now := time.Now()
	f.reader.loads.getLoad(call.nodeName).recordCall(now, now.Sub(call.startTime), queueWait, reference, factor)
}

func (f *fanOut[Response]) acceptResponse(call *replicaCall, response Response) error {
	f.reader.health.recordDelay(call.nodeName, getLag(response), time.Now())
	overlapping, err := f.tracker.acceptCoverage(call, response.GetCoverage(), time.Now())
	if err != nil {
		return err
	}
	f.responses = append(f.responses, response)
	for _, other := range overlapping {
		other.cancel()
	}
	if f.tracker.phase.planningSet != nil {
		f.tracker.phase = searchPhase{isSecondRound: true, probeSet: response.GetCoverage().ProbeSet}
		f.preferMirrors()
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
		return f.route.tokenPositions[shardIndex] <= f.route.ServedPositions[shardIndex].Load()
	})
	if len(unproven) == 0 {
		return
	}
	ctx, f.stopTokenValidation = context.WithCancel(ctx)
	go func() {
		if _, err := f.reader.validateTokens(ctx, f.route, unproven); status.Code(err) == codes.InvalidArgument {
			f.tokenErrors <- err
		}
	}()
}
