package etcdserver

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"github.com/gunnarsen-visual/veclog/internal/base/ports"
	"github.com/gunnarsen-visual/veclog/internal/base/wait/waittest"
)

// The peer port is not ephemeral, because any outgoing connection could take such a port while the member is stopped.
func newLoopbackConfig(t *testing.T, name string) Config {
	directory := t.TempDir()
	allocator := ports.NewAllocator(directory)
	t.Cleanup(allocator.ReleaseBlocks)
	allocated, err := allocator.AllocatePorts(1, nil)
	require.NoError(t, err)
	peerAddress := ports.FormatAddress(allocated[0])
	return Config{Name: name, Directory: directory, ClientListenAddress: "127.0.0.1:0", ClientAddress: "127.0.0.1:0", PeerListenAddress: peerAddress, PeerAddress: peerAddress}
}

// joinAsVoter adds a member with config to the cluster of leader.
func joinAsVoter(t *testing.T, leader *Member, config Config) *Member {
	learner := membership.NewMemberAsLearner("", types.MustNewURLs([]string{config.GetPeerURL()}), "", new(time.Now()))
	config.OtherMembers = map[string]string{}
	for _, other := range leader.Server.Cluster().Members() {
		config.OtherMembers[other.ID.String()] = other.PeerURLs[0]
	}
	waittest.WaitUntil(t, time.Minute, 10*time.Millisecond, "the learner is added", func() bool {
		_, err := leader.Server.AddMember(t.Context(), *learner)
		return err == nil
	})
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
	joinAsVoter(t, first, secondConfig).Close()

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

// The stale member has the lowest peer URL, so a joining member asks it first.
func TestMemberJoinsBesideOneThatAppliesNothing(t *testing.T) {
	t.Parallel()
	configs := []Config{newLoopbackConfig(t, "a"), newLoopbackConfig(t, "b"), newLoopbackConfig(t, "c"), newLoopbackConfig(t, "d")}
	slices.SortFunc(configs, func(a, b Config) int { return strings.Compare(a.GetPeerURL(), b.GetPeerURL()) })
	configs[1].NewCluster = true
	leader, err := Start(configs[1])
	require.NoError(t, err)
	defer leader.Close()
	require.NoError(t, leader.WaitUntilReady(t.Context()))
	follower := joinAsVoter(t, leader, configs[2])
	defer follower.Close()
	stale := joinAsVoter(t, leader, configs[0])
	defer stale.Close()

	for _, member := range []*Member{leader, follower} {
		member.ExcludePeers(func(peer *membership.Member) bool { return peer.ID == stale.Server.MemberID() })
	}
	joinAsVoter(t, leader, configs[3]).Close()
}
