// Package metamember manages a meta node's membership of the etcd cluster.
//
// A node without etcd data never creates a cluster by itself. Bootstrap tells one node to create a
// single-member cluster. Every other node, then and later, joins as a learner and votes once caught up.
package metamember

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"github.com/gunnarsen-visual/veclog/internal/etcdserver"
	"github.com/gunnarsen-visual/veclog/internal/rpc/metapb"
)

const (
	pollInterval   = 50 * time.Millisecond
	requestTimeout = 2 * time.Second
	// waitLogInterval limits how often a wait is logged.
	waitLogInterval = 10 * time.Second
)

// Config configures a Member.
type Config struct {
	Etcd etcdserver.Config
	// Endpoints are the etcd client addresses of the meta nodes. They may include this node's.
	Endpoints   []string
	DialOptions []grpc.DialOption
	Logger      *slog.Logger
}

// Member is a voting etcd member.
type Member struct {
	*etcdserver.Member

	config        Config
	peers         peerSet
	service       *service
	waitLog       rate.Sometimes
	changeTimeout time.Duration
}

// Start returns once this node is a voting member of an etcd cluster that has a quorum.
func Start(ctx context.Context, config Config) (*Member, error) {
	peers, err := dialPeers(config.Endpoints, config.DialOptions)
	if err != nil {
		return nil, err
	}
	member := &Member{config: config, peers: peers, service: &service{name: config.Etcd.Name}}
	member.waitLog.Interval = waitLogInterval
	member.config.Etcd.RegisterServices = func(server *grpc.Server) { metapb.RegisterMembershipServer(server, member.service) }
	if err := member.startVoter(ctx); err != nil {
		member.Close()
		return nil, err
	}
	return member, nil
}

// Close stops the member.
func (m *Member) Close() {
	if m.Member != nil {
		m.Member.Close()
	}
	m.peers.close()
}

func (m *Member) startVoter(ctx context.Context) (err error) {
	if etcdserver.HasData(m.config.Etcd.Directory) {
		m.service.markInitialized()
		m.Member, err = etcdserver.Start(m.config.Etcd)
	} else {
		m.Member, err = m.startWithoutData(ctx)
	}
	if err != nil {
		return err
	}
	if err := m.WaitUntilReady(ctx); err != nil {
		return err
	}
	if err := m.retryUntilSuccess(ctx, "waiting for promotion to a voting etcd member", m.promoteLearner); err != nil {
		return err
	}
	m.service.markVoter()
	return nil
}

func (m *Member) startWithoutData(ctx context.Context) (*etcdserver.Member, error) {
	stopServing, err := m.serveWithoutEtcd()
	if err != nil {
		return nil, err
	}
	var learnerID uint64
	err = m.retryUntilSuccess(ctx, "no etcd data: waiting for `veclog bootstrap` or for a cluster to join", func(ctx context.Context) (err error) {
		if !m.service.isCreateRequested() {
			learnerID, err = m.addLearner(ctx)
		}
		return err
	})
	stopServing()
	if err != nil {
		return nil, err
	}
	m.service.markInitialized()
	if learnerID != 0 {
		return m.startLearner(ctx, learnerID)
	}
	config := m.config.Etcd
	config.NewCluster = true
	return etcdserver.Start(config)
}

// serveWithoutEtcd serves the Membership service on the client address until stop is called.
func (m *Member) serveWithoutEtcd() (stop func(), err error) {
	listener, err := net.Listen("tcp", m.config.Etcd.ClientListenAddress)
	if err != nil {
		return nil, fmt.Errorf("etcd client address: %w", err)
	}
	server := grpc.NewServer(m.config.Etcd.GetServerOptions()...)
	m.config.Etcd.RegisterServices(server)
	go func() { _ = server.Serve(listener) }()
	return func() {
		server.Stop()
		listener.Close() // Stop does not close a listener that Serve has not yet taken.
	}, nil
}

func (m *Member) retryUntilSuccess(ctx context.Context, message string, attempt func(context.Context) error) error {
	return pollUntilSuccess(ctx, func() error {
		err := attempt(ctx)
		if err != nil {
			m.waitLog.Do(func() { m.config.Logger.Info(message, "reason", err) })
		}
		return err
	})
}

// pollUntilSuccess repeats attempt until it succeeds or ctx ends.
func pollUntilSuccess(ctx context.Context, attempt func() error) error {
	var lastErr error
	for {
		err := attempt()
		if err == nil {
			return nil
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", ctx.Err(), lastErr)
		}
	}
}
