package service

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/attributeschema"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
	"github.com/gunnarsen-visual/veclog/internal/search/analyzer"
)

// textTypes are the declared types whose values can have words.
var textTypes = []attributeschema.Type{attributeschema.Any, attributeschema.String, "list<" + attributeschema.String + ">"}

// validateTextIndex takes the declarations of the collection, or nil.
func validateTextIndex(attributeNames []string, language string, schema *attributeschema.Schema) error {
	if !analyzer.Language(language).IsValid() {
		return apierror.NewInvalid("language: value is %.64q, expected %q or %q", language, analyzer.English, analyzer.None)
	}
	if len(attributeNames) < 1 || len(attributeNames) > limits.MaxTextAttributeCount {
		return apierror.NewInvalid("attributes: list has %d names, expected 1 to %d", len(attributeNames), limits.MaxTextAttributeCount)
	}
	for index, name := range attributeNames {
		switch declaredType, err := resolveAttributeName(name, schema); {
		case len(name) > limits.MaxTextAttributeNameSize:
			return apierror.NewInvalid("attributes[%d]: name has %d bytes, expected at most %d", index, len(name), limits.MaxTextAttributeNameSize)
		case err != nil:
			return apierror.NewInvalid("attributes[%d]: %v", index, err)
		case !slices.Contains(textTypes, declaredType):
			return apierror.NewInvalid("attributes[%d]: attribute %q has type %s, expected a string or a list of strings", index, name, declaredType)
		case slices.Contains(attributeNames[:index], name):
			return apierror.NewInvalid("attributes[%d]: name %q is repeated", index, name)
		}
	}
	return nil
}

func checkTextIsSupported(state *metastore.CatalogState) error {
	if state.FeatureVersion < feature.Version5 {
		return apierror.New(codes.FailedPrecondition, "a text index requires feature version %d, but the cluster has %d; complete the upgrade first", feature.Version5, state.FeatureVersion)
	}
	return nil
}

func (a *administrator) createTextIndex(ctx context.Context, request *veclogv1.CreateTextIndexRequest) (*veclogv1.TextIndex, error) {
	target, err := a.resolveCurrentCollection(ctx, request.Collection, request.ExpectedId)
	if err != nil {
		return nil, err
	}
	language := cmp.Or(request.Language, string(analyzer.English))
	if err := cmp.Or(validateTextIndex(request.Attributes, language, target.Attributes), checkTextIsSupported(a.Catalog.GetState())); err != nil {
		return nil, err
	}
	attributeNames := slices.Sorted(slices.Values(request.Attributes))
	if err := a.SnapshotStore.CreateTextIndex(ctx, target.Schema.Id, attributeNames, language); err != nil {
		return nil, convertMetadataError(err)
	}
	// The catalog may show a later call.
	index := a.Catalog.GetState().TextIndexes[target.Schema.Id]
	if !slices.Equal(index.GetAttributes(), attributeNames) || index.GetLanguage() != language {
		index = &metapb.TextIndex{Attributes: attributeNames, Language: language}
	}
	return inspectTextIndex(ctx, a.Cluster, target.Schema, index), nil
}

func (a *administrator) describeTextIndex(ctx context.Context, request *veclogv1.DescribeTextIndexRequest) (*veclogv1.TextIndex, error) {
	target, err := a.resolveCurrentCollection(ctx, request.Collection, "")
	if err != nil {
		return nil, err
	}
	index := a.Catalog.GetState().TextIndexes[target.Schema.Id]
	if index == nil {
		return nil, apierror.New(codes.NotFound, "collection %q has no text index", request.Collection)
	}
	return inspectTextIndex(ctx, a.Cluster, target.Schema, index), nil
}

func (a *administrator) dropTextIndex(ctx context.Context, request *veclogv1.DropTextIndexRequest) (*veclogv1.DropTextIndexResponse, error) {
	target, err := a.resolveCurrentCollection(ctx, request.Collection, request.ExpectedId)
	if err != nil {
		return nil, err
	}
	if err := a.SnapshotStore.DropTextIndex(ctx, target.Schema.Id); err != nil {
		return nil, fmt.Errorf("drop the text index of collection %q: %w", request.Collection, err)
	}
	a.syncGateways(ctx, a.Catalog.GetState())
	return &veclogv1.DropTextIndexResponse{}, nil
}

// inspectTextIndex asks the query nodes until the index is ready, and then records that. A node that later loses its part costs
// searches only time, like a node that restarts, so the state does not return to "building".
func inspectTextIndex(ctx context.Context, cluster *backend.Cluster, schema *metapb.Collection, index *metapb.TextIndex) *veclogv1.TextIndex {
	description := &veclogv1.TextIndex{State: textIndexReady, Attributes: index.Attributes, Language: index.Language, Progress: 1}
	if index.IsReady {
		return description
	}
	// A shard is complete if some replica has the index, and no replica that answers lacks it.
	hasIndex, lacksIndex := map[uint32]bool{}, map[uint32]bool{}
	placement := cluster.Catalog.GetState().Placements[schema.Id]
	for nodeName, response := range readQueryStatuses(ctx, cluster, schema.Id, placement) {
		for _, reported := range response.Shards {
			if int(reported.Shard) < len(placement.Shards) && slices.Contains(placement.Shards[reported.Shard].QueryNodes, nodeName) {
				isBuilt := reported.TextIndexId == index.Id && index.Id != 0
				hasIndex[reported.Shard] = hasIndex[reported.Shard] || isBuilt
				lacksIndex[reported.Shard] = lacksIndex[reported.Shard] || !isBuilt && reported.IsFresh
			}
		}
		if failure := response.TermIndexErrors[schema.Id]; strings.Contains(failure, "the text index") {
			description.Error = fmt.Sprintf("query node %s: %s", nodeName, failure)
		}
	}
	completeCount := 0
	for shardIndex, isBuilt := range hasIndex {
		if isBuilt && !lacksIndex[shardIndex] {
			completeCount++
		}
	}
	ctx, cancel := context.WithTimeout(ctx, indexStatusTimeout)
	defer cancel()
	if completeCount < int(schema.ShardCount) || cluster.SnapshotStore.MarkTextIndexReady(ctx, schema.Id, index.Id) != nil {
		description.State, description.Progress = textIndexBuilding, float64(completeCount)/float64(schema.ShardCount)
	}
	return description
}

// The values of veclogv1.TextIndex.State.
const (
	textIndexBuilding = "building"
	textIndexReady    = "ready"
)
