// Package health derives a cluster's problems from observations. It has no clock, goroutine or I/O.
//
// A fault is something wrong with one node. An impact is something that users lose, such as a shard's reads. Each
// impact is attributed to the faults that explain it, so one failed node is one problem however much it affects.
// An impact that no fault explains is a problem of its own.
package health

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/nodepb"
)

// Observations is what one gateway has learned for one status request.
type Observations struct {
	// Gateway names the observer.
	Gateway string
	// MetadataError is why the observer could not read from a quorum of meta nodes.
	MetadataError string
	// Nodes excludes drained nodes.
	Nodes       []Node
	Collections []Collection
	// UnstoppedGateways are the drained gateways that may still run, and that were replaced or block alias switches.
	UnstoppedGateways []string
	// RestartedDrainedNodes have started again with their old directories after a complete drain.
	RestartedDrainedNodes []string
	// AreAliasSwitchesBlocked means that enough log nodes lack a lease to let those gateways resolve aliases.
	AreAliasSwitchesBlocked bool
	// StalledDrops are the drops whose last rows are not sealed after MaxDropSealDuration.
	StalledDrops []Drop
}

// MaxDropSealDuration exceeds the time in which a drop normally ends its logs, even across a failover.
const MaxDropSealDuration = 30 * time.Second

// Drop identifies a dropped collection by the name of its snapshot.
type Drop struct{ Collection, Snapshot string }

// Node holds the observations of one registered node.
type Node struct {
	Name, Role string
	HasLease   bool
	// Error is why the node did not answer.
	Error string
	// Report is nil if the node sent none.
	Report *nodepb.NodeHealth
	// LoadError names a shard that a query node cannot load, and the reason.
	LoadError string
	// IndexErrors holds, by collection name, why a query node cannot build an index.
	IndexErrors map[string]string
	// TermIndexErrors is IndexErrors for the term index.
	TermIndexErrors map[string]string
}

// Collection holds the observations of one collection.
type Collection struct {
	Name     string
	IsFenced bool
	// HistoryConflict is empty, or describes how the object store contradicts the logs or the metadata, and the remedy.
	HistoryConflict string
	// UnfinishedSwitch is empty, or describes a change of the write state during which the collection refuses writes.
	UnfinishedSwitch string
	// StoppedMirrorSource is empty, or names the source of a standby whose mirror has stopped.
	StoppedMirrorSource string
	// IsNew means that the collection appeared within GetCreationGracePeriod.
	IsNew bool
	// Index is nil if the collection has none.
	Index  *veclogv1.Index
	Shards []Shard
}

// Shard holds the placement of one shard and what its nodes report.
type Shard struct {
	HasWrites bool
	// LogLeader is empty unless a leader has confirmed the head with a quorum.
	LogLeader string
	// SyncedLogNodes is nil if the leader sent no report.
	LogNodes, SyncedLogNodes    []string
	QueryNodes, FreshQueryNodes []string
	// DrainedQueryReplicaCount replicas are missing from QueryNodes, because drains have left too few nodes.
	DrainedQueryReplicaCount int
	FlushNode                string
	// IsFlushNodeNew means that FlushNode has owned the shard for less than the time after which a checkpoint is overdue.
	IsFlushNodeNew      bool
	IsCheckpointOverdue bool
	InsertRefusal       string
}

// Severity orders problems.
type Severity int

const (
	// Healthy is the severity of a shard that no problem affects.
	Healthy Severity = iota
	// Warning means that redundancy or speed is reduced.
	Warning
	// Critical means that requests fail or will fail.
	Critical
)

func (s Severity) String() string { return [...]string{"healthy", "warning", "critical"}[s] }

// Problem is one cause with all its effects.
type Problem struct {
	Severity           Severity
	Cause, Consequence string
	// Nodes holds the nodes that Cause names, the most likely faulty one first.
	Nodes []string
}

func (p Problem) String() string { return p.Cause + ". Consequence: " + p.Consequence }

// ShardVerdict is what the problems of a cluster mean for one shard.
type ShardVerdict struct {
	Severity                Severity
	Consequences            []string
	FailsWrites, FailsReads bool
}

// Diagnose returns the problems of a cluster, critical ones first, and the verdicts on its shards by collection name.
func Diagnose(observations Observations) (problems []Problem, verdicts map[string][]ShardVerdict) {
	d := &diagnosis{Observations: observations, faults: map[string]*finding{}, unexplained: map[string]*finding{}, faultyDisks: map[string]bool{}}
	d.findNodeFaults()
	d.findLinkFaults()
	d.addMetadataImpacts()
	verdicts = map[string][]ShardVerdict{}
	for _, collection := range d.Collections {
		for _, shard := range collection.Shards {
			d.addShardImpacts(collection, shard)
			verdicts[collection.Name] = append(verdicts[collection.Name], d.verdict)
		}
		d.addIndexImpacts(collection)
	}
	if isGatewayIsolated(observations) {
		return []Problem{{
			Severity: Critical, Nodes: []string{observations.Gateway}, Cause: "node " + observations.Gateway + " reaches no other node",
			Consequence: "its requests fail, and the state of the other nodes is unknown; ask another gateway",
		}}, verdicts
	}
	d.findUnreadyNodes()
	d.addRequestImpacts()
	d.addPanicImpacts()
	d.addCredentialsImpacts()
	d.addCoordinationImpacts()
	d.addErasureImpacts()
	d.addCorruptionImpacts()
	d.addFenceImpacts()
	d.addDrainImpacts()
	d.addDropImpacts()
	d.addMirrorImpacts()

	for _, f := range d.findings {
		problems = append(problems, f.buildProblem())
	}
	slices.SortFunc(problems, func(a, b Problem) int {
		return cmp.Or(cmp.Compare(b.Severity, a.Severity), strings.Compare(a.Cause, b.Cause))
	})
	return problems, verdicts
}

func isGatewayIsolated(observations Observations) bool {
	return observations.MetadataError != "" &&
		!slices.ContainsFunc(observations.Nodes, func(node Node) bool { return node.Name != observations.Gateway && node.Error == "" })
}
