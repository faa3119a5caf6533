package flushnode

import (
	"context"
	"fmt"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/gatewaypb"
	"github.com/gunnarsen-visual/veclog/internal/flushnode/shardowner"
	"github.com/gunnarsen-visual/veclog/internal/flushnode/snapshots"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

func (n *flushNode) createSnapshotManager() {
	n.snapshots = snapshots.NewManager(snapshots.Config{
		NodeName: n.runtime.Name, Store: objectstore.LimitSpoolSpace(n.environment.Store), Metadata: metastore.Recovery{Catalog: n.runtime.Catalog},
		SealCollection: n.sealCollection, SyncGateway: n.syncGateway, RequestCleanup: n.requestCleanup, ReportFailure: n.reportFailure,
	})
	n.environment.Pins = n.snapshots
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
