package coordinator

import (
	"context"
	"math"
	"slices"

	"google.golang.org/grpc"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// completeDrops frees the name of each dropped collection whose logs have ended. Freeing it earlier would
// let a gateway with a stale catalog acknowledge, into the old collection, writes meant for a new one.
func (c *coordinator) completeDrops(ctx context.Context, state *metastore.CatalogState) error {
	if state.Coordinator != c.runtime.Name {
		return nil
	}
	for id, drop := range state.PendingDrops {
		confirmed := callNodes(ctx, c.runtime, listLiveNodes(state, metapb.RoleLog),
			func(ctx context.Context, connection *grpc.ClientConn) (bool, error) {
				return confirmDrop(ctx, connection, id)
			})
		confirmRemovedNodes(state, drop.Placement, confirmed)
		if !hasConfirmedMajorities(drop.Placement, confirmed) {
			continue
		}
		if err := c.runtime.Meta.CompleteDrop(ctx, state, drop.Collection); err != nil {
			return err
		}
	}
	return nil
}

// confirmRemovedNodes adds the nodes that were drained and have stopped, because they never answer again.
// Only a drain deletes a record, and its mark may have been canceled since.
func confirmRemovedNodes(state *metastore.CatalogState, placement *metapb.Placement, confirmed map[string]bool) {
	for _, group := range placement.GetGroups() {
		for _, name := range slices.Concat(group.Nodes, group.Move.ListSources()) {
			confirmed[name] = confirmed[name] || state.Nodes[name] == nil
		}
	}
}

// confirmDrop reports whether a log node refuses a subscription because of the collection's tombstone.
func confirmDrop(ctx context.Context, connection *grpc.ClientConn, collectionID uint64) (bool, error) {
	stream, err := logpb.NewLogClient(connection).Subscribe(ctx)
	if err != nil {
		return false, err
	}
	start := &logpb.SubscriptionStart{SubscriptionId: 1, CollectionId: collectionID, AfterPosition: math.MaxInt64}
	if err := stream.Send(&logpb.SubscribeRequest{Starts: []*logpb.SubscriptionStart{start}}); err != nil {
		return false, err
	}
	for {
		response, err := stream.Recv()
		if err != nil {
			return false, err
		}
		if len(response.Ends) > 0 {
			return response.Ends[0].Code == logpb.Code_CODE_DROPPED, nil
		}
	}
}

// hasConfirmedMajorities reports whether no group can form a quorum of unconfirmed replicas. The voters of a moving
// group are the nodes that the move has not changed, and any of its sources and targets, at least len(group.Nodes) in all.
func hasConfirmedMajorities(placement *metapb.Placement, confirmed map[string]bool) bool {
	countUnconfirmed := func(names []string) int {
		return len(slices.DeleteFunc(slices.Clone(names), func(name string) bool { return confirmed[name] }))
	}
	for _, group := range placement.GetGroups() {
		unchanged := slices.DeleteFunc(slices.Clone(group.Nodes), func(name string) bool {
			return name == group.Move.GetTarget() || slices.Contains(group.Move.GetOtherTargets(), name)
		})
		unconfirmedUnchangedCount, unconfirmedCount := countUnconfirmed(unchanged), countUnconfirmed(slices.Concat(group.Nodes, group.Move.ListSources()))
		voterCount := max(len(unchanged)+unconfirmedCount-unconfirmedUnchangedCount, len(group.Nodes))
		if 2*unconfirmedUnchangedCount >= len(group.Nodes) || 2*unconfirmedCount > voterCount {
			return false
		}
	}
	return true
}
