package quorumrecovery

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/gatewaypb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// fenceWrites returns once no live gateway can acknowledge a write to the collection. Absent log nodes that
// return later may form a quorum, and the replacement would lack what they commit.
func (c Cluster) fenceWrites(ctx context.Context, collectionID, replacementID uint64) error {
	if err := c.Meta.FreezeCollection(ctx, collectionID, replacementID); err != nil {
		return err
	}
	snapshot, err := c.Catalog.Sync(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	var calls errgroup.Group
	for name := range snapshot.LiveNodes {
		if snapshot.Nodes[name].GetRole() == metapb.RoleGateway {
			calls.Go(func() error { return c.syncGateway(ctx, name) })
		}
	}
	return calls.Wait()
}

func (c Cluster) syncGateway(ctx context.Context, name string) error {
	connection, err := c.connectNode(name)
	if err == nil {
		_, err = gatewaypb.NewGatewayClient(connection).SyncCatalog(ctx, &gatewaypb.SyncCatalogRequest{})
	}
	if err != nil {
		return fmt.Errorf("gateway %s did not confirm the freeze: %w", name, err)
	}
	return nil
}

// checkStillAbsent fails if an absent node has returned with replicas. They may hold
// acknowledged writes that the copy lacks.
func (c Cluster) checkStillAbsent(ctx context.Context, plan *Plan) error {
	var calls errgroup.Group
	for _, node := range plan.AbsentNodes {
		calls.Go(func() error {
			if replicas, err := c.describeReplicas(ctx, node.Name, plan.Collection.Id, false); err != nil || len(replicas) == 0 {
				return ctx.Err()
			}
			return fmt.Errorf("log node %s has returned with replicas of the collection; run the recovery again to include them", node.Name)
		})
	}
	return calls.Wait()
}
