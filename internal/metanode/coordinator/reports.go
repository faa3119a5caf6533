package coordinator

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/placement"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
)

// targetFailureTimeout is how long moves avoid a node that could not build its lists, or lacked disk space. A success does not end
// it, because the canceled moves may have been the cause.
const targetFailureTimeout = 5 * time.Minute

// collectReports fills state with the nodes' reports on the collections that have moves, and returns
// whether there are any.
func (c *coordinator) collectReports(ctx context.Context, catalogState *metastore.CatalogState, state *placement.State) (hasMoves bool) {
	var logCollections, queryCollections []uint64
	for id, current := range catalogState.Placements {
		logMoveCount, queryMoveCount := placement.CountMoves(current)
		if logMoveCount > 0 {
			logCollections = append(logCollections, id)
		}
		if queryMoveCount > 0 {
			queryCollections = append(queryCollections, id)
		}
	}
	state.GroupReports = pollReplicas(ctx, c, listLiveNodes(catalogState, metapb.RoleLog), logCollections, readGroupReports)
	state.ReadyShards, state.ShardsWithLists, state.RefusedShards = map[placement.Replica]bool{}, map[placement.Replica]bool{}, map[placement.Replica]bool{}
	state.ShardsWithTextIndex, state.ShardsWithTerms = map[placement.Replica]bool{}, map[placement.Replica]bool{}
	for replica, report := range pollReplicas(ctx, c, listLiveNodes(catalogState, metapb.RoleQuery), queryCollections, readShardReports) {
		state.ReadyShards[replica], state.ShardsWithLists[replica], state.ShardsWithTextIndex[replica] = report.isFresh, report.hasLists, report.hasTextIndex
		state.ShardsWithTerms[replica] = report.hasTerms
		index := placement.NodeIndex{Collection: replica.Collection, Node: replica.Node}
		if report.cannotBuildLists {
			c.term.indexFailureTimes[index] = time.Now()
		}
		if state.RefusedShards[replica] = report.lacksSpace; report.lacksSpace {
			if c.term.refusalTimes[index].IsZero() {
				c.runtime.Logger.Warn("a query node lacks the disk space for another shard", "query_node", replica.Node, "collection", catalogState.Collections[replica.Collection].GetName())
			}
			c.term.refusalTimes[index] = time.Now()
		}
	}
	state.FailedIndexes, state.FullNodes = selectRecentFailures(c.term.indexFailureTimes), selectRecentFailures(c.term.refusalTimes)
	return len(logCollections)+len(queryCollections) > 0
}

// selectRecentFailures deletes the other entries of failureTimes.
func selectRecentFailures(failureTimes map[placement.NodeIndex]time.Time) map[placement.NodeIndex]bool {
	isRecent := map[placement.NodeIndex]bool{}
	for index, failureTime := range failureTimes {
		if time.Since(failureTime) < targetFailureTimeout {
			isRecent[index] = true
		} else {
			delete(failureTimes, index)
		}
	}
	return isRecent
}

// suspectUnresponsiveLogNodes marks the live elements of nodes that do not answer as placement.Suspect. A lease outlives
// its process, and a node that returns with an empty disk cannot found the groups that were placed before its start.
func (c *coordinator) suspectUnresponsiveLogNodes(ctx context.Context, state *metastore.CatalogState, nodes []placement.Node) {
	reports := c.pollLogNodes(ctx, state)
	for index, node := range nodes {
		if node.Liveness == placement.Live && reports[node.Name] == nil {
			nodes[index].Liveness = placement.Suspect
		}
	}
}

// pollLogNodes returns the reports, on no collection, of the live log nodes that answer.
func (c *coordinator) pollLogNodes(ctx context.Context, state *metastore.CatalogState) map[string]*metapb.ReplicaReport {
	return callNodes(ctx, c.runtime, listLiveNodes(state, metapb.RoleLog),
		func(ctx context.Context, connection *grpc.ClientConn) (*metapb.ReplicaReport, error) {
			// The connection to a node that has just restarted may still be in its backoff.
			return metapb.NewReplicaReporterClient(connection).GetReplicaReport(ctx, &metapb.GetReplicaReportRequest{}, grpc.WaitForReady(true))
		})
}

// reportReader returns one node's reports on one collection, by log group or shard index.
type reportReader[T any] func(ctx context.Context, connection *grpc.ClientConn, collectionID uint64) (map[uint32]T, error)

func pollReplicas[T any](ctx context.Context, c *coordinator, nodeNames []string, collectionIDs []uint64, read reportReader[T]) map[placement.Replica]T {
	results := make([]map[string]map[uint32]T, len(collectionIDs))
	var polls sync.WaitGroup
	for i, id := range collectionIDs {
		polls.Go(func() {
			results[i] = callNodes(ctx, c.runtime, nodeNames, func(ctx context.Context, connection *grpc.ClientConn) (map[uint32]T, error) {
				return read(ctx, connection, id)
			})
		})
	}
	polls.Wait()
	reports := map[placement.Replica]T{}
	for i, id := range collectionIDs {
		for name, nodeReports := range results[i] {
			for index, report := range nodeReports {
				reports[placement.Replica{Collection: id, Index: index, Node: name}] = report
			}
		}
	}
	return reports
}

func readGroupReports(ctx context.Context, connection *grpc.ClientConn, collectionID uint64) (map[uint32]*metapb.GroupReport, error) {
	response, err := metapb.NewReplicaReporterClient(connection).GetReplicaReport(ctx, &metapb.GetReplicaReportRequest{CollectionId: collectionID})
	reports := map[uint32]*metapb.GroupReport{}
	for _, report := range response.GetGroups() {
		reports[report.Group] = report
	}
	return reports, err
}

type shardReport struct{ isFresh, hasLists, hasTextIndex, hasTerms, cannotBuildLists, lacksSpace bool }

func readShardReports(ctx context.Context, connection *grpc.ClientConn, collectionID uint64) (map[uint32]shardReport, error) {
	response, err := querypb.NewQueryClient(connection).GetStatus(ctx, &querypb.GetStatusRequest{CollectionId: collectionID})
	// A node adds a shard to its serving lists before the shard becomes fresh.
	hasLists := slices.ContainsFunc(response.GetIndexes(), func(index *querypb.IndexStatus) bool { return index.CodebookId != 0 })
	hasError := slices.ContainsFunc(response.GetIndexes(), func(index *querypb.IndexStatus) bool { return index.Error != "" })
	reports := map[uint32]shardReport{}
	for _, status := range response.GetShards() {
		reports[status.Shard] = shardReport{status.IsFresh, hasLists, status.TextIndexId != 0, !status.LacksTerms, hasError && !hasLists, status.LacksSpace}
	}
	return reports, err
}
