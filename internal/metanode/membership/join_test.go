package membership

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"google.golang.org/grpc"

	"github.com/gunnarsen-visual/veclog/internal/storage/disk"
)

const leaderlessRequestCount = 3

// electingPeer has no leader for leaderlessRequestCount requests. It calls onJoin at each request after its first answer.
type electingPeer struct {
	etcdserverpb.UnimplementedClusterServer
	requestCount atomic.Int64
	onJoin       func()
}

func (p *electingPeer) MemberList(context.Context, *etcdserverpb.MemberListRequest) (*etcdserverpb.MemberListResponse, error) {
	switch count := p.requestCount.Add(1); {
	case count <= leaderlessRequestCount:
		return nil, rpctypes.ErrGRPCNoLeader
	case count > leaderlessRequestCount+1:
		p.onJoin()
	}
	return &etcdserverpb.MemberListResponse{Header: &etcdserverpb.ResponseHeader{}}, nil
}

func TestSuspectDataIsNotUsedDuringAnElection(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	etcdserverpb.RegisterClusterServer(server, &electingPeer{onJoin: cancel})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()

	member := &Member{
		config: Config{Endpoints: []string{listener.Addr().String()}, Logger: slog.New(slog.NewTextHandler(t.Output(), nil))},
		peers:  newPeerPool(nil), state: &stateFile{directory: t.TempDir()}, service: &service{},
	}
	_, err = member.joinIfNeeded(ctx, diskSuspect, errors.New("the log is truncated"))
	require.ErrorIs(t, err, context.Canceled, "the node must try to join instead of starting from its own data")
}

func TestSuspectDataKeepsItsVoteWithoutSpaceForAReplacement(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	etcdserverpb.RegisterClusterServer(server, &electingPeer{onJoin: cancel})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()

	// The volume cannot hold a copy of this sparse database.
	directory := t.TempDir()
	space, err := disk.GetSpace(directory)
	require.NoError(t, err)
	require.NoError(t, os.MkdirAll(datadir.ToSnapDir(directory), 0o700))
	require.NoError(t, os.WriteFile(datadir.ToBackendFileName(directory), nil, 0o600))
	require.NoError(t, os.Truncate(datadir.ToBackendFileName(directory), space.FreeBytes))
	member := &Member{
		config: Config{Endpoints: []string{listener.Addr().String()}, Logger: slog.New(slog.DiscardHandler)},
		peers:  newPeerPool(nil), state: &stateFile{directory: directory, state: memberState{MemberID: 1}}, service: &service{},
	}
	defer member.peers.close()
	learnerID, err := member.joinIfNeeded(ctx, diskSuspect, errors.New("2 starts in a row did not finish"))
	require.NoError(t, err)
	require.Zero(t, learnerID)
}
