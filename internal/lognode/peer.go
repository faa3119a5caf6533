package lognode

import (
	"context"
	"errors"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
)

const (
	reconnectDelay        = 50 * time.Millisecond
	unregisteredPeerDelay = 5 * time.Second
)

var errUnregisteredPeer = errors.New("the node is not registered")

// peer is another log node, with the two outgoing streams and the failure detector's verdict.
type peer struct {
	node *logNode
	name string

	// reachable is true while this node's probes of the peer succeed.
	reachable atomic.Bool
	// available is true while the probes succeed in both directions. No Raft message is exchanged with an
	// unavailable peer, which turns a one-way partition into a symmetric one.
	available atomic.Bool
	// diskHeadroom is the result of the peer's getDiskHeadroom, as of its last probe response. It is unlimited
	// before the first.
	diskHeadroom atomic.Int64
	// disk is nil until the first probe response.
	disk atomic.Pointer[metapb.LogDisk]
	// fitSince is this node's uptime when the peer began to accept leadership, or 0 while it does not.
	fitSince atomic.Int64
	// leaderLoad is from the peer's last probe response.
	leaderLoad atomic.Pointer[peerpb.LeaderLoad]
	// stopping is true if the peer was shutting down as of its last probe response.
	stopping atomic.Bool

	messagesQueued, probeDue wait.Signal

	mutex       sync.Mutex
	messages    []groupMessage
	queuedBytes int
	queries     []*termQuery
	// cancelReplication ends the current Replicate call.
	cancelReplication context.CancelFunc
}

// getPeer returns the peer with the given name, and starts its streams on first use.
func (n *logNode) getPeer(name string) *peer {
	n.peersMutex.Lock()
	defer n.peersMutex.Unlock()
	if existing := n.peers[name]; existing != nil {
		return existing
	}
	p := &peer{node: n, name: strings.Clone(name), messagesQueued: wait.NewSignal(), probeDue: wait.NewSignal(), cancelReplication: func() {}}
	p.reachable.Store(true)
	p.available.Store(true)
	p.diskHeadroom.Store(math.MaxInt64)
	n.peers[p.name] = p
	go p.maintainStream(p.sendMessages, func(error) { p.takeMessages() })
	go p.maintainStream(p.exchangeProbes, p.handleProbeFailure)
	return p
}

// findPeer returns nil for a node that this one has not communicated with.
func (n *logNode) findPeer(name string) *peer {
	n.peersMutex.Lock()
	defer n.peersMutex.Unlock()
	return n.peers[name]
}

func (n *logNode) connectPeer(name string) (peerpb.PeerClient, error) {
	connection, err := n.runtime.Connect(name)
	if err != nil {
		return nil, err
	}
	return peerpb.NewPeerClient(connection), nil
}

// getDisk returns nil unless the peer is available and has answered a probe.
func (p *peer) getDisk() *metapb.LogDisk {
	if !p.isAvailable() {
		return nil
	}
	return p.disk.Load()
}

func (p *peer) getFitDuration() time.Duration {
	if since := p.fitSince.Load(); since != 0 {
		return p.node.getUptime() - time.Duration(since)
	}
	return 0
}

// isAvailable is false for a nil peer.
func (p *peer) isAvailable() bool { return p != nil && p.available.Load() }

// maintainStream calls run, and then handleFailure, repeatedly until the node stops. Each stream has its own
// connection, so that probes do not wait behind entries in the socket buffers.
func (p *peer) maintainStream(run func(context.Context, peerpb.PeerClient) error, handleFailure func(error)) {
	for {
		snapshot := p.node.runtime.Catalog.Snapshot()
		err, delay := errUnregisteredPeer, unregisteredPeerDelay
		if registration := p.node.runtime.FindRegistration(snapshot, p.name); registration != nil {
			err, delay = p.runStream(registration.Address, run), reconnectDelay
		}
		if p.node.ctx.Err() != nil {
			return
		}
		handleFailure(err)
		select {
		case <-time.After(delay):
		case <-snapshot.Changed():
		case <-p.node.ctx.Done():
			return
		}
	}
}

// runStream uses a new connection, which after a partition is not held up by TCP's retransmission backoff.
func (p *peer) runStream(address string, run func(context.Context, peerpb.PeerClient) error) error {
	connection, err := p.node.runtime.Connections.Dial(p.node.runtime.GetIdentity(p.name), address)
	if err != nil {
		return err
	}
	// Close blocks for seconds if the socket accepts no more data.
	defer func() { go connection.Close() }()
	ctx, cancel := context.WithCancel(p.node.ctx)
	defer cancel()
	return run(ctx, peerpb.NewPeerClient(connection))
}
