package gateway

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/logclient"
	"github.com/gunnarsen-visual/veclog/internal/placement"
	"github.com/gunnarsen-visual/veclog/internal/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/shard"
)

// inspectionTimeout is how long status and explain wait for a node before they report it as failed.
const inspectionTimeout = time.Second

func (s *service) getStatus(ctx context.Context, _ *veclogv1.GetStatusRequest) (*veclogv1.GetStatusResponse, error) {
	snapshot := s.catalog.Snapshot()
	names := slices.Sorted(maps.Keys(snapshot.CollectionsByName))
	response := &veclogv1.GetStatusResponse{
		ClusterId: snapshot.ClusterID, FeatureVersion: uint32(snapshot.FeatureVersion), Collections: make([]*veclogv1.CollectionStatus, len(names)),
	}
	var calls errgroup.Group
	calls.Go(func() error {
		ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
		defer cancel()
		_, err := s.catalog.Sync(ctx)
		return err
	})
	for index, name := range names {
		calls.Go(func() error {
			schema := snapshot.CollectionsByName[name]
			response.Collections[index] = &veclogv1.CollectionStatus{
				Collection: describeSchema(schema), Shards: s.inspectShards(ctx, schema, listIndexes(int(schema.ShardCount))),
			}
			return nil
		})
	}
	if err := calls.Wait(); err != nil {
		response.Problems = append(response.Problems, fmt.Sprintf("the meta nodes are unavailable: %v", err))
	}

	// Replicas are read after the heads, so writes in between do not count as lag.
	replicas := map[replicaID]*querypb.ShardStatus{}
	assignmentCounts := placement.CountAssignments(snapshot.Placements)
	for _, report := range s.inspectNodes(ctx, snapshot.Nodes) {
		report.State = describeNodeState(report.Error == "", snapshot.Draining[report.Name], assignmentCounts[report.Name])
		response.Nodes = append(response.Nodes, report.NodeStatus)
		response.Problems = append(response.Problems, listNodeProblems(report)...)
		for _, replica := range report.replicas {
			replicas[replicaID{report.Name, shard.ID{Collection: replica.CollectionId, Index: replica.Shard}}] = replica
		}
	}
	for _, collectionStatus := range response.Collections {
		collectionID := snapshot.CollectionsByName[collectionStatus.Collection.Name].Id
		for _, shardStatus := range collectionStatus.Shards {
			for _, nodeName := range shardStatus.QueryNodes {
				addReplicaStatus(shardStatus, replicas[replicaID{nodeName, shard.ID{Collection: collectionID, Index: shardStatus.Shard}}])
			}
		}
		response.Problems = append(response.Problems, listCollectionProblems(collectionStatus)...)
	}
	return response, nil
}

type replicaID struct {
	nodeName string
	shard    shard.ID
}

// inspectShards returns the placement, head and checkpoint of shards, as far as they can be read in time.
func (s *service) inspectShards(ctx context.Context, schema *metapb.Collection, shards []uint32) []*veclogv1.ShardStatus {
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	heads := map[uint32]uint64{}
	var headsRead sync.WaitGroup
	headsRead.Go(func() {
		// A shard that is absent from heads is reported as having no leader.
		_ = s.log.ReadHeads(ctx, schema, logclient.HeadsRequest{Shards: shards, OnHead: func(shardIndex uint32, head uint64) { heads[shardIndex] = head }})
	})
	// Without meta nodes, the query replicas supply the checkpoints.
	manifests, _ := s.store.ListManifests(ctx, schema.Id)
	headsRead.Wait()

	placement := s.catalog.Snapshot().Placements[schema.Id]
	statuses := make([]*veclogv1.ShardStatus, len(shards))
	for index, shardIndex := range shards {
		shardPlacement, checkpoint := getShardPlacement(placement, shardIndex), manifests[shardIndex].Checkpoint
		statuses[index] = &veclogv1.ShardStatus{
			Shard: shardIndex, FlushNode: shardPlacement.GetFlushNode(), QueryNodes: shardPlacement.GetQueryNodes(),
			Head: max(heads[shardIndex], checkpoint), Checkpoint: checkpoint,
		}
		if _, isConfirmed := heads[shardIndex]; isConfirmed {
			statuses[index].LogLeader = s.log.GetLeader(schema, shardIndex)
		}
	}
	return statuses
}

// addReplicaStatus merges the report of one query replica, which is nil if it did not answer.
func addReplicaStatus(target *veclogv1.ShardStatus, replica *querypb.ShardStatus) {
	if replica == nil {
		return
	}
	if target.LogLeader == "" {
		target.Head = max(target.Head, replica.Head, replica.Applied)
	}
	target.Checkpoint = max(target.Checkpoint, min(replica.Checkpoint, target.Head))
	target.LagRowCount = max(target.LagRowCount, target.Head-min(replica.Applied, target.Head))
	if target.FreshReplicaCount == 0 {
		target.LiveRowCount = replica.LiveRowCount
	}
	if replica.IsFresh {
		target.FreshReplicaCount++
	}
}

func describeNodeState(isAnswering, hasDrainMark bool, assignmentCount int) string {
	switch {
	case hasDrainMark && assignmentCount == 0:
		return "drained"
	case !isAnswering:
		return "down"
	case hasDrainMark:
		return "draining"
	default:
		return "up"
	}
}

func listNodeProblems(report nodeReport) []string {
	if report.Error != "" {
		return []string{fmt.Sprintf("node %s does not answer: %s", report.Name, report.Error)}
	}
	for _, replica := range report.replicas {
		if replica.LoadError != "" {
			return []string{fmt.Sprintf("node %s cannot load shard %v: %s", report.Name, shard.ID{Collection: replica.CollectionId, Index: replica.Shard}, replica.LoadError)}
		}
	}
	return nil
}

func listCollectionProblems(collectionStatus *veclogv1.CollectionStatus) (problems []string) {
	shardCounts := map[string]int{}
	for _, shardStatus := range collectionStatus.Shards {
		if shardStatus.LogLeader == "" {
			shardCounts["no log leader"]++
		}
		if shardStatus.FlushNode == "" {
			shardCounts["no flush node"]++
		}
		if shardStatus.FreshReplicaCount == 0 {
			shardCounts["no fresh query replica"]++
		} else if int(shardStatus.FreshReplicaCount) < len(shardStatus.QueryNodes) {
			shardCounts["a query replica that is not fresh"]++
		}
	}
	for _, problem := range slices.Sorted(maps.Keys(shardCounts)) {
		problems = append(problems, fmt.Sprintf("collection %s: %d of %d shards have %s",
			collectionStatus.Collection.Name, shardCounts[problem], len(collectionStatus.Shards), problem))
	}
	return problems
}

func (s *service) explainKey(ctx context.Context, request *veclogv1.ExplainRequest) (*veclogv1.ExplainResponse, error) {
	target, err := s.collections.resolveName(ctx, request.Collection)
	if err != nil {
		return nil, err
	}
	if err := shard.ValidateKey(request.Key); err != nil {
		return nil, newInvalidError("key: %v", err)
	}
	shardStatus := s.inspectShards(ctx, target.schema, []uint32{shard.RouteKey(request.Key, target.schema.ShardCount)})[0]
	response := &veclogv1.ExplainResponse{Shard: shardStatus}
	for _, nodeName := range shardStatus.QueryNodes {
		location, err := s.locateKey(ctx, nodeName, &querypb.LocateKeyRequest{CollectionId: target.schema.Id, Key: request.Key})
		addReplicaStatus(shardStatus, location.GetStatus())
		response.Replicas = append(response.Replicas, &veclogv1.KeyReplica{
			Node: nodeName, Error: status.Convert(err).Message(),
			IsFresh: location.GetStatus().GetIsFresh(), Applied: location.GetStatus().GetApplied(),
			RowPosition: location.GetPosition(), Copy: describeCopy(location), Segment: location.GetSegmentKey(),
		})
	}
	return response, nil
}

func (s *service) locateKey(ctx context.Context, nodeName string, request *querypb.LocateKeyRequest) (*querypb.LocateKeyResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	connection, err := s.connect(nodeName)
	if err != nil {
		return nil, err
	}
	location, err := querypb.NewQueryClient(connection).LocateKey(ctx, request)
	if err == nil && location.Status == nil {
		return nil, errors.New("the node does not hold the shard")
	}
	return location, err
}

func describeCopy(location *querypb.LocateKeyResponse) string {
	switch {
	case location.GetPosition() == 0:
		return ""
	case location.SegmentKey != "":
		return "sealed"
	case location.IsSpilled:
		return "spilled"
	default:
		return "growing"
	}
}
