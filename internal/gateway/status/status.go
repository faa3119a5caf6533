// Package status collects what all nodes report, for the status and explain calls.
package status

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/health"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/placement"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
	"github.com/gunnarsen-visual/veclog/internal/gateway/recallmeter"
)

// inspectionTimeout is how long status and explain wait for a node before they report it as failed.
const inspectionTimeout = time.Second

// Inspector asks the nodes of a cluster for their state.
type Inspector struct{ *backend.Cluster }

// GetStatus only collects observations. Package health decides which of them are problems.
func (i *Inspector) GetStatus(ctx context.Context, request *veclogv1.GetStatusRequest) (*veclogv1.GetStatusResponse, error) {
	state := i.Catalog.GetState()
	observations := health.Observations{Gateway: i.NodeName}
	shardsByCollection := i.inspectCollections(ctx, state, &observations)
	// inspectCollections has synced the catalog, which may have lacked the latest nodes.
	if latest := i.Catalog.GetState(); maps.Equal(latest.CollectionsByName, state.CollectionsByName) {
		state = latest
	}
	// Replicas are read after the heads, so writes in between do not count as lag.
	var nodes []nodeReport
	var calls sync.WaitGroup
	calls.Go(func() { nodes = i.inspectNodes(ctx, state.Nodes) })
	tallies := ReadRecallTallies(ctx, i.Cluster, state, 0)
	calls.Wait()

	response := &veclogv1.GetStatusResponse{ClusterId: state.ClusterID, FeatureVersion: uint32(state.FeatureVersion)}
	assignmentCounts := placement.CountAssignments(state.Placements)
	observations.AreAliasSwitchesBlocked = state.CanGrantAliasLease(state.LiveNodes)
	for _, report := range nodes {
		report.State = describeNodeState(report.Error == "", state.Draining[report.Name], assignmentCounts[report.Name])
		if report.State == nodeStateDown && report.hasTimedOut && state.LiveNodes[report.Name] && observations.MetadataError == "" {
			report.State = nodeStateSlow
		}
		report.addToShards(shardsByCollection)
		response.Nodes = append(response.Nodes, report.NodeStatus)
		if report.State != nodeStateDrained {
			observations.Nodes = append(observations.Nodes, report.buildObservation(state))
		} else if state.RemovedNodes[report.Name] && state.LiveNodes[report.Name] {
			observations.RestartedDrainedNodes = append(observations.RestartedDrainedNodes, report.Name)
		} else if state.Nodes[report.Name].Role == metapb.RoleGateway && state.MayServeStaleCatalog(report.Name) &&
			(state.GetSuccessor(report.Name) != nil || observations.AreAliasSwitchesBlocked) {
			observations.UnstoppedGateways = append(observations.UnstoppedGateways, report.Name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(state.CollectionsByName)) {
		id, gracePeriod := state.CollectionsByName[name].Id, health.GetCreationGracePeriod(state.CollectionsByName[name].ShardCount)
		observed := health.Collection{Name: name, IsFenced: state.Fenced[id], IsNew: time.Since(state.DiscoveryTimes[id]) < gracePeriod}
		observed.HistoryConflict = state.GetHistoryConflict(id)
		observed.UnfinishedSwitch = backend.DescribeUnfinishedSwitch(state, id)
		if stored := state.WriteStates[id]; stored.GetIsMirrorStopped() {
			observed.StoppedMirrorSource = stored.Peer
		}
		if index := state.Indexes[id]; index != nil {
			observed.Index = SummarizeIndex(index, listIndexStatuses(id, shardsByCollection[id], nodes))
			recallmeter.SetRecall(observed.Index, id, index, tallies)
			RequestFirstRecall(i.RecallMeter, observed.Index, id)
		}
		for _, report := range shardsByCollection[id] {
			report.observation.HasWrites = report.status.Head > 0
			observed.Shards = append(observed.Shards, report.observation)
		}
		observations.Collections = append(observations.Collections, observed)
	}
	for id := range state.SoftDeleted {
		// Another gateway's wall clock may have set the time, which only shifts the warning.
		if record := state.CollectionSnapshots[id]; time.Since(time.UnixMilli(record.CreateUnixMs)).Abs() > health.MaxDropSealDuration {
			observations.StalledDrops = append(observations.StalledDrops, health.Drop{Collection: record.GetSchema().Name, Snapshot: record.Name})
		}
	}
	problems, verdicts := health.Diagnose(observations)
	for _, observed := range observations.Collections {
		schema := state.CollectionsByName[observed.Name]
		report := collectionReport{schema: schema, index: observed.Index, shards: shardsByCollection[schema.Id], verdicts: verdicts[schema.Name], nodes: nodes}
		response.Collections = append(response.Collections, report.describe(state, request.Selection))
	}
	for _, problem := range problems {
		response.Problems = append(response.Problems, problem.String())
		response.ProblemDetails = append(response.ProblemDetails, &veclogv1.Problem{
			Severity: problem.Severity.String(), Cause: problem.Cause, Consequence: problem.Consequence, Nodes: problem.Nodes,
		})
	}
	return response, nil
}

// inspectCollections returns all shards by collection ID, and sets observations.MetadataError.
func (i *Inspector) inspectCollections(ctx context.Context, state *metastore.CatalogState, observations *health.Observations) map[uint64][]shardReport {
	shardsByCollection := map[uint64][]shardReport{}
	var calls sync.WaitGroup
	for _, schema := range state.CollectionsByName {
		reports := make([]shardReport, schema.ShardCount)
		shardsByCollection[schema.Id] = reports
		calls.Go(func() { copy(reports, i.inspectShards(ctx, schema, backend.ListIndexes(len(reports)))) })
	}
	syncContext, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	if _, err := i.Catalog.Sync(syncContext); err != nil {
		observations.MetadataError = err.Error()
	}
	calls.Wait()
	return shardsByCollection
}

const (
	nodeStateDown    = "down"
	nodeStateSlow    = "slow"
	nodeStateDrained = "drained"
)

func describeNodeState(isAnswering, hasDrainMark bool, assignmentCount int) string {
	switch {
	case hasDrainMark && assignmentCount == 0:
		return nodeStateDrained
	case !isAnswering:
		return nodeStateDown
	case hasDrainMark:
		return "draining"
	default:
		return "up"
	}
}
