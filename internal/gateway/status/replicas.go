package status

import (
	"slices"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/health"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
)

// describeDetail lists every node that has a part in the shard.
func (r *shardReport) describeDetail(verdict health.ShardVerdict, nodes []nodeReport) *veclogv1.ShardDetail {
	detail := &veclogv1.ShardDetail{Status: r.status, State: verdict.Severity.String(), Consequences: verdict.Consequences}
	addReplica := func(name, role string, replica *veclogv1.ShardReplica) {
		if index := slices.IndexFunc(nodes, func(node nodeReport) bool { return node.Name == name }); index >= 0 && nodes[index].Error != "" {
			replica = &veclogv1.ShardReplica{State: nodeStateDown, Error: nodes[index].Error}
			if nodes[index].State == nodeStateSlow {
				replica.State = nodeStateSlow
			}
		}
		replica.Node, replica.Role = name, role
		detail.Replicas = append(detail.Replicas, replica)
	}
	for _, name := range slices.Sorted(slices.Values(r.observation.LogNodes)) {
		addReplica(name, metapb.RoleLog, &veclogv1.ShardReplica{State: r.describeLogReplica(name)})
	}
	for index, name := range r.status.QueryNodes {
		addReplica(name, metapb.RoleQuery, describeQueryReplica(r.replicas[index]))
	}
	if r.status.FlushNode != "" {
		replica := &veclogv1.ShardReplica{State: "sealing"}
		if r.observation.IsCheckpointOverdue {
			replica.State = "overdue"
		} else if r.status.LogLeader != "" && r.status.Checkpoint >= r.status.Head {
			replica.State = "flushed"
		}
		addReplica(r.status.FlushNode, metapb.RoleFlush, replica)
	}
	return detail
}

func (r *shardReport) describeLogReplica(nodeName string) string {
	switch {
	case nodeName == r.status.LogLeader:
		return "leader"
	case !r.hasLeader:
		return "unknown"
	case slices.Contains(r.observation.SyncedLogNodes, nodeName):
		return "synced"
	default:
		return "behind"
	}
}

// describeQueryReplica takes nil for a node that does not report the shard yet.
func describeQueryReplica(reported *querypb.ShardStatus) *veclogv1.ShardReplica {
	replica := &veclogv1.ShardReplica{State: "loading", Error: reported.GetLoadError()}
	if reported != nil && reported.StalenessNs != nil {
		replica.State, replica.Applied, replica.StalenessSeconds = "stale", &reported.Applied, new(convertToSeconds(*reported.StalenessNs))
	}
	if reported.GetIsFresh() {
		replica.State, replica.Applied = "fresh", &reported.Applied
	}
	return replica
}
