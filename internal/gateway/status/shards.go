package status

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/health"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/nodepb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
)

// shardReport accumulates what the nodes say about one shard.
type shardReport struct {
	status      *veclogv1.ShardStatus
	observation health.Shard
	// replicas is parallel to status.QueryNodes. An element is nil if the node sent no report.
	replicas                                         []*querypb.ShardStatus
	hasManifest, hasReplica, hasLeader, hasStaleness bool
}

// inspectShards returns the placement, head and checkpoint of shards, as far as they can be read in time.
func (i *Inspector) inspectShards(ctx context.Context, schema *metapb.Collection, shards []uint32) []shardReport {
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	heads := map[uint32]uint64{}
	var headsRead sync.WaitGroup
	headsRead.Go(func() {
		// A shard that is absent from heads is reported as having no leader.
		_ = i.Log.ReadHeads(ctx, schema, logclient.HeadsRequest{Shards: shards, OnHead: func(shardIndex uint32, head uint64) { heads[shardIndex] = head }})
	})
	// Without meta nodes, the query replicas supply the checkpoints.
	manifests, manifestErr := i.Store.ListManifests(ctx, schema.Id)
	headsRead.Wait()

	placement := i.Catalog.GetState().Placements[schema.Id]
	reports := make([]shardReport, len(shards))
	for index, shardIndex := range shards {
		shardPlacement, checkpoint := backend.GetShardPlacement(placement, shardIndex), manifests[shardIndex].Checkpoint
		status := &veclogv1.ShardStatus{
			Shard: shardIndex, FlushNode: shardPlacement.GetFlushNode(), QueryNodes: shardPlacement.GetQueryNodes(),
			Head: max(heads[shardIndex], checkpoint), Checkpoint: checkpoint,
		}
		if _, isConfirmed := heads[shardIndex]; isConfirmed {
			status.LogLeader = i.Log.GetLeader(schema, shardIndex)
		}
		observation := health.Shard{LogLeader: status.LogLeader, FlushNode: status.FlushNode, QueryNodes: status.QueryNodes}
		observation.DrainedQueryReplicaCount = int(placement.GetDrainedQueryReplicaCount())
		if groups := placement.GetGroups(); len(groups) > 0 {
			observation.LogNodes = groups[int(shardIndex)%len(groups)].Nodes
		}
		reports[index] = shardReport{status: status, observation: observation, replicas: make([]*querypb.ShardStatus, len(status.QueryNodes)), hasManifest: manifestErr == nil}
	}
	return reports
}

// addReplica merges the report of one query replica, which is nil if it did not answer.
func (r *shardReport) addReplica(nodeName string, replica *querypb.ShardStatus) {
	target := r.status
	index := slices.Index(target.QueryNodes, nodeName)
	if replica == nil || index < 0 {
		return
	}
	r.replicas[index], r.hasReplica = replica, true
	if replica.StalenessNs != nil {
		r.hasStaleness, target.StalenessSeconds = true, max(target.StalenessSeconds, convertToSeconds(*replica.StalenessNs))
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
		r.observation.FreshQueryNodes = append(r.observation.FreshQueryNodes, nodeName)
	}
}

// addLeader ignores a node that considers itself the leader but has not confirmed the head.
func (r *shardReport) addLeader(nodeName string, syncedNodes []string, led *nodepb.LogShardHealth) {
	if nodeName != r.status.LogLeader {
		return
	}
	r.hasLeader, r.status.CheckpointAgeSeconds = true, convertToSeconds(led.CheckpointAgeNs)
	r.observation.SyncedLogNodes, r.observation.InsertRefusal = syncedNodes, led.InsertRefusal
	r.observation.IsCheckpointOverdue = led.IsCheckpointOverdue
}

// describe returns the public status once all reports are merged.
func (r *shardReport) describe() *veclogv1.ShardStatus {
	hasHead, hasFreshReplica := r.status.LogLeader != "", r.status.FreshReplicaCount > 0
	for _, value := range []struct {
		name    string
		isKnown bool
	}{
		{"head", hasHead}, {"checkpoint", r.hasManifest || hasFreshReplica}, {"lag_row_count", hasHead && r.hasReplica},
		{"live_row_count", hasFreshReplica}, {"checkpoint_age_seconds", r.hasLeader}, {"staleness_seconds", r.hasStaleness},
	} {
		if !value.isKnown {
			r.status.UnknownValues = append(r.status.UnknownValues, value.name)
		}
	}
	return r.status
}

// convertToSeconds rounds to milliseconds, which keeps the JSON short.
func convertToSeconds(nanoseconds int64) float64 {
	return float64(time.Duration(nanoseconds).Milliseconds()) / 1000
}
