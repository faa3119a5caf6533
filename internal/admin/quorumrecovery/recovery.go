// Package quorumrecovery replaces a collection whose log has lost its quorum with one that holds the flushed rows
// and the surviving log records. The replacement has a new ID, because positions that readers have seen may
// be assigned again. docs/operating.md describes the procedure.
package quorumrecovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
)

// Operations is the I/O of a recovery. Cluster implements it.
type Operations interface {
	// DescribeNodes asks the log nodes for their replicas of a collection, after freezing those if freeze is set.
	// The result is parallel to nodes.
	DescribeNodes(ctx context.Context, nodes []string, collectionID uint64, freeze bool) []NodeReport
	// DescribeQuarantines sets no timeout, because the node reads its quarantined WALs completely.
	DescribeQuarantines(ctx context.Context, node string, request *peerpb.DescribeQuarantinesRequest) (*peerpb.DescribeReplicasResponse, error)
	// ListManifests returns the committed manifests by shard.
	ListManifests(ctx context.Context, collectionID uint64) (map[uint32]manifest.Manifest, error)
	// FenceWrites returns once no gateway can acknowledge a write to the collection. Absent log nodes may be running
	// or may return, and the replacement would lack what they commit.
	FenceWrites(ctx context.Context, accepted *Plan, replacementID uint64) error
	// CopyShards writes the data that plan keeps under the collection ID targetID, and returns its manifests.
	CopyShards(ctx context.Context, plan *Plan, targetID uint64) (map[uint32]manifest.Manifest, error)
	// PublishCopy replaces the plan's collection with replacement. If that has definitely failed, it deletes the copy.
	PublishCopy(ctx context.Context, accepted *Plan, replacement *metapb.Collection, manifests map[uint32]manifest.Manifest) error
	// DeleteCopy runs even if ctx has ended.
	DeleteCopy(ctx context.Context, collectionID uint64) error
}

// NodeReport is a log node's answer, or the reason why it gave none.
type NodeReport struct {
	Replicas []*peerpb.ReplicaDescription
	Err      error
	// MayBeRunning is set with Err unless the node is known to have no lease.
	MayBeRunning bool
}

// checkIsDown fails for a node that runs but has not answered. The command's own link to it is then at fault, or the node is slow,
// and a recovery without it would delete its intact replicas.
func (r NodeReport) checkIsDown(node string) error {
	if r.MayBeRunning {
		return fmt.Errorf("log node %s is running, but did not answer this command; run the command where it reaches the node, "+
			"or stop the node if its disk is lost: %w", node, r.Err)
	}
	return nil
}

// Plan is the state of a collection's logs, and what a recovery would keep.
type Plan struct {
	Collection *metapb.Collection
	// UndropName is the name of the replacement of a dropped collection. It is empty for a live one, which keeps its name.
	UndropName string
	// PresentNodes and AbsentNodes partition the registered log nodes by whether they answered.
	PresentNodes []string
	AbsentNodes  []AbsentNode
	Shards       []ShardPlan
	// Interrupted means that an earlier recovery has frozen the collection and did not complete.
	Interrupted bool
	// HistoryConflict is empty, or describes how the object store contradicts the logs or the metadata.
	HistoryConflict string

	// survivors and quarantined hold the running and the quarantined replicas of PresentNodes, by group.
	survivors, quarantined map[uint32][]replica
	// continuations describe the quarantined replicas after their holes, in the order of their start positions.
	continuations []continuation
	// manifests were read after the survivors.
	manifests map[uint32]manifest.Manifest
	// outdatedGroups holds the groups whose best surviving log lacks a flushed record.
	outdatedGroups map[uint32]bool
}

// AbsentNode is a log node that did not answer.
type AbsentNode struct {
	Name string
	Err  error
}

// IsNeeded reports whether the collection cannot serve without a recovery.
func (p *Plan) IsNeeded() bool { return p.Interrupted || p.HistoryConflict != "" || p.lacksQuorum() }

func (p *Plan) lacksQuorum() bool {
	return slices.ContainsFunc(p.Shards, func(s ShardPlan) bool { return !s.HasQuorum })
}

// BuildPlan inspects the collection's replicas on nodes and changes nothing. It sets neither Interrupted nor HistoryConflict.
func BuildPlan(ctx context.Context, operations Operations, collection *metapb.Collection, nodes []string) (*Plan, error) {
	return buildPlan(ctx, operations, collection, nodes, false)
}

func buildPlan(ctx context.Context, operations Operations, collection *metapb.Collection, nodes []string, freeze bool) (*Plan, error) {
	plan := &Plan{
		Collection: collection, Shards: make([]ShardPlan, collection.ShardCount),
		survivors: map[uint32][]replica{}, quarantined: map[uint32][]replica{},
	}
	// A later checkpoint can pass the described end of an intact log.
	earlierManifests, err := operations.ListManifests(ctx, collection.Id)
	if err != nil {
		return nil, err
	}
	for index, report := range operations.DescribeNodes(ctx, nodes, collection.Id, freeze) {
		node := nodes[index]
		if report.Err != nil {
			if err := report.checkIsDown(node); err != nil {
				return nil, err
			}
			plan.AbsentNodes = append(plan.AbsentNodes, AbsentNode{Name: node, Err: report.Err})
			continue
		}
		plan.PresentNodes = append(plan.PresentNodes, node)
		for _, description := range report.Replicas {
			plan.survivors[description.Group] = append(plan.survivors[description.Group], replica{description, node})
		}
	}
	plan.findOutdatedGroups(earlierManifests)
	if plan.manifests, err = operations.ListManifests(ctx, collection.Id); err != nil {
		return nil, err
	}
	if plan.updateShards(); plan.lacksQuorum() {
		err = addQuarantines(ctx, operations, plan)
	}
	return plan, err
}

func buildQuarantinesRequest(collection *metapb.Collection, checkpoints []uint64) *peerpb.DescribeQuarantinesRequest {
	return &peerpb.DescribeQuarantinesRequest{CollectionId: collection.Id, LogGroupCount: collection.LogGroupCount, Checkpoints: checkpoints}
}

// addQuarantines extends plan with the quarantined WALs of its present nodes. A node describes a WAL only up to its first hole after
// the requested position, so the request is repeated from the committed positions until those no longer advance.
func addQuarantines(ctx context.Context, operations Operations, plan *Plan) (err error) {
	checkpoints := make([]uint64, plan.Collection.ShardCount)
	for index := range plan.Collection.ShardCount {
		checkpoints[index] = plan.manifests[index].Checkpoint
	}
	if plan.quarantined, err = listQuarantinedReplicas(ctx, operations, plan, checkpoints); err != nil || len(plan.quarantined) == 0 {
		return err
	}
	for previous := checkpoints; ; {
		plan.updateShards()
		next := continuation{startPositions: slices.Clone(previous)}
		for index, s := range plan.Shards {
			next.startPositions[index] = max(previous[index], s.CommittedPosition)
		}
		if slices.Equal(next.startPositions, previous) {
			return nil
		}
		if next.replicas, err = listQuarantinedReplicas(ctx, operations, plan, next.startPositions); err != nil {
			return err
		}
		plan.continuations, previous = append(plan.continuations, next), next.startPositions
	}
}

// listQuarantinedReplicas returns the quarantined replicas of the plan's present nodes by group.
func listQuarantinedReplicas(ctx context.Context, operations Operations, plan *Plan, startPositions []uint64) (map[uint32][]replica, error) {
	request, replicas := buildQuarantinesRequest(plan.Collection, startPositions), map[uint32][]replica{}
	for _, node := range plan.PresentNodes {
		response, err := operations.DescribeQuarantines(ctx, node, request)
		if err != nil {
			return nil, fmt.Errorf("read the quarantined WALs of node %s: %w", node, err)
		}
		for _, description := range response.Replicas {
			replicas[description.Group] = append(replicas[description.Group], replica{description, node})
		}
	}
	return replicas, nil
}

// Execute freezes the logs of an accepted plan, copies the data under replacementID, and replaces the
// collection. It returns the final plan, whose Collection is the replacement. After an error the collection
// may stay frozen, and a new recovery can complete it.
func Execute(ctx context.Context, operations Operations, accepted *Plan, replacementID uint64) (*Plan, error) {
	source := accepted.Collection
	replacement := source.CloneVT()
	replacement.Id, replacement.Name = replacementID, cmp.Or(accepted.UndropName, source.Name)
	if err := operations.FenceWrites(ctx, accepted, replacement.Id); err != nil {
		return nil, err
	}
	plan, err := buildPlan(ctx, operations, source, accepted.PresentNodes, true)
	if err != nil {
		return nil, err
	}
	if len(plan.AbsentNodes) > 0 {
		return nil, fmt.Errorf("freeze the logs of node %s: %w", plan.AbsentNodes[0].Name, plan.AbsentNodes[0].Err)
	}
	manifests, err := operations.CopyShards(ctx, plan, replacement.Id)
	if err == nil {
		err = checkStillAbsent(ctx, operations, accepted)
	}
	if err != nil {
		return nil, errors.Join(err, operations.DeleteCopy(ctx, replacement.Id))
	}
	if err := operations.PublishCopy(ctx, accepted, replacement, manifests); err != nil {
		return nil, err
	}
	plan.Collection, plan.AbsentNodes = replacement, accepted.AbsentNodes
	return plan, nil
}

// checkStillAbsent fails if an absent node has returned with replicas, even quarantined ones. They may hold
// acknowledged writes that the copy lacks.
func checkStillAbsent(ctx context.Context, operations Operations, plan *Plan) error {
	var nodes []string
	for _, node := range plan.AbsentNodes {
		nodes = append(nodes, node.Name)
	}
	request := buildQuarantinesRequest(plan.Collection, make([]uint64, plan.Collection.ShardCount))
	for index, report := range operations.DescribeNodes(ctx, nodes, plan.Collection.Id, false) {
		if err := report.checkIsDown(nodes[index]); err != nil {
			return err
		}
		if report.Err == nil && len(report.Replicas) == 0 && plan.lacksQuorum() {
			response, err := operations.DescribeQuarantines(ctx, nodes[index], request)
			if err != nil {
				return fmt.Errorf("read the quarantined WALs of node %s: %w", nodes[index], err)
			}
			report.Replicas = response.Replicas
		}
		if len(report.Replicas) > 0 {
			return fmt.Errorf("log node %s has returned with replicas of the collection; run the recovery again to include them", nodes[index])
		}
	}
	return ctx.Err()
}
