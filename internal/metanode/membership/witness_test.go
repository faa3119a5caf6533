package membership

import (
	"fmt"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"pgregory.net/rapid"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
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
				config: Config{Logger: slog.New(slog.DiscardHandler)}, peers: newPeerPool(nil),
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
	require.Equal(t, []string{"a"}, limit.applyReports(map[string]peerReport{"b": buildReport("b", 1)}).holderNames)
	require.Equal(t, []string{"a", "b"}, limit.applyReports(map[string]peerReport{"b": buildReport("b", 2)}).holderNames)
	require.Equal(t, []string{"a"}, limit.applyReports(map[string]peerReport{"a": {MemberStatus: &metapb.MemberStatus{Name: "a", RunsEtcd: true}}}).holderNames)
	require.Nil(t, limit.applyReports(map[string]peerReport{"a": {MemberStatus: &metapb.MemberStatus{Name: "a"}}}), "the only holder rejoins")
}
