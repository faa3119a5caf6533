package quorumrecovery

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/gatewaypb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// FenceWrites implements Operations. A gateway without a lease may still reach the absent log nodes, so it must confirm
// the freeze too, unless it is drained and known to have stopped.
func (c Cluster) FenceWrites(ctx context.Context, accepted *Plan, replacementID uint64) error {
	var err error
	if accepted.UndropName != "" {
		err = c.Meta.FenceDroppedCollection(ctx, accepted.Collection.Id, replacementID)
	} else {
		err = c.Meta.FenceCollection(ctx, accepted.Collection, replacementID)
	}
	if err != nil {
		return err
	}
	state, err := c.Catalog.Sync(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	var calls errgroup.Group
	for name, node := range state.Nodes {
		if node.Role == metapb.RoleGateway && (state.LiveNodes[name] || len(accepted.AbsentNodes) > 0 && (!state.Draining[name] || !node.HasStopped)) {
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
		return fmt.Errorf("gateway %s did not confirm the freeze; restart it, or stop it and run `veclog drain %s --stopped`, and then run the recovery again: %w", name, name, err)
	}
	return nil
}
