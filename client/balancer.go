package client

import (
	"context"
	"errors"
	"fmt"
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
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
)

// monitorInterval is how long an attempt is in progress, at least, before its gateway is probed.
const monitorInterval = 50 * time.Millisecond

// maxAlternativeProbes is the number of other gateways that are probed before attempts leave a failed one.
const maxAlternativeProbes = 3

// balancer sends each attempt to the gateway with the least load, and moves attempts off a gateway that stops responding.
//
// A slow call says nothing about its gateway: it may be a large search or be waiting for an election.
// So the gateway is probed with a call that does no work, and only a failed probe cancels attempts.
type balancer struct {
	// Adjacent endpoints belong to different gateways.
	endpoints    []*endpoint
	nextIndex    atomic.Uint64
	probeTimeout time.Duration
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

	// An attempt in progress is counted in activeCounts[tickCount%2] as of its start. The monitor advances
	// tickCount and waits; what remains in the other element has been in progress for that long.
	tickCount     atomic.Uint64
	activeCounts  [2]atomic.Int64
	responseCount atomic.Uint64
	// unresponsive is set by a transport error or a failed probe, and cleared by a successful probe.
	unresponsive atomic.Bool
	// generation is nil if there is no other gateway to fail over to.
	generation atomic.Pointer[generation]
}

// generation is a set of attempts that are canceled together.
type generation struct {
	ctx    context.Context
	cancel context.CancelFunc
}

func newGeneration() *generation {
	ctx, cancel := context.WithCancel(context.Background())
	return &generation{ctx, cancel}
}

func newBalancer(config Config) (*balancer, error) {
	ctx, cancel := context.WithCancel(context.Background())
	b := &balancer{probeTimeout: config.ProbeTimeout, stopMonitors: cancel}
	b.nextIndex.Store(uint64(rand.Uint32()))
	loads := make([]gatewayLoad, len(config.Addresses))
	for index, address := range slices.Repeat(config.Addresses, config.ConnectionsPerGateway) {
		connection, err := dialGateway(address, config)
		if err != nil {
			return nil, errors.Join(err, b.close())
		}
		stub := veclogv1.NewVeclogClient(&streamingConnection{ClientConnInterface: connection})
		if config.UnaryWrites {
			stub = veclogv1.NewVeclogClient(connection)
		}
		b.endpoints = append(b.endpoints, &endpoint{address: address, connection: connection, stub: stub, load: &loads[index%len(loads)]})
	}
	if len(config.Addresses) > 1 {
		endpointsByAddress := map[string][]*endpoint{}
		for _, e := range b.endpoints {
			e.generation.Store(newGeneration())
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
		errs = append(errs, e.connection.Close())
	}
	return errors.Join(errs...)
}

// pickEndpoint returns the next endpoint in rotation, unless a responsive gateway other than failedAddress has a lower load.
func (b *balancer) pickEndpoint(failedAddress string) *endpoint {
	best, start := b.pickNextEndpoint(failedAddress), rand.IntN(len(b.endpoints))
	bestCost := best.load.getCost()
	for offset := 0; offset < len(b.endpoints) && bestCost > 0; offset++ {
		e := b.endpoints[(start+offset)%len(b.endpoints)]
		if cost := e.load.getCost(); cost < bestCost && e.isResponsive() && e.address != failedAddress {
			best, bestCost = e, cost
		}
	}
	return best
}

// pickNextEndpoint returns the next endpoint in rotation. It prefers a responsive one, and among those
// one whose address is not failedAddress.
func (b *balancer) pickNextEndpoint(failedAddress string) *endpoint {
	start, endpointCount := b.nextIndex.Add(1), uint64(len(b.endpoints))
	fallback := b.endpoints[start%endpointCount]
	for offset := range endpointCount {
		if e := b.endpoints[(start+offset)%endpointCount]; e.isResponsive() {
			if e.address != failedAddress {
				if offset > 0 {
					// Otherwise the successor of a skipped endpoint would receive its whole share.
					b.nextIndex.Add(offset)
				}
				return e
			}
			fallback = e
		}
	}
	return fallback
}

// monitorGateway sends one probe at a time, however many connections the gateway has.
func (b *balancer) monitorGateway(ctx context.Context, endpoints []*endpoint) {
	for {
		for _, e := range endpoints {
			e.tickCount.Add(1)
		}
		pickIndex := b.nextIndex.Load()
		if wait.Sleep(ctx, monitorInterval) != nil {
			return
		}
		e := chooseEndpoint(endpoints, (*endpoint).needsProbe)
		if isClientActive := b.nextIndex.Load() != pickIndex; e == nil && isClientActive {
			e = chooseEndpoint(endpoints, func(e *endpoint) bool { return e.load.isSlow() })
		}
		for e != nil && b.checkEndpoint(ctx, e, endpoints) {
			e = chooseEndpoint(endpoints, func(e *endpoint) bool { return !e.isResponsive() })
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
	e.unresponsive.Store(!isServing)
	if isServing || !b.probeAlternative(ctx, e.address) {
		return isServing
	}
	if isOnlyConnectionSilent {
		endpoints = []*endpoint{e}
	}
	for _, abandoned := range endpoints {
		abandoned.unresponsive.Store(true)
		abandoned.generation.Swap(newGeneration()).cancel()
	}
	return false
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

// probeAlternative reports whether a gateway other than address is serving now. Without this check, a
// stall of this process or of all log nodes would cancel attempts that have nowhere better to go.
func (b *balancer) probeAlternative(ctx context.Context, address string) bool {
	// Gateways of one zone fail together, so several are probed at once.
	addresses, results := []string{address}, make(chan bool, maxAlternativeProbes)
	for range maxAlternativeProbes {
		alternative := chooseEndpoint(b.endpoints, func(e *endpoint) bool { return e.isResponsive() && !slices.Contains(addresses, e.address) })
		if alternative == nil {
			break
		}
		addresses = append(addresses, alternative.address)
		b.monitors.Go(func() {
			isServing, _ := alternative.sendProbe(ctx, b.probeTimeout)
			alternative.unresponsive.Store(!isServing)
			results <- isServing
		})
	}
	for range addresses[1:] {
		if <-results {
			return true
		}
	}
	return false
}

// needsProbe reports whether e is unresponsive or has an attempt from before the last tick.
func (e *endpoint) needsProbe() bool {
	return !e.isResponsive() || e.activeCounts[(e.tickCount.Load()-1)%2].Load() > 0
}

func (e *endpoint) isResponsive() bool { return !e.unresponsive.Load() }

// sendProbe fails unless the gateway process replies within timeout. A gateway that is shutting down or
// cannot reach the log replies that it is not serving.
func (e *endpoint) sendProbe(ctx context.Context, timeout time.Duration) (isServing bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	defer e.load.recordProbe(time.Now())
	response, err := grpc_health_v1.NewHealthClient(e.connection).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
	if code := status.Code(err); code == codes.Unavailable || code == codes.DeadlineExceeded || code == codes.Canceled {
		return false, fmt.Errorf("gateway %s does not respond: %s", e.address, status.Convert(err).Message())
	}
	return response.GetStatus() != grpc_health_v1.HealthCheckResponse_NOT_SERVING, nil
}

// runAttempt calls send with a context that ends if the balancer abandons the gateway.
func (e *endpoint) runAttempt(ctx context.Context, send func(context.Context) error) error {
	generation := e.generation.Load()
	if generation == nil {
		return send(ctx)
	}
	attemptCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(generation.ctx, cancel)()
	activeCount := &e.activeCounts[e.tickCount.Load()%2]
	activeCount.Add(1)
	defer activeCount.Add(-1)
	e.load.attemptCount.Add(1)
	defer e.load.attemptCount.Add(-1)

	err := send(attemptCtx)
	switch errorStatus := status.Convert(err); {
	case err == nil:
		e.responseCount.Add(1)
	case errorStatus.Code() == codes.Canceled && generation.ctx.Err() != nil && ctx.Err() == nil:
		return status.Errorf(codes.Unavailable, "gateway %s does not respond", e.address)
	case errorStatus.Code() == codes.Unavailable && len(errorStatus.Details()) == 0:
		e.unresponsive.Store(true)
	}
	return err
}
