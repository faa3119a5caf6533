package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
)

const alternatives = "drop it, select another collection with --collection, or choose another name with --as"

const selectionSuffix = "/selected"

// targetCollection is the collection that receives one sourceCollection.
type targetCollection struct {
	source *sourceCollection
	name   string
	// existing has an ID if a collection has the name.
	existing client.Collection
	// isBegun and isComplete describe earlier restores of the same data.
	isBegun, isComplete bool
	// restoreSource identifies the data to the target. It ends with selectionSuffix if its run had Config.Collection.
	restoreSource string
	indexErr      error
	// restore is nil if isComplete is set.
	restore *veclogv1.BeginRestoreResponse
}

// prepareTargets begins the restore of each collection. It changes nothing unless all may be loaded.
func prepareTargets(ctx context.Context, config Config, sources []*sourceCollection) ([]*targetCollection, error) {
	status, err := config.Target.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	if err := checkTargetCluster(ctx, config, status); err != nil {
		return nil, err
	}
	var targets []*targetCollection
	for _, source := range sources {
		targets = append(targets, &targetCollection{source: source, name: cmp.Or(config.TargetName, source.schema.Name)})
	}
	checkBegun := func(target *targetCollection, _ context.Context, _ Config) error { return target.checkBegun(targets) }
	for _, step := range []func(*targetCollection, context.Context, Config) error{(*targetCollection).inspectCollection, checkBegun, (*targetCollection).beginRestore} {
		for _, target := range targets {
			if err := step(target, ctx, config); err != nil {
				return nil, fmt.Errorf("collection %q: %w", target.name, err)
			}
		}
	}
	return targets, nil
}

func checkTargetCluster(ctx context.Context, config Config, status *veclogv1.GetStatusResponse) error {
	// A source does not record which formats its rows use, and an earlier query node would misread a null list element.
	// An earlier cluster would also discard the import history.
	if err := feature.Require(feature.Version(status.FeatureVersion), feature.Version6); err != nil {
		return err
	}
	if config.TargetStore == nil {
		return nil
	}
	identity, err := bucket.ReadIdentity(ctx, config.TargetStore)
	if err != nil {
		return fmt.Errorf("--target-store: %w", err)
	}
	if identity.ClusterID != status.ClusterId {
		return fmt.Errorf("--target-store belongs to cluster %s, but --address names cluster %s", identity.ClusterID, status.ClusterId)
	}
	return nil
}

// findEarlierRestore returns the source of a restore of the same data in state, or "".
func (c *sourceCollection) findEarlierRestore(state *veclogv1.RestoreState) (restoreSource string, isComplete bool) {
	fingerprint := c.getFingerprint()
	for index, restoreSource := range []string{state.CompletedSource, state.UnfinishedSource} {
		if strings.TrimSuffix(restoreSource, selectionSuffix) == fingerprint {
			return restoreSource, index == 0
		}
	}
	return "", false
}

// inspectCollection fails if loading the source could undo a write that another client made.
func (t *targetCollection) inspectCollection(ctx context.Context, config Config) error {
	state, err := config.Target.GetObjectTransfer().GetRestoreState(ctx, t.name)
	if err != nil {
		return err
	}
	if t.restoreSource, t.isComplete = t.source.findEarlierRestore(state); t.restoreSource != "" {
		t.isBegun = true
	} else if t.restoreSource = t.source.getFingerprint(); config.Collection != "" {
		t.restoreSource += selectionSuffix
	}
	if t.existing, err = config.Target.DescribeCollection(ctx, t.name); errors.Is(err, client.ErrNotFound) {
		return nil
	} else if err != nil || t.isComplete && config.Resume {
		return err
	}
	reason := "from writes that a restore would undo; "
	if t.isComplete {
		t.isComplete, reason = false, "and its restore is complete; pass --resume to skip it, or "
	}
	if err := t.checkExistingIsEmpty(ctx, config, reason); err != nil {
		return err
	}
	if schema := t.source.schema; t.existing.Dimension != int(schema.Dimension) || t.existing.ShardCount != int(schema.ShardCount) ||
		schema.Metric != "METRIC_"+strings.ToUpper(string(t.existing.Metric)) {
		return fmt.Errorf("the target already has it, with dimension %d, metric %s and shard_count %d, which differ from the source; %s",
			t.existing.Dimension, t.existing.Metric, t.existing.ShardCount, alternatives)
	}
	vectorType, attributeTypes := vectortype.Type(t.source.settings.Schema.VectorType).String(), map[string]string{}
	for _, declaration := range t.source.settings.Schema.AttributeDeclarations {
		attributeTypes[declaration.Name] = declaration.Type
	}
	switch {
	case string(t.existing.VectorType) != vectorType:
		return fmt.Errorf("the target already has it, with vector_type %s, and the source has %s; %s", t.existing.VectorType, vectorType, alternatives)
	case len(t.existing.AttributeTypes) > 0 && !maps.Equal(t.existing.AttributeTypes, attributeTypes):
		return fmt.Errorf("the target already has it, with attribute_types that differ from the source; %s", alternatives)
	}
	return nil
}

func (t *targetCollection) checkExistingIsEmpty(ctx context.Context, config Config, reason string) error {
	shards, err := config.Target.ListShards(ctx, t.name)
	if err != nil || !slices.ContainsFunc(shards, func(shard client.Shard) bool { return shard.Head > 0 }) {
		return err
	}
	rowCount, err := waitUntilUsable(ctx, config.Target, t.name)
	return cmp.Or(err, fmt.Errorf("the target already has %d rows, %s%s", rowCount, reason, alternatives))
}

// checkBegun fails for a collection that was dropped since an earlier run of the whole source, which begins all its
// collections before it completes one.
func (t *targetCollection) checkBegun(targets []*targetCollection) error {
	if !t.isBegun && slices.ContainsFunc(targets, func(other *targetCollection) bool {
		return other.isComplete && !strings.HasSuffix(other.restoreSource, selectionSuffix)
	}) {
		return fmt.Errorf("--resume only continues a restore that has begun; restore it with --collection %s, or select another collection", t.source.schema.Name)
	}
	return nil
}

func (t *targetCollection) beginRestore(ctx context.Context, config Config) error {
	if t.isComplete {
		return nil
	}
	encoded, err := t.buildSettings().MarshalVT()
	if err == nil {
		request := &veclogv1.BeginRestoreRequest{Settings: encoded, Source: t.restoreSource, FeatureVersion: uint32(feature.Latest)}
		t.restore, err = config.Target.GetObjectTransfer().BeginRestore(ctx, request)
	}
	return err
}

func (t *targetCollection) buildSettings() *metapb.CollectionSettings {
	settings := t.source.settings.CloneVT()
	settings.Schema.Name = t.name
	return settings
}
