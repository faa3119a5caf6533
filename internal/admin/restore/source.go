package restore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/shardcopy"
)

// sourcePlan is what a restore loads, and what the source lacks.
type sourcePlan struct {
	// collections is in name order.
	collections []*sourceCollection
	aliases     bucket.Aliases
	// gaps names the objects and rows that are missing or corrupt. warnings names what cannot be proven.
	gaps, warnings []string
}

// sourceCollection is one collection of the source.
type sourceCollection struct {
	schema bucket.Schema
	// hasTargetSchema means that the stored schema is lost.
	hasTargetSchema bool
	// record is the maximum of the collection's checkpoint records. Its Checkpoints are nil if there is none.
	record bucket.CheckpointRecord
	// segments holds the intact segments of each shard.
	segments [][]manifest.Segment
	// statistics holds those of the newest stored manifest of each shard.
	statistics []manifest.Statistics
	settings   *metapb.CollectionSettings
	// hasTombstoneSetting means that the source records a tombstone retention besides that of the schema.
	hasTombstoneSetting bool
	// snapshot is nil if the segments are the newest that a cluster's store has.
	snapshot *bucket.Snapshot
}

// sourceInspector builds a sourcePlan.
type sourceInspector struct {
	sourcePlan
	config          Config
	requiresRecords bool
	// catalog is the newest one. It is nil if the source has none or if that one is corrupt.
	catalog *bucket.Catalog
	// unsealedDropID, unless it is 0, is the only collection to select.
	unsealedDropID uint64
}

// inspectSource reads every object that the restore needs. It reads the records first, because segments only gain rows.
func inspectSource(ctx context.Context, config Config) (*sourcePlan, error) {
	s := &sourceInspector{config: config}
	isBackupStore, err := bucket.IsBackupStore(ctx, config.Source)
	if err != nil {
		return nil, fmt.Errorf("the source is not a readable veclog object store: %w", err)
	}
	steps := []func(context.Context) error{
		s.readIdentity, s.readCatalog, s.selectCollections, s.readRecords, s.readSettings, s.verifyCollections, s.completeSettings, s.readAliases,
	}
	if isBackupStore {
		steps = []func(context.Context) error{s.selectBackup, s.verifyCollections}
	} else if s.unsealedDropID, err = s.findUnsealedDrop(ctx); err != nil {
		return nil, err
	} else if config.Snapshot != "" && s.unsealedDropID == 0 {
		steps = []func(context.Context) error{s.readIdentity, s.selectNamedSnapshots, s.verifyCollections, s.readAliases}
	}
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return nil, err
		}
	}
	return &s.sourcePlan, nil
}

func (s *sourceInspector) readIdentity(ctx context.Context) error {
	identity, err := shardcopy.RetryWithResult(ctx, func() (bucket.Identity, error) { return bucket.ReadIdentity(ctx, s.config.Source) })
	if errors.Is(err, bucket.ErrCorrupt) {
		// The identity only tells whether the source may lack completeness records.
		s.requiresRecords = true
		s.addWarning("The source's identity is ignored: %v", err)
		return nil
	} else if err != nil {
		return fmt.Errorf("the source is not a readable veclog object store: %w", err)
	}
	s.requiresRecords, err = identity.RequiresRecords(ctx, s.config.Source)
	return err
}

func (s *sourcePlan) addGap(format string, arguments ...any) {
	s.gaps = append(s.gaps, fmt.Sprintf(format, arguments...))
}

func (s *sourcePlan) addWarning(format string, arguments ...any) {
	s.warnings = append(s.warnings, fmt.Sprintf(format, arguments...))
}

func (s *sourceInspector) readCatalog(ctx context.Context) error {
	revisions, err := bucket.ListCatalogs(ctx, s.config.Source)
	switch {
	case err != nil:
		return err
	case len(revisions) == 0 && s.requiresRecords:
		s.addGap("the list of collections is missing: %s holds no catalog", bucket.CatalogPrefix)
		return nil
	case len(revisions) == 0:
		s.addWarning("The source predates completeness records (feature version 2), so restore cannot prove that it is complete: " +
			"a missing collection, or the missing newest segments of a shard, would leave no trace.")
		return nil
	}
	s.requiresRecords = true
	catalog, err := shardcopy.RetryWithResult(ctx, func() (bucket.Catalog, error) { return bucket.ReadCatalog(ctx, s.config.Source, slices.Max(revisions)) })
	if bucket.IsMissingOrCorrupt(err) {
		s.addGap("the list of collections is unreadable: %v", err)
		return nil
	}
	s.catalog = &catalog
	return err
}

// candidate is a collection that the catalog lists or that has objects.
type candidate struct {
	schema bucket.Schema
	// schemaErr is set if the schema is missing or corrupt. Only ID, and for a listed collection Name and Revision, are then known.
	schemaErr error
	isDropped bool
}

// selectCollections keeps the latest collection of each name. It omits a dropped one unless Config.Collection names it.
func (s *sourceInspector) selectCollections(ctx context.Context) error {
	candidates, err := s.listCandidates(ctx)
	if err != nil {
		return err
	}
	if s.unsealedDropID != 0 {
		candidates = slices.DeleteFunc(candidates, func(other candidate) bool { return other.schema.ID != s.unsealedDropID })
	}
	latest := map[string]candidate{}
	for _, next := range candidates {
		if next.schema.Name == "" {
			if err := s.reportNamelessCollection(ctx, next); err != nil {
				return err
			}
		} else if current, exists := latest[next.schema.Name]; !exists || next.schema.Revision > current.schema.Revision {
			latest[next.schema.Name] = next
		}
	}
	names := slices.Sorted(maps.Keys(latest))
	if name := s.config.Collection; name != "" {
		if !slices.Contains(names, name) {
			return fmt.Errorf("--collection is %q, but the source has only these collections: [%s]", name, strings.Join(names, ", "))
		}
		names = []string{name}
	}
	for _, other := range candidates {
		if name := other.schema.Name; slices.Contains(names, name) && other.schema.ID != latest[name].schema.ID {
			s.addWarning("An earlier collection %q was dropped and is skipped; --snapshot %s%s selects it.", name, dropSnapshotPrefix, shard.FormatCollectionID(other.schema.ID))
		}
	}
	for _, name := range names {
		switch selected := latest[name]; {
		case selected.isDropped && s.config.Collection == "" && s.unsealedDropID == 0:
			s.addWarning("Collection %q was dropped and is skipped; --collection selects it.", name)
		case selected.schemaErr != nil:
			s.addGap("collection %q has no readable schema, so --accept-data-loss needs an empty target collection with that schema: %v", name, selected.schemaErr)
			if err := s.salvageSchema(ctx, selected.schema); err != nil {
				return err
			}
		default:
			definition, err := selected.schema.GetCollection()
			if err != nil {
				return err
			}
			s.collections = append(s.collections, &sourceCollection{schema: selected.schema, settings: &metapb.CollectionSettings{Schema: definition}})
		}
	}
	return nil
}

// listCandidates orders the collections of one name by Revision: dropped ones, the listed one, then those created after the catalog.
func (s *sourceInspector) listCandidates(ctx context.Context) (candidates []candidate, err error) {
	storedIDs, err := bucket.ListCollections(ctx, s.config.Source)
	if err != nil {
		return nil, err
	}
	listedNames := map[uint64]string{}
	if s.catalog != nil {
		for _, entry := range s.catalog.Collections {
			listedNames[entry.ID], storedIDs = entry.Name, append(storedIDs, entry.ID)
		}
	}
	slices.Sort(storedIDs)
	for _, id := range slices.Compact(storedIDs) {
		schema, err := shardcopy.RetryWithResult(ctx, func() (bucket.Schema, error) { return bucket.ReadSchema(ctx, s.config.Source, id) })
		if bucket.IsMissingOrCorrupt(err) {
			schema = bucket.Schema{ID: id, Name: listedNames[id]}
		} else if err != nil {
			return nil, err
		}
		next := candidate{schema: schema, schemaErr: err}
		if _, isListed := listedNames[id]; isListed {
			next.schema.Revision = s.catalog.Revision
		} else if s.catalog != nil && schema.Revision <= s.catalog.Revision {
			next.schema.Revision, next.isDropped = min(schema.Revision, s.catalog.Revision-1), true
		}
		candidates = append(candidates, next)
	}
	return candidates, nil
}

// reportNamelessCollection handles objects without a schema that no catalog lists.
func (s *sourceInspector) reportNamelessCollection(ctx context.Context, nameless candidate) error {
	id := shard.FormatCollectionID(nameless.schema.ID)
	_, bounds, err := bucket.ListCheckpointRecords(ctx, s.config.Source, nameless.schema.ID)
	switch {
	case err != nil:
		return err
	case s.config.Collection != "":
	case s.catalog == nil:
		s.addGap("collection ID %s has objects but no readable schema; if it was dropped, delete %s: %v",
			id, manifest.GetCollectionPrefix(nameless.schema.ID), nameless.schemaErr)
	case bounds.CatalogRevision > s.catalog.Revision:
		s.addGap("collection ID %s has no readable schema, and %s is missing: %v", id, bucket.GetCatalogKey(bounds.CatalogRevision), nameless.schemaErr)
	default:
		s.addWarning("The objects of collection ID %s are skipped: it has no schema and the catalog omits it, as after a drop or during a restore.", id)
	}
	return nil
}

func (s *sourceInspector) readRecords(ctx context.Context) error {
	var catalogRevision int64
	for _, collection := range s.collections {
		if err := s.mergeRecords(ctx, collection); err != nil {
			return err
		}
		// With another shard count, reads by key would miss the rows.
		if collection.hasTargetSchema && collection.record.Checkpoints == nil {
			return fmt.Errorf("collection %q has no readable schema, and no checkpoint record confirms the target's shard_count %d", collection.schema.Name, collection.schema.ShardCount)
		}
		catalogRevision = max(catalogRevision, collection.record.CatalogRevision)
	}
	if s.catalog != nil && catalogRevision > s.catalog.Revision {
		s.addGap("the newest list of collections is missing: a checkpoint record follows %s, but the source has only %s",
			bucket.GetCatalogKey(catalogRevision), bucket.GetCatalogKey(s.catalog.Revision))
	}
	return nil
}

func (s *sourceInspector) mergeRecords(ctx context.Context, collection *sourceCollection) error {
	schema := collection.schema
	keys, _, err := bucket.ListCheckpointRecords(ctx, s.config.Source, schema.ID)
	if err != nil {
		return err
	}
	// A collection that is newer than the catalog has answered no flush call, and may have no record yet.
	isListed := s.catalog != nil && s.catalog.Contains(schema.ID)
	if len(keys) == 0 && s.requiresRecords && (isListed || s.catalog == nil || schema.Revision <= s.catalog.Revision) {
		s.addGap("collection %q has no checkpoint record in %s", schema.Name, bucket.GetCheckpointsPrefix(schema.ID))
	}
	records, failures := make([]bucket.CheckpointRecord, len(keys)), make([]error, len(keys))
	if err := runConcurrently(ctx, len(keys), s.config.Concurrency, func(ctx context.Context, index int) error {
		records[index], failures[index] = shardcopy.RetryWithResult(ctx, func() (bucket.CheckpointRecord, error) {
			return bucket.ReadCheckpointRecord(ctx, s.config.Source, keys[index])
		})
		if bucket.IsMissingOrCorrupt(failures[index]) {
			return nil
		}
		return failures[index]
	}); err != nil {
		return err
	}
	for index, record := range records {
		if failures[index] == nil && len(record.Checkpoints) != int(schema.ShardCount) {
			failures[index] = fmt.Errorf("%s has %d shards, expected %d", keys[index], len(record.Checkpoints), schema.ShardCount)
		}
		if failures[index] != nil {
			s.addGap("collection %q has an unreadable checkpoint record: %v", schema.Name, failures[index])
		} else {
			collection.record.Merge(record)
		}
	}
	return nil
}

// runConcurrently calls task with each index below count, and returns the first error.
func runConcurrently(ctx context.Context, count, concurrency int, task func(ctx context.Context, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for index := range count {
		group.Go(func() error { return task(ctx, index) })
	}
	return group.Wait()
}
