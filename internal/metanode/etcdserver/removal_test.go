package etcdserver

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
)

func TestCallDuringTheRemovalOfTheMemberDoesNotPanic(t *testing.T) {
	member, client := startServingMember(t, t.TempDir())
	defer member.Close()
	ctx, cluster := t.Context(), member.Server.Cluster().(*membership.RaftCluster)
	self := cluster.Member(member.Server.MemberID())

	// Status lacks the check that every call has.
	cluster.RemoveMember(self.ID, membership.ApplyBoth)
	_, err := etcdserverpb.NewMaintenanceClient(client.ActiveConnection()).Status(ctx, &etcdserverpb.StatusRequest{})
	require.ErrorContains(t, err, "has been removed")

	// A removal can follow that check.
	var callers sync.WaitGroup
	for range 8 {
		callers.Go(func() {
			for range 300 {
				_, _ = client.TimeToLive(ctx, 1) // Only a panic fails the test.
				_, _ = client.KeepAliveOnce(ctx, 1)
			}
		})
	}
	done := make(chan struct{})
	go func() { callers.Wait(); close(done) }()
	for {
		cluster.AddMember(self, membership.ApplyBoth)
		select {
		case <-done:
			return
		default:
			cluster.RemoveMember(self.ID, membership.ApplyBoth)
		}
	}
}
