package logclient

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/gunnarsen-visual/veclog/internal/base/probe"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc"
)

// Together these move a link in use to a relay within about 700 ms (journal/broken-links.md).
const (
	// A link that has been used is pinged after one whole silenceInterval without a response.
	silenceInterval = 150 * time.Millisecond
	// idlePingInterval applies to an unused link, which must still deliver announcements.
	idlePingInterval = 3 * time.Second
	pingTimeout      = 250 * time.Millisecond
	// relayPingTimeout covers the round trips that open a tunnel.
	relayPingTimeout = 500 * time.Millisecond
	// A node that resumes from a pause answers on both routes, so the direct one gets finalPingTimeout more.
	finalPingTimeout = 100 * time.Millisecond
	// returnPingCount consecutive answers on the direct route end the use of a relay.
	returnPingCount = 5
)

// Pings wait behind a large message on either route, and a change of route restarts that message. Each use of a relay
// therefore makes the next one last relayBackoffFactor times as long, so that the message eventually arrives.
const (
	relayBackoffFactor = 8
	maxRelayBackoff    = relayBackoffFactor * relayBackoffFactor
	// relayBackoffExpiry is the time without a relay after which the backoff starts again.
	relayBackoffExpiry = 10 * time.Second
)

// relayBackoff holds the conditions that end one use of a relay.
type relayBackoff struct {
	pingTimeout     time.Duration
	returnPingCount int
	expiry          time.Time
}

func (b *relayBackoff) resetIfExpired(now time.Time) {
	if now.After(b.expiry) {
		b.pingTimeout, b.returnPingCount = relayPingTimeout, returnPingCount
	}
}

// recordEnd delays the next return to the direct route only if that route answered, so a failed relay does not.
func (b *relayBackoff) recordEnd(now time.Time, hasDirectAnswer bool) {
	b.pingTimeout, b.expiry = min(relayBackoffFactor*b.pingTimeout, maxRelayBackoff*relayPingTimeout), now.Add(relayBackoffExpiry)
	if hasDirectAnswer {
		b.returnPingCount = min(relayBackoffFactor*b.returnPingCount, maxRelayBackoff*returnPingCount)
	}
}

// link is the connection to one log node. While the node answers only through another log node, its streams go there.
type link struct {
	client   *Client
	nodeName string
	route    atomic.Pointer[route]
	// used is notified by every stream operation. hasReceived is set by every response.
	used        wait.Signal
	hasReceived atomic.Bool
	// direct is down while the node does not answer directly. A change makes the client choose the sources of its subscriptions again.
	direct probe.State
	// Only monitorRoute uses backoff.
	backoff relayBackoff
}

// route is immutable. Its streams end with lifetime, and their owners open them again on the next route.
type route struct {
	// relayed is nil for the direct route.
	relayed  *grpc.ClientConn
	lifetime context.Context
	cancel   context.CancelFunc
}

func newLink(client *Client, nodeName string) *link {
	l := &link{client: client, nodeName: nodeName, used: wait.NewSignal()}
	l.direct.ReportChange = func(bool) { client.retryNeeded.Notify() }
	l.replaceRoute(nil)
	return l
}

func (l *link) replaceRoute(relayed *grpc.ClientConn) {
	lifetime, cancel := context.WithCancel(context.Background())
	if previous := l.route.Swap(&route{relayed, lifetime, cancel}); previous != nil {
		previous.cancel()
	}
}

func (l *link) getConnection(current *route) (grpc.ClientConnInterface, error) {
	if current.relayed != nil {
		return current.relayed, nil
	}
	connection, err := l.client.connect(l.nodeName)
	if err != nil || l.client.addSideSockets == nil {
		return connection, err
	}
	return l.client.addSideSockets(l.nodeName, connection), nil
}

// Invoke implements grpc.ClientConnInterface.
func (l *link) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	connection, err := l.getConnection(l.route.Load())
	if err != nil {
		return err
	}
	return connection.Invoke(ctx, method, request, response, options...)
}

// NewStream implements grpc.ClientConnInterface.
func (l *link) NewStream(ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	l.used.Notify()
	current := l.route.Load()
	connection, err := l.getConnection(current)
	if err != nil {
		return nil, err
	}
	ctx, release := wait.JoinContexts(ctx, current.lifetime)
	stream, err := connection.NewStream(ctx, description, method, options...)
	if err != nil {
		release()
		return nil, err
	}
	context.AfterFunc(ctx, release)
	return &observedStream{stream, l, release}, nil
}

// observedStream reports its traffic to its link.
type observedStream struct {
	grpc.ClientStream
	link    *link
	release context.CancelFunc
}

func (s *observedStream) SendMsg(message any) error {
	s.link.used.Notify()
	return s.ClientStream.SendMsg(message)
}

func (s *observedStream) RecvMsg(message any) error {
	if err := s.ClientStream.RecvMsg(message); err != nil {
		s.release()
		return err
	}
	s.link.hasReceived.Store(true)
	s.link.used.Notify()
	return nil
}

// monitorRoute chooses the route until ctx ends. A link with regular responses is never pinged.
func (l *link) monitorRoute(ctx context.Context) {
	for l.waitForSilence(ctx) {
		if l.direct.RecordResult(l.pingDirectly(ctx, pingTimeout)); !l.direct.IsUp() {
			l.tryRelay(ctx)
			l.used.Notify()
		}
	}
}

// waitForSilence returns false if ctx ends first.
func (l *link) waitForSilence(ctx context.Context) bool {
	select {
	case <-l.used:
	case <-time.After(idlePingInterval):
	case <-ctx.Done():
	}
	for wait.Sleep(ctx, silenceInterval) == nil && l.hasReceived.Swap(false) {
		l.direct.RecordResult(true)
	}
	// The ping that follows covers every use so far.
	select {
	case <-l.used:
	default:
	}
	return ctx.Err() == nil
}

// pingDirectly also accepts any response on the direct route, because a ping can wait behind bulk data.
func (l *link) pingDirectly(ctx context.Context, timeout time.Duration) bool {
	connection, err := l.client.connect(l.nodeName)
	return err == nil && probe.Send[grpc.ClientConnInterface](ctx, timeout, connection, rpc.PingNode) || l.route.Load().relayed == nil && l.hasReceived.Load()
}

// tryRelay uses one other log node for as long as the link's node answers only through it.
func (l *link) tryRelay(ctx context.Context) {
	relayName := l.client.chooseRelay()
	if relayName == "" {
		return
	}
	relayed, err := l.client.connectThroughRelay(relayName, l.nodeName)
	if err != nil {
		return
	}
	defer relayed.Close()
	if !probe.Send[grpc.ClientConnInterface](ctx, relayPingTimeout, relayed, rpc.PingNode) || l.pingDirectly(ctx, finalPingTimeout) {
		return
	}
	l.client.logger.Warn("a log node answers only through another; relaying its traffic", "log_node", l.nodeName, "relay", relayName)
	l.replaceRoute(relayed)
	defer l.replaceRoute(nil)
	l.client.relayedLinkCount.Add(1)
	defer l.client.relayedLinkCount.Add(-1)
	l.monitorRelay(ctx, relayed)
	l.client.logger.Info("stopped relaying", "log_node", l.nodeName, "relay", relayName)
}

// monitorRelay returns when the relay fails, the direct route works again, or ctx ends.
func (l *link) monitorRelay(ctx context.Context, relayed *grpc.ClientConn) {
	l.backoff.resetIfExpired(time.Now())
	answerCount, isTransferring := 0, false
	for (answerCount < l.backoff.returnPingCount || isTransferring) && wait.Sleep(ctx, silenceInterval) == nil {
		if answerCount++; !l.pingDirectly(ctx, pingTimeout) {
			answerCount = 0
		}
		pingTime := time.Now()
		if !l.hasReceived.Swap(false) && !probe.Send[grpc.ClientConnInterface](ctx, l.backoff.pingTimeout, relayed, rpc.PingNode) {
			break
		}
		// A late answer without any response has waited behind a large message, which a return would restart.
		isTransferring = time.Since(pingTime) > pingTimeout && !l.hasReceived.Load()
	}
	l.backoff.recordEnd(time.Now(), answerCount > 0)
}

// GetConnection returns the connection to a log node, which bypasses a broken link.
func (c *Client) GetConnection(nodeName string) (grpc.ClientConnInterface, error) {
	for key := range c.links.Range {
		if candidate := key.(*link); candidate.nodeName == nodeName {
			return candidate, nil
		}
	}
	return c.connect(nodeName)
}

// chooseRelay returns a random log node that answers directly, or "" if there is none.
func (c *Client) chooseRelay() string {
	var names []string
	for key := range c.links.Range {
		if candidate := key.(*link); candidate.direct.IsUp() {
			names = append(names, candidate.nodeName)
		}
	}
	if len(names) == 0 {
		return ""
	}
	return names[rand.IntN(len(names))]
}
