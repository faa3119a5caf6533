package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/bench/recallsuite"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
)

// The limits that every cell must meet.
const (
	suiteTargetRecall   = 0.95
	poorRecall          = 0.5
	maxPoorShare        = 0.01
	maxMeasurementError = 0.02
	// measuredSampleCount samples have a standard error of a quarter of that, at a typical spread of the recall.
	measuredSampleCount = 250
	// nearestNeighborCount is the number of neighbors that target_recall refers to.
	nearestNeighborCount = 10
)

// RecallCell is the result of one kind of search.
type RecallCell struct {
	Name   string  `json:"name"`
	Recall float64 `json:"recall"`
	// NearestRecall is that of the first nearestNeighborCount neighbors, which the cluster reports.
	NearestRecall float64 `json:"nearest_recall"`
	// PoorShare is the share of the queries whose recall is below poorRecall.
	PoorShare  float64 `json:"poor_share"`
	ExactShare float64 `json:"exact_share"`
	// MeasuredRecall is the cluster's own figure. It is nil if it was not checked.
	MeasuredRecall *float64 `json:"measured_recall"`
	// The costs are means per search over all query nodes, and zero if no admin address is known.
	ScannedEntries  float64 `json:"scanned_entries"`
	RescoredRows    float64 `json:"rescored_rows"`
	CPUMicroseconds float64 `json:"cpu_us"`
	// Failure is empty if the cell meets every limit.
	Failure string `json:"failure"`
}

func (c *RecallCell) setFailure() {
	var failures []string
	if min(c.Recall, c.NearestRecall) < suiteTargetRecall {
		failures = append(failures, "recall")
	}
	if c.PoorShare >= maxPoorShare {
		failures = append(failures, "poor_share")
	}
	if c.MeasuredRecall != nil && math.Abs(*c.MeasuredRecall-c.NearestRecall) > maxMeasurementError {
		failures = append(failures, "measured_recall")
	}
	c.Failure = strings.Join(failures, ",")
}

func (c RecallCell) String() string {
	measured := "-"
	if c.MeasuredRecall != nil {
		measured = fmt.Sprintf("%.3f", *c.MeasuredRecall)
	}
	return fmt.Sprintf("%-43s %6.3f %5.1f%% %8s %4.0f%% %8.0f %8.0f %7.0f  %s",
		c.Name, c.Recall, 100*c.PoorShare, measured, 100*c.ExactShare, c.ScannedEntries, c.RescoredRows, c.CPUMicroseconds, c.Failure)
}

const recallCellHeader = "cell                                        recall   poor measured exact  scanned rescored  CPU us  failure"

func (c *Config) registerRecallSuiteFlags(flags *pflag.FlagSet) {
	flags.Uint64Var(&c.PreloadRowCount, "rows", c.PreloadRowCount, "rows of each data set, which must suffice to train an index")
	flags.IntVar(&c.CellQueryCount, "query-count", c.CellQueryCount, "queries of each cell")
	c.registerCellFlags(flags)
	flags.DurationVar(&c.MeasurementTimeout, "measurement-timeout", c.MeasurementTimeout, "wait for each cell's measured_recall (0: do not check it)")
}

func (c *Config) registerCellFlags(flags *pflag.FlagSet) {
	flags.StringVar(&c.CellPattern, "cells", c.CellPattern, "regular expression that selects cells by name")
	flags.DurationVar(&c.CellDuration, "cell-duration", c.CellDuration, "a cell repeats its queries for at least this long, which makes its CPU time more precise")
}

func (c *Config) compileCellPattern() (*regexp.Regexp, error) {
	pattern, err := regexp.Compile(c.CellPattern)
	if err != nil {
		return nil, fmt.Errorf("--cells: %w", err)
	}
	return pattern, nil
}

// runRecallSuite measures each selected cell of each data set, and fails if one misses a limit.
func runRecallSuite(ctx context.Context, config Config, progress io.Writer) (*Report, error) {
	pattern, err := config.compileCellPattern()
	if err != nil {
		return nil, err
	}
	if err := errors.Join(checkRange("rows", float64(config.PreloadRowCount), 1000, 1e8), checkRange("query-count", config.CellQueryCount, 1, 100_000)); err != nil {
		return nil, err
	}
	if config.VectorType != vectortype.Float32 || config.Collection != "" {
		return nil, fmt.Errorf("--vector-type is %v and --collection is %q, expected float32 and none", config.VectorType, config.Collection)
	}
	size := recallsuite.Config{Seed: config.Seed, Dimension: config.Dimension, RowCount: int(config.PreloadRowCount), QueryCount: config.CellQueryCount}
	report, start := &Report{Dimension: config.Dimension}, time.Now()
	config.PreloadRowCount = 0
	for _, spec := range recallsuite.ListDatasets(config.vectors) {
		if !slices.ContainsFunc(spec.ListCellNames(), pattern.MatchString) {
			continue
		}
		_, err = useTarget(ctx, config, progress, func(t *target) (*Report, error) {
			return nil, (&suiteRunner{target: t, config: config, report: report}).measureDataset(ctx, spec.Build(size), pattern)
		})
		if err != nil {
			break
		}
	}
	report.DurationSeconds = time.Since(start).Seconds()
	failures := slices.DeleteFunc(slices.Clone(report.RecallCells), func(cell RecallCell) bool { return cell.Failure == "" })
	switch {
	case err != nil:
	case len(report.RecallCells) == 0:
		return nil, fmt.Errorf("--cells is %q, which selects no cell", config.CellPattern)
	case len(failures) > 0:
		err = fmt.Errorf("%d of %d cells miss a limit, starting with %s (%s)", len(failures), len(report.RecallCells), failures[0].Name, failures[0].Failure)
	}
	return report, err
}

// suiteRunner measures one data set in an empty collection.
type suiteRunner struct {
	*target
	config       Config
	report       *Report
	targetRecall float64
}

func (r *suiteRunner) measureDataset(ctx context.Context, dataset *recallsuite.Dataset, pattern *regexp.Regexp) error {
	rowCount := dataset.CountRows(false)
	if err := r.insertRows(ctx, dataset, 0, rowCount); err != nil {
		return err
	}
	if err := cmp.Or(r.flushCollection(ctx), r.createIndex(ctx)); err != nil {
		return err
	}
	if err := r.pollIndex(ctx, client.IndexReady); err != nil {
		return err
	}
	fmt.Fprintln(r.progress, recallCellHeader)
	for index := range dataset.QuerySets {
		set := &dataset.QuerySets[index]
		cells := dataset.BuildCells(set, pattern.MatchString)
		if err := r.insertRows(ctx, dataset, rowCount, dataset.CountRows(set.HasFreshRows)); err != nil {
			return err
		}
		rowCount = dataset.CountRows(set.HasFreshRows)
		for _, cell := range cells {
			result, err := r.measureCell(ctx, cell)
			if err != nil {
				return fmt.Errorf("cell %s: %w", cell.Name, err)
			}
			result.setFailure()
			fmt.Fprintln(r.progress, result)
			r.report.RecallCells = append(r.report.RecallCells, result)
		}
	}
	return r.cluster.checkHealth()
}

func (r *suiteRunner) insertRows(ctx context.Context, dataset *recallsuite.Dataset, first, end int) error {
	// The codebook depends on the order of the rows in each shard.
	const batchSize, concurrency = 2000, 1
	return sendBatches(ctx, r.progress, uint64(first), uint64(end), batchSize, concurrency, func(ctx context.Context, first, end uint64) error {
		_, err := r.client.Insert(ctx, r.collection, dataset.ListRows(int(first), int(end)))
		return err
	})
}

func (r *suiteRunner) measureCell(ctx context.Context, cell *recallsuite.Cell) (result RecallCell, err error) {
	const concurrency = 8
	queryCount := len(cell.Queries)
	responses := make([]client.SearchResult, queryCount)
	sendQueries := func(count int) error {
		return sendBatches(ctx, io.Discard, 0, uint64(count), 1, concurrency, func(ctx context.Context, index, _ uint64) (err error) {
			responses[index], err = r.client.Search(ctx, r.collection, cell.Queries[index])
			return err
		})
	}
	// The first use of an attribute indexes it, which is no part of a search's cost.
	if err := sendQueries(min(queryCount, 4*concurrency)); err != nil {
		return result, err
	}
	if err := r.discardSamples(ctx); err != nil {
		return result, err
	}
	usage, searchCount := newMonitor(ctx, r.cluster), 0
	for start := time.Now(); searchCount == 0 || time.Since(start) < r.config.CellDuration; searchCount += queryCount {
		if err := sendQueries(queryCount); err != nil {
			return result, err
		}
	}
	usage.sampleNodes(ctx)
	result = RecallCell{
		Name:            cell.Name,
		ScannedEntries:  usage.getIncrease(scannedEntriesMetric) / float64(searchCount),
		RescoredRows:    usage.getIncrease(rescoredRowsMetric) / float64(searchCount),
		CPUMicroseconds: 1e6 * usage.getRoleUsages()[metapb.RoleQuery].CPUSeconds / float64(searchCount),
	}
	var poorCount, exactCount int
	for index, response := range responses {
		recall, err := cell.ComputeRecall(index, response.Hits, math.MaxInt)
		if err != nil {
			return result, err
		}
		nearestRecall, err := cell.ComputeRecall(index, response.Hits, nearestNeighborCount)
		if err != nil {
			return result, err
		}
		result.NearestRecall += nearestRecall / float64(queryCount)
		if result.Recall += recall / float64(queryCount); recall < poorRecall {
			poorCount++
		}
		if response.Exact {
			exactCount++
		}
	}
	result.PoorShare, result.ExactShare = float64(poorCount)/float64(queryCount), float64(exactCount)/float64(queryCount)
	if r.config.MeasurementTimeout > 0 {
		result.MeasuredRecall, err = r.waitForMeasuredRecall(ctx, cell.Queries[0], min(searchCount, measuredSampleCount))
	}
	return result, err
}

// discardSamples makes the cluster's measurement start again, by the smallest change of the index's target.
func (r *suiteRunner) discardSamples(ctx context.Context) error {
	r.targetRecall = math.Nextafter(max(r.targetRecall, suiteTargetRecall), 1)
	_, err := r.client.CreateIndex(ctx, r.collection, client.IndexOptions{TargetRecall: r.targetRecall})
	return err
}

// waitForMeasuredRecall returns the figure for the kind of query once it has sampleCount samples, or after
// MeasurementTimeout.
func (r *suiteRunner) waitForMeasuredRecall(ctx context.Context, query client.Query, sampleCount int) (*float64, error) {
	const pollInterval = 50 * time.Millisecond
	for deadline := time.Now().Add(r.config.MeasurementTimeout); ; {
		index, err := r.client.DescribeIndex(ctx, r.collection)
		if err != nil {
			return nil, err
		}
		measured := index.RecallByKind.Unfiltered
		if query.GroupBy != "" {
			measured = index.RecallByKind.Grouped
		} else if query.Filter != "" {
			measured = index.RecallByKind.Filtered
		}
		if time.Now().After(deadline) || measured.SampleCount >= sampleCount {
			return &measured.Recall, nil
		}
		if err := sleepUntil(ctx, time.Now().Add(pollInterval)); err != nil {
			return nil, err
		}
	}
}
