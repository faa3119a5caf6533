package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/procfs"
	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

const (
	lagSampleInterval = 47 * time.Millisecond
	mirrorLagMetric   = "veclog_mirror_lag_seconds"
	mirrorCopyMetric  = "veclog_mirror_copied_changes_total"
	// mirrorRetention outlasts the workload.
	mirrorRetention = 24 * time.Hour
)

// Mirror is the result of the mirror workload. The rest of its Report describes the source during the mirrored load.
type Mirror struct {
	// Lag summarizes samples of veclog_mirror_lag_seconds, which bounds the age of the oldest write that the target lacks.
	Lag Latency `json:"lag"`
	// BaselineFindableP99Ms and BaselineServerCPUSeconds describe the source under the same load, before the mirror started.
	BaselineFindableP99Ms    float64 `json:"baseline_findable_p99_ms"`
	BaselineServerCPUSeconds float64 `json:"baseline_server_cpu_seconds"`
	// InitialRowsPerS is the rate at which the mirror copied the rows of that first load.
	InitialRowsPerS  float64 `json:"initial_rows_per_s"`
	CopiedCount      uint64  `json:"copied_count"`
	CPUSeconds       float64 `json:"cpu_seconds"`
	TargetCPUSeconds float64 `json:"target_cpu_seconds"`
	ComparedRowCount uint64  `json:"compared_row_count"`
}

func (c *Config) registerMirrorFlags(flags *pflag.FlagSet) {
	c.registerLoadFlags(flags)
	flags.StringVar(&c.MirrorTarget.ServerCPUs, "target-cpus", "", "CPU list to which taskset confines the mirror and the target's temporary cluster")
	flags.StringVar(&c.MirrorTarget.ParentDirectory, "target-temp-dir", "", "parent of the target cluster's directory (default: --temp-dir)")
}

// mirrorRun holds the second cluster and the process of the mirror workload.
type mirrorRun struct {
	source       *target
	standby      *cluster
	process      *mirrorProcess
	measurements Mirror
}

// runMirror measures the same load without a mirror and with one, and then compares all rows of the two clusters.
func runMirror(ctx context.Context, config Config, progress io.Writer) (*Report, error) {
	if len(config.Cluster.Addresses) > 0 || config.Cluster.Secure || config.Cluster.ObjectStore != "" {
		return nil, errors.New("--address, --secure or --object-store is set, but the mirror workload starts two plain temporary clusters")
	}
	targetConfig := config.Cluster
	targetConfig.ServerCPUs, targetConfig.ParentDirectory = config.MirrorTarget.ServerCPUs, cmp.Or(config.MirrorTarget.ParentDirectory, targetConfig.ParentDirectory)
	return useTarget(ctx, config, progress, func(t *target) (report *Report, err error) {
		if _, err := t.client.SetTombstoneRetention(ctx, t.collection, mirrorRetention); err != nil {
			return nil, err
		}
		r := &mirrorRun{source: t}
		if r.standby, err = openCluster(ctx, targetConfig, progress); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, r.standby.close(err != nil && ctx.Err() == nil, progress)) }()
		fmt.Fprintln(progress, "measuring the source without a mirror")
		if report, err = t.measureTrial(ctx, config); err != nil {
			return report, err
		}
		r.measurements.BaselineFindableP99Ms, r.measurements.BaselineServerCPUSeconds = report.FindableLatency.P99, *report.ServerCPUSeconds
		if r.process, err = startMirrorProcess(ctx, targetConfig, t, r.standby); err != nil {
			return nil, err
		}
		defer r.process.stop()
		if report, err = r.measureMirroredLoad(ctx, config); err != nil {
			return report, err
		}
		report.Mirror = &r.measurements
		if err := t.checkAllKeys(ctx, report); err != nil {
			return report, err
		}
		return report, r.compareRows(ctx, report)
	})
}

func (r *mirrorRun) measureMirroredLoad(ctx context.Context, config Config) (*Report, error) {
	startTime := time.Now()
	before, err := r.process.waitUntilCaughtUp(ctx)
	if err != nil {
		return nil, err
	}
	r.measurements.InitialRowsPerS = before[mirrorCopyMetric] / time.Since(startTime).Seconds()
	fmt.Fprintln(r.source.progress, "measuring the source with a mirror")
	targetCPUSeconds := r.readTargetCPUSeconds()
	sampleCtx, stopSampling := context.WithCancel(ctx)
	var sampling errgroup.Group
	sampling.Go(func() error { return r.sampleLag(sampleCtx, config.Duration) })
	report, err := r.source.measureTrial(ctx, config)
	stopSampling()
	if err := errors.Join(err, sampling.Wait()); err != nil {
		return report, err
	}
	after, err := r.process.waitUntilCaughtUp(ctx)
	r.measurements.CopiedCount, r.measurements.CPUSeconds = uint64(after[mirrorCopyMetric]-before[mirrorCopyMetric]), after[cpuMetric]-before[cpuMetric]
	r.measurements.TargetCPUSeconds = r.readTargetCPUSeconds() - targetCPUSeconds
	return report, err
}

// sampleLag records the lag for loadDuration from the first copied change on.
func (r *mirrorRun) sampleLag(ctx context.Context, loadDuration time.Duration) error {
	histogram := newHistogram()
	defer func() { r.measurements.Lag = summarizeHistogram(histogram) }()
	initial, err := r.process.readMetrics(ctx)
	for endTime := (time.Time{}); err == nil && (endTime.IsZero() || time.Now().Before(endTime)) && wait.Sleep(ctx, lagSampleInterval) == nil; {
		var current map[string]float64
		if current, err = r.process.readMetrics(ctx); err == nil && current[mirrorCopyMetric] > initial[mirrorCopyMetric] {
			endTime = cmp.Or(endTime, time.Now().Add(loadDuration))
			addLatency(histogram, time.Duration(math.Min(current[mirrorLagMetric], maxRecordedLatency.Seconds())*float64(time.Second)))
		}
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func (r *mirrorRun) readTargetCPUSeconds() (seconds float64) {
	for _, node := range r.standby.listNodes() {
		if process, err := procfs.NewProc(node.PID); err == nil {
			stat, _ := process.Stat()
			seconds += stat.CPUTime()
		}
	}
	return seconds
}

// compareRows adds a violation to report unless the two collections have the same rows.
func (r *mirrorRun) compareRows(ctx context.Context, report *Report) error {
	fmt.Fprintln(r.source.progress, "comparing all rows of the two clusters")
	standbyClient, err := client.New(client.Config{Addresses: r.standby.addresses})
	if err != nil {
		return err
	}
	defer standbyClient.Close()
	var digests [2]rowDigest
	var scans errgroup.Group
	for index, c := range []*client.Client{r.source.client, standbyClient} {
		scans.Go(func() error { return digests[index].addCollection(ctx, c, r.source.collection) })
	}
	if err := scans.Wait(); err != nil {
		return fmt.Errorf("compare all rows: %w", err)
	}
	if r.measurements.ComparedRowCount = digests[0].rowCount; digests[0] != digests[1] {
		report.ViolationCount++
		report.Violations = append(report.Violations, fmt.Sprintf("the source has the rows %+v, and the target %+v", digests[0], digests[1]))
	}
	return r.standby.checkHealth()
}

// rowDigest identifies a set of rows, whatever their order.
type rowDigest struct{ rowCount, hashSum uint64 }

func (d *rowDigest) addCollection(ctx context.Context, c *client.Client, name string) error {
	for page, err := range c.ScanPages(ctx, name, client.ScanQuery{IncludeVector: true}, client.WithStrongConsistency()) {
		if err != nil {
			return err
		}
		for _, row := range page.Rows {
			fields, err := json.Marshal([]any{row.Key, row.Version, row.Attributes})
			if err != nil {
				return err
			}
			d.rowCount, d.hashSum = d.rowCount+1, d.hashSum+xxhash.Sum64(append(fields, vector.AsBytes(row.Vector)...))
		}
	}
	return nil
}

func (m *Mirror) writeText(table io.Writer, source *Report) {
	getMicroseconds := func(cpuSeconds float64) float64 { return 1e6 * cpuSeconds / float64(max(m.CopiedCount, 1)) }
	writeLatency(table, "mirror lag", m.Lag)
	fmt.Fprintf(table, "mirror\tfindable p99 was %.1f ms without it; first copy at %.0f rows/s; %d rows compared\n", m.BaselineFindableP99Ms, m.InitialRowsPerS, m.ComparedRowCount)
	fmt.Fprintf(table, "  CPU per change\t%.1f us in the mirror, %.1f us more in the source, %.1f us in the target\n",
		getMicroseconds(m.CPUSeconds), getMicroseconds(*source.ServerCPUSeconds-m.BaselineServerCPUSeconds), getMicroseconds(m.TargetCPUSeconds))
}
