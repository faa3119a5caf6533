package metastore

import (
	"context"
	"crypto/rand"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/rpc/metapb"
)

// formatVersion covers the key layout and the encoding of every value except manifests.
const formatVersion = 1

// InitializeCluster mints the cluster ID unless one exists, and returns the stored ID. It is the last
// step of bootstrap: OpenCatalog waits for it.
func (s *Store) InitializeCluster(ctx context.Context) (string, error) {
	cluster := &metapb.Cluster{Id: strings.ToLower(rand.Text()), FormatVersion: formatVersion}
	value, err := cluster.MarshalVT()
	if err != nil {
		return "", err
	}
	response, err := s.commitTransaction(ctx, buildPutIfAbsent(clusterKey, value))
	if err != nil {
		return "", err
	}
	if !response.Succeeded {
		err = cluster.UnmarshalVT(getFirstValue(response))
	}
	return cluster.Id, err
}

// buildPutIfAbsent returns a transaction that creates key or, on failure, reads it.
func buildPutIfAbsent(key string, value []byte) transaction {
	return transaction{
		conditions: []clientv3.Cmp{requireAbsent(key)},
		onSuccess:  []clientv3.Op{clientv3.OpPut(key, string(value))},
		onFailure:  []clientv3.Op{clientv3.OpGet(key)},
	}
}
