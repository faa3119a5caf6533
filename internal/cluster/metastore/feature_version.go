package metastore

import (
	"context"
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

// RaiseFeatureVersion stores version if it is higher than the version of readState and every node of readState supports it.
// It returns ErrConflict if a node registered, or the version or the coordinator changed, after readState.
func (s *Store) RaiseFeatureVersion(ctx context.Context, readState *CatalogState, version feature.Version) error {
	if readState.FeatureVersion >= version || len(readState.ListNodesBelowFeatureVersion(version)) > 0 {
		return nil
	}
	conditions := []clientv3.Cmp{requireNoWriteAfter(clusterKey, readState.Revision), requireNoWriteAfter(nodePrefix, readState.Revision).WithPrefix()}
	writes := []clientv3.Op{clientv3.OpPut(clusterKey, encodeCluster(readState.ClusterID, version))}
	if readState.FeatureVersion < feature.Version4 {
		// Below version 4 these records hold only clean stops, which a rollback can have outdated:
		//
		//  1. A log node of release 362a797c stops cleanly and records that.
		//  2. It is rolled back to d25c06e, which leaves the record unchanged, and acknowledges writes.
		//  3. It crashes and loses the last frame of its WAL.
		//  4. This build would trust the record, and vote without comparing its logs with those of its peers.
		writes = append(writes, clientv3.OpDelete(logExclusionsPrefix, clientv3.WithPrefix()))
	}
	return s.commitDecision(ctx, readState, conditions, writes...)
}

// ErrOutdatedCluster means that the cluster's feature version is below feature.Minimum.
var ErrOutdatedCluster = fmt.Errorf("this build requires feature version %d or higher: stop every node of the cluster and start them all with this build, "+
	"or complete a rolling upgrade to release 362a797c first", feature.Minimum)

// staleLeaseTimeout exceeds the time for which a restarted etcd keeps the leases of stopped nodes.
const staleLeaseTimeout = 3 * LeaseTTL

// UpgradeStoppedCluster returns once the cluster has feature.Minimum or a higher version. A node calls it before it opens its data or
// takes a lease, so no role runs at a lower version.
//
// The absence of leases does not prove that a cluster has stopped, because a node serves without one while it cannot reach the meta nodes.
// Each node therefore marks its own record as upgraded, and the version rises when all records are marked. A node with an empty
// directory marks the record of the lost node whose name it has.
//
// If a node of an earlier release keeps its lease, the call writes nothing and returns ErrOutdatedCluster.
func (c *Catalog) UpgradeStoppedCluster(ctx context.Context, nodeName string) error {
	startTime, waitLog := time.Now(), rate.Sometimes{Interval: staleLeaseTimeout}
	for state := c.GetState(); state.FeatureVersion < feature.Minimum; state = c.GetState() {
		var err error
		switch pending := state.ListNodesBelowFeatureVersion(feature.Minimum); {
		case len(state.LiveNodes) > 0:
			if time.Since(startTime) > staleLeaseTimeout {
				return fmt.Errorf("the cluster has feature version %d, but %w; running nodes: %s",
					state.FeatureVersion, ErrOutdatedCluster, strings.Join(slices.Sorted(maps.Keys(state.LiveNodes)), ", "))
			}
		case slices.Contains(pending, nodeName):
			err = c.store.markNodeUpgraded(ctx, state, nodeName)
		case len(pending) == 0:
			err = c.store.RaiseFeatureVersion(ctx, state, feature.Minimum)
		default:
			waitLog.Do(func() {
				c.store.etcd.logger.Warn("the upgrade waits until these nodes have started with this build; if one is lost, start a node with its name and an empty directory",
					"nodes", pending, "feature_version", state.FeatureVersion)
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
