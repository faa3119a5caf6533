package health

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

const (
	// HungDiskDuration is the duration of one disk write from which a log node is not ready.
	HungDiskDuration = 2 * time.Second
	slowDiskDuration = 400 * time.Millisecond
	// slowObjectStoreDuration is far above the latency of a store in another region.
	slowObjectStoreDuration = 2 * time.Second
)

// findNodeFaults records what is wrong with each node by itself.
func (d *diagnosis) findNodeFaults() {
	for _, node := range d.Nodes {
		var otherNodes []string
		d.faultyDisks[node.Name] = hasDiskFault(node)
		cause := d.describeFault(node)
		if cause == "" {
			continue
		}
		// A node that still renews its lease may be unreachable only from the observer.
		if node.Error != "" && node.HasLease && d.MetadataError == "" && node.Name != d.Gateway {
			otherNodes = []string{d.Gateway}
		}
		fault := d.addFault(node.Name, cause, otherNodes...)
		switch {
		case node.Report.GetIsMetadataDiverged():
			fault.addImpact(impact{severity: Critical, description: "it serves from its last copy of the metadata; export each collection before restarting it"})
		case node.Role == metapb.RoleGateway:
			fault.addImpact(impact{description: "its clients must use another gateway"})
		case node.Role == metapb.RoleQuery && hasStorageFault(node):
			fault.addImpact(impact{description: "it cannot load new shards or segments"})
		}
	}
}

// describeFault returns the most fundamental cause, or "" for a node without a fault.
func (d *diagnosis) describeFault(node Node) string {
	report := node.Report
	disk, store := report.GetDisk(), report.GetObjectStore()
	_, credentialsCause, lacksCredentials := strings.Cut(store.GetError(), objectstore.ErrCredentials.Error())
	switch {
	case node.Error != "":
		return "does not answer " + d.Gateway + ": " + node.Error
	case report.GetIsMetadataDiverged():
		return "ignores its meta nodes, which belong to another cluster or have lost committed state"
	case disk.GetError() != "":
		return "cannot write to its disk: " + disk.Error
	case hasDiskFault(node):
		return "has a slow or hung disk: a write has taken " + formatDuration(disk.DurationNs)
	case node.LoadError != "":
		return "cannot load " + node.LoadError
	case lacksCredentials:
		return objectstore.ErrCredentials.Error() + credentialsCause
	case store.GetError() != "":
		return "cannot use the object store: " + store.Error
	case hasStorageFault(node):
		return "has waited " + formatDuration(store.DurationNs) + " for one request to the object store"
	case d.MetadataError != "":
		// Every remaining cause follows from a failure of the meta nodes.
		return ""
	case report.GetIsMetadataUnreachable():
		return "reaches no quorum of meta nodes"
	case report.GetLacksEtcdLeader():
		return "is not connected to the etcd leader"
	case node.Role == metapb.RoleFlush && len(report.GetOutcomes()) > 0 && report.Outcomes[0].FailureCount > 0:
		return fmt.Sprintf("failed %d operations in the last %s, most recently %s", report.Outcomes[0].FailureCount, OutcomeWindow, report.Outcomes[0].LastError)
	case report.GetHasLostFailingShards():
		return "has failed to store or delete objects, so it gets no shards for 5 minutes or until a restart, unless no other flush node can take them"
	case !node.HasLease:
		return "holds no lease"
	default:
		return ""
	}
}

func hasDiskFault(node Node) bool {
	disk := node.Report.GetDisk()
	return disk.GetError() != "" || time.Duration(disk.GetDurationNs()) >= slowDiskDuration
}

func hasStorageFault(node Node) bool {
	store := node.Report.GetObjectStore()
	return store.GetError() != "" || time.Duration(store.GetDurationNs()) >= slowObjectStoreDuration
}

func formatDuration(nanoseconds int64) string {
	return time.Duration(nanoseconds).Round(10 * time.Millisecond).String()
}

// findLinkFaults attributes the broken links between otherwise faultless nodes to as few nodes as it can.
func (d *diagnosis) findLinkFaults() {
	peers := map[string][]string{}
	for _, node := range d.Nodes {
		for _, peer := range node.Report.GetUnreachableNodes() {
			if node.Role != metapb.RoleMeta && d.findNode(peer).Name != "" && !slices.Contains(peers[peer], node.Name) {
				peers[node.Name], peers[peer] = append(peers[node.Name], peer), append(peers[peer], node.Name)
			}
		}
	}
	for {
		var chosen string
		var chosenPeers []string
		for _, name := range slices.Sorted(maps.Keys(peers)) {
			unexplained := slices.DeleteFunc(peers[name], func(peer string) bool { return d.faults[peer] != nil })
			if peers[name] = unexplained; d.faults[name] == nil && len(unexplained) > len(chosenPeers) {
				chosen, chosenPeers = name, slices.Sorted(slices.Values(unexplained))
			}
		}
		if chosen == "" {
			return
		}
		d.addFault(chosen, "has no working link with "+strings.Join(chosenPeers, ", "), chosenPeers...).
			addImpact(impact{description: "their traffic takes another route or waits"})
	}
}

// addCoordinationImpacts reports the broken links of meta nodes. They are no fault of a node, because both ends keep serving.
func (d *diagnosis) addCoordinationImpacts() {
	for _, node := range d.Nodes {
		peers := slices.DeleteFunc(slices.Clone(node.Report.GetUnreachableNodes()), func(peer string) bool { return d.faults[peer] != nil || d.findNode(peer).Name == "" })
		if node.Role == metapb.RoleMeta && d.faults[node.Name] == nil && len(peers) > 0 {
			cause := "node " + node.Name + " has no working link with " + strings.Join(peers, ", ")
			addImpact(d.explainBy(nil, cause, append([]string{node.Name}, peers...)...),
				impact{description: "it cannot coordinate their shards, which needs a meta node that reaches them"})
		}
	}
}

// findUnreadyNodes runs after the shards are diagnosed, because a node may also wait for a quorum that is lost through other faults.
func (d *diagnosis) findUnreadyNodes() {
	// All are selected first, because the fault of one would explain the others of its role.
	unreadyNodes := slices.DeleteFunc(slices.Clone(d.Nodes), func(node Node) bool {
		return !node.Report.GetIsUnready() || len(d.listFaults(d.listNodeNames(node.Role)...)) > 0 || d.MetadataError != ""
	})
	for _, node := range unreadyNodes {
		d.addFault(node.Name, "is not ready: it is starting, catching up or stopping").
			addImpact(impact{description: "do not stop another " + node.Role + " node"})
	}
}

// findNode returns the zero value for a node that was not observed.
func (d *diagnosis) findNode(name string) Node {
	if index := slices.IndexFunc(d.Nodes, func(node Node) bool { return node.Name == name }); index >= 0 {
		return d.Nodes[index]
	}
	return Node{}
}

func (d *diagnosis) listNodeNames(role string) (names []string) {
	for _, node := range d.Nodes {
		if node.Role == role {
			names = append(names, node.Name)
		}
	}
	return names
}

// addMetadataImpacts sets metadataCauses.
func (d *diagnosis) addMetadataImpacts() {
	names := d.listNodeNames(metapb.RoleMeta)
	faults := d.listFaults(names...)
	if d.MetadataError == "" {
		addImpact(faults, impact{description: fmt.Sprintf("the metadata continues on %d of %d meta nodes; do not stop another meta node", len(names)-len(faults), len(names))})
		d.addVoterCountImpacts(names)
		return
	}
	if 2*len(faults) < len(names) {
		faults = nil
	}
	d.metadataCauses = d.explainBy(faults, d.Gateway+" cannot read the metadata: "+d.MetadataError, d.Gateway)
	addImpact(d.metadataCauses, impact{
		severity:    Critical,
		description: "the meta nodes are unavailable, so sealing, collection changes and node starts wait, and inserts are refused once the log backlog is full",
	})
	addImpact(faults, impact{description: "start every stopped meta node: one that restarts may wait for the others; if some are lost, run `veclog declare-lost`"})
}

// addVoterCountImpacts reports a set of meta voters that makes the next failure or restart end the quorum.
func (d *diagnosis) addVoterCountImpacts(metaNodeNames []string) {
	for _, name := range metaNodeNames {
		report := d.findNode(name).Report
		if report.GetEtcdVoterCount() == 2 {
			addImpact(d.explainBy(nil, "the metadata has exactly two voters", name),
				impact{description: "the failure of either ends the quorum; add a meta node, or drain one of them"})
		}
		if endpoints := report.GetSilentMetaEndpoints(); len(endpoints) > 0 {
			addImpact(d.explainBy(nil, "the only meta voter, "+name+", lists "+strings.Join(endpoints, ", ")+" in --meta-endpoints", name),
				impact{description: "its next start waits for those meta nodes; start them, or remove them from its flag"})
		}
	}
}

// addErasureImpacts reports why deleted rows are still stored. The node keeps serving, so neither cause is a fault of it.
func (d *diagnosis) addErasureImpacts() {
	for _, node := range d.Nodes {
		if delay := time.Duration(node.Report.GetErasureDelayNs()); delay > 0 {
			description := "deleted rows stay in the object store; repair any corrupt segment or failing request, or else add flush nodes"
			if node.Role == metapb.RoleLog {
				description = "deleted rows may stay in its WAL; free space on its disk"
			}
			cause := fmt.Sprintf("%s has missed an erasure deadline by %s", node.Name, delay.Round(time.Minute))
			addImpact(d.explainBy(nil, cause, node.Name), impact{description: description})
		}
		if refusal := node.Report.GetVersionErasureError(); refusal != "" {
			addImpact(d.explainBy(nil, node.Name+" cannot erase object versions: "+refusal, node.Name), impact{
				description: "deleted rows stay in the bucket if it is versioned; erasure needs s3:GetBucketVersioning, s3:ListBucketVersions, s3:DeleteObjectVersion and no Object Lock",
			})
		}
	}
}

// addCorruptionImpacts reports the live segments that flush nodes cannot read.
func (d *diagnosis) addCorruptionImpacts() {
	for _, node := range d.Nodes {
		if keys := node.Report.GetCorruptSegmentKeys(); len(keys) > 0 {
			addImpact(d.explainBy(nil, node.Name+" has found missing or corrupt segments: "+strings.Join(keys, ", "), node.Name), impact{
				description: "backups and erasure fail, and only query nodes may still have those rows; copy the objects from a backup, and empty no query node until then",
			})
		}
	}
}

// addDropImpacts reports the log groups that belong to no live collection.
func (d *diagnosis) addDropImpacts() {
	for _, drop := range d.StalledDrops {
		cause := fmt.Sprintf("the dropped collection %s has unsealed rows; if its log has lost its quorum, keep them with `veclog recover %[1]s --as NAME`, "+
			"or erase the drop with `veclog snapshot delete %[1]s %s`", drop.Collection, drop.Snapshot)
		addImpact(d.explainBy(nil, cause), impact{description: "an undrop waits, and without that quorum its log nodes are not ready and their drains wait"})
	}
}

// addDrainImpacts reports the nodes that the operator may believe to be in service.
func (d *diagnosis) addDrainImpacts() {
	for _, name := range d.RestartedDrainedNodes {
		addImpact(d.explainBy(nil, fmt.Sprintf("node %s has started again after its drain", name), name),
			impact{description: fmt.Sprintf("it receives no work; stop it, or run `veclog drain --cancel %s`", name)})
	}
}

// addFenceImpacts reports the gateways that the coordinator could not retire yet.
func (d *diagnosis) addFenceImpacts() {
	for _, name := range d.UnstoppedGateways {
		findings := d.explainBy(nil, fmt.Sprintf("gateway %s may still run until all log nodes have answered; if they cannot and it has ended, run `veclog drain %[1]s --stopped`", name), name)
		aliasImpact := impact{description: "alias switches take 2 s longer"}
		if d.AreAliasSwitchesBlocked {
			aliasImpact = impact{severity: Critical, description: "alias switches fail, because two log nodes are absent too"}
		}
		addImpact(findings, aliasImpact)
		addImpact(findings, impact{description: "`recover`, and a restore into an empty collection, fail"})
	}
}
