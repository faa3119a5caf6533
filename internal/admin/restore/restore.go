// Package restore loads the flushed rows of one cluster's object store into another cluster,
// through the public API. It only reads the store, and verifies all of it before the first write.
package restore

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

// maxReportedCount limits the gaps or shards that one message names.
const maxReportedCount = 20

// Config holds the parameters of Run.
type Config struct {
	Source objectstore.Store
	Target *client.Client
	// Collection, if not empty, selects one collection, which may be a dropped one. TargetName, if not empty, renames it.
	Collection, TargetName string
	// Resume continues the restores of the same data that an earlier run began, and skips those that it completed.
	Resume bool
	// AcceptDataLoss loads the intact segments of an incomplete source.
	AcceptDataLoss bool
	// Concurrency is the number of shards that load at once. It is positive.
	Concurrency int
	// OnProgress receives the number of rows of each acknowledged insert. Calls are concurrent.
	OnProgress func(rowCount int)
}

// Report is the outcome of a restore.
type Report struct {
	Collections []Result `json:"collections"`
	// CompleteAsOf is the earliest time of Collections, or nil if one has none.
	CompleteAsOf *time.Time `json:"complete_as_of"`
	// Warnings names what is skipped or cannot be proven, and with Config.AcceptDataLoss every gap.
	Warnings []string `json:"warnings"`
}

// Result describes one restored collection.
type Result struct {
	Name     string `json:"name"`
	ID       string `json:"id"`
	RowCount int64  `json:"row_count"`
	// Every write that the source acknowledged before CompleteAsOf is restored. It is nil if no time is proven.
	CompleteAsOf *time.Time `json:"complete_as_of"`
}

// Run creates each selected collection of the source under a new ID, inserts its live rows and flushes them.
func Run(ctx context.Context, config Config) (Report, error) {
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
	report := Report{Collections: []Result{}, Warnings: append([]string{}, plan.warnings...)}
	for _, gap := range plan.gaps {
		report.Warnings = append(report.Warnings, "Accepted loss: "+gap)
	}
	for _, target := range targets {
		result := Result{Name: target.schema.Name, ID: target.schema.ID}
		if result.RowCount, err = loadCollection(ctx, config, target); err != nil {
			return Report{}, fmt.Errorf("collection %q is incomplete; after resolving this error, repeat the command with --resume: %w", result.Name, err)
		}
		if target.state.IsComplete {
			report.Warnings = append(report.Warnings, fmt.Sprintf("Collection %q was restored by an earlier run and is left unchanged.", result.Name))
		} else {
			report.Warnings = append(report.Warnings, restoreIndex(ctx, config, target)...)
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

// loadCollection returns the number of live rows of the source. It writes nothing to a completely restored target.
func loadCollection(ctx context.Context, config Config, target *targetCollection) (int64, error) {
	var totalRowCount atomic.Int64
	err := runConcurrently(ctx, len(target.source.segments), config.Concurrency, func(ctx context.Context, index int) error {
		objects := target.source.getShard(config.Source, index)
		rowCount, err := (&shardLoader{config: config, target: target}).loadShard(ctx, objects, target.source.segments[index])
		if err != nil {
			return fmt.Errorf("shard %s: %w", objects.ID, err)
		}
		totalRowCount.Add(rowCount)
		return nil
	})
	if err != nil || target.state.IsComplete {
		return totalRowCount.Load(), err
	}
	if _, err := config.Target.Flush(ctx, target.schema.Name); err != nil {
		return 0, err
	}
	return totalRowCount.Load(), config.Target.SetRestoreState(ctx, target.schema.ID, client.RestoreState{Source: target.source.getFingerprint(), IsComplete: true})
}
