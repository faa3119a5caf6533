package service

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/placement"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
	"github.com/gunnarsen-visual/veclog/internal/gateway/fanout"
)

const (
	defaultShardCount   = 256
	defaultSealInterval = 10 * time.Second
	minSealInterval     = 10 * time.Millisecond
	maxSealInterval     = 7 * 24 * time.Hour
	// Fewer groups put more rows into each Raft entry. The default leaves enough of them to balance the
	// leaders, also after log nodes are added (journal/write-path-batching.md).
	minDefaultLogGroupCount = 12
	defaultLogGroupsPerNode = 4
)

var (
	metricsByName = map[string]metapb.Metric{
		"l2":     metapb.Metric_METRIC_L2,
		"cosine": metapb.Metric_METRIC_COSINE,
		"dot":    metapb.Metric_METRIC_DOT,
	}
)

// administrator serves the calls that read or change metadata.
type administrator struct {
	*backend.Cluster
	reader       *reader
	createPermit *semaphore.Weighted
}

// buildSchema validates request and applies its defaults.
func buildSchema(request *veclogv1.CreateCollectionRequest) (*metapb.Collection, error) {
	if err := validateName("name", request.Name); err != nil {
		return nil, err
	}
	shardCount, sealInterval := uint32(defaultShardCount), defaultSealInterval
	if request.ShardCount != nil {
		shardCount = *request.ShardCount
	}
	logGroupCount := shardCount
	if request.LogGroupCount != nil {
		logGroupCount = *request.LogGroupCount
	}
	if request.SealInterval != nil {
		sealInterval = request.SealInterval.AsDuration()
	}
	metric, isMetric := metricsByName[request.Metric]
	vectorType, vectorTypeErr := vectortype.Parse(request.VectorType)
	switch {
	case request.Dimension < 1 || request.Dimension > limits.MaxDimension:
		return nil, apierror.NewInvalid("dimension: value is %d, expected 1 to %d", request.Dimension, limits.MaxDimension)
	case !isMetric:
		return nil, apierror.NewInvalid(`metric: value is %.64q, expected "l2", "cosine" or "dot"`, request.Metric)
	case vectorTypeErr != nil:
		return nil, apierror.NewInvalid("vector_type: %v", vectorTypeErr)
	case shardCount < 1 || shardCount > limits.MaxShardCount:
		return nil, apierror.NewInvalid("shard_count: value is %d, expected 1 to %d", shardCount, limits.MaxShardCount)
	case logGroupCount < 1 || logGroupCount > shardCount:
		return nil, apierror.NewInvalid("log_group_count: value is %d, expected 1 to shard_count (%d)", logGroupCount, shardCount)
	case sealInterval < minSealInterval || sealInterval > maxSealInterval:
		return nil, apierror.NewInvalid("seal_interval: value is %v, expected %v to %v", sealInterval, minSealInterval, maxSealInterval)
	}
	if err := validateTombstoneRetention("tombstone_retention", request.TombstoneRetention); err != nil {
		return nil, err
	}
	// The retention also requires the feature version of a write state.
	if request.IsStandby && request.TombstoneRetention.AsDuration() == 0 {
		return nil, apierror.NewInvalid("is_standby: value is true, which requires a tombstone_retention")
	}
	declarations, err := buildDeclarations(request.AttributeTypes)
	if err != nil {
		return nil, err
	}
	return &metapb.Collection{
		Name: strings.Clone(request.Name), Dimension: request.Dimension, Metric: metric, VectorType: metapb.VectorType(vectorType),
		ShardCount: shardCount, SealIntervalNs: int64(sealInterval), LogGroupCount: logGroupCount, AttributeDeclarations: declarations,
		TombstoneRetentionNs: int64(request.TombstoneRetention.AsDuration()),
	}, nil
}

func chooseLogGroupCount(schema *metapb.Collection, state *metastore.CatalogState) uint32 {
	var groupCount uint32
	for _, registration := range state.Nodes {
		if registration.Role == metapb.RoleLog {
			groupCount += defaultLogGroupsPerNode
		}
	}
	return min(schema.ShardCount, max(groupCount, minDefaultLogGroupCount))
}

func (a *administrator) createCollection(ctx context.Context, request *veclogv1.CreateCollectionRequest) (*veclogv1.Collection, error) {
	schema, err := buildSchema(request)
	if err != nil {
		return nil, err
	}
	if request.LogGroupCount == nil {
		schema.LogGroupCount = 0
	}
	if schema, err = a.storeSchema(ctx, schema, request.IsStandby); err != nil {
		return nil, err
	}
	// A strong count succeeds once every shard has a log leader and a serving query replica.
	if _, err := a.reader.countRows(ctx, &veclogv1.CountRequest{Collection: schema.Name, Consistency: fanout.ConsistencyStrong}); err != nil {
		cause := apierror.Convert(err)
		return nil, apierror.New(cause.Code, "collection %q was created but is not usable: %v", schema.Name, cause)
	}
	return backend.DescribeCollection(a.Catalog.GetState(), schema), nil
}

// storeSchema runs for one create at a time, because concurrent transactions would only make each other repeat.
func (a *administrator) storeSchema(ctx context.Context, schema *metapb.Collection, isStandby bool) (*metapb.Collection, error) {
	if err := a.createPermit.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer a.createPermit.Release(1)
	// This fails fast without meta nodes, where the create would wait for its whole timeout.
	if _, err := a.Collections.SyncCatalog(ctx); err != nil {
		return nil, err
	}
	create := a.Catalog.CreateCollection
	if isStandby {
		create = a.SnapshotStore.CreateStandby
	}
	stored, err := create(ctx, schema, admitCollection)
	return stored, convertMetadataError(err)
}

// admitCollection is a metastore.Admission that chooses a LogGroupCount of zero and checks the cluster's feature version and capacity. It
// does not count soft-deleted collections, which are about to leave the nodes, and skips the check for a copy that replaces a live collection.
func admitCollection(state *metastore.CatalogState, schema *metapb.Collection) error {
	if vectortype.Type(schema.VectorType) == vectortype.Int8 && state.FeatureVersion < feature.Version5 {
		return apierror.New(codes.FailedPrecondition, "vector_type: int8 requires feature version %d, but the cluster has %d; complete the upgrade first",
			feature.Version5, state.FeatureVersion)
	}
	if schema.TombstoneRetentionNs != 0 && state.FeatureVersion < feature.Version5 {
		return newRetentionUnsupportedError(state)
	}
	if schema.LogGroupCount == 0 {
		schema.LogGroupCount = chooseLogGroupCount(schema, state)
	}
	if state.CollectionsByName[schema.Name] != nil {
		return nil
	}
	cluster := placement.Inventory{Nodes: state.Nodes, Draining: state.Draining, Collections: maps.Clone(state.Collections), Placements: maps.Clone(state.Placements)}
	for id := range state.SoftDeleted {
		delete(cluster.Collections, id)
		delete(cluster.Placements, id)
	}
	if err := cluster.CheckCapacity(schema); err != nil {
		return apierror.New(codes.FailedPrecondition, "collection %q does not fit: %v", schema.Name, err)
	}
	return nil
}

func (a *administrator) listCollections(ctx context.Context, _ *veclogv1.ListCollectionsRequest) (*veclogv1.ListCollectionsResponse, error) {
	state, err := a.Collections.SyncCatalog(ctx)
	if err != nil {
		return nil, err
	}
	schemas, response := state.CollectionsByName, &veclogv1.ListCollectionsResponse{}
	for _, name := range slices.Sorted(maps.Keys(schemas)) {
		if security.GetGrant(ctx).CoversName(name) {
			response.Collections = append(response.Collections, backend.DescribeCollection(state, schemas[name]))
		}
	}
	return response, nil
}

func (a *administrator) describeCollection(ctx context.Context, request *veclogv1.DescribeCollectionRequest) (*veclogv1.Collection, error) {
	if request.AllowStale {
		target, err := a.Collections.ResolveExpectedID(ctx, request.Name, request.ExpectedId)
		if err != nil {
			return nil, err
		}
		return backend.DescribeCollection(a.Catalog.GetState(), target.Schema), nil
	}
	if request.ExpectedId != "" {
		return nil, apierror.NewInvalid("expected_id: value is %.64q, which requires allow_stale", request.ExpectedId)
	}
	state, err := a.SyncName(ctx, request.Name)
	if err != nil {
		return nil, err
	}
	schema := state.ResolveName(request.Name)
	if schema == nil {
		return nil, apierror.NewCollectionNotFound(request.Name)
	}
	return backend.DescribeCollection(state, schema), nil
}

func (a *administrator) listShards(ctx context.Context, request *veclogv1.ListShardsRequest) (*veclogv1.ListShardsResponse, error) {
	target, err := a.Collections.ResolveName(ctx, request.Collection)
	if err != nil {
		return nil, err
	}
	// Manifests are read before heads, so that no checkpoint exceeds its head.
	manifests, err := a.Store.ListManifests(ctx, target.Schema.Id)
	if err != nil {
		return nil, fmt.Errorf("list manifests: %w", err)
	}
	heads, err := a.ReadHeads(ctx, target, target.AllShards)
	if err != nil {
		return nil, err
	}
	placement := a.Catalog.GetState().Placements[target.Schema.Id]
	response := &veclogv1.ListShardsResponse{}
	for _, shardIndex := range target.AllShards {
		shardPlacement := backend.GetShardPlacement(placement, shardIndex)
		response.Shards = append(response.Shards, &veclogv1.Shard{
			Shard:        shardIndex,
			LogLeader:    a.Log.GetLeader(target.Schema, shardIndex),
			FlushNode:    shardPlacement.GetFlushNode(),
			QueryNodes:   shardPlacement.GetQueryNodes(),
			Head:         heads[shardIndex],
			Checkpoint:   manifests[shardIndex].Checkpoint,
			SegmentCount: uint32(len(manifests[shardIndex].Segments)),
		})
	}
	return response, nil
}
