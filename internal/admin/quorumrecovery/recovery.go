// Package quorumrecovery replaces a collection whose log has lost its quorum with one that holds the flushed rows
// and the surviving log records. The replacement has a new ID, because positions that readers have seen may
// be assigned again. docs/log-failures.md describes the procedure.
package quorumrecovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

const (
	// nodeTimeout is the time after which a log node counts as absent.
	nodeTimeout    = 15 * time.Second
	cleanupTimeout = time.Minute
)

// Cluster holds the clients of one cluster.
type Cluster struct {
	Meta        *metastore.Store
	Catalog     *metastore.Catalog
	Objects     objectstore.Store
	Connections *rpc.Pool
}

// Plan is the state of a collection's logs, and what a recovery would keep.
type Plan struct {
	Collection *metapb.Collection
	// PresentNodes and AbsentNodes partition the registered log nodes by whether they answered.
	PresentNodes []string
	AbsentNodes  []AbsentNode
	Shards       []ShardPlan
	// Interrupted means that an earlier recovery has frozen the collection and did not complete.
	Interrupted bool

	// survivors and quarantined hold the running and the quarantined replicas of PresentNodes, by group.
	survivors, quarantined map[uint32][]replica
}

// AbsentNode is a log node that did not answer.
type AbsentNode struct {
	Name string
	Err  error
}

// IsNeeded reports whether the collection cannot serve without a recovery.
func (p *Plan) IsNeeded() bool { return p.Interrupted || p.lacksQuorum() }

func (p *Plan) lacksQuorum() bool {
	return slices.ContainsFunc(p.Shards, func(s ShardPlan) bool { return !s.HasQuorum })
}

// PlanRecovery inspects the named collection and changes nothing.
func (c Cluster) PlanRecovery(ctx context.Context, name string) (*Plan, error) {
	snapshot, err := c.Catalog.Sync(ctx)
	if err != nil {
		return nil, err
	}
	collection := snapshot.CollectionsByName[name]
	if collection == nil {
		return nil, fmt.Errorf("collection %q: %w", name, metastore.ErrNotFound)
	}
	if err := c.checkBucket(ctx); err != nil {
		return nil, err
	}
	var nodes []string
	for name, registration := range snapshot.Nodes {
		if registration.Role == metapb.RoleLog {
			nodes = append(nodes, name)
		}
	}
	slices.Sort(nodes)
	return c.buildPlan(ctx, collection, nodes, false)
}

func (c Cluster) checkBucket(ctx context.Context) error {
	identity, err := bucket.ReadIdentity(ctx, c.Objects)
	if err != nil {
		return fmt.Errorf("read the object store's identity: %w", err)
	}
	expected, err := c.Meta.GetBucketID(ctx)
	if err == nil && identity.BucketID != expected {
		return fmt.Errorf("the object store has ID %q, but the cluster uses %q", identity.BucketID, expected)
	}
	return err
}

func (c Cluster) buildPlan(ctx context.Context, collection *metapb.Collection, nodes []string, freeze bool) (*Plan, error) {
	descriptions, failures := make([][]*peerpb.ReplicaDescription, len(nodes)), make([]error, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() { descriptions[index], failures[index] = c.describeReplicas(ctx, node, collection.Id, freeze) })
	}
	calls.Wait()
	plan := &Plan{
		Collection: collection, Shards: make([]ShardPlan, collection.ShardCount), Interrupted: c.Catalog.Snapshot().Frozen[collection.Id],
		survivors: map[uint32][]replica{}, quarantined: map[uint32][]replica{},
	}
	for index, node := range nodes {
		if failures[index] != nil {
			plan.AbsentNodes = append(plan.AbsentNodes, AbsentNode{Name: node, Err: failures[index]})
			continue
		}
		plan.PresentNodes = append(plan.PresentNodes, node)
		for _, description := range descriptions[index] {
			plan.survivors[description.Group] = append(plan.survivors[description.Group], replica{description, node})
		}
	}
	manifests, err := c.Meta.ListManifests(ctx, collection.Id)
	if err != nil {
		return nil, err
	}
	checkpoints := make([]uint64, collection.ShardCount)
	for index := range collection.ShardCount {
		checkpoints[index] = manifests[index].Checkpoint
	}
	if plan.updateShards(checkpoints); plan.lacksQuorum() {
		err = c.addQuarantines(ctx, plan, checkpoints)
	}
	return plan, err
}

// addQuarantines extends plan with the quarantined WALs of its present nodes. It sets no timeout, because a node
// reads them completely.
func (c Cluster) addQuarantines(ctx context.Context, plan *Plan, checkpoints []uint64) error {
	request := &peerpb.DescribeQuarantinesRequest{CollectionId: plan.Collection.Id, LogGroupCount: plan.Collection.LogGroupCount, Checkpoints: checkpoints}
	for _, node := range plan.PresentNodes {
		client, err := c.connectLogNode(node)
		if err != nil {
			return err
		}
		response, err := client.DescribeQuarantines(ctx, request)
		if err != nil {
			return fmt.Errorf("read the quarantined WALs of node %s: %w", node, err)
		}
		for _, description := range response.Replicas {
			plan.quarantined[description.Group] = append(plan.quarantined[description.Group], replica{description, node})
		}
	}
	plan.updateShards(checkpoints)
	return nil
}

func (c Cluster) connectNode(name string) (grpc.ClientConnInterface, error) {
	snapshot := c.Catalog.Snapshot()
	return c.Connections.Get(rpc.Identity{ClusterID: snapshot.ClusterID, NodeName: name}, snapshot.Nodes[name].GetAddress())
}

func (c Cluster) connectLogNode(name string) (peerpb.PeerClient, error) {
	connection, err := c.connectNode(name)
	return peerpb.NewPeerClient(connection), err
}

func (c Cluster) describeReplicas(ctx context.Context, node string, collectionID uint64, freeze bool) ([]*peerpb.ReplicaDescription, error) {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	client, err := c.connectLogNode(node)
	if err == nil && freeze {
		_, err = client.FreezeCollection(ctx, &peerpb.FreezeCollectionRequest{CollectionId: collectionID})
	}
	if err != nil {
		return nil, err
	}
	response, err := client.DescribeReplicas(ctx, &peerpb.DescribeReplicasRequest{CollectionId: collectionID})
	return response.GetReplicas(), err
}

// Recover freezes the logs of an accepted plan, copies the data under a new collection ID, and replaces the
// collection. It returns the final plan, whose Collection is the replacement. After an error the collection
// may stay frozen, and a new recovery can complete it.
func (c Cluster) Recover(ctx context.Context, accepted *Plan) (*Plan, error) {
	damaged := accepted.Collection
	replacement := damaged.CloneVT()
	replacement.Id = metastore.NewCollectionID()
	if err := c.fenceWrites(ctx, damaged.Id, replacement.Id); err != nil {
		return nil, err
	}
	plan, err := c.buildPlan(ctx, damaged, accepted.PresentNodes, true)
	if err != nil {
		return nil, err
	}
	if len(plan.AbsentNodes) > 0 {
		return nil, fmt.Errorf("freeze the logs of node %s: %w", plan.AbsentNodes[0].Name, plan.AbsentNodes[0].Err)
	}
	manifests, err := c.copyShards(ctx, plan, replacement.Id)
	if err == nil {
		err = c.checkStillAbsent(ctx, accepted)
	}
	if err == nil {
		err = c.describeInBucket(ctx, replacement, manifests)
	}
	if err != nil {
		return nil, errors.Join(err, c.deleteCopy(ctx, replacement.Id))
	}
	if err := c.Meta.ReplaceCollection(ctx, damaged, replacement, manifests); errors.Is(err, metastore.ErrConflict) {
		return nil, errors.Join(err, c.deleteCopy(ctx, replacement.Id))
	} else if err != nil {
		return nil, err
	}
	plan.Collection, plan.AbsentNodes, plan.Interrupted = replacement, accepted.AbsentNodes, false
	return plan, nil
}
