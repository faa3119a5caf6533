package flushnode

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/gatewaypb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/flushnode/shardowner"
	"github.com/gunnarsen-visual/veclog/internal/flushnode/snapshots"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

func (n *flushNode) createSnapshotManager() {
	n.snapshots = snapshots.NewManager(snapshots.Config{
		NodeName: n.runtime.Name, Store: n.environment.Store, Metadata: metastore.SnapshotStore{Catalog: n.runtime.Catalog},
		SealCollection: n.sealCollection, FenceWrites: n.fenceWrites, RequestCleanup: n.requestCleanup, ReportFailure: n.reportFailure,
	})
	n.environment.Pins = n.snapshots
}

// fenceWrites closes the logs of a collection, which also stops a gateway that is cut off from the meta nodes. Older log
// nodes cannot do that, so before feature version 3 it only makes the live gateways read the catalog.
func (n *flushNode) fenceWrites(ctx context.Context, schema *metapb.Collection) error {
	catalog := n.runtime.Catalog.GetState()
	if catalog.FeatureVersion >= feature.Version3 {
		for index, result := range n.log.Append(ctx, schema, logclient.BuildProducerClose(schema, record.AllProducers)) {
			if result.Err != nil {
				return fmt.Errorf("close log group %d: %s", index, result.Err.Message)
			}
		}
		return nil
	}
	var calls errgroup.Group
	for name := range catalog.LiveNodes {
		if catalog.Nodes[name].GetRole() == metapb.RoleGateway {
			calls.Go(func() error { return n.syncGateway(ctx, name) })
		}
	}
	return calls.Wait()
}

func (n *flushNode) syncGateway(ctx context.Context, name string) error {
	connection, err := n.runtime.Connect(name)
	if err == nil {
		_, err = gatewaypb.NewGatewayClient(connection).SyncCatalog(ctx, &gatewaypb.SyncCatalogRequest{})
	}
	if err != nil {
		return fmt.Errorf("gateway %q did not confirm the drop: %w", name, err)
	}
	return nil
}

func (n *flushNode) requestCleanup(collectionID uint64) {
	n.dropCleanupNeeded.Notify()
	for _, worker := range n.listWorkers() {
		if worker.id.Collection == collectionID {
			worker.inspectMachine((*shardowner.Machine).RequestGarbageCollection)
			worker.pollNeeded.Notify()
		}
	}
}
