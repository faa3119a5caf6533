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
func (s *CatalogState) ListNodesBelowFeatureVersion(version feature.Version) (names []string) {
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
func (s *CatalogState) GenerateKeyHashSecret() uint64 {
	if s.FeatureVersion < feature.Version3 {
		return 0
	}
	var secret [8]byte
	_, _ = rand.Read(secret[:]) // Never fails.
	return binary.LittleEndian.Uint64(secret[:])
}

// RaiseFeatureVersion stores version if it is higher than the version of readState and every node of readState supports it.
// It returns ErrConflict if a node registered, or the version or the coordinator changed, after readState.
func (s *Store) RaiseFeatureVersion(ctx context.Context, readState *CatalogState, version feature.Version) error {
	if readState.FeatureVersion >= version || len(readState.ListNodesBelowFeatureVersion(version)) > 0 {
		return nil
	}
	conditions := []clientv3.Cmp{requireNoWriteAfter(clusterKey, readState.Revision), requireNoWriteAfter(nodePrefix, readState.Revision).WithPrefix()}
	return s.commitDecision(ctx, readState, conditions, clientv3.OpPut(clusterKey, encodeCluster(readState.ClusterID, version)))
}

// RequireFeatureVersion returns nil once the cluster has version, which costs one atomic load if the catalog knows that.
// If a node does not support version, it returns ErrConflict and names subject (such as "an index") and the nodes.
// If all do, it waits for the coordinator to raise the version.
func (c *Catalog) RequireFeatureVersion(ctx context.Context, version feature.Version, subject string) error {
	if c.GetState().FeatureVersion >= version {
		return nil
	}
	if _, err := c.Sync(ctx); err != nil {
		return err
	}
	state, err := c.WaitUntil(ctx, func(state *CatalogState) bool {
		return state.FeatureVersion >= version || len(state.ListNodesBelowFeatureVersion(version)) > 0
	})
	if err != nil || state.FeatureVersion >= version {
		return err
	}
	return fmt.Errorf("%w: %s needs cluster feature version %d, but the cluster has version %d; upgrade or drain these nodes: %s",
		ErrConflict, subject, version, state.FeatureVersion, strings.Join(state.ListNodesBelowFeatureVersion(version), ", "))
}

func checkFeatureVersion(clusterVersion feature.Version) error {
	if clusterVersion < feature.Version1 || clusterVersion > feature.Latest {
		return fmt.Errorf("the cluster has feature version %d, but this build supports versions 1 to %d; use a newer build", clusterVersion, feature.Latest)
	}
	return nil
}
