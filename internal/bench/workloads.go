// Package bench runs the workloads of `veclog bench`: open-loop load through the public gRPC API, with every
// answer verified by package checker. docs/benchmarks.md describes the method.
package bench

import (
	"context"
	"io"
	"time"
)

// Workload is a named benchmark with its default parameters.
type Workload struct {
	Name, Summary string
	Config        Config
	run           func(context.Context, Config, io.Writer) (*Report, error)
}

// ListWorkloads returns all workloads.
func ListWorkloads() []Workload {
	peak := newPeakConfig()

	peak768 := peak
	peak768.Dimension, peak768.SearchRate = 768, 10

	ceiling := peak
	ceiling.RowRate, ceiling.SingleRowFraction, ceiling.RetryWrites = 0, 0, false
	ceiling.Duration, ceiling.TrialCount, ceiling.LatencyLimit = 48*time.Second, 4, time.Second

	search := peak
	search.SearchRate, search.PreloadRowCount, search.KeyCount, search.DeleteFraction = 3000, 4_000_000, 4_000_000, 0

	searchOnly := ceiling
	searchOnly.SearchRate, searchOnly.ProbeRate, searchOnly.PreloadRowCount = 0, 0, 1_000_000
	searchOnly.Cluster.ServerCPUs = selectFirstCPUs(16)

	return []Workload{
		{"peak", "40,000 rows/s at 64 dimensions, with searches and findability probes", peak, runFixedRate},
		{"peak-768", "40,000 rows/s at 768 dimensions", peak768, runFixedRate},
		{"ceiling", "Find the highest sustained rate of 100-row requests", ceiling, writeCapacity.findRate},
		{"search", "3,000 searches/s over 4 million rows during 40,000 overwrites/s", search, runFixedRate},
		{"search-only", "Find the highest sustained search rate over 1 million rows", searchOnly, searchCapacity.findRate},
	}
}

// Run runs the workload with w.Config and writes progress lines to progress.
// If the measurement started, it returns a report even with an error.
func (w *Workload) Run(ctx context.Context, progress io.Writer) (*Report, error) {
	if err := w.Config.validate(); err != nil {
		return nil, err
	}
	report, err := w.run(ctx, w.Config, progress)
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
