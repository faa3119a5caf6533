package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/pflag"

	"github.com/gunnarsen-visual/veclog/internal/bench/checker"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker/load"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

const (
	// costConcurrency is the number of closed-loop callers of a cell.
	costConcurrency = 8
	// costSampleCount searches of each cell are compared with the exact answer.
	costSampleCount = 64
)

var costSelectivities = []float64{0.5, 0.1, 0.01, 0.001, 0.0001, 0.00001, 0.000001}

// FilterCost is the cost of one kind of call, which is named a cell, on a collection that receives no other load.
type FilterCost struct {
	Name string `json:"name"`
	// MatchCount is the mean number of rows that pass the filter. For a search it is the expected number.
	MatchCount float64 `json:"match_count"`
	*SearchKind
	// The CPU times are means per completed call, and include what the nodes use when idle. They are zero if no admin address is known.
	QueryCPUMs  float64 `json:"query_cpu_ms"`
	ServerCPUMs float64 `json:"server_cpu_ms"`
	// These are the means of the work of the vector index.
	ScannedLists   float64 `json:"scanned_lists"`
	ScannedEntries float64 `json:"scanned_entries"`
	RescoredRows   float64 `json:"rescored_rows"`
}

const filterCostHeader = "cell                                  matches  query CPU ms  all CPU ms   lists  entries  vectors  calls"

func (c FilterCost) String() string {
	return fmt.Sprintf("%-35s %9.0f %13.2f %11.2f %7.0f %8.0f %8.0f  %v",
		c.Name, c.MatchCount, c.QueryCPUMs, c.ServerCPUMs, c.ScannedLists, c.ScannedEntries, c.RescoredRows, c.SearchKind)
}

func (c *Config) registerFilterCostFlags(flags *pflag.FlagSet) {
	flags.BoolVar(&c.MeasuresFilterCosts, "filter-costs", c.MeasuresFilterCosts, "instead of sending the load, measure the CPU time of searches, counts, scans and deletes by each kind of filter")
	flags.IntVar(&c.MatchCount, "match-count", c.MatchCount, "rows that pass the filter of such a count, scan or delete")
	flags.IntVar(&c.FilterDeleteCount, "filter-deletes", c.FilterDeleteCount, "deletes by each kind of filter")
	c.registerCellFlags(flags)
}

func (c *Config) validateFilterCosts() error {
	if !c.MeasuresFilterCosts {
		return nil
	}
	if c.Collection != "" || c.FindsCapacity {
		return fmt.Errorf("--filter-costs is set with --collection %q and --find-capacity=%t, expected neither", c.Collection, c.FindsCapacity)
	}
	_, err := c.compileCellPattern()
	return errors.Join(err, checkRange("match-count", c.MatchCount, 1, 1_000_000), checkRange("filter-deletes", c.FilterDeleteCount, 1, 1000))
}

// costMeter measures the cells of --filter-costs.
type costMeter struct {
	*target
	config  Config
	pattern *regexp.Regexp
	report  *Report
	calls   searchKindRecorder
}

// measureFilterCosts treats a read that fails as a result, since a cluster may refuse a costly filter.
func (t *target) measureFilterCosts(ctx context.Context, config Config) (_ *Report, err error) {
	m := &costMeter{target: t, config: config, report: &Report{Dimension: config.Dimension, PreloadSeconds: t.preloadDuration.Seconds()}}
	if m.pattern, err = config.compileCellPattern(); err != nil {
		return nil, err
	}
	if config.HasIndex {
		if err := t.waitUntilIndexReady(ctx); err != nil {
			return nil, err
		}
	}
	if m.report.RowCount, err = t.countRows(ctx); err != nil {
		return nil, fmt.Errorf("count: %w", err)
	}
	if err := errors.Join(t.waitUntilIdle(ctx, m.report), t.session.SettleAllWrites(ctx)); err != nil {
		return nil, err
	}
	start := time.Now()
	fmt.Fprintln(t.progress, filterCostHeader)
	m.measureSearches(ctx)
	evaluations, err := t.session.EvaluateSamples(ctx)
	m.calls.kinds.addEvaluations(evaluations)
	err = errors.Join(err, m.measureMatchCalls(ctx))
	m.report.DurationSeconds, m.report.ExactCheckCount = time.Since(start).Seconds(), len(evaluations)
	m.report.setViolations(t.session.Checker)
	if len(m.report.FilterCosts) == 0 {
		return nil, fmt.Errorf("--cells is %q, which selects no cell", config.CellPattern)
	}
	return m.report, errors.Join(err, t.session.SettleAllWrites(ctx), t.cluster.checkHealth())
}

// waitUntilIdle waits for the compactions and index builds that follow a preload, but for at most setupTimeout.
// It reports the CPU use of the last interval.
func (t *target) waitUntilIdle(ctx context.Context, report *Report) error {
	maxIdleQueryCores := 0.2 + 0.05*float64(t.cluster.countNodes(metapb.RoleQuery))
	for deadline := time.Now().Add(setupTimeout); ; {
		usage := newMonitor(ctx, t.cluster)
		if err := sleepUntil(ctx, time.Now().Add(2*sampleInterval)); err != nil {
			return err
		}
		usage.sampleNodes(ctx)
		seconds := 2 * sampleInterval.Seconds()
		report.IdleQueryCores, report.IdleServerCores = usage.getRoleUsages()[metapb.RoleQuery].CPUSeconds/seconds, usage.getIncrease(cpuMetric)/seconds
		if usage.getIncrease(compactedBytesMetric) == 0 && report.IdleQueryCores <= maxIdleQueryCores || time.Now().After(deadline) {
			return nil
		}
		fmt.Fprintf(t.progress, "waiting until the nodes are idle: %.2f cores, %.2f of them in query nodes\n", report.IdleServerCores, report.IdleQueryCores)
	}
}

// sendFunc sends and checks the call of a cell that has the given index.
type sendFunc func(ctx context.Context, index int) error

// repeatCalls sends at least minCallCount calls from concurrency callers, and continues until duration has passed.
func repeatCalls(ctx context.Context, concurrency, minCallCount int, duration time.Duration, send sendFunc, recordCall func(time.Duration, error)) {
	var callCount atomic.Int64
	var callers sync.WaitGroup
	deadline := time.Now().Add(duration)
	for range concurrency {
		callers.Go(func() {
			for {
				index, start := int(callCount.Add(1)-1), time.Now()
				if ctx.Err() != nil || index >= minCallCount && start.After(deadline) {
					return
				}
				callCtx, cancel := context.WithTimeout(ctx, setupTimeout)
				err := send(callCtx, index)
				cancel()
				recordCall(time.Since(start), err)
			}
		})
	}
	callers.Wait()
}

func (m *costMeter) measureCell(ctx context.Context, cost FilterCost, concurrency, minCallCount int, duration time.Duration, send sendFunc) {
	usage := newMonitor(ctx, m.cluster)
	repeatCalls(ctx, concurrency, minCallCount, duration, send, func(latency time.Duration, err error) {
		if m.calls.recordSearch([]string{cost.Name}, latency, err); err != nil {
			fmt.Fprintf(m.progress, "cell %s: %v\n", cost.Name, err)
		}
	})
	usage.sampleNodes(ctx)
	if cost.SearchKind = m.calls.summarizeKinds()[cost.Name]; cost.SearchKind == nil {
		return // ctx has ended.
	}
	callCount := float64(max(1, cost.Completed.Count))
	cost.QueryCPUMs, cost.ServerCPUMs = 1000*usage.getRoleUsages()[metapb.RoleQuery].CPUSeconds/callCount, 1000*usage.getIncrease(cpuMetric)/callCount
	cost.ScannedLists, cost.ScannedEntries = usage.getIncrease(scannedListsMetric)/callCount, usage.getIncrease(scannedEntriesMetric)/callCount
	cost.RescoredRows = usage.getIncrease(rescoredRowsMetric) / callCount
	fmt.Fprintln(m.progress, cost)
	m.report.FilterCosts = append(m.report.FilterCosts, cost)
}

// measureReads precedes a cell by a few calls, because the first use of an attribute can build an index of it.
func (m *costMeter) measureReads(ctx context.Context, cost FilterCost, warmUp, send sendFunc) {
	repeatCalls(ctx, costConcurrency, costConcurrency, 0, warmUp, func(time.Duration, error) {})
	m.measureCell(ctx, cost, costConcurrency, costConcurrency, m.config.CellDuration, send)
	if m.config.ProfileDirectory == "" {
		return
	}
	// The profile has calls of its own, so that it does not add to the measured time.
	duration := max(m.config.CellDuration, time.Second)
	var callers sync.WaitGroup
	defer callers.Wait()
	callers.Go(func() { repeatCalls(ctx, costConcurrency, 0, duration, warmUp, func(time.Duration, error) {}) })
	if err := m.cluster.saveProfiles(ctx, filepath.Join(m.config.ProfileDirectory, cost.Name), duration); err != nil {
		fmt.Fprintf(m.progress, "cell %s: %v\n", cost.Name, err)
	}
}

func (m *costMeter) measureSearches(ctx context.Context) {
	m.measureSearch(ctx, "search/unfiltered", func(*rand.Rand) checker.Filter { return checker.Filter{} })
	for _, name := range listFilterKindNames() {
		for _, selectivity := range costSelectivities {
			if kind := filterKinds[name]; selectivity >= kind.minSelectivity && selectivity <= kind.maxSelectivity {
				m.measureSearch(ctx, fmt.Sprintf("search/%s/%.4g%%", name, 100*selectivity), func(random *rand.Rand) checker.Filter { return kind.newFilter(random, selectivity) })
			}
		}
	}
}

func (m *costMeter) measureSearch(ctx context.Context, name string, newFilter func(*rand.Rand) checker.Filter) {
	if !m.pattern.MatchString(name) {
		return
	}
	newQuery := func(index int) checker.Query {
		random := rand.New(rand.NewPCG(m.config.Seed, uint64(index)*0x9e3779b97f4a7c15))
		query := m.session.NewHeldOutQuery(random, m.config.TopK)
		query.Filter, query.TargetRecall, query.Labels, query.IsSampled = newFilter(random), m.config.TargetRecall, []string{name}, 0 <= index && index < costSampleCount
		return query
	}
	cost := FilterCost{Name: name}
	for index := range costSampleCount {
		cost.MatchCount += newQuery(index).Filter.GetSelectivity() * float64(m.report.RowCount) / costSampleCount
	}
	search := func(ctx context.Context, index int) error {
		return m.session.Search(ctx, newQuery(index), load.Bounded, nil)
	}
	m.measureReads(ctx, cost, func(ctx context.Context, index int) error { return search(ctx, -1-index) }, search)
}

// measureMatchCalls measures the calls whose result is every row that passes a filter. The deletes come last.
// A delete that fails ends the measurement, because the model cannot tell which of its rows remain.
func (m *costMeter) measureMatchCalls(ctx context.Context) error {
	const readFilterCount = 32
	random, selectivity := rand.New(rand.NewPCG(m.config.Seed, 2)), min(1, float64(m.config.MatchCount)/float64(max(1, m.report.RowCount)))
	for _, operation := range []struct {
		name string
		send func(context.Context, *checker.Matches) error
	}{{"count", m.session.CountMatches}, {"scan", m.session.ScanMatches}, {"delete", m.session.DeleteMatches}} {
		for _, kindName := range []string{"contributor", "keyword", "date"} {
			cost, isDelete, filterCount := FilterCost{Name: operation.name + "/" + kindName}, operation.name == "delete", readFilterCount
			if !m.pattern.MatchString(cost.Name) || m.session.SettleAllWrites(ctx) != nil {
				continue
			}
			if isDelete {
				filterCount = m.config.FilterDeleteCount
			}
			var filters []checker.Filter
			for attempt := 0; attempt < 100*filterCount && len(filters) < filterCount; attempt++ {
				if filter := filterKinds[kindName].newFilter(random, selectivity); !slices.Contains(filters, filter) {
					filters = append(filters, filter)
				}
			}
			matches, err := m.session.ListMatches(filters)
			if err != nil {
				return fmt.Errorf("cell %s: %w", cost.Name, err)
			}
			if isDelete {
				removeRepeatedKeys(matches)
			}
			for _, match := range matches {
				cost.MatchCount += float64(len(match.Keys)) / float64(len(matches))
			}
			send := func(ctx context.Context, index int) error { return operation.send(ctx, &matches[index%len(matches)]) }
			if !isDelete {
				m.measureReads(ctx, cost, send, send)
				continue
			}
			m.measureCell(ctx, cost, 1, len(matches), 0, func(ctx context.Context, index int) error {
				if err == nil {
					err = send(ctx, index)
				}
				return err
			})
			if err != nil {
				return fmt.Errorf("cell %s: %w", cost.Name, err)
			}
		}
	}
	return nil
}

// removeRepeatedKeys leaves each key only in the first element of matches that has it, whose delete removes its row.
func removeRepeatedKeys(matches []checker.Matches) {
	isListed := map[uint64]bool{}
	for index := range matches {
		matches[index].Keys = slices.DeleteFunc(matches[index].Keys, func(key uint64) bool {
			wasListed := isListed[key]
			isListed[key] = true
			return wasListed
		})
	}
}
