package coordinator

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/placement"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/search/analyzer"
)

const textPollInterval = time.Second

// completeTextRebuilds switches each text index of an earlier analyzer to the latest one, once the query nodes have rebuilt it.
// They begin that when the feature version rises, and serve keyword searches from the earlier words meanwhile.
func (c *coordinator) completeTextRebuilds(ctx context.Context, state *metastore.CatalogState) error {
	if state.Coordinator != c.runtime.Name || time.Since(c.textPollTime) < textPollInterval {
		return nil
	}
	c.textPollTime = time.Now()
	var collectionIDs []uint64
	for id, index := range state.TextIndexes {
		if analyzer.Version(index.AnalyzerVersion) < state.GetAnalyzerVersion() && state.Placements[id] != nil {
			collectionIDs = append(collectionIDs, id)
		}
	}
	rebuiltIDs := pollReplicas(ctx, c, listLiveNodes(state, metapb.RoleQuery), collectionIDs, readRebuiltTextIndexIDs)
	for _, id := range collectionIDs {
		if isTextIndexRebuilt(state, id, rebuiltIDs) {
			if err := c.runtime.Catalog.MarkTextIndexRebuilt(ctx, id, state.TextIndexes[id].Id); err != nil {
				return err
			}
			c.runtime.Logger.Info("a text index has been rebuilt with the latest analyzer", "collection", state.Collections[id].GetName())
		}
	}
	return nil
}

// readRebuiltTextIndexIDs returns, by shard, the ID of the text index that a node has built with analyzer.LatestVersion.
func readRebuiltTextIndexIDs(ctx context.Context, connection *grpc.ClientConn, collectionID uint64) (map[uint32]uint64, error) {
	response, err := querypb.NewQueryClient(connection).GetStatus(ctx, &querypb.GetStatusRequest{CollectionId: collectionID})
	indexIDs := map[uint32]uint64{}
	for _, status := range response.GetShards() {
		if status.HasLatestTextAnalyzer {
			indexIDs[status.Shard] = status.TextIndexId
		}
	}
	return indexIDs, err
}

// isTextIndexRebuilt reports whether each shard of a collection has a live replica, and all of those have rebuilt its text index.
// It waits for the end of each move, whose target could otherwise replace the only rebuilt replica.
func isTextIndexRebuilt(state *metastore.CatalogState, collectionID uint64, rebuiltIDs map[placement.Replica]uint64) bool {
	for shardIndex, shard := range state.Placements[collectionID].Shards {
		isLive := func(name string) bool { return state.LiveNodes[name] }
		isBuilding := func(name string) bool {
			replica := placement.Replica{Collection: collectionID, Index: uint32(shardIndex), Node: name}
			return isLive(name) && rebuiltIDs[replica] != state.TextIndexes[collectionID].Id
		}
		if shard.QueryMove != nil || !slices.ContainsFunc(shard.QueryNodes, isLive) || slices.ContainsFunc(shard.QueryNodes, isBuilding) {
			return false
		}
	}
	return true
}
