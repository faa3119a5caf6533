// Package peer is the transport between log nodes: streams of appends, of other Raft messages and of probes in each direction.
package peer

import (
	"context"
	"errors"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/node"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/diskcheck"
	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
)

const (
	// ReconnectDelay is the time between two attempts to reach a peer.
	ReconnectDelay        = 50 * time.Millisecond
	unregisteredPeerDelay = 5 * time.Second
)

var errUnregisteredPeer = errors.New("the node is not registered")

// Config is what the links of one node share.
type Config struct {
	Runtime *node.Runtime
	// FailureTimeout is the time without a probe response after which a peer counts as failed.
	FailureTimeout time.Duration
	// ProbesPerTimeout is the number of probe intervals in FailureTimeout.
	ProbesPerTimeout int
	// GetReplicaCount returns the number of this node's replicas, which scales FailureTimeout.
	GetReplicaCount func() int
	// GetSyncCounter returns the counter that accompanies each batch of messages.
	GetSyncCounter func() *peerpb.SyncCounter
	// Counters holds the revocations that precede the messages.
	Counters *diskcheck.Counters
	// ConfirmDisk precedes each stream of messages, whose counters replace the one that the peer has recorded.
	ConfirmDisk func(context.Context, peerpb.PeerClient) error
}

// Link holds the outgoing streams to another log node. It implements group.Link.
type Link struct {
	ctx    context.Context
	config Config
	peer   *group.Peer

	// appends carries the messages for which IsOrderedWithAppends is true, and control all others.
	appends, control *sender
	probeDue         wait.Signal
	// backoff belongs to the current probe stream.
	backoff timeoutBackoff

	mutex   sync.Mutex
	queries []*group.TermQuery
}

// Connect returns a link whose streams run until ctx ends, and report their probes to peer.
func Connect(ctx context.Context, config Config, peer *group.Peer) *Link {
	l := &Link{ctx: ctx, config: config, peer: peer, appends: newSender(config), control: newSender(config), probeDue: wait.NewSignal()}
	for _, s := range []*sender{l.appends, l.control} {
		go l.repeatStream(l.dialPeer, func(ctx context.Context, connection *grpc.ClientConn) error {
			// A connection that was begun during a partition would outlast it by TCP's backoff, while the peer already counts as available.
			if err := wait.PollUntil(ctx, ReconnectDelay, peer.IsReachable); err != nil {
				return err
			}
			client := peerpb.NewPeerClient(config.Runtime.AddSideSockets(peer.GetName(), connection))
			if err := config.ConfirmDisk(ctx, client); err != nil {
				return err
			}
			return s.sendQueuedMessages(ctx, client)
		}, func(error) { s.takeMessages() })
	}
	go func() {
		dialer := &probeDialer{link: l}
		defer dialer.closeSlowConnection()
		l.repeatStream(dialer.dial, l.exchangeProbes, func(err error) {
			peer.HandleProbeFailure(err)
			group.CompleteQueries(l.takeQueries(), nil)
		})
	}()
	return l
}

// dialFunc returns a connection that the caller must close.
type dialFunc func(address string) (*grpc.ClientConn, error)

// streamFunc runs one stream until it breaks.
type streamFunc func(context.Context, *grpc.ClientConn) error

func (l *Link) dialPeer(address string) (*grpc.ClientConn, error) {
	return l.config.Runtime.Connections.Dial(l.config.Runtime.GetIdentity(l.peer.GetName()), address)
}

// repeatStream calls run, and then handleFailure, repeatedly until the node stops. Each stream has its own
// connection, so that probes do not wait behind entries in the socket buffers.
func (l *Link) repeatStream(dial dialFunc, run streamFunc, handleFailure func(error)) {
	wait.Repeat(l.ctx, func() (time.Duration, <-chan struct{}) {
		state := l.config.Runtime.Catalog.GetState()
		err, delay := errUnregisteredPeer, unregisteredPeerDelay
		if registration := l.config.Runtime.FindRegistration(state, l.peer.GetName()); registration != nil {
			err, delay = l.runStream(dial, registration, run), ReconnectDelay
		}
		if l.ctx.Err() == nil {
			handleFailure(err)
		}
		return delay, state.Changed()
	})
}

// runStream uses a new connection, which after a partition is not held up by TCP's retransmission backoff.
func (l *Link) runStream(dial dialFunc, registration *metapb.Node, run streamFunc) error {
	connection, err := dial(registration.Address)
	if err != nil {
		return err
	}
	// Close blocks for seconds if the socket accepts no more data.
	defer func() { go connection.Close() }()
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	go func() {
		// A process that was replaced under its name still answers until it learns of that. If its successor has the same
		// DNS name, only the directory ID differs, and only a new connection resolves that name again.
		_, _ = l.config.Runtime.Catalog.WaitUntil(ctx, func(state *metastore.CatalogState) bool {
			current := state.Nodes[l.peer.GetName()]
			return current != nil && (current.Address != registration.Address || current.DirectoryId != registration.DirectoryId)
		})
		cancel()
	}()
	return run(ctx, connection)
}
