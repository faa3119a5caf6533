package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/probe"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
)

// monitorInterval is how long an attempt is in progress, at least, before its gateway is probed.
const monitorInterval = 50 * time.Millisecond

// maxAlternativeProbes is the number of other gateways that are probed before attempts leave a failed one.
const maxAlternativeProbes = 3

// An attempt older than maxMovedAgeFactor probe timeouts stays on a slow gateway, so that a long call keeps its progress.
const maxMovedAgeFactor = 4

// slowLinkDuration is the time for which the client's own link counts as slow after calls have delayed the probes of several gateways.
const slowLinkDuration = 30 * time.Second

// balancer sends each attempt to the gateway with the least load, and moves attempts off a gateway that is slow or stops responding.
//
// A slow call says nothing about its gateway: it may be a large search or be waiting for an election.
// So the gateway is probed with a call that does no work, and only a slow or failed probe cancels attempts.
type balancer struct {
	// Adjacent endpoints belong to different gateways.
	endpoints    []*endpoint
	nextIndex    atomic.Uint64
	probeTimeout time.Duration
	// slowLinkTime is nil until detectSlowLink first succeeds.
	slowLinkTime atomic.Pointer[time.Time]
	stopMonitors context.CancelFunc
	monitors     sync.WaitGroup
}

// endpoint is one connection to a gateway.
type endpoint struct {
	address    string
	connection *grpc.ClientConn
	stub       veclogv1.VeclogClient
	// load is shared by the endpoints of one gateway.
	load *gatewayLoad
	// idleConnection carries only the probes that must not wait behind a large message. It connects at the first one.
	idleConnection *grpc.ClientConn

	responseCount atomic.Uint64
	// state is down from a transport error or a failed probe until a successful probe.
	state probe.State
	// alternativeCount is the number of other gateways to fail over to.
	alternativeCount int
}

func newBalancer(config Config) (*balancer, error) {
	ctx, cancel := context.WithCancel(context.Background())
	b := &balancer{probeTimeout: config.ProbeTimeout, stopMonitors: cancel}
	b.nextIndex.Store(uint64(rand.Uint32()))
	loads := map[string]*gatewayLoad{}
	for _, address := range config.Addresses {
		loads[address] = new(gatewayLoad)
	}
	for _, address := range slices.Repeat(config.Addresses, config.ConnectionsPerGateway) {
		connection, err := dialGateway(address, config)
		if err != nil {
			return nil, errors.Join(err, b.close())
		}
		idleConnection, err := dialGateway(address, config)
		if err != nil {
			return nil, errors.Join(err, connection.Close(), b.close())
		}
		stub := veclogv1.NewVeclogClient(&streamingConnection{ClientConnInterface: connection})
		if config.UnaryWrites {
			stub = veclogv1.NewVeclogClient(connection)
		}
		b.endpoints = append(b.endpoints, &endpoint{address: address, connection: connection, idleConnection: idleConnection, stub: stub, load: loads[address]})
	}
	if len(config.Addresses) > 1 {
		endpointsByAddress := map[string][]*endpoint{}
		for _, e := range b.endpoints {
			e.alternativeCount = len(config.Addresses) - 1
			endpointsByAddress[e.address] = append(endpointsByAddress[e.address], e)
		}
		for _, endpoints := range endpointsByAddress {
			b.monitors.Go(func() { b.monitorGateway(ctx, endpoints) })
		}
	}
	return b, nil
}

func (b *balancer) close() error {
	b.stopMonitors()
	b.monitors.Wait()
	var errs []error
	for _, e := range b.endpoints {
		errs = append(errs, e.connection.Close(), e.idleConnection.Close())
	}
	return errors.Join(errs...)
}

// pickEndpoint returns the next endpoint in rotation, unless a responsive gateway has a lower cost.
func (b *balancer) pickEndpoint(failedAddress string) *endpoint {
	getCost := func(e *endpoint) int64 {
		if e.address == failedAddress {
			return e.load.getCost() + retryPenalty
		}
		return e.load.getCost()
	}
	best, start := b.pickNextEndpoint(), rand.IntN(len(b.endpoints))
	bestCost := getCost(best)
	for offset := 0; offset < len(b.endpoints) && bestCost > 0; offset++ {
		e := b.endpoints[(start+offset)%len(b.endpoints)]
		if cost := getCost(e); cost < bestCost && e.state.IsUp() {
			best, bestCost = e, cost
		}
	}
	return best
}

// pickNextEndpoint returns the next endpoint in rotation. It prefers a responsive one.
func (b *balancer) pickNextEndpoint() *endpoint {
	start, endpointCount := b.nextIndex.Add(1), uint64(len(b.endpoints))
	for offset := range endpointCount {
		if e := b.endpoints[(start+offset)%endpointCount]; e.state.IsUp() {
			if offset > 0 {
				// Otherwise the successor of a skipped endpoint would receive its whole share.
				b.nextIndex.Add(offset)
			}
			return e
		}
	}
	return b.endpoints[start%endpointCount]
}

// monitorGateway sends one probe at a time, however many connections the gateway has.
func (b *balancer) monitorGateway(ctx context.Context, endpoints []*endpoint) {
	load := endpoints[0].load
	for {
		pickIndex := b.nextIndex.Load()
		if wait.Sleep(ctx, monitorInterval) != nil {
			return
		}
		delayed := load.listAttempts(monitorInterval, math.MaxInt64)
		e := chooseEndpoint(endpoints, func(e *endpoint) bool {
			return !e.state.IsUp() || slices.ContainsFunc(delayed, func(a *attempt) bool { return a.endpoint == e })
		})
		if isClientActive := b.nextIndex.Load() != pickIndex; e == nil && isClientActive && load.penalty.Load() > 0 {
			e = endpoints[rand.IntN(len(endpoints))]
		}
		for e != nil && b.checkEndpoint(ctx, e, endpoints) {
			e = chooseEndpoint(endpoints, func(e *endpoint) bool { return !e.state.IsUp() })
		}
		b.moveLateAttempts(ctx, load)
	}
}

// moveLateAttempts cancels the late attempts of a slow gateway if a quicker one has under half as many. An overload or an
// election delays attempts on every gateway, and so moves none.
func (b *balancer) moveLateAttempts(ctx context.Context, load *gatewayLoad) {
	maxAge := maxMovedAgeFactor * b.probeTimeout
	late := slices.DeleteFunc(load.listAttempts(b.probeTimeout, maxAge), func(a *attempt) bool { return !a.isMovable })
	isQuicker := func(e *endpoint) bool {
		return e.load.penalty.Load() < load.penalty.Load() && 2*len(e.load.listAttempts(b.probeTimeout-monitorInterval, maxAge)) < len(late)
	}
	if len(late) > 0 && !b.isLinkSlow() && b.probeAlternative(ctx, isQuicker) {
		for _, a := range late {
			a.cancel()
		}
	}
}

// checkEndpoint probes e, one of a gateway's endpoints, and moves attempts away if that fails.
func (b *balancer) checkEndpoint(ctx context.Context, e *endpoint, endpoints []*endpoint) (isServing bool) {
	ownResponseCount, gatewayResponseCount := e.responseCount.Load(), countResponses(endpoints)
	isServing, err := e.sendProbe(ctx, b.probeTimeout)
	if err != nil && e.responseCount.Load() != ownResponseCount {
		// The probe is queued behind calls that are making progress.
		return false
	}
	isOnlyConnectionSilent := err != nil && countResponses(endpoints) != gatewayResponseCount
	e.state.RecordResult(isServing)
	if isServing {
		return true
	}
	if !b.probeAlternative(ctx, func(other *endpoint) bool { return other.address != e.address }) {
		if err != nil && e.load.attemptCount.Load() > 0 {
			b.detectSlowLink(ctx, e)
		}
		return false
	}
	if isOnlyConnectionSilent {
		endpoints = []*endpoint{e}
	}
	for _, abandoned := range endpoints {
		abandoned.state.RecordResult(false)
	}
	b.cancelAttempts(ctx, e, endpoints, err != nil)
	return false
}

// cancelAttempts cancels the attempts on endpoints after a failed probe of e. A call's own message can delay the probes
// of every gateway in turn. After a failover it therefore stays on a silent connection, if that has answered just
// before the message and its gateway serves on another. So do all attempts while that has shown a slow link.
func (b *balancer) cancelAttempts(ctx context.Context, e *endpoint, endpoints []*endpoint, isSilent bool) {
	var retried []*attempt
	attempts := e.load.listAttempts(0, math.MaxInt64)
	for _, abandoned := range endpoints {
		hasProbed := slices.ContainsFunc(attempts, func(a *attempt) bool { return a.endpoint == abandoned && a.hasProbed.Load() })
		for _, a := range attempts {
			switch {
			case a.endpoint != abandoned:
			case isSilent && (hasProbed && a.followsFailover || b.isLinkSlow()):
				retried = append(retried, a)
			default:
				a.cancel()
			}
		}
	}
	if len(retried) > 0 && !b.detectSlowLink(ctx, e) {
		for _, a := range retried {
			a.cancel()
		}
	}
}

// detectSlowLink reports whether the gateway of the silent endpoint e serves on an idle connection. It records a slow link
// unless e then answers too, as after a stall of all connections.
func (b *balancer) detectSlowLink(ctx context.Context, e *endpoint) bool {
	isServing, _ := e.checkHealth(ctx, e.idleConnection, b.probeTimeout)
	if isServing {
		// The monitors of the other gateways must see the record during the second probe.
		observed := new(time.Now())
		previous := b.slowLinkTime.Swap(observed)
		if _, err := e.checkHealth(ctx, e.connection, b.probeTimeout); err == nil {
			b.slowLinkTime.CompareAndSwap(observed, previous)
		}
	}
	return isServing
}

// isLinkSlow reports whether a move to another gateway would only send a message again.
func (b *balancer) isLinkSlow() bool {
	observed := b.slowLinkTime.Load()
	return observed != nil && time.Since(*observed) < slowLinkDuration
}

// chooseEndpoint returns the first match from a random index on, or nil.
func chooseEndpoint(endpoints []*endpoint, matches func(*endpoint) bool) *endpoint {
	start := rand.IntN(len(endpoints))
	for offset := range endpoints {
		if e := endpoints[(start+offset)%len(endpoints)]; matches(e) {
			return e
		}
	}
	return nil
}

func countResponses(endpoints []*endpoint) (responseCount uint64) {
	for _, e := range endpoints {
		responseCount += e.responseCount.Load()
	}
	return responseCount
}

// probeAlternative reports whether a gateway that matches isCandidate is serving now. Without this check, a
// stall of this process or of all log nodes would cancel attempts that have nowhere better to go.
func (b *balancer) probeAlternative(ctx context.Context, isCandidate func(*endpoint) bool) bool {
	// Gateways of one zone fail together, so several are probed at once.
	var alternatives []*endpoint
	for range maxAlternativeProbes {
		alternative := chooseEndpoint(b.endpoints, func(e *endpoint) bool {
			return e.state.IsUp() && !slices.ContainsFunc(alternatives, func(other *endpoint) bool { return other.address == e.address }) && isCandidate(e)
		})
		if alternative == nil {
			break
		}
		alternatives = append(alternatives, alternative)
	}
	return probe.FindFirst(ctx, b.probeTimeout, alternatives, func(ctx context.Context, e *endpoint) bool {
		isServing, _ := e.sendProbe(ctx, b.probeTimeout)
		e.state.RecordResult(isServing)
		return isServing
	}) != nil
}

// sendProbe fails unless the gateway process replies within timeout. A gateway that is shutting down or
// cannot reach the log replies that it is not serving.
func (e *endpoint) sendProbe(ctx context.Context, timeout time.Duration) (isServing bool, err error) {
	defer e.load.recordProbe(time.Now())
	return e.checkHealth(ctx, e.connection, timeout)
}

func (e *endpoint) checkHealth(ctx context.Context, connection *grpc.ClientConn, timeout time.Duration) (isServing bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, err := grpc_health_v1.NewHealthClient(connection).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
	if code := status.Code(err); code == codes.Unavailable || code == codes.DeadlineExceeded || code == codes.Canceled {
		return false, fmt.Errorf("gateway %s does not respond: %s", e.address, status.Convert(err).Message())
	}
	return response.GetStatus() != grpc_health_v1.HealthCheckResponse_NOT_SERVING, nil
}

// runAttempt calls send with a context that ends if the balancer abandons the gateway. It then increments failoverCount.
func (e *endpoint) runAttempt(ctx context.Context, isMovable bool, failoverCount *int, send func(context.Context) error) error {
	if e.alternativeCount == 0 {
		return send(ctx)
	}
	attemptCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	current := &attempt{endpoint: e, startTime: time.Now(), isMovable: isMovable, followsFailover: *failoverCount > 0, cancel: cancel}
	defer e.load.removeAttempt(e.load.addAttempt(current))
	if current.followsFailover {
		// If this probe fails, send reports the cause.
		_, err := e.checkHealth(attemptCtx, e.connection, math.MaxInt64)
		current.hasProbed.Store(err == nil)
	}

	err := send(attemptCtx)
	switch errorStatus := status.Convert(err); {
	case err == nil:
		e.responseCount.Add(1)
	case errorStatus.Code() == codes.Canceled && attemptCtx.Err() != nil && ctx.Err() == nil:
		*failoverCount++
		return status.Errorf(codes.Unavailable, "gateway %s does not respond in time", e.address)
	case errorStatus.Code() == codes.Unavailable && len(errorStatus.Details()) == 0:
		e.state.RecordResult(false)
	}
	return err
}
