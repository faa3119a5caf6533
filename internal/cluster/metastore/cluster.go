package metastore

import (
	"context"
	"crypto/rand"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// InitializeCluster mints the cluster ID unless one exists, and returns the stored ID. It is the last
// step of bootstrap: OpenCatalog waits for it. A new cluster gets the given feature version.
func (s *Store) InitializeCluster(ctx context.Context, version feature.Version) (string, error) {
	clusterID := strings.ToLower(rand.Text())
	response, err := s.etcd.commitTransaction(ctx, buildPutIfAbsent(clusterKey, []byte(encodeCluster(clusterID, version))))
	if err != nil {
		return "", err
	}
	if !response.Succeeded {
		return decodeClusterID(getFirstValue(response))
	}
	return clusterID, nil
}

// encodeCluster returns the value of clusterKey. The ID precedes the version, so the values of one cluster are
// adjacent in bytewise order, and are sorted by version up to maxFeatureVersion.
func encodeCluster(clusterID string, version feature.Version) string {
	// The message has no field whose encoding can fail.
	value, _ := (&metapb.Cluster{Id: clusterID, FeatureVersion: uint32(version)}).MarshalVT()
	return string(value)
}

// maxFeatureVersion is the highest varint of one byte.
const maxFeatureVersion feature.Version = 127

// decodeClusterID returns "" for a nil value.
func decodeClusterID(value []byte) (string, error) {
	cluster := &metapb.Cluster{}
	err := cluster.UnmarshalVT(value)
	return cluster.Id, err
}

// requireCluster holds if the stored cluster has clusterID and a feature version below versionLimit.
func requireCluster(clusterID string, versionLimit feature.Version) []clientv3.Cmp {
	return []clientv3.Cmp{
		clientv3.Compare(clientv3.Value(clusterKey), ">", encodeCluster(clusterID, 0)),
		clientv3.Compare(clientv3.Value(clusterKey), "<", encodeCluster(clusterID, versionLimit)),
	}
}

// buildPutIfAbsent returns a transaction that creates key or, on failure, reads it.
func buildPutIfAbsent(key string, value []byte) transaction {
	return transaction{
		conditions: []clientv3.Cmp{requireAbsent(key)},
		onSuccess:  []clientv3.Op{clientv3.OpPut(key, string(value))},
		onFailure:  []clientv3.Op{clientv3.OpGet(key)},
	}
}
