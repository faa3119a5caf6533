package membership

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"pgregory.net/rapid"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/metanode/etcdserver"
)

func TestLatePeerReportsAnOldDiskBeforeTheStart(t *testing.T) {
	const memberID, startCounter = 1, 5
	for _, recordedCounter := range []uint64{startCounter, startCounter + 1} {
		t.Run(fmt.Sprint(recordedCounter), func(t *testing.T) {
			t.Parallel()
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			server := grpc.NewServer()
			metapb.RegisterMembershipServer(server, &service{state: &stateFile{state: memberState{PeerCounters: map[uint64]uint64{memberID: recordedCounter}}}})
			time.AfterFunc(absentPeerGracePeriod+time.Second, func() { _ = server.Serve(listener) })
			defer server.Stop()
			member := &Member{
				config: Config{Logger: slog.New(slog.DiscardHandler)}, peers: newPeerPool(nil), service: &service{},
				state: &stateFile{state: memberState{MemberID: memberID, SyncCounter: startCounter, PeerEndpoints: []string{listener.Addr().String()}}},
			}
			defer member.peers.close()
			announcedCounter, _ := member.waitForWitnesses(t.Context(), &metapb.RaftEntryID{})
			require.Equal(t, recordedCounter, announcedCounter)
		})
	}
}

func TestElectionLimitAdmitsExactlyTheLatestLogs(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		names := []string{"a", "b", "c", "d"}[:rapid.IntRange(0, 4).Draw(t, "peer count")]
		buildEntry := func(rank uint64) *metapb.RaftEntryID { return &metapb.RaftEntryID{Term: rank / 2, Index: rank % 2} }
		ownRank := rapid.Uint64Range(0, 3).Draw(t, "own log rank")
		reports, latestRank, expectedNames := map[string]peerReport{}, ownRank, []string{}
		for _, name := range names {
			if rapid.Bool().Draw(t, "is silent") {
				continue
			}
			rank := rapid.Uint64Range(0, 3).Draw(t, "log rank")
			reports[name] = peerReport{MemberStatus: &metapb.MemberStatus{Name: name, LastEntry: buildEntry(rank)}}
			if rank > latestRank {
				latestRank, expectedNames = rank, nil
			}
			if rank == latestRank {
				expectedNames = append(expectedNames, name)
			}
		}
		limit := computeElectionLimit(buildEntry(ownRank), names, reports)
		require.Equal(t, latestRank > ownRank, limit != nil)
		if limit != nil {
			require.Equal(t, expectedNames, limit.holderNames)
		}
	})
}

func TestElectionLimitFollowsLaterReports(t *testing.T) {
	buildReport := func(name string, index uint64) peerReport {
		return peerReport{MemberStatus: &metapb.MemberStatus{Name: name, LastEntry: &metapb.RaftEntryID{Index: index}}}
	}
	limit := computeElectionLimit(&metapb.RaftEntryID{Index: 1}, []string{"a", "b"}, map[string]peerReport{"a": buildReport("a", 2)})
	isNeverLost := func(string) bool { return false }
	require.Equal(t, []string{"a"}, limit.applyReports(map[string]peerReport{"b": buildReport("b", 1)}, isNeverLost).holderNames)
	require.Equal(t, []string{"a", "b"}, limit.applyReports(map[string]peerReport{"b": buildReport("b", 2)}, isNeverLost).holderNames)
	require.Equal(t, []string{"a"}, limit.applyReports(map[string]peerReport{"a": {MemberStatus: &metapb.MemberStatus{Name: "a", RunsEtcd: true}}}, isNeverLost).holderNames)
	require.Nil(t, limit.applyReports(map[string]peerReport{"a": {MemberStatus: &metapb.MemberStatus{Name: "a"}}}, isNeverLost), "the only holder rejoins")
	require.Nil(t, limit.applyReports(nil, func(endpoint string) bool { return endpoint == "a" }), "the only holder is declared lost")
}

func TestPeerWithAHungDiskReportsToAStartingMember(t *testing.T) {
	const address, starterID, recordedCounter = "127.0.0.1:0", 7, 5
	file := &stateFile{directory: t.TempDir()}
	file.setState(memberState{MemberID: 1, PeerCounters: map[uint64]uint64{starterID: recordedCounter}})
	// A member whose Raft loop is blocked in a write keeps its leader.
	etcd, err := etcdserver.Start(etcdserver.Config{
		Name: "meta", Directory: file.directory, NewCluster: true,
		ClientListenAddress: address, ClientAddress: address, PeerListenAddress: address, PeerAddress: address,
	})
	require.NoError(t, err)
	defer etcd.Close()
	require.NoError(t, etcd.WaitUntilReady(t.Context()))
	peer := &service{state: file, getEtcd: func() *etcdserver.Member { return etcd }}

	// A write begins by opening the spare file, which blocks until this FIFO has a reader.
	sparePath := filepath.Join(file.directory, stateFileName+".spare")
	require.NoError(t, syscall.Mkfifo(sparePath, 0o600))
	var calls sync.WaitGroup
	calls.Go(func() { _, _ = file.updateState(func(state *memberState) { state.SyncCounter++ }) })
	require.Eventually(t, func() bool { return file.writeStartTime.Load() != nil }, time.Minute, time.Millisecond)
	file.writeStartTime.Store(new(time.Now().Add(-hungWriteDuration)))
	defer func() {
		reader, err := os.Open(sparePath)
		require.NoError(t, err)
		calls.Wait()
		require.NoError(t, reader.Close())
	}()

	reports := make(chan peerReport, 1)
	calls.Go(func() {
		counter, _ := peer.ExchangeSyncCounter(t.Context(), &metapb.SyncCounter{MemberId: starterID})
		status, _ := peer.GetMemberStatus(t.Context(), &metapb.GetMemberStatusRequest{IncludesLastEntry: true})
		reports <- peerReport{MemberStatus: status, announcedCounter: counter.GetValue()}
	})
	select {
	case report := <-reports:
		require.EqualValues(t, recordedCounter, report.announcedCounter)
		require.NotZero(t, report.GetLastEntry().GetIndex())
	case <-time.After(30 * time.Second):
		t.Error("the report waits for the hung write")
	}
}

// stoppingPeer has a quorum of its own.
type stoppingPeer struct {
	metapb.UnimplementedMembershipServer
	etcdserverpb.UnimplementedClusterServer
}

func (stoppingPeer) ExchangeSyncCounter(context.Context, *metapb.SyncCounter) (*metapb.SyncCounter, error) {
	return nil, status.Error(codes.Aborted, "stopping")
}

func (stoppingPeer) MemberList(context.Context, *etcdserverpb.MemberListRequest) (*etcdserverpb.MemberListResponse, error) {
	return &etcdserverpb.MemberListResponse{Header: &etcdserverpb.ResponseHeader{}}, nil
}

func TestStartWaitsUntilAnOutdatedOnlyVoterHasStopped(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	metapb.RegisterMembershipServer(server, stoppingPeer{})
	etcdserverpb.RegisterClusterServer(server, stoppingPeer{})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	member := &Member{
		config: Config{Logger: slog.New(slog.DiscardHandler)}, peers: newPeerPool(nil), service: &service{},
		state: &stateFile{state: memberState{MemberID: 1, PeerEndpoints: []string{listener.Addr().String()}}},
	}
	defer member.peers.close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	member.waitForWitnesses(ctx, &metapb.RaftEntryID{})
	require.Error(t, ctx.Err(), "the start did not wait")
}

func TestOutdatedOnlyVoterRemainsAWitnessWithoutOtherEndpoints(t *testing.T) {
	const address = "127.0.0.1:0"
	member := &Member{
		config: Config{Logger: slog.New(slog.DiscardHandler), Endpoints: []string{address}, Etcd: etcdserver.Config{ClientAddress: address}},
		peers:  newPeerPool(nil), service: &service{}, state: &stateFile{state: memberState{LaterMemberID: 2}},
	}
	defer member.peers.close()
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	_, err := member.joinIfNeeded(ctx, diskUnusable, newLaterMemberError(2))
	require.Error(t, ctx.Err(), "the node exits with %v", err)
}
