package membership

import (
	"fmt"
	"log/slog"
	"net"
	"slices"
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

func TestStartedVotersFormOnlyQuorumsWithTheLatestLog(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		names := []string{"a", "b", "c", "d", "e"}[:rapid.IntRange(1, 5).Draw(t, "voter count")]
		reports, latestRank := map[string]peerReport{}, uint64(0)
		for _, name := range names {
			rank := rapid.Uint64Range(0, 3).Draw(t, "log rank")
			reports[name], latestRank = peerReport{MemberStatus: &metapb.MemberStatus{Name: name, LastEntry: &metapb.RaftEntryID{Term: rank / 2, Index: rank % 2}}}, max(latestRank, rank)
		}
		startedCount, behindCount := 0, 0
		for _, name := range rapid.Permutation(names).Draw(t, "start order") {
			var member Member
			member.config.Etcd.Name = name
			others, entry := slices.DeleteFunc(slices.Clone(names), func(other string) bool { return other == name }), reports[name].LastEntry
			if member.checkElectionOrder(entry, others, reports) == nil {
				reports[name].RunsEtcd = true
				if startedCount++; 2*entry.Term+entry.Index < latestRank {
					behindCount++
				}
			}
		}
		require.Greater(t, 2*startedCount, len(names))
		require.LessOrEqual(t, 2*behindCount, len(names))
	})
}
