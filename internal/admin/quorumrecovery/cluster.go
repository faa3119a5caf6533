package quorumrecovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

const (
	// nodeTimeout is the time after which a log node counts as absent.
	nodeTimeout    = 15 * time.Second
	cleanupTimeout = time.Minute
	// leaseExpiryTimeout exceeds the time for which a stopped node keeps its lease, also across an election of the meta nodes.
	leaseExpiryTimeout = 3 * metastore.LeaseTTL
	leasePollInterval  = 250 * time.Millisecond
)

// Cluster holds the clients of one cluster.
type Cluster struct {
	Meta        *metastore.Store
	Catalog     *metastore.Catalog
	Objects     objectstore.Store
	Connections *rpc.Pool
	// AmbiguousRows applies to all shards.
	AmbiguousRows AmbiguousRowPolicy
}

// PlanRecovery inspects the named collection and changes nothing.
func (c Cluster) PlanRecovery(ctx context.Context, name string) (*Plan, error) {
	state, err := c.Catalog.Sync(ctx)
	if err != nil {
		return nil, err
	}
	collection := state.CollectionsByName[name]
	switch {
	case collection != nil:
		return c.planCollection(ctx, state, collection)
	case findUnsealedDrop(state, name) != nil:
		return nil, fmt.Errorf("collection %q was dropped before its last rows were sealed; pass --as %[1]s, or another name, to recover it", name)
	}
	return nil, fmt.Errorf("collection %q: %w", name, metastore.ErrNotFound)
}

// PlanDropRecovery is PlanRecovery for the last drop of name whose rows are not all sealed. The replacement is live, under undropName.
func (c Cluster) PlanDropRecovery(ctx context.Context, name, undropName string) (*Plan, error) {
	state, err := c.Catalog.Sync(ctx)
	if err != nil {
		return nil, err
	}
	collection := findUnsealedDrop(state, name)
	if collection == nil {
		return nil, fmt.Errorf("collection %q has no drop with unsealed rows, as after a completed recovery; omit --as for a live collection, and use `veclog collection undrop` for a sealed drop", name)
	}
	if err := state.CheckNameIsFree(undropName); err != nil {
		return nil, err
	}
	plan, err := c.planCollection(ctx, state, collection)
	if err != nil {
		return nil, err
	}
	plan.UndropName = undropName
	return plan, nil
}

func findUnsealedDrop(state *metastore.CatalogState, name string) (collection *metapb.Collection) {
	for _, record := range state.ListSnapshotsByName(name) {
		if record.SoftDeletesCollection() {
			collection = record.GetSchema()
		}
	}
	return collection
}

func (c Cluster) planCollection(ctx context.Context, state *metastore.CatalogState, collection *metapb.Collection) (*Plan, error) {
	if err := c.checkBucket(ctx); err != nil {
		return nil, err
	}
	plan, err := BuildPlan(ctx, c, collection, state.ListNodeNames(metapb.RoleLog))
	if err != nil {
		return nil, err
	}
	plan.Interrupted = c.Catalog.GetState().Fenced[collection.Id]
	plan.HistoryConflict = c.Catalog.GetState().GetHistoryConflict(collection.Id)
	return plan, nil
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

// Recover is Execute under a new collection ID. It fences nothing unless a flush node can verify the copy.
func (c Cluster) Recover(ctx context.Context, accepted *Plan) (*Plan, error) {
	if len(c.Catalog.GetState().ListUsableFlushNodes()) == 0 {
		return nil, errNoVerifyingNode
	}
	plan, err := Execute(ctx, c, accepted, metastore.NewCollectionID())
	if err != nil && !c.Catalog.GetState().Dropped[accepted.Collection.Id] {
		return nil, fmt.Errorf("%w; the collection stays unavailable until this command is run again", err)
	}
	return plan, err
}

// DescribeNodes implements Operations.
func (c Cluster) DescribeNodes(ctx context.Context, nodes []string, collectionID uint64, freeze bool) []NodeReport {
	reports := make([]NodeReport, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() {
			reports[index] = c.describeNode(ctx, node, collectionID, freeze)
		})
	}
	calls.Wait()
	return reports
}

// describeNode repeats its request while the node has a lease, which it keeps for a few seconds after it has stopped.
func (c Cluster) describeNode(ctx context.Context, node string, collectionID uint64, freeze bool) (report NodeReport) {
	for deadline := time.Now().Add(leaseExpiryTimeout); ; {
		report.Replicas, report.Err = c.describeReplicas(ctx, node, collectionID, freeze)
		if report.Err == nil {
			return report
		}
		state, err := c.Catalog.Sync(ctx)
		if err == nil && !state.LiveNodes[node] {
			return report
		}
		if time.Now().After(deadline) || wait.Sleep(ctx, leasePollInterval) != nil {
			return NodeReport{Err: cmp.Or(err, report.Err), MayBeRunning: true}
		}
	}
}

// DescribeQuarantines implements Operations.
func (c Cluster) DescribeQuarantines(ctx context.Context, node string, request *peerpb.DescribeQuarantinesRequest) (*peerpb.DescribeReplicasResponse, error) {
	client, err := c.connectLogNode(node)
	if err != nil {
		return nil, err
	}
	return client.DescribeQuarantines(ctx, request)
}

// ListManifests implements Operations.
func (c Cluster) ListManifests(ctx context.Context, collectionID uint64) (map[uint32]manifest.Manifest, error) {
	return c.Meta.ListManifests(ctx, collectionID)
}

// PublishCopy implements Operations.
func (c Cluster) PublishCopy(ctx context.Context, accepted *Plan, replacement *metapb.Collection, manifests map[uint32]manifest.Manifest) error {
	store := metastore.SnapshotStore{Catalog: c.Catalog}
	replaceCollection := store.ReplaceCollection
	if accepted.UndropName != "" {
		replaceCollection = store.ReplaceDroppedCollection
	}
	err := c.commitShards(ctx, accepted.Collection.Id, replacement, manifests)
	if err == nil {
		err = c.verifyCopy(ctx, replacement.Id)
	}
	if err == nil {
		err = replaceCollection(ctx, accepted.Collection, replacement)
		if !errors.Is(err, metastore.ErrConflict) {
			return err
		}
	}
	return errors.Join(err, c.DeleteCopy(ctx, replacement.Id))
}

func (c Cluster) connectNode(name string) (grpc.ClientConnInterface, error) {
	state := c.Catalog.GetState()
	return c.Connections.Get(rpc.Identity{ClusterID: state.ClusterID, NodeName: name}, state.Nodes[name].GetAddress())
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
