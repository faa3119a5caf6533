package lognode

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/lognode/peerpb"
)

const reconnectDelay = 50 * time.Millisecond

// peer is another log node, with the two outgoing streams and the failure detector's verdict.
type peer struct {
	node *logNode
	name string

	// reachable is true while this node's probes of the peer succeed.
	reachable atomic.Bool
	// available is true while the probes succeed in both directions. No Raft message is exchanged with an
	// unavailable peer, which turns a one-way partition into a symmetric one.
	available atomic.Bool

	messagesQueued, probeDue signal

	mutex       sync.Mutex
	messages    []groupMessage
	queuedBytes int
	queries     []*termQuery
}

// getPeer returns the peer with the given name, and starts its streams on first use.
func (n *logNode) getPeer(name string) *peer {
	n.peersMutex.Lock()
	defer n.peersMutex.Unlock()
	if existing := n.peers[name]; existing != nil {
		return existing
	}
	p := &peer{node: n, name: strings.Clone(name), messagesQueued: newSignal(), probeDue: newSignal()}
	p.reachable.Store(true)
	p.available.Store(true)
	n.peers[p.name] = p
	go p.maintainStream(p.sendMessages, func(error) { p.takeMessages() })
	go p.maintainStream(p.exchangeProbes, p.handleProbeFailure)
	return p
}

// isAvailable is false for a nil peer.
func (p *peer) isAvailable() bool { return p != nil && p.available.Load() }

// maintainStream calls run, and then handleFailure, repeatedly until the node stops.
func (p *peer) maintainStream(run func(context.Context, peerpb.PeerClient) error, handleFailure func(error)) {
	for {
		connection, err := p.node.runtime.Connect(p.name)
		if err == nil {
			ctx, cancel := context.WithCancel(p.node.ctx)
			err = run(ctx, peerpb.NewPeerClient(connection))
			cancel()
		}
		if p.node.ctx.Err() != nil {
			return
		}
		handleFailure(err)
		time.Sleep(reconnectDelay)
	}
}
