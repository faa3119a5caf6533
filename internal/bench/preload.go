package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker/load"
	"github.com/gunnarsen-visual/veclog/internal/cluster/node/processors"
)

// An index tends to omit all planted neighbors of a query or none. At its default target of 0.95, the recall of
// minJudgedSearchCount queries is below minPlantedRecall once in 3,000 runs.
const (
	minPlantedRecall     = 0.75
	minJudgedSearchCount = 20
	plantedNeighbors     = "planted"
)

// backlogFlushTimeout suffices to seal the backlog of all log nodes, which a load at full speed fills.
const backlogFlushTimeout = 10 * time.Minute

func (c *Config) registerVerifyFlags(flags *pflag.FlagSet) {
	flags.Uint64Var(&c.PreloadRowCount, "rows", c.PreloadRowCount, "preloaded rows of all parts together")
	flags.IntVar(&c.SampledKeyCount, "sampled-keys", c.SampledKeyCount, "random keys whose vectors are checked")
	flags.IntVar(&c.PlantedSearchCount, "planted-searches", c.PlantedSearchCount, "searches for planted neighbors")
	flags.BoolVar(&c.AllowOtherRows, "allow-other-rows", false, "accept a count above --rows, as after another workload on the collection")
}

func (c *Config) registerPreloadFlags(flags *pflag.FlagSet) {
	c.registerVerifyFlags(flags)
	c.registerPartFlags(flags, "number of generators; with more than one, run the verify workload afterwards")
	flags.BoolVar(&c.HasCategoryFilters, "category-filters", false, "also give every row the category that such filters need")
	flags.BoolVar(&c.HasIndex, "index", c.HasIndex, "create an index before the first row")
	flags.BoolVar(&c.HasAttributes, "attributes", c.HasAttributes, "give every row the attributes that filtered searches need")
}

func runPreload(ctx context.Context, config Config, progress io.Writer) (*Report, error) {
	return usePreloader(ctx, config, progress, func(p *preloader) error {
		if err := p.insertPart(ctx); err != nil || config.PartCount > 1 {
			return err
		}
		if p.lacksQueryNodes(ctx) {
			fmt.Fprintln(progress, "no query node runs, so the rows are not verified; start the query nodes and run the verify workload")
			return nil
		}
		return p.verifyRows(ctx)
	})
}

func runVerify(ctx context.Context, config Config, progress io.Writer) (*Report, error) {
	return usePreloader(ctx, config, progress, func(p *preloader) error { return p.verifyRows(ctx) })
}

// preloader writes and checks a checker.PlantedSet in constant memory.
type preloader struct {
	*target
	config Config
	// model holds no keys. It names the rows and collects the violations.
	model  *checker.Checker
	set    *checker.PlantedSet
	report *Report
}

func usePreloader(ctx context.Context, config Config, progress io.Writer, use func(*preloader) error) (*Report, error) {
	if err := errors.Join(
		checkRange("rows", float64(config.PreloadRowCount), checker.PlantedQueryCount*checker.PlantedNeighborCount, 1e12),
		checkRange("dimension", config.Dimension, checker.MinPlantedDimension, 4096),
		checkRange("sampled-keys", config.SampledKeyCount, 0, 100_000_000),
		checkRange("planted-searches", config.PlantedSearchCount, 0, checker.PlantedQueryCount),
	); err != nil {
		return nil, err
	}
	modelConfig, targetConfig := config.getModelConfig(), config
	modelConfig.KeyPrefix, targetConfig.PreloadRowCount = "p", 0
	model := checker.New(modelConfig)
	return useTarget(ctx, targetConfig, progress, func(t *target) (*Report, error) {
		report := &Report{Dimension: config.Dimension}
		start, cpuSecondsBefore := time.Now(), processors.GetCPUTime().Seconds()
		err := use(&preloader{t, config, model, model.NewPlantedSet(config.PreloadRowCount), report})
		report.DurationSeconds, report.GeneratorCPUSeconds = time.Since(start).Seconds(), processors.GetCPUTime().Seconds()-cpuSecondsBefore
		report.setViolations(model)
		return report, err
	})
}

// sendBatches calls send concurrently for consecutive ranges of [first, end), and prints the progress.
func sendBatches(ctx context.Context, progress io.Writer, first, end uint64, batchSize, concurrency int, send func(ctx context.Context, first, end uint64) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	reportedAt, reportedIndex := time.Now(), first
	for index := first; index < end && groupCtx.Err() == nil; index += uint64(batchSize) {
		if elapsed := time.Since(reportedAt); elapsed >= sampleInterval {
			fmt.Fprintf(progress, "preloading: %d of %d rows, %.0f rows/s\n", index-first, end-first, float64(index-reportedIndex)/elapsed.Seconds())
			reportedAt, reportedIndex = time.Now(), index
		}
		group.Go(func() error { return send(groupCtx, index, min(end, index+uint64(batchSize))) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

func (p *preloader) insertPart(ctx context.Context) error {
	config, start := p.config, time.Now()
	first := config.PreloadRowCount * uint64(config.PartIndex) / uint64(config.PartCount)
	end := config.PreloadRowCount * uint64(config.PartIndex+1) / uint64(config.PartCount)
	if err := sendBatches(ctx, p.progress, first, end, config.BatchSize, config.MaxPendingRequests, func(ctx context.Context, first, end uint64) error {
		return p.insertRows(ctx, load.ListKeys(first, end))
	}); err != nil {
		return err
	}
	p.report.AcknowledgedRowCount, p.report.AcknowledgedRowsPerS = int(end-first), float64(end-first)/time.Since(start).Seconds()
	ctx, cancel := context.WithTimeout(ctx, backlogFlushTimeout)
	defer cancel()
	_, err := p.client.Flush(ctx, p.collection)
	return err
}

func (p *preloader) insertRows(ctx context.Context, keys []uint64) error {
	dimension := p.config.Dimension
	rows := make([]client.Row, len(keys))
	vectors := make([]float32, len(rows)*dimension)
	for index, name := range p.model.FormatKeys(keys) {
		rows[index] = client.Row{Key: name, Vector: vectors[index*dimension:][:dimension]}
		p.set.FillVector(rows[index].Vector, keys[index])
		rows[index].Attributes = p.set.GetAttributes(keys[index], rows[index].Vector)
	}
	_, err := p.client.Insert(ctx, p.collection, rows)
	return err
}

func (p *preloader) verifyRows(ctx context.Context) error {
	count, err := p.client.Count(ctx, p.collection, client.WithStrongConsistency())
	if err != nil {
		return fmt.Errorf("count: %w", err)
	}
	if expected := p.config.PreloadRowCount; count.RowCount < expected || count.RowCount > expected && !p.config.AllowOtherRows {
		p.model.ReportViolation(checker.WrongCount, "row_count is %d, expected %d", count.RowCount, expected)
	}
	return errors.Join(p.verifySampledKeys(ctx), p.verifyPlantedNeighbors(ctx))
}

func (p *preloader) verifySampledKeys(ctx context.Context) error {
	const keysPerRequest = 1000
	keys := make([]uint64, p.config.SampledKeyCount)
	for index := range keys {
		keys[index] = rand.Uint64N(p.config.PreloadRowCount)
	}
	slices.Sort(keys)
	for batch := range slices.Chunk(slices.Compact(keys), keysPerRequest) {
		response, err := p.client.Get(ctx, p.collection, p.model.FormatKeys(batch))
		if err != nil {
			return fmt.Errorf("get: %w", err)
		}
		p.set.CheckGet(batch, load.ConvertRows(response.Rows))
		p.report.CheckedKeyCount += uint64(len(batch))
	}
	return nil
}

// verifyPlantedNeighbors searches one query at a time, so that the latency is that of a lone search. An index may omit a
// neighbor, so its answers must reach minPlantedRecall, and exact answers must have all.
func (p *preloader) verifyPlantedNeighbors(ctx context.Context) error {
	latencies, hits := newLatencyRecorder(), make([][]checker.Hit, p.config.PlantedSearchCount)
	defer func() { p.report.SearchLatency = SearchLatency(latencies.endInterval()) }()
	findHits := func(index int, isExact bool) (_ []checker.Hit, isAnswerExact bool, _ error) {
		response, err := p.client.Search(ctx, p.collection, client.Query{Vector: p.set.GetQueryVector(uint64(index)), TopK: checker.PlantedNeighborCount, Exact: isExact})
		if err != nil {
			return nil, false, fmt.Errorf("search with exact=%t: %w", isExact, err)
		}
		return load.ConvertHits(response.Hits), response.Exact, nil
	}
	for index := range hits {
		start := time.Now()
		found, isExact, err := findHits(index, false)
		if err != nil {
			p.report.FailedSearchCount++
			return err
		}
		latencies.recordLatency(time.Since(start))
		if hits[index] = found; isExact || len(found) != checker.PlantedNeighborCount {
			p.set.CheckSearch(uint64(index), found)
		} else {
			p.set.CheckHits(p.set.GetQueryVector(uint64(index)), checker.Filter{}, found)
		}
		p.report.CompletedSearchCount++
	}
	// Query nodes share one scan among concurrent exact searches.
	var group errgroup.Group
	exactHits := make([][]checker.Hit, len(hits))
	for index := range hits {
		group.Go(func() (err error) {
			exactHits[index], _, err = findHits(index, true)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for index := range hits {
		p.set.CheckSearch(uint64(index), exactHits[index])
		p.report.addRecallCounts(map[string]checker.RecallCounts{plantedNeighbors: checker.CompareHits(hits[index], exactHits[index])})
		p.report.ExactCheckCount++
	}
	if recall := computeRecall(p.report.RecallCounts[plantedNeighbors]); len(hits) >= minJudgedSearchCount && recall != nil && *recall < minPlantedRecall {
		p.model.ReportViolation(checker.MissingRow, "the recall of planted neighbors is %.2f, expected at least %.2f", *recall, minPlantedRecall)
	}
	return nil
}
