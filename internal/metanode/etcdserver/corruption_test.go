package etcdserver

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"
)

func startServingMember(t *testing.T, directory string) (*Member, *clientv3.Client) {
	const address = "127.0.0.1:0"
	member, err := Start(Config{
		Name: "meta", Directory: directory, NewCluster: true,
		ClientListenAddress: address, ClientAddress: address, PeerListenAddress: address, PeerAddress: address,
	})
	require.NoError(t, err)
	require.NoError(t, member.WaitUntilReady(t.Context()))
	require.NoError(t, member.ConfirmDatabase(t.Context(), func() error { return nil }))
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{member.ClientAddress}, MaxUnaryRetries: 1, Logger: zap.NewNop()})
	require.NoError(t, err)
	t.Cleanup(func() { client.Close() })
	return member, client
}

// corruptMappedBytes overwrites the database in place, so that the running member reads the replacement.
func corruptMappedBytes(t *testing.T, member *Member, directory, original, replacement string) {
	// A commit between the read and the writes would reuse the pages at those offsets.
	transaction := member.Server.Backend().BatchTx()
	transaction.LockOutsideApply()
	defer transaction.Unlock()
	path := datadir.ToBackendFileName(directory)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, bytes.Contains(content, []byte(original)))
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	for offset := bytes.LastIndex(content, []byte(original)); offset >= 0; offset = bytes.LastIndex(content[:offset], []byte(original)) {
		_, err = file.WriteAt([]byte(replacement), int64(offset))
		require.NoError(t, err)
	}
}

func TestReadOfACorruptKeyIsDetected(t *testing.T) {
	// The key, create revision 2, mod revision 2, version 1, and the value.
	const record = "a/tenant-3\x10\x02\x18\x02\x20\x01\x2a\x01v"
	corruptRecords := map[string]string{
		"key":          "a/tenant-2\x10\x02\x18\x02\x20\x01\x2a\x01v",
		"prefix":       "c/tenant-3\x10\x02\x18\x02\x20\x01\x2a\x01v",
		"mod revision": "a/tenant-3\x10\x02\x18\x42\x20\x01\x2a\x01v",
		"value tag":    "a/tenant-3\x10\x02\x18\x02\x20\x01\x3a\x01v",
	}
	operations := map[string]clientv3.Op{
		"range":     clientv3.OpGet("a/", clientv3.WithPrefix()),
		"keys only": clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpGet("a/", clientv3.WithPrefix(), clientv3.WithKeysOnly())}, nil),
		"comparison": clientv3.OpTxn([]clientv3.Cmp{clientv3.Compare(clientv3.Version("a/tenant-3"), "=", 1)},
			[]clientv3.Op{clientv3.OpPut("a/tenant-3", "w")}, nil),
	}
	for field, corruptRecord := range corruptRecords {
		startCorruptMember := func(t *testing.T) (*Member, *clientv3.Client) {
			directory := t.TempDir()
			member, client := startServingMember(t, directory)
			t.Cleanup(member.Close)
			// etcd serves only its last batch from memory. bbolt may copy a bucket of under a quarter page to memory.
			for _, pair := range [][2]string{{"a/tenant-3", "v"}, {"a/tenant-4", strings.Repeat("v", os.Getpagesize()/2)}} {
				_, err := client.Put(t.Context(), pair[0], pair[1])
				require.NoError(t, err)
				_, err = member.UpdateChecksum()
				require.NoError(t, err)
				member.Server.KV().Commit()
			}
			corruptMappedBytes(t, member, directory, record, corruptRecord)
			return member, client
		}
		for name, operation := range operations {
			t.Run(field+"/"+name, func(t *testing.T) {
				t.Parallel()
				member, client := startCorruptMember(t)
				_, err := client.Do(t.Context(), operation)
				require.ErrorContains(t, err, "corrupt")
				require.Error(t, member.GetCorruption())
				_, err = client.Grant(t.Context(), 1)
				require.ErrorContains(t, err, "corrupt")
			})
		}
		t.Run(field+"/after a replacement", func(t *testing.T) {
			t.Parallel()
			member, client := startCorruptMember(t)
			// This write stands for one that another member has proposed.
			_, err := member.Server.Put(t.Context(), &etcdserverpb.PutRequest{Key: []byte("a/tenant-3")})
			require.NoError(t, err)
			_, err = client.Get(t.Context(), "a/tenant-3")
			require.ErrorContains(t, err, "corrupt")
		})
		t.Run(field+"/watch", func(t *testing.T) {
			t.Parallel()
			_, client := startCorruptMember(t)
			watch, err := etcdserverpb.NewWatchClient(client.ActiveConnection()).Watch(t.Context())
			require.NoError(t, err)
			request := &etcdserverpb.WatchCreateRequest{Key: []byte("a/"), RangeEnd: []byte("b"), StartRevision: 2}
			require.NoError(t, watch.Send(&etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_CreateRequest{CreateRequest: request}}))
			response, err := watch.Recv()
			require.True(t, response.GetCreated(), err)
			_, err = watch.Recv()
			require.ErrorContains(t, err, "corrupt")
		})
	}
}

func TestIntactDatabaseIsServedDuringWritesAndCompactions(t *testing.T) {
	member, client := startServingMember(t, t.TempDir())
	defer member.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() {
		for ctx.Err() == nil {
			watchContext, cancelWatch := context.WithCancel(ctx)
			events := client.Watch(watchContext, "a/", clientv3.WithPrefix(), clientv3.WithRev(max(1, member.Server.KV().Rev()-20)))
			for range 50 {
				<-events
			}
			cancelWatch()
		}
	}()
	for range 10 {
		compactedRevision := member.Server.KV().Rev()
		var callers errgroup.Group
		for range 200 {
			callers.Go(func() error {
				key := fmt.Sprint("a/", rand.IntN(20))
				list := clientv3.OpGet("a/", clientv3.WithPrefix())
				_, err := client.Txn(ctx).If(clientv3.Compare(clientv3.Version(key), "<", 3)).
					Then(list, clientv3.OpPut(key, fmt.Sprint(rand.Int())), list).Else(list, clientv3.OpDelete(key)).Commit()
				return err
			})
		}
		_, err := client.Compact(ctx, compactedRevision)
		require.NoError(t, err)
		require.NoError(t, callers.Wait())
		_, err = member.UpdateChecksum()
		require.NoError(t, err)
		require.NoError(t, member.verifyRevisions(0, member.Server.KV().Rev()))
	}
	require.NoError(t, member.GetCorruption())
	require.Less(t, len(member.checksums.replacedPairs), 250)
}

func TestCorruptMemberOrLeaseIsDetected(t *testing.T) {
	const leaseID = 0x1234
	for name, corrupt := range map[string]func(*bbolt.Tx) error{
		"member": func(transaction *bbolt.Tx) error {
			members := transaction.Bucket(schema.Members.Name())
			key, record := members.Cursor().First()
			return members.Put(key, bytes.ReplaceAll(record, []byte("127.0.0.1"), []byte("127.0.0.3")))
		},
		"lacks member": func(transaction *bbolt.Tx) error {
			members := transaction.Bucket(schema.Members.Name())
			key, _ := members.Cursor().First()
			return members.Delete(key)
		},
		"compacted revision": func(transaction *bbolt.Tx) error {
			return transaction.Bucket(schema.Meta.Name()).Put(schema.FinishedCompactKeyName, mvcc.RevToBytes(mvcc.Revision{Main: 1 << 16}, mvcc.NewRevBytes()))
		},
		"lease": func(transaction *bbolt.Tx) error {
			return transaction.Bucket(schema.Lease.Name()).Put(binary.BigEndian.AppendUint64(nil, leaseID), []byte("\x08\x01\x10\x03"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			member, client := startServingMember(t, directory)
			_, err := member.Server.LeaseGrant(t.Context(), &etcdserverpb.LeaseGrantRequest{ID: leaseID, TTL: 3600})
			require.NoError(t, err)
			_, err = client.Put(t.Context(), "live", "", clientv3.WithLease(leaseID))
			require.NoError(t, err)
			member.Close()
			peerURLs := map[uint64]string{uint64(member.Server.MemberID()): "http://127.0.0.1:0"}
			require.NoError(t, CheckMembersAndLeases(directory, peerURLs))

			database, err := bbolt.Open(datadir.ToBackendFileName(directory), 0o600, nil)
			require.NoError(t, err)
			require.NoError(t, database.Update(corrupt))
			require.NoError(t, database.Close())
			require.ErrorContains(t, CheckMembersAndLeases(directory, peerURLs), name)
		})
	}
}
