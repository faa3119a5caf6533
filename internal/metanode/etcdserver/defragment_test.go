package etcdserver

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestReclaimSpaceShrinksTheFileAndEndsTheQuotaAlarm(t *testing.T) {
	const address = "127.0.0.1:0"
	member, err := Start(Config{
		Name: "meta", Directory: t.TempDir(), NewCluster: true,
		ClientListenAddress: address, ClientAddress: address, PeerListenAddress: address, PeerAddress: address,
	})
	require.NoError(t, err)
	defer member.Close()
	ctx, server := t.Context(), member.Server
	require.NoError(t, member.WaitUntilReady(ctx))
	putValue := func() error {
		_, err := server.Put(ctx, &etcdserverpb.PutRequest{Key: []byte("key"), Value: make([]byte, 1<<20)})
		return err
	}
	for range minReclaimableBytes>>20 + 16 {
		require.NoError(t, putValue())
	}
	_, err = server.Alarm(ctx, &etcdserverpb.AlarmRequest{
		Action: etcdserverpb.AlarmRequest_ACTIVATE, MemberID: uint64(server.MemberID()), Alarm: etcdserverpb.AlarmType_NOSPACE,
	})
	require.NoError(t, err)
	require.Error(t, putValue())
	_, err = server.Compact(ctx, &etcdserverpb.CompactionRequest{Revision: server.KV().Rev(), Physical: true})
	require.NoError(t, err)

	require.NoError(t, member.reclaimSpace(ctx))
	require.Less(t, server.Backend().Size(), int64(8<<20))
	require.NoError(t, putValue())
}
