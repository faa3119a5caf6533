package etcdserver

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"golang.org/x/sync/errgroup"
)

func TestChecksumFailsOnlyForACorruptDatabase(t *testing.T) {
	const address = "127.0.0.1:0"
	directory, ctx := t.TempDir(), t.Context()
	var checksums []Checksum
	for range 3 {
		member, err := Start(Config{
			Name: "meta", Directory: directory, NewCluster: true,
			ClientListenAddress: address, ClientAddress: address, PeerListenAddress: address, PeerAddress: address,
		})
		require.NoError(t, err)
		require.NoError(t, member.WaitUntilReady(ctx))
		server := member.Server
		_, err = server.Put(ctx, &etcdserverpb.PutRequest{Key: []byte("schema"), Value: []byte("shard_count=24")})
		require.NoError(t, err)
		for round := range 12 {
			var writers errgroup.Group
			for range 50 {
				writers.Go(func() (err error) {
					if key := byte(rand.IntN(20)); rand.IntN(4) == 0 {
						_, err = server.DeleteRange(ctx, &etcdserverpb.DeleteRangeRequest{Key: []byte{key}, RangeEnd: []byte{key + 3}})
					} else {
						_, err = server.Put(ctx, &etcdserverpb.PutRequest{Key: []byte{key}, Value: fmt.Append(nil, rand.Int())})
					}
					return err
				})
			}
			checksum, err := member.UpdateChecksum()
			require.NoError(t, err)
			checksums = append(checksums, checksum)
			member.ScrubDatabase()
			require.NoError(t, writers.Wait())
			// Compactions alternate between revisions that the checksum has and has not reached.
			if round%3 == 2 {
				_, err = server.Compact(ctx, &etcdserverpb.CompactionRequest{Revision: []int64{server.KV().Rev(), checksum.Revision}[round%2]})
				require.NoError(t, err)
			}
			member.ScrubDatabase()
		}
		require.NoError(t, member.GetCorruption())
		member.Close()
		for _, checksum := range checksums {
			require.NoError(t, verifyDatabase(datadir.ToBackendFileName(directory), checksum))
		}
	}

	path := datadir.ToBackendFileName(directory)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(content, []byte("shard_count=24"), []byte("shard_count=20")), 0o600))
	_, err = VerifyData(directory, checksums[len(checksums)-1])
	require.ErrorContains(t, err, "the checksum at revision")
}
