package metarecovery

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/internal/storage/shardcopy"
)

// The latest copy of the catalog can lack changes that a flush node has already stored. journal/settings-in-recovery.md lists every
// kind of metadata with the source of its latest value.

// readLatestSettings returns the settings of one of state.Collections, and a sentence for each whose latest value is lost.
func readLatestSettings(
	ctx context.Context, store objectstore.Store, state *metastore.CatalogState, collectionID uint64,
) (settings *metapb.CollectionSettings, risks []string, _ error) {
	_, bounds, err := bucket.ListCheckpointRecords(ctx, store, collectionID)
	if err != nil {
		return nil, nil, err
	}
	settings = state.GetSettings(collectionID)
	revisions := bucket.SettingRevisions{Known: state.Revision, Required: bounds.SettingsRevision}
	for _, setting := range bucket.Settings {
		err := shardcopy.Retry(ctx, func() error {
			_, err := setting.Read(ctx, store, settings, revisions)
			return err
		})
		if bucket.IsMissingOrCorrupt(err) {
			setting.ReplaceLost(settings)
			risks = append(risks, fmt.Sprintf("Collection %q has lost its latest %s (%v); after the rebuild, %s.",
				settings.Schema.Name, setting.Name, err, setting.Remedy))
		} else if err != nil {
			return nil, nil, err
		}
	}
	return settings, risks, nil
}

// recoverSettings reads the store concurrently, because each collection takes several requests.
func (c *Cluster) recoverSettings(ctx context.Context, draft *metastore.RecoveryDraft, collectionIDs []uint64, plan *Plan) error {
	settings, risks := make([]*metapb.CollectionSettings, len(collectionIDs)), make([][]string, len(collectionIDs))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(shardConcurrency)
	for index, id := range collectionIDs {
		reads.Go(func() (err error) {
			if settings[index], risks[index], err = readLatestSettings(ctx, c.Objects, draft.State, id); err != nil {
				return fmt.Errorf("read the settings of collection %q: %w", draft.State.Collections[id].Name, err)
			}
			return nil
		})
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	plan.Risks = append(plan.Risks, slices.Concat(risks...)...)
	for _, latest := range settings {
		if err := draft.PutSettings(latest); err != nil {
			return err
		}
	}
	return nil
}

// recoverWriteStates leaves the comparison with the write fences to the gateways, because no log node serves before the rebuild.
func recoverWriteStates(draft *metastore.RecoveryDraft, collectionIDs []uint64, plan *Plan) {
	if state := draft.State; state.FeatureVersion < feature.Version6 && len(state.ListNodesBelowFeatureVersion(feature.Version6)) > 0 {
		if len(state.WriteStates) > 0 {
			plan.Risks = append(plan.Risks, "A promotion or a switch may be lost, because some nodes run an earlier release. "+
				"Stop every mirror until you have checked its target, whose rows it would replace.")
		}
		return
	}
	for _, id := range collectionIDs {
		draft.MarkWriteStateUnverified(id)
	}
}

func (c *Cluster) recoverAliases(ctx context.Context, draft *metastore.RecoveryDraft, plan *Plan) error {
	var aliases bucket.Aliases
	var revision int64
	err := shardcopy.Retry(ctx, func() (err error) {
		aliases, revision, err = bucket.ReadAliasesWithRevision(ctx, c.Objects)
		return err
	})
	switch {
	case err != nil && !bucket.IsMissingOrCorrupt(err):
		return fmt.Errorf("read the aliases: %w", err)
	case revision != 0 && revision <= draft.State.Revision:
		return nil
	case err != nil:
		plan.Risks = append(plan.Risks, fmt.Sprintf("The latest change of an alias may be lost (%v); check `veclog alias list` after the rebuild.", err))
		return nil
	case revision == 0:
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(aliases)) {
		if !slices.Contains(plan.CollectionNames, aliases[name]) {
			plan.Risks = append(plan.Risks, fmt.Sprintf("Calls through alias %q fail until its collection %q is restored.", name, aliases[name]))
		}
	}
	return draft.PutAliases(aliases)
}
