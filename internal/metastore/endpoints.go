package metastore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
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
	logger   *slog.Logger
	clients  []*clientv3.Client // one per endpoint
	selected atomic.Pointer[selection]
}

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
	selector := &endpointSelector{logger: config.Logger}
	for _, endpoint := range config.Endpoints {
		client, err := NewEtcdClient(endpoint, config.DialOptions)
		if err != nil {
			selector.close()
			return nil, err
		}
		selector.clients = append(selector.clients, client)
	}
	selector.selectClient(selector.clients[rand.IntN(len(selector.clients))])
	return selector, nil
}

func (e *endpointSelector) close() {
	for _, client := range e.clients {
		client.Close()
	}
}

// acquireClient returns the selected client, and a child of ctx that ends when the selection changes.
func (e *endpointSelector) acquireClient(ctx context.Context) (context.Context, *clientv3.Client, context.CancelFunc) {
	selected := e.selected.Load()
	ctx, release := joinContexts(ctx, selected.lifetime)
	return clientv3.WithRequireLeader(ctx), selected.client, release
}

func (e *endpointSelector) selectClient(client *clientv3.Client) {
	next := &selection{client: client}
	next.lifetime, next.cancel = context.WithCancel(context.Background())
	if previous := e.selected.Swap(next); previous != nil {
		previous.cancel()
		e.logger.Info("changed meta endpoint", "from", previous.client.Endpoints()[0], "to", client.Endpoints()[0])
	}
}

func (e *endpointSelector) monitorHealth(ctx context.Context) {
	for {
		current := e.selected.Load().client
		healthy := e.findHealthyClient(ctx, current)
		if healthy != nil && healthy != current {
			e.selectClient(healthy)
		}
		delay := probeInterval
		if healthy == nil {
			delay = retryDelay
		}
		if !sleepContext(ctx, delay) {
			return
		}
	}
}

// findHealthyClient returns the first client that answers a probe, or nil. The others are probed only
// once preferred has failed or taken probeHedgeDelay.
func (e *endpointSelector) findHealthyClient(ctx context.Context, preferred *clientv3.Client) *clientv3.Client {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	hedge, startHedge := context.WithTimeout(ctx, probeHedgeDelay)
	defer startHedge()
	results := make(chan *clientv3.Client, len(e.clients))
	for _, client := range e.clients {
		go func() {
			if client != preferred {
				<-hedge.Done()
			}
			if ctx.Err() != nil || e.probeClient(ctx, client) != nil {
				startHedge()
				results <- nil
				return
			}
			results <- client
		}()
	}
	for range e.clients {
		if client := <-results; client != nil {
			cancel()
			return client
		}
	}
	return nil
}

func (e *endpointSelector) probeClient(ctx context.Context, client *clientv3.Client) error {
	_, err := client.Get(clientv3.WithRequireLeader(ctx), clusterKey)
	return err
}
