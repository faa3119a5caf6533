package etcdserver

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/gunnarsen-visual/veclog/internal/base/wait/waittest"
)

func TestLastVoterReadsEveryWriteOfARemovedLeader(t *testing.T) {
	t.Parallel()
	// A write must commit together with the removal, so not every round reaches the fault.
	for round := range 8 {
		t.Run(fmt.Sprint("round", round), func(t *testing.T) {
			t.Parallel()
			readWhileTheLeaderIsRemoved(t)
		})
	}
}

func TestOnlyVoterRefusesAReadThatBeganBeforeItsTerm(t *testing.T) {
	t.Parallel()
	leader, survivor := startTwoVoters(t)
	readDuring := func(action func()) error {
		_, err := survivor.refuseStaleRead(t.Context(), &etcdserverpb.RangeRequest{}, nil, func(context.Context, any) (any, error) {
			action()
			return &etcdserverpb.RangeResponse{}, nil
		})
		return err
	}
	require.NoError(t, readDuring(func() {}))
	require.ErrorIs(t, readDuring(func() { removeLeader(t, leader, survivor) }), rpctypes.ErrGRPCLeaderChanged)
	waittest.WaitUntil(t, time.Minute, 10*time.Millisecond, "the survivor answers", func() bool { return readDuring(func() {}) == nil })
}

func startTwoVoters(t *testing.T) (leader, follower *Member) {
	leaderConfig := newLoopbackConfig(t, "leader")
	leaderConfig.NewCluster = true
	leader, err := Start(leaderConfig)
	require.NoError(t, err)
	t.Cleanup(leader.Close)
	require.NoError(t, leader.WaitUntilReady(t.Context()))
	follower = joinAsVoter(t, leader, newLoopbackConfig(t, "follower"))
	t.Cleanup(follower.Close)
	return leader, follower
}

// removeLeader returns once survivor leads in a later term. It skips the test if an overload has moved the leadership before.
func removeLeader(t *testing.T, leader, survivor *Member) {
	term := survivor.Server.Term()
	if survivor.Server.Lead() == uint64(survivor.Server.MemberID()) {
		t.Skip("the survivor already leads")
	}
	waittest.WaitUntil(t, time.Minute, 10*time.Millisecond, "the leader is removed", func() bool {
		_, _ = leader.Server.RemoveMember(t.Context(), uint64(leader.Server.MemberID())) // The member can stop before it answers.
		return survivor.CountVoters() == 1
	})
	waittest.WaitUntil(t, time.Minute, 10*time.Millisecond, "the survivor leads", func() bool { return survivor.Server.Term() > term })
}

func readWhileTheLeaderIsRemoved(t *testing.T) {
	const callerCount = 8
	leader, survivor := startTwoVoters(t)
	survivor.confirmedDatabase.Store(new(survivor.Server.Backend()))
	connection, err := grpc.NewClient(survivor.ClientAddress, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer connection.Close()

	var callers sync.WaitGroup
	defer callers.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var acknowledgedRevision, readCount atomic.Int64
	for range callerCount {
		callers.Go(func() {
			for ctx.Err() == nil {
				response, err := leader.Server.Put(ctx, &etcdserverpb.PutRequest{Key: []byte("key")})
				if err != nil {
					return
				}
				acknowledgedRevision.Store(max(acknowledgedRevision.Load(), response.Header.Revision))
			}
		})
		callers.Go(func() {
			for ctx.Err() == nil {
				minRevision := acknowledgedRevision.Load()
				if response, err := etcdserverpb.NewKVClient(connection).Range(ctx, &etcdserverpb.RangeRequest{Key: []byte("key")}); err == nil {
					assert.GreaterOrEqual(t, response.Header.Revision, minRevision)
					readCount.Add(1)
				}
			}
		})
	}
	waittest.WaitUntil(t, time.Minute, 10*time.Millisecond, "a write is acknowledged", func() bool { return acknowledgedRevision.Load() > 0 })
	removeLeader(t, leader, survivor)
	minReadCount := readCount.Load() + 2*callerCount
	waittest.WaitUntil(t, time.Minute, 10*time.Millisecond, "the survivor answers reads", func() bool { return readCount.Load() > minReadCount })
}
