package metastore

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// GetSupportedFeatureVersion returns the highest feature version that node supported when it last registered.
func GetSupportedFeatureVersion(node *metapb.Node) feature.Version {
	return max(feature.Version(node.FeatureVersion), feature.Version1)
}

// ListNodesBelowFeatureVersion returns the sorted names of the registered nodes that do not support version.
// It includes nodes that are down, because they can return with the same build.
func (s *Snapshot) ListNodesBelowFeatureVersion(version feature.Version) (names []string) {
	for name, node := range s.Nodes {
		if GetSupportedFeatureVersion(node) < version {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// GenerateKeyHashSecret returns the KeyHashSecret of a new collection. It is zero while a query node might ignore it,
// and so scan in another order than its mirror.
func (s *Snapshot) GenerateKeyHashSecret() uint64 {
	if s.FeatureVersion < feature.Version3 {
		return 0
	}
	var secret [8]byte
	_, _ = rand.Read(secret[:]) // Never fails.
	return binary.LittleEndian.Uint64(secret[:])
}

// RaiseFeatureVersion stores version if it is higher than the version of basis and every node of basis supports it.
// It returns ErrConflict if a node registered, or the version or the coordinator changed, after basis.
func (s *Store) RaiseFeatureVersion(ctx context.Context, basis *Snapshot, version feature.Version) error {
	if basis.FeatureVersion >= version || len(basis.ListNodesBelowFeatureVersion(version)) > 0 {
		return nil
	}
	conditions := []clientv3.Cmp{requireNoWriteAfter(clusterKey, basis.Revision), requireNoWriteAfter(nodePrefix, basis.Revision).WithPrefix()}
	return s.commitDecision(ctx, basis, conditions, clientv3.OpPut(clusterKey, encodeCluster(basis.ClusterID, version)))
}

// RequireFeatureVersion returns nil once the cluster has version, which costs one atomic load if the catalog knows that.
// If a node does not support version, it returns ErrConflict and names subject (such as "an index") and the nodes.
// If all do, it waits for the coordinator to raise the version.
func (c *Catalog) RequireFeatureVersion(ctx context.Context, version feature.Version, subject string) error {
	if c.Snapshot().FeatureVersion >= version {
		return nil
	}
	if _, err := c.Sync(ctx); err != nil {
		return err
	}
	snapshot, err := c.WaitUntil(ctx, func(snapshot *Snapshot) bool {
		return snapshot.FeatureVersion >= version || len(snapshot.ListNodesBelowFeatureVersion(version)) > 0
	})
	if err != nil || snapshot.FeatureVersion >= version {
		return err
	}
	return fmt.Errorf("%w: %s needs cluster feature version %d, but the cluster has version %d; upgrade or drain these nodes: %s",
		ErrConflict, subject, version, snapshot.FeatureVersion, strings.Join(snapshot.ListNodesBelowFeatureVersion(version), ", "))
}

func checkFeatureVersion(clusterVersion feature.Version) error {
	if clusterVersion < feature.Version1 || clusterVersion > feature.Latest {
		return fmt.Errorf("the cluster has feature version %d, but this build supports versions 1 to %d; use a newer build", clusterVersion, feature.Latest)
	}
	return nil
}
