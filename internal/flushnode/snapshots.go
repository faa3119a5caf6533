package flushnode

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/relay"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/gatewaypb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/flushnode/shardowner"
	"github.com/gunnarsen-visual/veclog/internal/flushnode/snapshots"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

const gatewaySyncTimeout = 5 * time.Second

func (n *flushNode) createSnapshotManager() {
	n.snapshots = snapshots.NewManager(snapshots.Config{
		NodeName: n.runtime.Name, Store: n.environment.Store, Metadata: metastore.SnapshotStore{Catalog: n.runtime.Catalog},
		SealCollection: n.sealCollection, FenceWrites: n.fenceWrites, CheckNeverWritten: n.checkNeverWritten,
		RequestCleanup: n.requestCleanup, ReportFailure: n.reportFailure,
		PurgeDelay: n.config.PurgeDelay, JobMemoryLimit: n.compactionConfig.MemoryLimit, ReadErasureClock: n.clock.Now,
	})
	n.environment.Pins = n.snapshots
}

// fenceWrites closes the logs of a collection, which also stops a gateway that is cut off from the meta nodes.
func (n *flushNode) fenceWrites(ctx context.Context, schema *metapb.Collection) error {
	for index, result := range n.log.Append(ctx, schema, logclient.BuildProducerClose(schema, record.AllProducers)) {
		if result.Err != nil {
			return fmt.Errorf("close log group %d: %s", index, result.Err.Message)
		}
	}
	return nil
}

// checkNeverWritten reads the heads of a collection after every gateway has confirmed its replacement fence.
func (n *flushNode) checkNeverWritten(ctx context.Context, schema *metapb.Collection) error {
	syncErr := n.syncGateways(ctx)
	heads, err := n.records.readHeads(ctx, schema, maxHeadsTimeout)
	switch {
	case err != nil:
		return fmt.Errorf("read confirmed heads: %w", err)
	case slices.Max(heads) > 0:
		return fmt.Errorf("%w: collection %q has been written, so the restore does not replace it; drop it or choose another name", metastore.ErrConflict, schema.Name)
	case syncErr != nil:
		return fmt.Errorf("the empty collection %q may still accept writes, so drop it or restart the gateway: %w", schema.Name, syncErr)
	}
	return nil
}

// syncGateways includes the gateways without a lease, which may still acknowledge writes.
func (n *flushNode) syncGateways(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, gatewaySyncTimeout)
	defer cancel()
	var calls errgroup.Group
	for _, name := range n.runtime.Catalog.GetState().ListNodeNames(metapb.RoleGateway) {
		calls.Go(func() error { return n.syncGateway(ctx, name) })
	}
	return calls.Wait()
}

func (n *flushNode) syncGateway(ctx context.Context, name string) error {
	err := relay.CallNode(ctx, n.runtime, name, func(ctx context.Context, connection grpc.ClientConnInterface) error {
		_, err := gatewaypb.NewGatewayClient(connection).SyncCatalog(ctx, &gatewaypb.SyncCatalogRequest{})
		return err
	})
	if err != nil {
		return fmt.Errorf("gateway %q did not confirm the fence: %w", name, err)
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
