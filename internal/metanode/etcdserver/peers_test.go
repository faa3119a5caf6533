package etcdserver

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"github.com/gunnarsen-visual/veclog/internal/base/wait/waittest"
)

func newLoopbackConfig(t *testing.T, name string) Config {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	peerAddress := listener.Addr().String()
	return Config{Name: name, Directory: t.TempDir(), ClientListenAddress: "127.0.0.1:0", ClientAddress: "127.0.0.1:0", PeerListenAddress: peerAddress, PeerAddress: peerAddress}
}

// joinAsVoter adds a member with config to the cluster of leader.
func joinAsVoter(t *testing.T, leader *Member, leaderConfig, config Config) *Member {
	learner := membership.NewMemberAsLearner("", types.MustNewURLs([]string{config.GetPeerURL()}), "", new(time.Now()))
	_, err := leader.Server.AddMember(t.Context(), *learner)
	require.NoError(t, err)
	config.OtherMembers = map[string]string{leaderConfig.Name: leaderConfig.GetPeerURL()}
	member, err := Start(config)
	require.NoError(t, err)
	waittest.WaitUntil(t, time.Minute, 10*time.Millisecond, "the learner is promoted", func() bool {
		_, _ = leader.Server.PromoteMember(t.Context(), uint64(learner.ID)) // Fails until the learner has caught up.
		return member.Server.LinearizableReadNotify(t.Context()) == nil && !member.IsLearner()
	})
	return member
}

func TestMemberVotesForNoPeerBeforeItsExclusionsApply(t *testing.T) {
	t.Parallel()
	firstConfig, secondConfig := newLoopbackConfig(t, "first"), newLoopbackConfig(t, "second")
	firstConfig.NewCluster = true
	first, err := Start(firstConfig)
	require.NoError(t, err)
	defer first.Close()
	require.NoError(t, first.WaitUntilReady(t.Context()))
	joinAsVoter(t, first, firstConfig, secondConfig).Close()

	// The read lasts for several elections, like a wait for a slow write of the state file.
	readWithQuorum := func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		return first.Server.LinearizableReadNotify(ctx)
	}
	var earlyReadErr error
	secondConfig.BeforeRaftStart = func(member *Member) {
		earlyReadErr = readWithQuorum()
		member.ExcludePeers(func(*membership.Member) bool { return true })
	}
	second, err := Start(secondConfig)
	require.NoError(t, err)
	defer second.Close()
	require.Error(t, earlyReadErr, "the members formed a quorum before the exclusion")
	require.Error(t, readWithQuorum(), "the members formed a quorum despite the exclusion")

	second.ExcludePeers(func(*membership.Member) bool { return false })
	waittest.WaitUntil(t, time.Minute, 10*time.Millisecond, "the members form a quorum", func() bool { return readWithQuorum() == nil })
}
