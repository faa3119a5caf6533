// Package bench runs the workloads of `veclog bench`: open-loop load through the public gRPC API, with every
// answer verified by package checker. docs/benchmarks.md describes the method.
package bench

import (
	"context"
	"io"
	"time"

	"github.com/spf13/pflag"

	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
)

// Workload is a named benchmark with its default parameters.
type Workload struct {
	Name, Summary string
	Config        Config
	registerFlags func(*Config, *pflag.FlagSet)
	run           func(context.Context, Config, io.Writer) (*Report, error)
}

// ListWorkloads returns all workloads.
func ListWorkloads() []Workload {
	peak := newPeakConfig()

	peak768 := peak
	peak768.Dimension, peak768.SearchRate = 768, 10

	updates := peak
	updates.UpdateRate, updates.PreloadRowCount, updates.HasAttributes = 20_000, 1_000_000, true

	recovery := peak768
	recovery.PreloadRowCount, recovery.Duration = 1_000_000, 20*time.Second

	// With a fixed key set, the probes of both measurements search the same number of rows.
	mirror := peak768
	mirror.Duration, mirror.ProbeRate, mirror.PreloadRowCount, mirror.KeyCount = 20*time.Second, 50, 200_000, 200_000

	ceiling := peak
	ceiling.RowRate, ceiling.SingleRowFraction, ceiling.RetryWrites = 0, 0, false
	ceiling.Duration, ceiling.TrialCount, ceiling.LatencyLimit = capacitySearchDuration, 4, time.Second

	search := peak
	search.SearchRate, search.PreloadRowCount, search.KeyCount, search.DeleteFraction = 3000, 4_000_000, 4_000_000, 0

	searchOnly := ceiling
	searchOnly.SearchRate, searchOnly.ProbeRate, searchOnly.PreloadRowCount = 0, 0, 1_000_000
	searchOnly.Cluster.ServerCPUs = selectFirstCPUs(16)

	production := peak768
	production.SearchRate, production.ProbeRate, production.PreloadRowCount = 3000, 100, 10_000_000
	production.HasIndex, production.HasAttributes, production.FilteredSearchFraction, production.TargetedSearchFraction = true, true, 1.0/3, 0
	production.ExactCheckInterval, production.TrialCount, production.LatencyLimit = 50*time.Millisecond, 4, time.Second

	marketplace := production
	marketplace.VectorType, marketplace.HasShoots, marketplace.WritesNewKeys, marketplace.hasSubjects, marketplace.hasTerms = vectortype.Float16, true, true, true, true
	marketplace.FilteredSearchFraction, marketplace.FilterKinds = 0.5, []string{"category", "category", "keyword", "two-keywords", "date", "date"}
	marketplace.PageSearchFraction, marketplace.DriftFraction, marketplace.WithholdsTopic, marketplace.ExactCheckInterval = 0.1, 0.25, true, 30*time.Millisecond

	failover := peak
	failover.scenario, failover.Cluster.GatewayCount = runFailover, 2
	failover.Duration, failover.FaultStart, failover.FaultDuration = 82*time.Second, 2*time.Second, 4*time.Second
	failover.FaultKinds, failover.FaultRoles = []string{"kill", "pause"}, roles

	chaos := failover
	chaos.scenario, chaos.FaultKinds = checkHealthDuring(runChaos), listFaultKinds()
	chaos.Duration, chaos.RowRate, chaos.KeyCount, chaos.SealInterval = time.Minute, 4000, 50_000, 2*time.Second

	indexChaos := chaos
	indexChaos.HasIndex, indexChaos.PreloadRowCount, indexChaos.KeyCount = true, trainedRowCount, trainedRowCount
	indexChaos.FilteredSearchFraction, indexChaos.DriftFraction, indexChaos.ExactCheckInterval = 1.0/3, 0.5, 100*time.Millisecond

	stall := peak768
	stall.scenario, stall.Duration, stall.FaultStart, stall.FaultDuration = runStall, 90*time.Second, 5*time.Second, time.Minute

	// Query nodes re-encode seals by default only with S3, for which the delayed directory stands in.
	slowStorage := peak
	slowStorage.scenario, slowStorage.Cluster.NodeFlags = runSlowStorage, []string{"query=--seal-source=reencode"}
	slowStorage.Duration, slowStorage.FaultDuration = 15*time.Minute, 24*time.Hour

	overload := ceiling
	overload.Duration, overload.OverloadFactor = 15*time.Second, 3

	preload := peak
	preload.Collection, preload.PreloadRowCount = "preloaded", 1_000_000
	preload.BatchSize, preload.MaxPendingRequests, preload.RequestTimeout = 4000, 16, 4*time.Minute
	preload.SampledKeyCount, preload.PlantedSearchCount = 100_000, 20

	slice := preload
	slice.isSlice, slice.Collection, slice.Dimension, slice.VectorType, slice.PreloadRowCount = true, "", 768, vectortype.Int8, 2_000_000_000
	slice.SearchRate, slice.FilteredSearchFraction, slice.Duration, slice.PageCacheShare = 3000, 1.0/3, 30*time.Second, 0.25
	slice.Cluster = newSliceClusterConfig()

	recall := peak
	recall.Dimension, recall.ShardCount, recall.PreloadRowCount, recall.RequestTimeout = 384, 16, trainedRowCount, setupTimeout
	recall.CellQueryCount, recall.MeasurementTimeout = 500, setupTimeout
	recall.Cluster.QueryNodeCount, recall.Cluster.NodeFlags = 4, []string{"gateway=--recall-cpu-share=1"}

	return []Workload{
		{"peak", "40,000 rows/s at 64 dimensions, with searches and findability probes", peak, (*Config).registerLoadFlags, runFixedRate},
		{"peak-768", "40,000 rows/s at 768 dimensions", peak768, (*Config).registerLoadFlags, runFixedRate},
		{"updates", "peak beside 20,000 attribute updates/s", updates, (*Config).registerLoadFlags, runFixedRate},
		{"recovery", "Snapshots and a backup during peak-768, then each kind of restore", recovery, (*Config).registerLoadFlags, runRecovery},
		{"mirror", "peak-768 without and with veclog mirror to a second cluster", mirror, (*Config).registerMirrorFlags, runMirror},
		{"production", "40,000 rows/s and 3,000 searches/s over 10 million indexed rows of 768 dimensions", production, (*Config).registerProductionFlags, runProduction},
		{"marketplace", "production with photo shoots, 40 keywords a row, a buyer's filters, result pages and a new topic", marketplace, (*Config).registerProductionFlags, runProduction},
		{"recall", "Recall and cost of each kind of search, on clustered, near-duplicate and real vectors", recall, (*Config).registerRecallSuiteFlags, runRecallSuite},
		{"ceiling", "Find the highest sustained rate of 100-row requests", ceiling, (*Config).registerCapacityFlags, writeCapacity.findRate},
		{"search", "3,000 searches/s over 4 million rows during 40,000 overwrites/s", search, (*Config).registerLoadFlags, runFixedRate},
		{"search-only", "Find the highest sustained search rate over 1 million rows", searchOnly, (*Config).registerCapacityFlags, searchCapacity.findRate},
		{"failover", "peak while one node of each role is killed and paused in turn", failover, (*Config).registerFaultFlags, runFixedRate},
		{"chaos", "Random overlapping faults under load, with reads at every consistency level", chaos, (*Config).registerFaultFlags, runFixedRate},
		{"chaos-index", "chaos over an index that drifts, and is dropped and created again", indexChaos, (*Config).registerFaultFlags, runFixedRate},
		{"stall", "peak-768 while object storage writes hang for 60 s", stall, (*Config).registerStallFlags, runFixedRate},
		{"slow-storage", "peak for 15 minutes while each object storage request takes 100 ms", slowStorage, (*Config).registerStallFlags, runFixedRate},
		{"overload", "Three times the ceiling rate", overload, (*Config).registerOverloadFlags, runOverload},
		{"preload", "Load a large collection with planted neighbors", preload, (*Config).registerPreloadFlags, runPreload},
		{"slice", "3,000 calls/s to one of 12 query nodes, with a topic of its share of 2 billion rows", slice, (*Config).registerSliceFlags, runSlice},
		{"verify", "Check the count, sampled keys and planted neighbors of a preloaded collection", preload, (*Config).registerVerifyFlags, runVerify},
	}
}

// RegisterFlags registers one flag per parameter of the workload.
func (w *Workload) RegisterFlags(flags *pflag.FlagSet) {
	w.registerFlags(&w.Config, flags)
	w.Config.registerCommonFlags(flags)
}

// Run runs the workload with w.Config and writes progress lines to progress.
// If the measurement started, it returns a report even with an error.
func (w *Workload) Run(ctx context.Context, progress io.Writer) (*Report, error) {
	config := w.Config
	if err := config.loadVectors(); err != nil {
		return nil, err
	}
	if err := config.validate(); err != nil {
		return nil, err
	}
	report, err := w.run(ctx, config, progress)
	if report != nil {
		report.Workload = w.Name
		if err != nil {
			report.Error = err.Error()
		}
	}
	return report, err
}

func runFixedRate(ctx context.Context, config Config, progress io.Writer) (*Report, error) {
	return useTarget(ctx, config, progress, func(t *target) (*Report, error) { return t.runTrial(ctx, config) })
}
