package status

import (
	"cmp"
	"math"
	"slices"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/health"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
)

const (
	// unknownMapValue marks a shard for which no node supplied a value.
	unknownMapValue = -1
	// promisedStalenessSeconds is the staleness up to which a replica answers reads.
	promisedStalenessSeconds = 1
)

// collectionReport holds all that is known about one collection.
type collectionReport struct {
	schema *metapb.Collection
	// index is nil if the collection has none.
	index *veclogv1.Index
	// shards and verdicts are indexed by shard.
	shards   []shardReport
	verdicts []health.ShardVerdict
	nodes    []nodeReport
}

// describe lists all shards if selection is nil.
func (r *collectionReport) describe(state *metastore.CatalogState, selection *veclogv1.StatusSelection) *veclogv1.CollectionStatus {
	shards := make([]*veclogv1.ShardStatus, len(r.shards))
	for index := range r.shards {
		shards[index] = r.shards[index].describe()
	}
	collection := backend.DescribeCollection(state, r.schema)
	result := &veclogv1.CollectionStatus{Collection: collection, Summary: summarizeShards(shards, r.verdicts), Index: r.index}
	for name, alias := range state.Aliases {
		if alias.Collection == r.schema.Name {
			result.Aliases = append(result.Aliases, name)
		}
	}
	slices.Sort(result.Aliases)
	switch {
	case selection == nil:
		result.Shards = shards
	case selection.CollectionName == r.schema.Name:
		result.ShardMap = r.buildShardMap()
		if selection.Shard != nil && *selection.Shard < r.schema.ShardCount {
			result.SelectedShard = r.shards[*selection.Shard].describeDetail(r.verdicts[*selection.Shard], r.nodes)
		}
	}
	return result
}

// listIndexStatuses returns one status for each serving query node that has answered.
func listIndexStatuses(collectionID uint64, shards []shardReport, nodes []nodeReport) (statuses []*querypb.IndexStatus) {
	for _, node := range nodes {
		isOnNode := func(shard shardReport) bool { return slices.Contains(shard.status.QueryNodes, node.Name) }
		if node.query != nil && slices.ContainsFunc(shards, isOnNode) {
			statuses = append(statuses, FindIndexStatus(node.query, collectionID))
		}
	}
	return statuses
}

func summarizeShards(shards []*veclogv1.ShardStatus, verdicts []health.ShardVerdict) *veclogv1.CollectionSummary {
	worst := slices.MaxFunc(shards, func(a, b *veclogv1.ShardStatus) int {
		return cmp.Or(
			cmp.Compare(verdicts[a.Shard].Severity, verdicts[b.Shard].Severity),
			cmp.Compare(max(a.StalenessSeconds, promisedStalenessSeconds), max(b.StalenessSeconds, promisedStalenessSeconds)),
			cmp.Compare(a.CheckpointAgeSeconds, b.CheckpointAgeSeconds))
	})
	summary := &veclogv1.CollectionSummary{State: verdicts[worst.Shard].Severity.String(), WorstShard: worst.Shard}
	for _, shard := range shards {
		verdict := verdicts[shard.Shard]
		if verdict.Severity != health.Healthy {
			summary.UnhealthyShardCount++
		}
		if verdict.FailsWrites {
			summary.UnwritableShardCount++
		}
		if verdict.FailsReads {
			summary.UnreadableShardCount++
		}
		summary.LiveRowCount += shard.LiveRowCount
		if shard.StalenessSeconds > summary.StalenessSeconds {
			summary.StalenessSeconds, summary.StalestShard = shard.StalenessSeconds, shard.Shard
		}
		if shard.CheckpointAgeSeconds > summary.CheckpointAgeSeconds {
			summary.CheckpointAgeSeconds, summary.OldestCheckpointShard = shard.CheckpointAgeSeconds, shard.Shard
		}
	}
	for _, name := range []string{"live_row_count", "staleness_seconds", "checkpoint_age_seconds"} {
		if slices.ContainsFunc(shards, func(shard *veclogv1.ShardStatus) bool { return slices.Contains(shard.UnknownValues, name) }) {
			summary.UnknownValues = append(summary.UnknownValues, name)
		}
	}
	return summary
}

// buildShardMap rounds staleness to 0.1 s and checkpoint age to 1 s, so that the lists compress well.
func (r *collectionReport) buildShardMap() *veclogv1.ShardMap {
	roundUp := func(seconds float64, isKnown bool, stepsPerSecond float64) float64 {
		if !isKnown {
			return unknownMapValue
		}
		return math.Ceil(seconds*stepsPerSecond) / stepsPerSecond
	}
	shardMap := &veclogv1.ShardMap{}
	for index, shard := range r.shards {
		shardMap.States = append(shardMap.States, uint32(r.verdicts[index].Severity))
		shardMap.StalenessSeconds = append(shardMap.StalenessSeconds, roundUp(shard.status.StalenessSeconds, shard.hasStaleness, 10))
		shardMap.CheckpointAgeSeconds = append(shardMap.CheckpointAgeSeconds, roundUp(shard.status.CheckpointAgeSeconds, shard.hasLeader, 1))
	}
	return shardMap
}
