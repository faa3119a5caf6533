package metastore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"

	"github.com/gunnarsen-visual/veclog/internal/base/probe"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
)

const (
	probeInterval = 500 * time.Millisecond
	// After probeHedgeDelay without an answer from the selected endpoint, the others are probed too.
	probeHedgeDelay = 250 * time.Millisecond
	probeTimeout    = 2 * time.Second
)

// endpointSelector sends all calls to one endpoint and replaces it when it stops serving linearizable
// reads. etcd's own client balances over every open connection, including one to a paused or
// partitioned member, and leaves watches on such a member.
type endpointSelector struct {
	logger      *slog.Logger
	dialOptions []grpc.DialOption
	// clients has one client per endpoint, and only monitorHealth replaces it. The first configuredCount come
	// from Config, the others from etcd's member list.
	clients         atomic.Pointer[[]*clientv3.Client]
	configuredCount int
	selected        atomic.Pointer[selection]
	quorum          probe.State
	// membersMayDiffer is set on each catalog change, which the registration of a new meta node is.
	membersMayDiffer atomic.Bool
	// probeTimer expires when the next probe is due.
	probeTimer *time.Timer
}

type probeFunc func(context.Context, *clientv3.Client) error

type selection struct {
	client *clientv3.Client
	// lifetime ends when another endpoint is selected.
	lifetime context.Context
	cancel   context.CancelFunc
}

// NewEtcdClient returns a client of one etcd member without waiting for a connection.
func NewEtcdClient(endpoint string, dialOptions []grpc.DialOption) (*clientv3.Client, error) {
	reconnect := grpc.WithConnectParams(grpc.ConnectParams{
		Backoff:           backoff.Config{BaseDelay: retryDelay, Multiplier: 1.2, Jitter: 0.2, MaxDelay: time.Second},
		MinConnectTimeout: attemptTimeout,
	})
	client, err := clientv3.New(clientv3.Config{
		Endpoints:            []string{endpoint},
		DialOptions:          append(slices.Clone(dialOptions), reconnect),
		DialKeepAliveTime:    10 * time.Second,
		DialKeepAliveTimeout: attemptTimeout,
		MaxUnaryRetries:      1, // counts attempts
		Logger:               zap.NewNop(),
	})
	if err != nil {
		return nil, fmt.Errorf("meta endpoint %q: %w", endpoint, err)
	}
	return client, nil
}

func newEndpointSelector(config Config) (*endpointSelector, error) {
	if len(config.Endpoints) == 0 {
		return nil, errors.New("the list of meta endpoints is empty")
	}
	selector := &endpointSelector{logger: config.Logger, dialOptions: config.DialOptions, configuredCount: len(config.Endpoints), probeTimer: time.NewTimer(0)}
	selector.quorum.RecordResult(false)
	var clients []*clientv3.Client
	selector.clients.Store(&clients)
	for _, endpoint := range config.Endpoints {
		client, err := NewEtcdClient(endpoint, config.DialOptions)
		if err != nil {
			selector.close()
			return nil, err
		}
		clients = append(clients, client)
	}
	selector.selected.Store(newSelection(clients[rand.IntN(len(clients))]))
	return selector, nil
}

func (e *endpointSelector) close() {
	for _, client := range *e.clients.Load() {
		client.Close()
	}
}

// acquireClient returns the selected client, and a child of ctx that ends when the selection changes.
func (e *endpointSelector) acquireClient(ctx context.Context) (context.Context, *clientv3.Client, context.CancelFunc) {
	selected := e.selected.Load()
	ctx, release := wait.JoinContexts(ctx, selected.lifetime)
	return clientv3.WithRequireLeader(ctx), selected.client, release
}

func newSelection(client *clientv3.Client) *selection {
	lifetime, cancel := context.WithCancel(context.Background())
	return &selection{client, lifetime, cancel}
}

// cancelCalls ends the calls and watches that are using client.
func (e *endpointSelector) cancelCalls(client *clientv3.Client) {
	if current := e.selected.Load(); current.client == client && e.selected.CompareAndSwap(current, newSelection(client)) {
		current.cancel()
	}
}

// postponeProbe is called after a lease renewal, which shows that the endpoint reaches the leader.
func (e *endpointSelector) postponeProbe(delay time.Duration) {
	if e.quorum.IsUp() && !e.membersMayDiffer.Load() {
		e.probeTimer.Reset(delay)
	}
}

func (e *endpointSelector) monitorHealth(ctx context.Context, sendProbe probeFunc, onNoQuorum func()) {
	for delay := time.Duration(0); ; e.probeTimer.Reset(delay) {
		select {
		case <-e.probeTimer.C:
		case <-ctx.Done():
			return
		}
		current, probeTime := e.selected.Load().client, time.Now()
		healthy := e.findHealthyClient(ctx, current, sendProbe)
		if isChanged := e.quorum.RecordResult(healthy != nil); healthy == nil {
			onNoQuorum()
			if isChanged {
				delay = 0
			}
			delay = min(delay+retryDelay/2, probeInterval)
			continue
		}
		if healthy != current {
			e.selected.Swap(newSelection(healthy)).cancel()
			e.logger.Info("changed meta endpoint", "from", current.Endpoints()[0], "to", healthy.Endpoints()[0])
		}
		if e.membersMayDiffer.Swap(false) {
			// The timeout follows the link's latency, because a member that fails meanwhile delays the next probe.
			e.discoverEndpoints(ctx, healthy, time.Since(probeTime)+probeHedgeDelay)
		}
		delay = probeInterval
	}
}

// discoverEndpoints follows the member list, so that meta nodes can be replaced under a running node.
func (e *endpointSelector) discoverEndpoints(ctx context.Context, selected *clientv3.Client, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	list, err := selected.MemberList(ctx, clientv3.WithSerializable())
	if err != nil {
		e.membersMayDiffer.Store(true)
		return
	}
	unknownEndpoints := map[string]bool{}
	for _, member := range list.Members {
		if endpoint := GetMemberEndpoint(member.ClientURLs); endpoint != "" {
			unknownEndpoints[endpoint] = true
		}
	}
	var kept []*clientv3.Client
	for index, client := range *e.clients.Load() {
		if endpoint := client.Endpoints()[0]; index < e.configuredCount || client == selected || unknownEndpoints[endpoint] {
			kept = append(kept, client)
			delete(unknownEndpoints, endpoint)
		} else {
			client.Close()
		}
	}
	for endpoint := range unknownEndpoints {
		if client, err := NewEtcdClient(endpoint, e.dialOptions); err == nil {
			kept = append(kept, client)
		}
	}
	e.clients.Store(&kept)
}

func (e *endpointSelector) listEndpoints() (endpoints []string) {
	for _, client := range *e.clients.Load() {
		endpoints = append(endpoints, client.Endpoints()[0])
	}
	return endpoints
}

// GetMemberEndpoint returns the host:port in an etcd member's client URLs, or "" if it has published none.
func GetMemberEndpoint(clientURLs []string) string {
	for _, clientURL := range clientURLs {
		if parsed, err := url.Parse(clientURL); err == nil {
			return parsed.Host
		}
	}
	return ""
}

// findHealthyClient returns the first client that answers a probe, or nil. The others are probed only
// once preferred has failed or taken probeHedgeDelay.
func (e *endpointSelector) findHealthyClient(ctx context.Context, preferred *clientv3.Client, sendProbe probeFunc) *clientv3.Client {
	ctx, cancel := context.WithCancel(ctx)
	hedge, startHedge := context.WithTimeout(context.Background(), probeHedgeDelay)
	defer startHedge()
	// This runs before the deferred startHedge, so that no waiting probe is sent after the return.
	defer cancel()
	return probe.FindFirst(ctx, probeTimeout, *e.clients.Load(), func(ctx context.Context, client *clientv3.Client) bool {
		if client != preferred {
			<-hedge.Done()
		}
		isHealthy := ctx.Err() == nil && sendProbe(ctx, client) == nil
		if !isHealthy {
			startHedge()
		}
		return isHealthy
	})
}
