package metastore

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/time/rate"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// GetSupportedFeatureVersion returns the highest feature version that node supported when it last registered.
func GetSupportedFeatureVersion(node *metapb.Node) feature.Version {
	return max(feature.Version(node.FeatureVersion), feature.Version1)
}

// ListNodesBelowFeatureVersion returns the sorted names of the registered nodes that do not support version.
// It includes nodes that are down, because they can return with the same build, unless they are drained.
func (s *CatalogState) ListNodesBelowFeatureVersion(version feature.Version) (names []string) {
	for name, node := range s.Nodes {
		if GetSupportedFeatureVersion(node) < version && !s.IsDrainedAndAbsent(name) {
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

// ErrVersion1Cluster means that the cluster has feature version 1, at which this build cannot serve.
var ErrVersion1Cluster = errors.New("the cluster has feature version 1; upgrade all its nodes to release 0daf24f first, or stop them all before starting this build")

// staleLeaseTimeout exceeds the time for which a restarted etcd keeps the leases of stopped nodes.
const staleLeaseTimeout = 3 * LeaseTTL

// UpgradeFromVersion1 returns once the cluster has feature version 2 or higher. A node calls it before it opens its data or takes
// a lease. At version 1, each node marks its record as upgraded, and the version rises when all records are marked.
// If a node of an earlier release keeps its lease, the call writes nothing and returns ErrVersion1Cluster.
func (c *Catalog) UpgradeFromVersion1(ctx context.Context, nodeName string) error {
	startTime, waitLog := time.Now(), rate.Sometimes{Interval: staleLeaseTimeout}
	for state := c.GetState(); state.FeatureVersion < feature.Version2; state = c.GetState() {
		var err error
		switch pending := state.ListNodesBelowFeatureVersion(feature.Version2); {
		case len(state.LiveNodes) > 0:
			if time.Since(startTime) > staleLeaseTimeout {
				return fmt.Errorf("%w; running nodes: %s", ErrVersion1Cluster, strings.Join(slices.Sorted(maps.Keys(state.LiveNodes)), ", "))
			}
		case slices.Contains(pending, nodeName):
			err = c.store.markNodeUpgraded(ctx, state, nodeName)
		case len(pending) == 0:
			err = c.store.RaiseFeatureVersion(ctx, state, feature.Version2)
		default:
			waitLog.Do(func() {
				c.store.etcd.logger.Warn("waiting for all nodes of a cluster of feature version 1 to start; if one is lost, drain it with release 0daf24f", "nodes", pending)
			})
		}
		if err != nil && !errors.Is(err, ErrConflict) {
			return err
		}
		if err := wait.Sleep(ctx, retryDelay); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) markNodeUpgraded(ctx context.Context, readState *CatalogState, nodeName string) error {
	node := readState.Nodes[nodeName].CloneVT()
	node.FeatureVersion = uint32(feature.Latest)
	record, err := node.MarshalVT()
	if err != nil {
		return err
	}
	key := nodePrefix + nodeName
	return s.commitDecision(ctx, readState, []clientv3.Cmp{requireNoWriteAfter(key, readState.Revision)}, clientv3.OpPut(key, string(record)))
}

func checkFeatureVersion(clusterVersion feature.Version) error {
	if clusterVersion < feature.Version1 || clusterVersion > feature.Latest {
		return fmt.Errorf("the cluster has feature version %d, but this build supports versions 1 to %d; use a newer build", clusterVersion, feature.Latest)
	}
	return nil
}
