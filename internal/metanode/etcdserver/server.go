// Package etcdserver runs one embedded etcd member with veclog's settings.
package etcdserver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/raft/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
)

// DirectoryName is the name of Config.Directory within a meta node's data directory.
const DirectoryName = "etcd"

const transferTimeout = 300 * time.Millisecond

var (
	// ErrOpenFailed is wrapped by the error of a Start in which etcd has refused its directory or its initial members.
	ErrOpenFailed = errors.New("start etcd")
	errStopped    = errors.New("the etcd member has stopped")
)

// Config describes a member. Addresses are host:port.
type Config struct {
	Name      string
	Directory string
	// ClientAddress and PeerAddress are advertised for the two listen addresses.
	ClientListenAddress, ClientAddress string
	PeerListenAddress, PeerAddress     string
	// NewCluster makes an empty Directory the only member of a new cluster with a random etcd cluster ID.
	NewCluster bool
	// OtherMembers maps name to peer URL. An empty Directory needs it to join an existing cluster.
	OtherMembers map[string]string
	// RegisterServices, if set, adds gRPC services to the client listener.
	RegisterServices func(*grpc.Server)
	// BeforeRaftStart, if set, is called before the member can send a Raft message. It may call only ExcludePeers.
	BeforeRaftStart func(*Member)
	// LogOutput, if set, receives etcd's warnings and errors.
	LogOutput io.Writer
	// Security applies TLS to both addresses. The caller checks that it permits PeerListenAddress.
	Security security.Policy
}

// Member is a running etcd member.
type Member struct {
	Server *etcdserver.EtcdServer
	// ClientAddress is the address of the client listener.
	ClientAddress string
	// AuthoritiesChanged is closed when the member must be restarted to trust the current certificate authorities.
	// etcd reads them once, and has no hook for the TLS settings of its peer connections.
	AuthoritiesChanged <-chan struct{}

	stopPeerServer func()
	raftNode       raft.Node
	transport      *rafthttp.Transport
	clientServer   *grpc.Server
	// confirmedDatabase opens the key-value, watch and lease services.
	confirmedDatabase atomic.Pointer[backend.Backend]
	corruption        atomic.Pointer[error]

	checksumMutex sync.RWMutex
	checksums     checksumTracker
	// previousChecksum is the next result of UpdateChecksum.
	previousChecksum Checksum
}

// Start starts a member without waiting for a quorum. It refuses reads and writes until ConfirmDatabase.
func Start(config Config) (*Member, error) {
	authoritiesChanged := config.Security.WatchAuthorities()
	serverConfig, err := config.buildServerConfig()
	if err != nil {
		return nil, err
	}
	listener, err := config.Security.ListenInternal(config.ClientListenAddress)
	if err != nil {
		return nil, fmt.Errorf("etcd client address: %w", err)
	}
	peerListener, err := config.listenForPeers(serverConfig.PeerTLSInfo)
	if err != nil {
		listener.Close()
		return nil, fmt.Errorf("etcd peer address: %w", err)
	}
	server, err := etcdserver.NewServer(serverConfig)
	if err != nil {
		listener.Close()
		peerListener.Close()
		return nil, fmt.Errorf("%w in %s: %w", ErrOpenFailed, config.Directory, err)
	}
	member := &Member{Server: server, ClientAddress: listener.Addr().String(), AuthoritiesChanged: authoritiesChanged}
	member.raftNode, member.transport = getRaftField[raft.Node](server, "Node"), getRaftField[rafthttp.Transporter](server, "transport").(*rafthttp.Transport)
	if config.BeforeRaftStart != nil {
		config.BeforeRaftStart(member)
	}
	server.Start()
	if err := config.checkStoredScheme(server); err != nil {
		listener.Close()
		peerListener.Close()
		server.HardStop()
		return nil, err
	}
	member.stopPeerServer = servePeers(peerListener, server)
	go member.expireSilentPeerSockets()
	member.clientServer = v3rpc.Server(server, nil, member.protectOnlyVoter,
		append(slices.Concat(config.GetServerOptions(), getRemovalOptions()), grpc.InTapHandle(member.admitCall),
			grpc.ChainUnaryInterceptor(member.verifyResponse, member.refuseStaleRead), grpc.ChainStreamInterceptor(member.verifyStream))...)
	if config.RegisterServices != nil {
		config.RegisterServices(member.clientServer)
	}
	go func() { _ = member.clientServer.Serve(listener) }()
	return member, nil
}

// admitCall must not block, so it leaves the check for a replaced database to the responses.
func (m *Member) admitCall(ctx context.Context, call *tap.Info) (context.Context, error) {
	service := path.Dir(call.FullMethodName)
	// A renewed lease tells a client that this member serves.
	if service != "/etcdserverpb.KV" && service != "/etcdserverpb.Watch" && service != "/etcdserverpb.Lease" {
		return ctx, nil
	}
	if m.confirmedDatabase.Load() == nil {
		return nil, errUnconfirmed
	}
	return ctx, m.checkIntact()
}

// protectOnlyVoter refuses a removal that Raft would commit, and then panic on at every start.
func (m *Member) protectOnlyVoter(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	if removal, isRemoval := request.(*etcdserverpb.MemberRemoveRequest); isRemoval {
		if !slices.ContainsFunc(m.Server.Cluster().Members(), func(member *membership.Member) bool { return !member.IsLearner && uint64(member.ID) != removal.ID }) {
			return nil, status.Errorf(codes.FailedPrecondition, "etcd member %x is the only voter", removal.ID)
		}
	}
	return handler(ctx, request)
}

// GetRank returns the number of members with a lower ID.
func (m *Member) GetRank() (rank int) {
	for _, member := range m.Server.Cluster().Members() {
		if member.ID < m.Server.MemberID() {
			rank++
		}
	}
	return rank
}

// Close transfers etcd leadership, if the member has it, and stops the member.
func (m *Member) Close() {
	// The transfer would wait 7 s for a transferee that is shutting down too.
	transferred := make(chan struct{})
	go func() {
		defer close(transferred)
		_ = m.Server.TryTransferLeadershipOnShutdown() // A failure costs an election.
	}()
	select {
	case <-transferred:
	case <-time.After(transferTimeout):
	}
	m.clientServer.Stop()
	m.Server.HardStop()
	m.stopPeerServer()
}

// GetServerOptions returns the options of any gRPC server on the client address.
func (c Config) GetServerOptions() []grpc.ServerOption {
	// A static window turns off gRPC's bandwidth estimation, which follows each lone request with a ping.
	const windowSize = 4 << 20
	return []grpc.ServerOption{
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
		grpc.StaticStreamWindowSize(windowSize), grpc.StaticConnWindowSize(windowSize),
		// A recovery sends the whole metadata in one message. etcd still limits what it proposes.
		grpc.MaxRecvMsgSize(math.MaxInt32),
	}
}

// WaitUntilReady returns once the member has reached a quorum.
func (m *Member) WaitUntilReady(ctx context.Context) error {
	select {
	case <-m.Server.ReadyNotify():
		return nil
	case <-m.Server.StopNotify():
		return errors.New("etcd stopped before it was ready")
	case <-ctx.Done():
		return ctx.Err()
	}
}
