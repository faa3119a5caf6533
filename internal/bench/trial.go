package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/cluster/node/processors"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

const (
	sampleInterval = time.Second
	// Beside a temporary cluster, a generator of writes takes half of the processors, and at least minProcessorCount.
	// With all of them, each of its garbage collections delays requests for about 200 ms (journal/overload-latency.md).
	minProcessorCount = 16
)

// Sample describes one sampling interval. Counts and counters are cumulative; latencies cover the requests that
// ended in the interval.
type Sample struct {
	ElapsedSeconds float64 `json:"elapsed_s"`
	Counts
	Ack      Latency               `json:"ack"`
	Findable Latency               `json:"findable"`
	Search   Latency               `json:"search"`
	Refusal  Latency               `json:"refusal"`
	Machine  *MachineUsage         `json:"machine,omitempty"`
	Nodes    map[string]NodeSample `json:"nodes,omitempty"`
}

// trial is one measurement at fixed rates.
type trial struct {
	*target
	config    Config
	generator *generator
	monitor   *monitor
	start     time.Time
	// samples omits the node samples, which only timeSeries receives.
	samples    []Sample
	timeSeries *json.Encoder
	faults     []FaultEvent
}

// runTrial sends the load of config, flushes the collection and checks every key.
func (t *target) runTrial(ctx context.Context, config Config) (*Report, error) {
	report, err := t.measureTrial(ctx, config)
	if err != nil {
		return report, err
	}
	return report, t.checkAllKeys(ctx, report)
}

// measureTrial sends the load of config, flushes the collection and evaluates the sampled searches.
func (t *target) measureTrial(ctx context.Context, config Config) (*Report, error) {
	if err := t.barrier.waitForAllParts(ctx); err != nil {
		return nil, err
	}
	indexWaitStart := time.Now()
	if config.HasIndex {
		if err := t.waitUntilIndexReady(ctx); err != nil {
			return nil, err
		}
	}
	var firstFilters FirstFilterLatency
	if config.HasIndex && config.FilteredSearchFraction > 0 {
		var err error
		if firstFilters, err = t.measureFirstFilters(ctx, config); err != nil {
			return nil, fmt.Errorf("first filtered searches: %w", err)
		}
	}
	indexWait := time.Since(indexWaitStart)
	t.session.SetDrift(config.getDriftSource(), config.DriftFraction)
	ballast, err := prepareHeap(config)
	if err != nil {
		return nil, err
	}
	defer runtime.KeepAlive(ballast)
	if err := t.waitForStart(ctx, config); err != nil {
		return nil, err
	}
	// Each trial and each part has its own queries.
	config.Seed += t.trialCount<<32 + uint64(config.PartIndex)<<44
	t.trialCount++
	r := &trial{target: t, config: config, generator: newGenerator(config, t.session, t.keys), monitor: newMonitor(ctx, t.cluster)}
	if config.TimeSeriesFile != "" {
		file, err := os.Create(config.TimeSeriesFile)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		r.timeSeries = json.NewEncoder(file)
	}
	cpuTimeBefore := processors.GetCPUTime()
	err = r.measureLoad(ctx)
	report := r.buildReport()
	report.GeneratorCPUSeconds = (processors.GetCPUTime() - cpuTimeBefore).Seconds()
	if err == nil {
		err = errors.Join(r.runFinalChecks(ctx, report), t.cluster.checkHealth())
	}
	report.setViolations(t.session.Checker)
	report.PreloadSeconds, report.PeakDiskBytes = t.preloadDuration.Seconds(), t.cluster.peakDiskBytes.Load()
	if config.HasIndex {
		report.IndexWaitSeconds, report.FirstFilterLatency = indexWait.Seconds(), firstFilters
	}
	if config.Collection != "" {
		err = errors.Join(err, report.setHistograms(r.generator))
	}
	return report, err
}

func (t *target) waitForStart(ctx context.Context, config Config) error {
	if err := t.barrier.waitForAllParts(ctx); err != nil || config.StartUnixTime == 0 || t.trialCount > 0 {
		return err
	}
	startTime := time.Unix(config.StartUnixTime, 0)
	if lateness := time.Since(startTime); lateness > time.Second {
		return fmt.Errorf("--start-at is %d, which passed %s ago", config.StartUnixTime, lateness.Round(time.Second))
	}
	return sleepUntil(ctx, startTime)
}

func (r *trial) runFinalChecks(ctx context.Context, report *Report) error {
	if err := r.barrier.waitForAllParts(ctx); err != nil {
		return err
	}
	listCtx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	shards, err := r.client.ListShards(listCtx, r.collection)
	if err != nil {
		return fmt.Errorf("list shards: %w", err)
	}
	if r.session.MayHaveIndex() {
		if index, err := r.client.DescribeIndex(listCtx, r.collection); err == nil {
			report.Index = &index
		} else if r.config.HasIndex || !errors.Is(err, client.ErrNotFound) {
			return fmt.Errorf("describe index: %w", err)
		}
	}
	var replicaCount float64
	for _, shard := range shards {
		report.UnflushedRowCount += max(shard.Head, shard.Checkpoint) - shard.Checkpoint
		report.MaxSegmentsPerShard = max(report.MaxSegmentsPerShard, shard.SegmentCount)
		replicaCount += float64(len(shard.QueryNodes)) / float64(len(shards))
	}
	flushStart := time.Now()
	if err := r.flushCollection(ctx); err != nil {
		return fmt.Errorf("final flush: %w", err)
	}
	report.FlushMs = float64(time.Since(flushStart).Microseconds()) / 1000
	if report.RowCount, err = r.countRows(ctx); err != nil {
		return fmt.Errorf("final count: %w", err)
	}
	if copyCount := replicaCount * float64(report.RowCount); copyCount > 0 {
		report.QueryBytesPerRow = float64(r.monitor.sumLastAnonymousBytes(metapb.RoleQuery)) / copyCount
	}
	fmt.Fprintf(r.progress, "computing the exact answers of %d searches\n", report.ExactCheckCount)
	evaluations, err := r.session.EvaluateSamples(ctx)
	report.setRecall(evaluations)
	report.SearchKinds.addEvaluations(evaluations)
	if err != nil || report.Index == nil || r.config.Collection == "" {
		return err
	}
	return r.measureCollectionRecall(ctx, report)
}

func (r *trial) measureLoad(ctx context.Context) error {
	if r.cluster.local != nil && r.config.RowRate > 0 {
		processors.SetLimit(max(minProcessorCount, runtime.GOMAXPROCS(0)/2))
		defer processors.SetLimit(0)
	}
	group, groupCtx := errgroup.WithContext(ctx)
	loadEnded := make(chan struct{})
	r.start = time.Now()
	group.Go(func() error {
		defer close(loadEnded)
		r.generator.run(groupCtx, r.start)
		return ctx.Err()
	})
	group.Go(func() error {
		for ticks := time.Tick(sampleInterval); ; {
			select {
			case <-loadEnded:
				return nil
			case <-ticks:
			}
			if err := errors.Join(r.takeSample(ctx), r.cluster.checkHealth()); err != nil {
				return err
			}
			r.printProgress()
		}
	})
	if r.config.scenario != nil {
		group.Go(func() error { return r.runScenario(groupCtx) })
	}
	if r.config.ProfileDirectory != "" {
		group.Go(func() error {
			return r.cluster.saveProfiles(groupCtx, r.config.ProfileDirectory, r.config.Duration)
		})
	}
	return errors.Join(group.Wait(), r.takeSample(context.WithoutCancel(ctx)))
}

func (r *trial) takeSample(ctx context.Context) error {
	g := r.generator
	sample := Sample{
		ElapsedSeconds: time.Since(r.start).Seconds(), Counts: g.getCounts(),
		Ack: g.ack.endInterval(), Findable: g.findable.endInterval(), Search: g.search.endInterval(), Refusal: g.refusal.endInterval(),
		Machine: r.monitor.getMachineUsage(),
	}
	g.update.endInterval()
	r.samples = append(r.samples, sample)
	sample.Nodes = r.monitor.sampleNodes(ctx)
	if r.timeSeries == nil {
		return nil
	}
	return r.timeSeries.Encode(sample)
}

func (r *trial) printProgress() {
	current, previous := r.samples[len(r.samples)-1], Sample{Machine: &MachineUsage{}}
	if len(r.samples) > 1 {
		previous = r.samples[len(r.samples)-2]
	} else {
		fmt.Fprintln(r.progress, " time    rows/s  ack p99  findable max  searches/s  search p99  handoffs  refused  failed  violations  busy cores  disk MB/s  write latency")
	}
	seconds := current.ElapsedSeconds - previous.ElapsedSeconds
	_, violationCount := r.session.GetViolations()
	fmt.Fprintf(r.progress, "%4.0fs %9.0f %6.1fms %11.1fms %11.0f %9.1fms %9.0f %8d %7d %11d",
		current.ElapsedSeconds, float64(current.AcknowledgedRowCount-previous.AcknowledgedRowCount)/seconds, current.Ack.P99, current.Findable.Max,
		float64(current.CompletedSearchCount-previous.CompletedSearchCount)/seconds, current.Search.P99, r.monitor.getIncrease(handoffMetric),
		current.RefusedRowCount, current.FailedWriteCount+current.FailedSearchCount+current.FindableMissCount, violationCount)
	if usage := current.Machine.subtract(previous.Machine); usage != nil {
		fmt.Fprintf(r.progress, " %11.1f %10.0f %12.1fms", usage.BusyCPUSeconds/seconds, float64(usage.DiskWrittenBytes)/1e6/seconds, usage.getMeanWriteLatencyMs())
	}
	fmt.Fprintln(r.progress)
}
