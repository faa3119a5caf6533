package querynode

import (
	"context"
	"strings"

	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/shard"
	"github.com/gunnarsen-visual/veclog/internal/vector"
)

// GetStatus implements querypb.QueryServer.
func (n *queryNode) GetStatus(_ context.Context, request *querypb.GetStatusRequest) (*querypb.GetStatusResponse, error) {
	response := &querypb.GetStatusResponse{KernelName: vector.GetKernelName()}
	for loader := range n.getAssignment().iterateLoaders() {
		if request.CollectionId == 0 || request.CollectionId == loader.schema.Id {
			shardStatus := n.newShardStatus(loader.shard)
			loader.shard.accessReplica(func(r *replica.Replica) { setReplicaStatus(shardStatus, r) })
			response.Shards = append(response.Shards, shardStatus)
		}
	}
	return response, nil
}

// LocateKey implements querypb.QueryServer.
func (n *queryNode) LocateKey(_ context.Context, request *querypb.LocateKeyRequest) (*querypb.LocateKeyResponse, error) {
	response := &querypb.LocateKeyResponse{}
	collection := n.getAssignment()[request.CollectionId]
	if collection == nil {
		return response, nil
	}
	loader := collection.getLoader(shard.RouteKey(request.Key, collection.schema.ShardCount))
	if loader == nil {
		return response, nil
	}
	response.Status = n.newShardStatus(loader.shard)
	loader.shard.accessReplica(func(r *replica.Replica) {
		setReplicaStatus(response.Status, r)
		response.Position = r.FindPosition([]byte(request.Key))
		response.IsSpilled = r.IsSpilled(response.Position)
		for _, entry := range r.Manifest().Segments {
			if entry.Start < response.Position && response.Position <= entry.End {
				response.SegmentKey = entry.GetObjectKey(loader.shard.id)
			}
		}
	})
	return response, nil
}

func (n *queryNode) newShardStatus(served *servedShard) *querypb.ShardStatus {
	shardStatus := &querypb.ShardStatus{CollectionId: served.id.Collection, Shard: served.id.Index, IsFresh: n.isFresh(served), Head: served.getHead()}
	if err := served.loadError.Load(); err != nil {
		shardStatus.LoadError = strings.ToValidUTF8((*err).Error(), "?")
	} else if err := n.memory.checkIndexLimit(); err != nil {
		shardStatus.LoadError = err.Error()
	}
	return shardStatus
}

func setReplicaStatus(shardStatus *querypb.ShardStatus, r *replica.Replica) {
	statistics := r.GetStatistics()
	shardStatus.Applied = r.Applied()
	shardStatus.Checkpoint = r.Manifest().Checkpoint
	shardStatus.ManifestVersion = r.Manifest().Version
	shardStatus.LiveRowCount = uint64(statistics.LiveRowCount)
	shardStatus.ResidentBytes = uint64(statistics.ResidentBytes)
	shardStatus.SpilledBytes = uint64(statistics.SpilledBytes)
}
