package health

import (
	"fmt"
	"slices"
)

// addShardImpacts also sets d.verdict.
func (d *diagnosis) addShardImpacts(collection Collection, shard Shard) {
	d.verdict = ShardVerdict{}
	if len(shard.LogNodes) == 0 {
		causes := d.explainBy(d.metadataCauses, "collection "+collection.Name+" has no placement, which needs enough live log nodes")
		d.addShardImpact(causes, impact{Critical, "writes fail", writes}, collection.Name)
		d.addShardImpact(causes, impact{Critical, "reads fail", reads}, collection.Name)
		return
	}
	if collection.IsFrozen {
		d.addShardImpact(d.explainBy(nil, "`veclog recover` has not finished with collection "+collection.Name), impact{Critical, "writes fail", writes}, collection.Name)
		return
	}
	logCauses := d.addLogImpacts(collection.Name, shard)
	d.addQueryImpacts(collection.Name, shard, logCauses)
	sealingCauses := d.addSealingImpacts(collection.Name, shard, logCauses)
	if shard.InsertRefusal != "" {
		causes := d.explainBy(sealingCauses, "inserts are refused: "+shard.InsertRefusal, shard.LogLeader)
		d.addShardImpact(causes, impact{Critical, "inserts are refused, and clients retry them", writes}, collection.Name)
	}
}

// addLogImpacts returns why the shard's log accepts no write, or nil if it does.
func (d *diagnosis) addLogImpacts(collectionName string, shard Shard) []*finding {
	if shard.LogLeader == "" {
		causes := d.explainBy(d.listFaults(shard.LogNodes...), "log groups have no leader")
		d.addShardImpact(causes, impact{Critical, "writes fail: there is no log leader", writes}, collectionName)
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

func (d *diagnosis) addQueryImpacts(collectionName string, shard Shard, logCauses []*finding) {
	staleNodes := subtractNames(shard.QueryNodes, shard.FreshQueryNodes)
	if len(staleNodes) == 0 && len(shard.QueryNodes) > 0 {
		return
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
		return
	}
	description := fmt.Sprintf("reads continue on %d of %d replicas; do not stop another query node", len(shard.FreshQueryNodes), len(shard.QueryNodes))
	d.addShardImpact(causes, impact{description: description}, collectionName)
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
	if len(causes) == 0 && shard.FlushNode != "" {
		causes = []*finding{d.addFault(shard.FlushNode, "does not seal its shards within their seal interval")}
	}
	causes = d.explainBy(causes, "no flush node is assigned")
	d.addShardImpact(causes, impact{severity: Critical, description: "new rows do not reach the object store, and inserts are refused once the log backlog is full"}, collectionName)
	return causes
}
