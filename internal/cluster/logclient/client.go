// Package logclient appends to shard logs, subscribes to them and reads their confirmed heads.
//
// Every log node announces the groups that it leads, and the client moves its outstanding work to the
// announcement with the highest term. The client itself detects only broken links, which it bypasses.
package logclient

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/gunnarsen-visual/veclog/internal/base/clock"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/node"
	"github.com/gunnarsen-visual/veclog/internal/cluster/relay"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// retryInterval is the delay before a reconnection, and before a retry that no announcement triggers.
const retryInterval = 50 * time.Millisecond

// A client with many subscriptions pauses after each visit of them. While thousands of groups elect a leader, the announcements
// would otherwise keep it visiting without a break (journal/many-elections.md).
const (
	minPacedSubscriptionCount = 1000
	pausePerSubscription      = 20 * time.Microsecond
	maxSubscriptionPause      = 100 * time.Millisecond
)

var (
	// ErrDropped means that the collection was dropped.
	ErrDropped = errors.New("collection was dropped")
	// ErrTruncated means that the log no longer holds a subscription's next position.
	ErrTruncated = errors.New("log is truncated past the subscription's position")
	// ErrDiverged means that the log has lost records that a subscription has consumed. The consumer must discard its unsealed rows.
	ErrDiverged = errors.New("the log has lost acknowledged writes that this node had consumed, and assigns their positions again")
)

// dependencies is everything that a Client uses of its node.
type dependencies struct {
	getCatalogState     func() *metastore.CatalogState
	connect             func(nodeName string) (*grpc.ClientConn, error)
	connectThroughRelay func(relayName, targetName string) (*grpc.ClientConn, error)
	// addSideSockets is nil, or applies to the streams of the direct route.
	addSideSockets func(nodeName string, connection *grpc.ClientConn) grpc.ClientConnInterface
	zone           string
	faults         *faults.Injector
	logger         *slog.Logger
	// getGatewayProcess is nil, or metastore.Catalog.GetGatewayProcess.
	getGatewayProcess func() (processID uint64, revision int64)
	// followsClocks is set on a gateway, which dates writes by the clocks of the log nodes.
	followsClocks bool
}

// Client is safe for concurrent use.
type Client struct {
	dependencies
	// links has the *link of each registered log node as a key.
	links            sync.Map
	relayedLinkCount atomic.Int64

	leaders       leaderTable
	clocks        clock.SampleTable
	retries       retryQueue
	subscriptions subscriptionTable
	// runningCallCount counts the appends that lack a result.
	runningCallCount atomic.Int64
	// hasAbortedCalls is set while the append streams may hold writes of aborted calls.
	hasAbortedCalls atomic.Bool
	// retryNeeded makes followLeaders run within retryInterval. Without it, only a new leader or catalog does.
	retryNeeded wait.Signal

	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// peer is the client's state for one log node. Its append and subscription streams start on first use.
type peer struct {
	client *Client
	name   string
	link   *link
	// lifetime ends when the node leaves the catalog or the client closes.
	lifetime context.Context
	cancel   context.CancelFunc

	appends       appendStream
	subscriptions subscriptionStream
	// clockSample is the latest sample of the node's clock.
	clockSample atomic.Pointer[clock.Sample]
}

// New returns a client of the log nodes in the runtime's catalog.
func New(runtime *node.Runtime) *Client {
	c := newClient(dependencies{
		getCatalogState: runtime.Catalog.GetState, connect: runtime.Connect, zone: runtime.Zone, faults: runtime.Faults, logger: runtime.Logger,
		followsClocks: runtime.Role == metapb.RoleGateway, addSideSockets: runtime.AddSideSockets, getGatewayProcess: runtime.Catalog.GetGatewayProcess,
		connectThroughRelay: func(relayName, targetName string) (*grpc.ClientConn, error) {
			return relay.Connect(runtime, relayName, targetName)
		},
	})
	runtime.Metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "veclog_relayed_log_links", Help: "Log nodes that this node reaches only through another log node.",
	}, func() float64 { return float64(c.relayedLinkCount.Load()) })
	runtime.Metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "veclog_cross_zone_subscriptions", Help: "Shard subscriptions of this node that a log node in another zone serves.",
	}, func() float64 { return float64(c.countCrossZoneSubscriptions()) })
	return c
}

func newClient(dependencies dependencies) *Client {
	ctx, cancel := context.WithCancel(context.Background())
	c := &Client{
		dependencies:  dependencies,
		leaders:       leaderTable{leaders: map[shard.GroupID]leader{}, changed: make(chan struct{})},
		subscriptions: subscriptionTable{open: map[*Subscription]struct{}{}, attached: map[uint64]*Subscription{}, exclusionEnds: map[shard.GroupID]time.Time{}},
		retryNeeded:   wait.NewSignal(),
		cancel:        cancel,
	}
	c.goroutines.Go(func() { c.followLeaders(ctx) })
	return c
}

// Close ends all streams and waits for running Consumer calls. No other method may be in progress.
func (c *Client) Close() {
	c.cancel()
	c.goroutines.Wait()
}

// followLeaders moves appends and subscriptions to the current leaders.
func (c *Client) followLeaders(ctx context.Context) {
	ticker := time.NewTicker(retryInterval)
	defer ticker.Stop()
	peers := map[string]*peer{}
	var state *metastore.CatalogState
	for ctx.Err() == nil {
		changed := c.leaders.getChanged()
		previousPeers := slices.Collect(maps.Values(peers))
		if current := c.getCatalogState(); current != state {
			state = current
			c.updatePeers(ctx, peers, state)
			c.leaders.removeObsolete(state.Dropped)
		}
		writes, hasAbortedCalls := c.retries.takeWrites(), c.hasAbortedCalls.Swap(false)
		for _, p := range previousPeers {
			writes = p.appends.takeMisrouted(writes, hasAbortedCalls)
		}
		c.dispatchWrites(writes)
		c.updateSources(time.Now(), peers, state)
		if count := c.reconcileSubscriptions(state.Dropped); count >= minPacedSubscriptionCount {
			_ = wait.Sleep(ctx, min(time.Duration(count)*pausePerSubscription, maxSubscriptionPause))
		}
		select {
		case <-c.retryNeeded:
		case <-state.Changed():
		case <-changed:
		case <-ctx.Done():
		}
		select {
		case <-ticker.C:
		case <-changed:
		case <-ctx.Done():
		}
	}
}

func (c *Client) updatePeers(ctx context.Context, peers map[string]*peer, state *metastore.CatalogState) {
	for name, p := range peers {
		if state.Nodes[name] == nil {
			p.cancel()
			c.links.Delete(p.link)
			delete(peers, name)
		}
	}
	for name, registration := range state.Nodes {
		if registration.Role != metapb.RoleLog || peers[name] != nil {
			continue
		}
		p := &peer{client: c, name: name, link: newLink(c, name)}
		p.lifetime, p.cancel = context.WithCancel(ctx)
		p.appends = appendStream{peer: p, queued: wait.NewSignal()}
		p.subscriptions = subscriptionStream{peer: p, request: new(logpb.SubscribeRequest), queued: wait.NewSignal()}
		peers[name] = p
		c.links.Store(p.link, nil)
		c.goroutines.Go(func() { p.link.monitorRoute(p.lifetime) })
		p.maintainStream(p.watchLeaders)
		if c.followsClocks {
			c.goroutines.Go(p.followClock)
		}
	}
}

// maintainStream calls runStream in the background, again after each failure, for the peer's lifetime.
func (p *peer) maintainStream(runStream func(context.Context, logpb.LogClient) error) {
	p.client.goroutines.Go(func() {
		wait.Repeat(p.lifetime, func() (time.Duration, <-chan struct{}) {
			// Every stream error is transient: the node restarts, its route changes, or another leader announces itself.
			_ = runStream(p.lifetime, logpb.NewLogClient(p.link))
			return retryInterval, nil
		})
	})
}
