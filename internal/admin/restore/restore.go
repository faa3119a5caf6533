// Package restore copies the collections of a backup, or of a cluster's object store, into a running cluster. It only reads
// the source, and verifies all of it before the first write. A collection appears when it is complete.
package restore

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

// maxReportedCount limits the gaps or shards that one message names.
const maxReportedCount = 20

// Config holds the parameters of Run.
type Config struct {
	// Source is nil to make the flush nodes of Target copy one of its own snapshots, which requires Collection and Snapshot.
	Source objectstore.Store
	Target *client.Client
	// TargetStore, if not nil, is the object store of Target, to which objects are then written directly.
	TargetStore objectstore.Store
	// Snapshot, if not empty, selects a snapshot or a backup instead of the newest state.
	Snapshot string
	// Collection, if not empty, selects one collection, which may be a dropped one. TargetName, if not empty, renames it.
	Collection, TargetName string
	// Resume skips the collections that an earlier run completed from the same data. Its unfinished ones are always continued.
	// It does not verify again what that run has verified.
	Resume bool
	// AcceptDataLoss loads the intact segments of an incomplete source.
	AcceptDataLoss bool
	// Concurrency is the number of shards that load at once. It is positive.
	Concurrency int
	// OnProgress receives the size of each copied segment. Calls are concurrent.
	OnProgress func(size int64)
	// OnShardProgress, which may be nil, replaces it without Source.
	OnShardProgress func(copiedShardCount, shardCount int)
}

// Report is the outcome of a restore.
type Report struct {
	Collections []Result `json:"collections"`
	// Aliases holds the collection name of each restored alias.
	Aliases map[string]string `json:"aliases"`
	// CompleteAsOf is the earliest time of Collections, or nil if one has none.
	CompleteAsOf *time.Time `json:"complete_as_of"`
	// Warnings names what is skipped or cannot be proven, and with Config.AcceptDataLoss every gap.
	Warnings []string `json:"warnings"`
}

// Result describes one restored collection.
type Result struct {
	Name     string `json:"name"`
	ID       string `json:"id"`
	RowCount uint64 `json:"row_count"`
	// Every write that the source acknowledged before CompleteAsOf is restored. It is nil if no time is proven.
	CompleteAsOf *time.Time `json:"complete_as_of"`
}

// Run copies each selected collection of the source to a new ID.
func Run(ctx context.Context, config Config) (Report, error) {
	if config.Source == nil {
		return restoreOwnSnapshot(ctx, config)
	}
	plan, err := inspectSource(ctx, config)
	if err != nil {
		return Report{}, err
	}
	if len(plan.gaps) > 0 && !config.AcceptDataLoss {
		return Report{}, newIncompleteError(plan.gaps)
	}
	targets, err := prepareTargets(ctx, config, plan.collections)
	if err != nil {
		return Report{}, err
	}
	report := Report{Collections: []Result{}, Aliases: map[string]string{}, Warnings: append([]string{}, plan.warnings...)}
	for _, gap := range plan.gaps {
		report.Warnings = append(report.Warnings, "Accepted loss: "+gap)
	}
	if plan.aliases == nil && config.TargetName == "" {
		report.Warnings = append(report.Warnings, "The source records no aliases, as before feature version 3; create them with `veclog alias set`.")
	}
	for _, target := range targets {
		result, err := loadCollection(ctx, config, target)
		if err == nil {
			err = target.restoreAliases(ctx, config, plan.aliases, &report)
		}
		if err != nil {
			return Report{}, fmt.Errorf("collection %q is incomplete; after resolving this error, repeat the command with --resume: %w", target.name, err)
		}
		if target.isComplete {
			report.Warnings = append(report.Warnings, fmt.Sprintf("Collection %q was restored by an earlier run and is left unchanged.", result.Name))
		}
		if interval := time.Duration(target.source.settings.Schema.SealIntervalNs); !target.isComplete && target.existing.ID != "" && target.existing.SealInterval != interval {
			report.Warnings = append(report.Warnings, fmt.Sprintf("Collection %q has the seal_interval %v of its source, and the empty one that it replaced had %v.",
				result.Name, interval, target.existing.SealInterval))
		}
		if target.indexErr != nil {
			report.Warnings = append(report.Warnings, fmt.Sprintf("Collection %q lacks index objects, which it rebuilds: %v", result.Name, target.indexErr))
		}
		if millis := target.source.record.CompleteUnixMillis; millis != 0 && len(plan.gaps) == 0 {
			result.CompleteAsOf = new(time.UnixMilli(millis).UTC())
		}
		report.Collections = append(report.Collections, result)
	}
	report.CompleteAsOf = findEarliestTime(report.Collections)
	return report, nil
}

func newIncompleteError(gaps []string) error {
	lines := slices.Clone(gaps[:min(len(gaps), maxReportedCount)])
	if len(gaps) > len(lines) {
		lines = append(lines, fmt.Sprintf("and %d more", len(gaps)-len(lines)))
	}
	return fmt.Errorf("the source is incomplete, so nothing was written:\n  %s\n"+
		"Complete the copy, select an intact collection with --collection, or load what is left with --accept-data-loss", strings.Join(lines, "\n  "))
}

func findEarliestTime(results []Result) (earliest *time.Time) {
	for _, result := range results {
		if result.CompleteAsOf == nil {
			return nil
		}
		if earliest == nil || result.CompleteAsOf.Before(*earliest) {
			earliest = result.CompleteAsOf
		}
	}
	return earliest
}

// loadCollection writes nothing to a completely restored target.
func loadCollection(ctx context.Context, config Config, target *targetCollection) (Result, error) {
	id := target.existing.ID
	if !target.isComplete {
		id = shard.FormatCollectionID(target.restore.CollectionId)
		if err := target.copyShards(ctx, config); err != nil {
			return Result{}, err
		}
		if err := target.publishCollection(ctx, config); err != nil {
			return Result{}, err
		}
	}
	rowCount, err := waitUntilUsable(ctx, config.Target, target.name)
	if err == nil {
		// This lists the collection in the catalog of the target's store.
		_, err = config.Target.Flush(ctx, target.name)
	}
	return Result{Name: target.name, ID: id, RowCount: rowCount}, err
}

func restoreOwnSnapshot(ctx context.Context, config Config) (Report, error) {
	snapshots, err := config.Target.ListSnapshots(ctx, config.Collection)
	if err != nil {
		return Report{}, err
	}
	collection, err := config.Target.RestoreSnapshot(ctx, config.Collection, config.Snapshot, client.RestoreOptions{TargetName: config.TargetName, OnProgress: config.OnShardProgress})
	if err != nil {
		return Report{}, err
	}
	result := Result{Name: collection.Name, ID: collection.ID}
	if index := slices.IndexFunc(snapshots, func(snapshot client.Snapshot) bool { return snapshot.Name == config.Snapshot }); index >= 0 {
		result.CompleteAsOf = &snapshots[index].CreateTime
	}
	result.RowCount, err = waitUntilUsable(ctx, config.Target, collection.Name)
	return Report{Collections: []Result{result}, CompleteAsOf: result.CompleteAsOf, Aliases: map[string]string{}, Warnings: []string{}}, err
}
