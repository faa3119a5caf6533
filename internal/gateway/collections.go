package gateway

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/placement"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/gatewaypb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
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
	collectionNamePattern = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9_-]{0,63}$`)

	metricsByName = map[string]metapb.Metric{
		"l2":     metapb.Metric_METRIC_L2,
		"cosine": metapb.Metric_METRIC_COSINE,
		"dot":    metapb.Metric_METRIC_DOT,
	}
)

// buildSchema validates request and applies its defaults.
func buildSchema(request *veclogv1.CreateCollectionRequest) (*metapb.Collection, error) {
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
	switch {
	case !collectionNamePattern.MatchString(request.Name):
		return nil, newInvalidError("name: value is %.80q, expected a match of %s", request.Name, collectionNamePattern)
	case request.Dimension < 1 || request.Dimension > limits.MaxDimension:
		return nil, newInvalidError("dimension: value is %d, expected 1 to %d", request.Dimension, limits.MaxDimension)
	case !isMetric:
		return nil, newInvalidError(`metric: value is %.64q, expected "l2", "cosine" or "dot"`, request.Metric)
	case shardCount < 1 || shardCount > limits.MaxShardCount:
		return nil, newInvalidError("shard_count: value is %d, expected 1 to %d", shardCount, limits.MaxShardCount)
	case logGroupCount < 1 || logGroupCount > shardCount:
		return nil, newInvalidError("log_group_count: value is %d, expected 1 to shard_count (%d)", logGroupCount, shardCount)
	case sealInterval < minSealInterval || sealInterval > maxSealInterval:
		return nil, newInvalidError("seal_interval: value is %v, expected %v to %v", sealInterval, minSealInterval, maxSealInterval)
	}
	return &metapb.Collection{
		Name: strings.Clone(request.Name), Dimension: request.Dimension, Metric: metric,
		ShardCount: shardCount, SealIntervalNs: int64(sealInterval), LogGroupCount: logGroupCount,
	}, nil
}

func describeSchema(schema *metapb.Collection) *veclogv1.Collection {
	return &veclogv1.Collection{
		Name:          schema.Name,
		Dimension:     schema.Dimension,
		Metric:        strings.ToLower(strings.TrimPrefix(schema.Metric.String(), "METRIC_")),
		ShardCount:    schema.ShardCount,
		SealInterval:  durationpb.New(time.Duration(schema.SealIntervalNs)),
		Id:            shard.FormatCollectionID(schema.Id),
		LogGroupCount: schema.LogGroupCount,
	}
}

// chooseLogGroupCount prefers the count of an existing collection, so that a repeated create still
// succeeds after the cluster has grown.
func chooseLogGroupCount(schema *metapb.Collection, snapshot *metastore.Snapshot) uint32 {
	if existing := snapshot.CollectionsByName[schema.Name]; existing != nil {
		return min(schema.ShardCount, existing.LogGroupCount)
	}
	var groupCount uint32
	for _, registration := range snapshot.Nodes {
		if registration.Role == metapb.RoleLog {
			groupCount += defaultLogGroupsPerNode
		}
	}
	return min(schema.ShardCount, max(groupCount, minDefaultLogGroupCount))
}

func (s *service) createCollection(ctx context.Context, request *veclogv1.CreateCollectionRequest) (*veclogv1.Collection, error) {
	schema, err := buildSchema(request)
	if err != nil {
		return nil, err
	}
	if schema, err = s.storeSchema(ctx, schema, request.LogGroupCount == nil); err != nil {
		return nil, err
	}
	if _, err := s.collections.syncCatalog(ctx); err != nil {
		return nil, err
	}
	// A strong count succeeds once every shard has a log leader and a serving query replica.
	if _, err := s.countRows(ctx, &veclogv1.CountRequest{Collection: schema.Name, Consistency: consistencyStrong}); err != nil {
		cause := convertError(err)
		return nil, newError(cause.code, "collection %q was created but is not usable: %v", schema.Name, cause)
	}
	return describeSchema(schema), nil
}

// storeSchema runs for one create at a time, so that each capacity check counts the earlier collections.
func (s *service) storeSchema(ctx context.Context, schema *metapb.Collection, choosesLogGroupCount bool) (*metapb.Collection, error) {
	if err := s.createPermit.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.createPermit.Release(1)
	// The first sync fails fast without meta nodes, where the create would wait for its whole timeout.
	snapshot, err := s.collections.syncCatalog(ctx)
	if err != nil {
		return nil, err
	}
	if choosesLogGroupCount {
		schema.LogGroupCount = chooseLogGroupCount(schema, snapshot)
	}
	if snapshot.CollectionsByName[schema.Name] == nil {
		cluster := placement.Inventory{Nodes: snapshot.Nodes, Draining: snapshot.Draining, Collections: snapshot.Collections, Placements: snapshot.Placements}
		if err := cluster.CheckCapacity(schema); err != nil {
			return nil, newError(codes.FailedPrecondition, "collection %q does not fit: %v", schema.Name, err)
		}
	}
	stored, err := s.store.CreateCollection(ctx, schema)
	if errors.Is(err, metastore.ErrConflict) {
		return nil, newError(codes.AlreadyExists, "%v", err)
	}
	if err != nil {
		return nil, fmt.Errorf("create collection %q: %w", schema.Name, err)
	}
	return stored, nil
}

func (s *service) listCollections(ctx context.Context, _ *veclogv1.ListCollectionsRequest) (*veclogv1.ListCollectionsResponse, error) {
	schemas := s.collections.getLatestSnapshot(ctx).CollectionsByName
	response := &veclogv1.ListCollectionsResponse{}
	for _, name := range slices.Sorted(maps.Keys(schemas)) {
		response.Collections = append(response.Collections, describeSchema(schemas[name]))
	}
	return response, nil
}

func (s *service) describeCollection(ctx context.Context, request *veclogv1.DescribeCollectionRequest) (*veclogv1.Collection, error) {
	if request.AllowStale {
		target, err := s.collections.resolveName(ctx, request.Name)
		if err != nil {
			return nil, err
		}
		return describeSchema(target.schema), nil
	}
	schema := s.collections.getLatestSnapshot(ctx).CollectionsByName[request.Name]
	if schema == nil {
		return nil, newCollectionNotFoundError(request.Name)
	}
	return describeSchema(schema), nil
}

func (s *service) dropCollection(ctx context.Context, request *veclogv1.DropCollectionRequest) (*veclogv1.DropCollectionResponse, error) {
	if !collectionNamePattern.MatchString(request.Name) {
		return nil, newCollectionNotFoundError(request.Name)
	}
	expectedID, err := parseExpectedID(request.ExpectedId)
	if err != nil {
		return nil, err
	}
	switch err := s.store.DropCollection(ctx, request.Name, expectedID); {
	case errors.Is(err, metastore.ErrNotFound) && expectedID != metastore.AnyCollectionID:
		return nil, newCollectionIDNotFoundError(request.Name, expectedID)
	case errors.Is(err, metastore.ErrNotFound):
		return nil, newCollectionNotFoundError(request.Name)
	case err != nil:
		return nil, fmt.Errorf("drop collection %q: %w", request.Name, err)
	}
	s.syncGateways(ctx, s.collections.getLatestSnapshot(ctx))
	return &veclogv1.DropCollectionResponse{}, nil
}

func parseExpectedID(text string) (uint64, error) {
	if text == "" {
		return metastore.AnyCollectionID, nil
	}
	id, err := strconv.ParseUint(text, 16, 64)
	if err != nil || id == metastore.AnyCollectionID || !strings.EqualFold(text, shard.FormatCollectionID(id)) {
		return 0, newInvalidError("expected_id: value is %.64q, expected a nonzero collection ID of 16 hexadecimal digits", text)
	}
	return id, nil
}

// syncGateways makes every live gateway read the catalog. An unreachable gateway learns of a drop from
// its watch, or from the log and query nodes, which stop serving the collection ID.
func (s *service) syncGateways(ctx context.Context, snapshot *metastore.Snapshot) {
	ctx, cancel := context.WithTimeout(ctx, catalogSyncTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for name := range snapshot.LiveNodes {
		if snapshot.Nodes[name].GetRole() != metapb.RoleGateway {
			continue
		}
		calls.Go(func() {
			connection, err := s.connect(name)
			if err == nil {
				_, err = gatewaypb.NewGatewayClient(connection).SyncCatalog(ctx, &gatewaypb.SyncCatalogRequest{})
			}
			if err != nil {
				s.logger.Warn("gateway did not confirm a catalog change", "gateway", name, "error", err)
			}
		})
	}
	calls.Wait()
}

// peerService answers syncGateways on the internal listener.
type peerService struct {
	gatewaypb.UnimplementedGatewayServer
	catalog catalog
}

func (p *peerService) SyncCatalog(ctx context.Context, _ *gatewaypb.SyncCatalogRequest) (*gatewaypb.SyncCatalogResponse, error) {
	_, err := p.catalog.Sync(ctx)
	return &gatewaypb.SyncCatalogResponse{}, err
}
