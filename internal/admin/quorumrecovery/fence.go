package quorumrecovery

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/gatewaypb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// FenceWrites implements Operations.
func (c Cluster) FenceWrites(ctx context.Context, collectionID, replacementID uint64) error {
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
