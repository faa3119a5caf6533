package coordinator

import (
	"context"
	"slices"

	"google.golang.org/grpc"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/placement"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
)

// FaultChooseQueryWeights is the fault injection point before a change of the query nodes' weights, which a failure prevents.
const FaultChooseQueryWeights = "coordinator.choose_query_weights"

// queryPoll holds the responses of the query nodes that have answered.
type queryPoll map[string]*querypb.GetLoadResponse

// measureQueryCapacities starts the round again after a move, because a utilization describes one placement.
// A move that waits for a node without lists changes no utilization.
func (c *coordinator) measureQueryCapacities(ctx context.Context, state *metastore.CatalogState, nodes []placement.Node) {
	tracker := &c.term.queryWeights
	for id, current := range state.Placements {
		for _, shard := range current.Shards {
			if move := shard.QueryMove; move != nil && c.term.indexFailureTimes[placement.NodeIndex{Collection: id, Node: move.Target}].IsZero() {
				tracker.polls = nil
			}
		}
	}
	tracker.updateWeights(c, nodes, func() queryPoll {
		return callNodes(ctx, c.runtime, listLiveNodes(state, metapb.RoleQuery), func(ctx context.Context, connection *grpc.ClientConn) (*querypb.GetLoadResponse, error) {
			return querypb.NewQueryClient(connection).GetLoad(ctx, &querypb.GetLoadRequest{})
		})
	}, func(polls []queryPoll) map[string]int {
		if c.runtime.Faults.Inject(ctx, FaultChooseQueryWeights, "") != nil {
			return nil
		}
		utilizations, busiestCollectionID := computeUtilizations(polls, nodes)
		return placement.ChooseQueryWeights(nodes, state.Placements[busiestCollectionID], utilizations)
	})
}

// computeUtilizations returns each node's median use of its cores, or that of its memory if it is higher. The collection
// is 0 if there were no reads, or a node that is not dead was absent, restarted or building its lists.
func computeUtilizations(polls []queryPoll, nodes []placement.Node) (utilizations map[string]float64, busiestCollectionID uint64) {
	utilizations, runTimes := map[string]float64{}, map[uint64]int64{}
	for _, node := range nodes {
		if node.Liveness == placement.Dead {
			continue
		}
		var samples []float64
		for index, poll := range polls[1:] {
			previous, current, runTime := polls[index][node.Name], poll[node.Name], int64(0)
			if previous == nil || current.GetCoreTimeNs() <= previous.CoreTimeNs || current.IsBuildingLists {
				return nil, 0
			}
			for id, total := range current.RunTimesNs {
				increase := max(total-previous.RunTimesNs[id], 0)
				runTime += increase
				if runTimes[id] += increase; runTimes[id] > runTimes[busiestCollectionID] {
					busiestCollectionID = id
				}
			}
			samples = append(samples, max(float64(runTime)/float64(current.CoreTimeNs-previous.CoreTimeNs), current.MemoryUtilization))
		}
		slices.Sort(samples)
		utilizations[node.Name] = samples[len(samples)/2]
	}
	return utilizations, busiestCollectionID
}
