package health

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// CheckpointGracePeriod is how long after its seal interval a checkpoint is overdue.
const CheckpointGracePeriod = 5 * time.Second

// GetCreationGracePeriod returns the time that a new collection has to start its shardCount shards.
func GetCreationGracePeriod(shardCount uint32) time.Duration {
	return 10*time.Second + time.Duration(shardCount)*10*time.Millisecond
}

// addShardImpacts also sets d.verdict.
func (d *diagnosis) addShardImpacts(collection Collection, shard Shard) {
	d.verdict = ShardVerdict{}
	if collection.IsNew && !shard.HasWrites && d.metadataCauses == nil {
		if len(shard.LogNodes) == 0 && len(d.listUsableNodes(d.listNodeNames(metapb.RoleLog))) > 0 {
			return
		}
		shard = d.predictStartedShard(shard)
	}
	if len(shard.LogNodes) == 0 {
		causes := d.explainBy(d.metadataCauses, "collection "+collection.Name+" has no placement, which needs enough live log nodes")
		d.addShardImpact(causes, impact{Critical, "writes fail", writes}, collection.Name)
		d.addShardImpact(causes, impact{Critical, "reads fail", reads}, collection.Name)
		return
	}
	if collection.IsFenced {
		d.addShardImpact(d.explainBy(nil, "`veclog recover` has not finished with collection "+collection.Name), impact{Critical, "writes fail", writes}, collection.Name)
		return
	}
	if collection.HistoryConflict != "" {
		d.addShardImpact(d.explainBy(nil, collection.HistoryConflict), impact{Critical, "writes are refused, and reads may lack flushed rows", writes}, collection.Name)
		return
	}
	if collection.UnfinishedSwitch != "" {
		d.addShardImpact(d.explainBy(nil, collection.UnfinishedSwitch), impact{Critical, "writes are refused, and clients retry them", writes}, collection.Name)
	}
	logCauses := d.addLogImpacts(collection.Name, shard)
	queryCauses := d.addQueryImpacts(collection.Name, shard, logCauses)
	sealingCauses := d.addSealingImpacts(collection.Name, shard, logCauses)
	if shard.InsertRefusal != "" {
		causes, description := slices.Concat(sealingCauses, queryCauses), "inserts are refused, and clients retry them"
		if len(causes) > 0 {
			description += ": " + shard.InsertRefusal
		}
		d.addShardImpact(d.explainBy(causes, "inserts are refused: "+shard.InsertRefusal, shard.LogLeader), impact{Critical, description, writes}, collection.Name)
	}
}

// predictStartedShard returns the state that a shard of a new collection will reach on its usable nodes.
func (d *diagnosis) predictStartedShard(shard Shard) Shard {
	shard.SyncedLogNodes, shard.FreshQueryNodes = d.listUsableNodes(shard.LogNodes), d.listUsableNodes(shard.QueryNodes)
	if 2*len(shard.SyncedLogNodes) > len(shard.LogNodes) {
		shard.LogLeader = shard.SyncedLogNodes[0]
	}
	return shard
}

// listUsableNodes keeps a node that only answers late or only lacks its lease, as while it starts thousands of shards.
func (d *diagnosis) listUsableNodes(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		node := d.findNode(name)
		return node.Error != "" && !node.HasLease || node.LoadError != ""
	})
}

// addLogImpacts returns why the shard's log accepts no write, or nil if it does.
func (d *diagnosis) addLogImpacts(collectionName string, shard Shard) []*finding {
	if shard.LogLeader == "" {
		causes := d.explainBy(d.listFaults(shard.LogNodes...), "log groups have no leader")
		d.addShardImpact(causes, impact{Critical, "writes fail: there is no log leader" + d.describeLogWait(shard), writes}, collectionName)
		return causes
	}
	// An idle replica has every entry even if its disk hangs.
	synced := slices.DeleteFunc(slices.Clone(shard.SyncedLogNodes), func(name string) bool { return d.faultyDisks[name] })
	if shard.SyncedLogNodes == nil {
		synced = slices.DeleteFunc(slices.Clone(shard.LogNodes), func(name string) bool { return d.faults[name] != nil })
	}
	if len(synced) >= len(shard.LogNodes) {
		return nil
	}
	var causes []*finding
	for _, name := range subtractNames(shard.LogNodes, synced) {
		causes = append(causes, d.addFault(name, "has log replicas that do not keep up with their leaders"))
	}
	counts := fmt.Sprintf("%d of %d replicas", len(synced), len(shard.LogNodes))
	if 2*len(synced) <= len(shard.LogNodes) {
		d.addShardImpact(causes, impact{Critical, "writes are delayed or fail: only " + counts + " sync promptly", writes}, collectionName)
		return causes
	}
	d.addShardImpact(causes, impact{description: "writes continue on " + counts + "; do not stop another log node"}, collectionName)
	return nil
}

// describeLogWait names the absent nodes for which the shard's restarted log nodes wait, or is empty.
func (d *diagnosis) describeLogWait(shard Shard) string {
	var absent []string
	for _, name := range shard.LogNodes {
		for _, awaited := range d.findNode(name).Report.GetAwaitedLogNodes() {
			if d.faults[awaited] != nil || d.findNode(awaited).Name == "" {
				absent = append(absent, awaited)
			}
		}
	}
	if len(absent) == 0 {
		return ""
	}
	absent = slices.Compact(slices.Sorted(slices.Values(absent)))
	return fmt.Sprintf(", because a restarted log node waits for %[1]s, which may hold the only copy of acknowledged writes; "+
		"bring back %[1]s or, if that is impossible, run `veclog declare-lost %[2]s`", strings.Join(absent, " and "), strings.Join(absent, " "))
}

// addQueryImpacts returns why the shard has no fresh replica, or nil if it has one.
func (d *diagnosis) addQueryImpacts(collectionName string, shard Shard, logCauses []*finding) []*finding {
	if shard.DrainedQueryReplicaCount > 0 {
		causes := d.explainBy(nil, "drains have left fewer query nodes than --query-replicas")
		d.addShardImpact(causes, impact{description: "a query replica has no replacement; add a query node, or lower --query-replicas"}, collectionName)
	}
	staleNodes := subtractNames(shard.QueryNodes, shard.FreshQueryNodes)
	if len(staleNodes) == 0 && len(shard.QueryNodes) > 0 {
		return nil
	}
	// Without its log, no replica can prove that it is fresh.
	if logCauses == nil {
		for _, name := range staleNodes {
			d.addFault(name, "has query replicas that are loading or behind their logs")
		}
	}
	causes := d.explainBy(append(d.listFaults(staleNodes...), logCauses...), "no query node is assigned")
	if len(shard.FreshQueryNodes) == 0 {
		d.addShardImpact(causes, impact{Critical, "reads fail: there is no fresh query replica", reads}, collectionName)
		return causes
	}
	description := fmt.Sprintf("reads continue on %d of %d replicas; do not stop another query node", len(shard.FreshQueryNodes), len(shard.QueryNodes))
	d.addShardImpact(causes, impact{description: description}, collectionName)
	return nil
}

// addSealingImpacts returns why the shard's checkpoint does not advance, or nil if it does.
func (d *diagnosis) addSealingImpacts(collectionName string, shard Shard, logCauses []*finding) []*finding {
	causes := d.listFaults(shard.FlushNode)
	if !shard.IsCheckpointOverdue && shard.FlushNode != "" {
		d.addShardImpact(causes, impact{description: "sealing may be delayed until the node recovers or is replaced"}, collectionName)
		return causes
	}
	if causes == nil {
		causes = slices.Concat(d.metadataCauses, logCauses)
	}
	// The leader reports the checkpoint, which it reads from the meta nodes.
	if len(causes) == 0 && shard.FlushNode != "" && d.findNode(shard.LogLeader).Report.GetIsMetadataUnreachable() {
		causes = d.listFaults(shard.LogLeader)
		d.addShardImpact(causes, impact{severity: Critical, description: "their log leader learns of no seal, so inserts are refused once its backlog is full"}, collectionName)
		return causes
	}
	if len(causes) == 0 && shard.IsFlushNodeNew {
		causes = d.explainBy(d.listFaults(d.listNodeNames(metapb.RoleFlush)...), "shards have a new or restarted flush node")
		d.addShardImpact(causes, impact{description: "sealing is late, and their new flush node is catching up"}, collectionName)
		return causes
	}
	if len(causes) == 0 && shard.FlushNode != "" {
		causes = []*finding{d.addFault(shard.FlushNode, "does not seal its shards within their seal interval")}
	}
	causes = d.explainBy(causes, "no flush node is assigned")
	d.addShardImpact(causes, impact{severity: Critical, description: "new rows do not reach the object store, and inserts are refused once the log backlog is full"}, collectionName)
	return causes
}
