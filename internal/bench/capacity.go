package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	capacitySearchDuration = 48 * time.Second
	// maxExtraTrials limits the trials added while none is sustained, or the bounds differ by more than maxBoundRatio.
	maxExtraTrials = 4
	maxBoundRatio  = 1.25
	// maxLagSlope is the growth of the median latency, in milliseconds per second, that still counts as flat.
	// A queue grows at this slope when the offered rate exceeds the capacity by 2%.
	maxLagSlope = 20
)

var errNotSustained = errors.New("no trial was sustained; the report describes the last")

// capacitySearch finds the highest sustained value of one rate.
type capacitySearch struct {
	unit            string
	getRate         func(*Config) *float64
	getAchievedRate func(*Report) float64
	// The first estimate is the throughput of this many closed-loop workers.
	concurrency int
	sendRequest func(*generator, context.Context, time.Time, *rand.Rand)
	// reuseTarget is set if a trial leaves no data or backlog that would affect the next.
	reuseTarget bool
}

var (
	writeCapacity = capacitySearch{
		unit:            "rows/s",
		getRate:         func(config *Config) *float64 { return &config.RowRate },
		getAchievedRate: func(report *Report) float64 { return report.AcknowledgedRowsPerS },
		concurrency:     512,
		sendRequest: func(g *generator, ctx context.Context, now time.Time, random *rand.Rand) {
			singleRowRate, batchRate := g.config.SingleRowFraction, (1-g.config.SingleRowFraction)/float64(g.config.BatchSize)
			if random.Float64()*(singleRowRate+batchRate) < singleRowRate {
				g.sendWrite(ctx, now, random, 1)
			} else {
				g.sendWrite(ctx, now, random, g.config.BatchSize)
			}
		},
	}
	searchCapacity = capacitySearch{
		unit:            "searches/s",
		getRate:         func(config *Config) *float64 { return &config.SearchRate },
		getAchievedRate: func(report *Report) float64 { return report.SearchesPerS },
		concurrency:     256,
		sendRequest:     (*generator).sendSearch,
		reuseTarget:     true,
	}
)

// TrialSummary is the verdict on one trial of a capacity search.
type TrialSummary struct {
	Unit         string  `json:"unit"`
	OfferedRate  float64 `json:"offered_rate"`
	AchievedRate float64 `json:"achieved_rate"`
	// Failure is empty if the rate was sustained.
	Failure string `json:"failure"`
}

func (t TrialSummary) String() string {
	return fmt.Sprintf("%.0f of %.0f %s: %s", t.AchievedRate, t.OfferedRate, t.Unit, cmp.Or(t.Failure, "sustained"))
}

// targetProvider calls its argument with a target.
type targetProvider func(use func(*target) (*Report, error)) (*Report, error)

// findRate returns the report of the fastest sustained trial, or of the first with an error or a violation.
func (s capacitySearch) findRate(ctx context.Context, config Config, progress io.Writer) (*Report, error) {
	if err := config.validateCapacitySearch(); err != nil {
		return nil, err
	}
	useNewTarget := func(use func(*target) (*Report, error)) (*Report, error) {
		return useTarget(ctx, config, progress, use)
	}
	if !s.reuseTarget {
		return s.runTrials(ctx, config, progress, useNewTarget)
	}
	return useNewTarget(func(t *target) (*Report, error) {
		report, err := s.findRateOnTarget(ctx, config, t)
		if err != nil {
			return report, err
		}
		return report, t.checkAllKeys(ctx, report)
	})
}

// findRateOnTarget runs every trial on t, and leaves the check of every key to the caller.
func (s capacitySearch) findRateOnTarget(ctx context.Context, config Config, t *target) (*Report, error) {
	return s.runTrials(ctx, config, t.progress, func(use func(*target) (*Report, error)) (*Report, error) { return use(t) })
}

func (s capacitySearch) runTrials(ctx context.Context, config Config, progress io.Writer, provideTarget targetProvider) (*Report, error) {
	config.Duration /= time.Duration(config.TrialCount)
	rate := s.getRate(&config)
	if *rate == 0 {
		report, err := provideTarget(func(t *target) (*Report, error) { return s.estimateRate(ctx, t, config) })
		if err != nil || report.ViolationCount > 0 {
			return report, err
		}
		fmt.Fprintf(progress, "closed-loop estimate: %.0f %s\n", s.getAchievedRate(report), s.unit)
		*rate = 0.85 * s.getAchievedRate(report)
	}
	var best *Report
	var trials []TrialSummary
	for {
		report, err := provideTarget(func(t *target) (*Report, error) {
			if s.reuseTarget {
				return t.measureTrial(ctx, config)
			}
			return t.runTrial(ctx, config)
		})
		if err != nil || report.ViolationCount > 0 {
			return report, err
		}
		summary := TrialSummary{s.unit, *rate, s.getAchievedRate(report), explainUnsustained(report, config)}
		trials = append(trials, summary)
		fmt.Fprintf(progress, "trial %d: %v\n", len(trials), summary)
		if summary.Failure == "" {
			best = report
		}
		sustained, unsustained := findBounds(trials)
		isResolved := config.TrialCount == 1 || len(trials) >= config.TrialCount && unsustained <= maxBoundRatio*sustained
		isExhausted := len(trials) >= config.TrialCount+maxExtraTrials || config.TrialCount == 1
		if best != nil && (isResolved || isExhausted) {
			best.Trials = trials
			return best, nil
		}
		if isExhausted {
			report.Trials = trials
			return report, errNotSustained
		}
		*rate = chooseNextRate(trials)
	}
}

// estimateRate measures closed-loop throughput for a third of a trial's duration.
func (s capacitySearch) estimateRate(ctx context.Context, t *target, config Config) (*Report, error) {
	g, start := newGenerator(config, t.session, t.keys), time.Now()
	var workers sync.WaitGroup
	for index := range s.concurrency {
		workers.Go(func() {
			random := rand.New(rand.NewPCG(config.Seed, uint64(index)))
			for ctx.Err() == nil && time.Since(start) < config.Duration/3 {
				s.sendRequest(g, ctx, time.Now(), random)
			}
		})
	}
	workers.Wait()
	counts := g.getCounts()
	if ctx.Err() != nil || counts.AcknowledgedRowCount+counts.CompletedSearchCount == 0 {
		return nil, fmt.Errorf("closed-loop estimate: %w", cmp.Or(ctx.Err(), g.getFirstError(), errors.New("no request completed")))
	}
	seconds := time.Since(start).Seconds()
	report := &Report{
		Dimension: config.Dimension, DurationSeconds: seconds, Counts: counts,
		AcknowledgedRowsPerS: float64(counts.AcknowledgedRowCount) / seconds, SearchesPerS: float64(counts.CompletedSearchCount) / seconds,
	}
	_, err := t.session.EvaluateSamples(ctx)
	report.setViolations(t.session.Checker)
	return report, err
}

// findBounds returns the highest sustained rate, or 0, and the lowest unsustained rate, or infinity.
func findBounds(trials []TrialSummary) (sustained, unsustained float64) {
	unsustained = math.Inf(1)
	for _, trial := range trials {
		if trial.Failure == "" {
			sustained = max(sustained, trial.OfferedRate)
		} else {
			unsustained = min(unsustained, trial.OfferedRate)
		}
	}
	return sustained, unsustained
}

// chooseNextRate takes growing steps until the capacity is bracketed, and then bisects.
func chooseNextRate(trials []TrialSummary) float64 {
	sustained, unsustained := findBounds(trials)
	step := 1 + 0.3*float64(len(trials))
	switch {
	case sustained == 0:
		return unsustained / step
	case math.IsInf(unsustained, 1):
		return sustained * step
	default:
		return math.Sqrt(sustained * unsustained)
	}
}

// explainUnsustained returns the first criterion that a trial misses, or an empty string.
func explainUnsustained(r *Report, config Config) string {
	limitMs := float64(config.LatencyLimit.Milliseconds())
	switch slope := measureLagSlope(r.samples, config); {
	case r.RefusedRowCount > 0:
		return fmt.Sprintf("%d rows refused", r.RefusedRowCount)
	case r.UnsentRowCount > 0:
		return fmt.Sprintf("%d rows unsent", r.UnsentRowCount)
	case r.FailedWriteCount+r.FailedSearchCount+r.FindableMissCount > 0:
		return fmt.Sprintf("%d writes failed, %d searches failed, %d probes missed", r.FailedWriteCount, r.FailedSearchCount, r.FindableMissCount)
	case max(r.FindableLatency.P99, r.SearchLatency.P99) > limitMs:
		return fmt.Sprintf("findable p99 is %.0f ms and search p99 is %.0f ms", r.FindableLatency.P99, r.SearchLatency.P99)
	case slope > maxLagSlope:
		return fmt.Sprintf("lag grows by %.0f ms/s", slope)
	case r.FlushMs > max(limitMs, float64(config.SealInterval.Milliseconds())/2):
		// A flush node that keeps up holds half a seal interval of rows on average.
		return fmt.Sprintf("the final flush took %.0f ms", r.FlushMs)
	}
	return ""
}

// measureLagSlope returns the growth of the lag in milliseconds per second. With writes, the lag is the larger of
// the acknowledgement latency and the findable latency less the search latency, which grows with the row count.
// The search latency itself counts only if the row count is constant.
func measureLagSlope(samples []Sample, config Config) float64 {
	getLag := func(sample Sample) float64 {
		if config.RowRate == 0 {
			return sample.Search.P50
		}
		lag := max(sample.Ack.P50, sample.Findable.P50-sample.Search.P50)
		if config.KeyCount > 0 && config.PreloadRowCount >= config.KeyCount {
			return max(lag, sample.Search.P50)
		}
		return lag
	}
	// The median of the pairwise slopes (the Theil-Sen estimator) ignores isolated spikes.
	slopes := []float64{0}
	for index, earlier := range samples {
		for _, later := range samples[index+1:] {
			slopes = append(slopes, (getLag(later)-getLag(earlier))/(later.ElapsedSeconds-earlier.ElapsedSeconds))
		}
	}
	slices.Sort(slopes)
	return slopes[len(slopes)/2]
}
