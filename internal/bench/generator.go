package bench

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker/load"
	"github.com/gunnarsen-visual/veclog/internal/bench/openloop"
)

const (
	// maxPendingVectorBytes further limits the writes in flight.
	maxPendingVectorBytes = 256 << 20
	// sendGracePeriod is how long after the end of the schedule a queued request may still be sent.
	sendGracePeriod = 2 * time.Second
	// probeRetryDelay separates the searches of one probe.
	probeRetryDelay = time.Millisecond
)

// Counts holds the outcomes of a trial's requests.
type Counts struct {
	AcknowledgedRowCount int `json:"acknowledged_row_count"`
	// RefusedRowCount counts the rows refused for overload in every attempt, even if a retry succeeded.
	RefusedRowCount int `json:"refused_row_count"`
	UnknownRowCount int `json:"unknown_row_count"`
	// UnsentRowCount counts the rows that were still queued in the generator at the end.
	UnsentRowCount   int `json:"unsent_row_count"`
	FailedWriteCount int `json:"failed_write_count"`
	// UpdatedRowCount excludes skipped rows. FailedUpdateCount includes the requests that were never sent.
	UpdatedRowCount   int `json:"updated_row_count"`
	FailedUpdateCount int `json:"failed_update_count"`

	CompletedSearchCount int `json:"completed_search_count"`
	// FailedSearchCount includes the searches that were never sent.
	FailedSearchCount      int `json:"failed_search_count"`
	ApproximateSearchCount int `json:"approximate_search_count"`
	ExactCheckCount        int `json:"exact_check_count"`
	FindableMissCount      int `json:"findable_miss_count"`
}

func (c *Counts) add(other Counts) {
	c.AcknowledgedRowCount += other.AcknowledgedRowCount
	c.RefusedRowCount += other.RefusedRowCount
	c.UnknownRowCount += other.UnknownRowCount
	c.UnsentRowCount += other.UnsentRowCount
	c.FailedWriteCount += other.FailedWriteCount
	c.UpdatedRowCount += other.UpdatedRowCount
	c.FailedUpdateCount += other.FailedUpdateCount
	c.CompletedSearchCount += other.CompletedSearchCount
	c.FailedSearchCount += other.FailedSearchCount
	c.ApproximateSearchCount += other.ApproximateSearchCount
	c.ExactCheckCount += other.ExactCheckCount
	c.FindableMissCount += other.FindableMissCount
}

// generator sends the load of one trial. A request that fails or is never sent is recorded with a latency of
// at least the request timeout, so that it cannot improve a percentile. Without retries, refusals are recorded apart.
type generator struct {
	config       Config
	session      *load.Session
	keys         *keyChooser
	writeOptions []client.WriteOption

	ack, findable, search, refusal, update *latencyRecorder
	searchKinds                            searchKindRecorder

	tallies    striped[tally]
	firstError atomic.Pointer[error]

	exactCheckMutex  sync.Mutex
	lastExactCheckAt time.Time
}

// tally is Counts with the times of the last responses.
type tally struct {
	Counts
	lastWriteAt, lastSearchAt time.Time
}

func newGenerator(config Config, session *load.Session, keys *keyChooser) *generator {
	g := &generator{
		config: config, session: session, keys: keys,
		ack: newLatencyRecorder(), findable: newLatencyRecorder(), search: newLatencyRecorder(), refusal: newLatencyRecorder(), update: newLatencyRecorder(),
	}
	g.writeOptions = []client.WriteOption{client.WithFailureObserver(g.observeFailedAttempt)}
	if !config.RetryWrites {
		g.writeOptions = append(g.writeOptions, client.WithoutRetries())
	}
	return g
}

func (g *generator) run(ctx context.Context, start time.Time) {
	config := g.config
	var group sync.WaitGroup
	for index, s := range []openloop.Stream{
		g.newWriteStream(config.RowRate*config.SingleRowFraction, 1),
		g.newWriteStream(config.RowRate*(1-config.SingleRowFraction), config.BatchSize),
		{Rate: config.SearchRate, MaxPending: config.MaxPendingRequests, Send: g.sendSearch, Skip: g.recordFailedSearch},
		{Rate: config.ProbeRate, MaxPending: config.MaxPendingRequests, Send: g.sendProbe, Skip: g.recordMiss},
		g.newUpdateStream(config.UpdateRate*config.SingleRowFraction, 1),
		g.newUpdateStream(config.UpdateRate*(1-config.SingleRowFraction), config.BatchSize),
	} {
		s.Seed = config.Seed<<2 + uint64(index)
		group.Go(func() { s.Run(ctx, start, config.Duration, start.Add(config.Duration+sendGracePeriod)) })
	}
	group.Wait()
}

func (g *generator) newWriteStream(rowRate float64, rowCount int) openloop.Stream {
	return openloop.Stream{
		Rate:       rowRate / float64(rowCount),
		MaxPending: min(g.config.MaxPendingRequests, 1+maxPendingVectorBytes/(4*g.config.Dimension*rowCount)),
		Send: func(ctx context.Context, scheduledAt time.Time, random *rand.Rand) {
			g.sendWrite(ctx, scheduledAt, random, rowCount)
		},
		Skip: func(scheduledAt time.Time) {
			g.recordFailure(g.ack, scheduledAt)
			g.updateCounts(nil, func(counts *tally) { counts.UnsentRowCount += rowCount })
		},
	}
}

func (g *generator) sendWrite(ctx context.Context, scheduledAt time.Time, random *rand.Rand, rowCount int) {
	send, chooseKeys := g.session.Insert, g.keys.chooseInsertKeys
	if random.Float64() < g.config.DeleteFraction {
		send, chooseKeys = g.session.Delete, g.keys.chooseUniformKeys
	}
	result, err := send(ctx, chooseKeys(random, rowCount), g.writeOptions...)
	now := time.Now()
	failure, _ := errors.AsType[*client.Error](err)
	switch {
	case err == nil:
		g.ack.recordLatency(now.Sub(scheduledAt))
	case !g.config.RetryWrites && failure != nil && failure.Code == codes.ResourceExhausted:
		g.refusal.recordLatency(now.Sub(scheduledAt))
	default:
		g.recordFailure(g.ack, scheduledAt)
	}
	g.updateCounts(err, func(counts *tally) {
		counts.AcknowledgedRowCount += result.AcknowledgedRowCount
		counts.UnknownRowCount += result.UnknownRowCount
		if err != nil {
			counts.FailedWriteCount++
		}
		counts.lastWriteAt = now
	})
}

func (g *generator) newUpdateStream(rowRate float64, rowCount int) openloop.Stream {
	recordFailure := func(scheduledAt time.Time) {
		g.recordFailure(g.update, scheduledAt)
		g.updateCounts(nil, func(counts *tally) { counts.FailedUpdateCount++ })
	}
	send := func(ctx context.Context, scheduledAt time.Time, random *rand.Rand) {
		skippedCount, err := g.session.Update(ctx, g.keys.chooseUniformKeys(random, rowCount), random.IntN(1000))
		if err != nil {
			g.recordError(err)
			recordFailure(scheduledAt)
			return
		}
		g.update.recordLatency(time.Since(scheduledAt))
		g.updateCounts(nil, func(counts *tally) { counts.UpdatedRowCount += rowCount - skippedCount })
	}
	return openloop.Stream{Rate: rowRate / float64(rowCount), MaxPending: g.config.MaxPendingRequests, Send: send, Skip: recordFailure}
}

func (g *generator) observeFailedAttempt(failure *client.Error) {
	if failure.Code == codes.ResourceExhausted {
		g.updateCounts(failure, func(counts *tally) { counts.RefusedRowCount += len(failure.RefusedRows) })
	}
}

// sendSearch selects the samples among the responses, so that a saturated cluster still gives enough of them.
// It samples only held-out queries, because a row's own vector would raise the recall.
func (g *generator) sendSearch(ctx context.Context, scheduledAt time.Time, random *rand.Rand) {
	newQuery, isHeldOut := g.session.NewQuery, random.Float64() >= g.config.TargetedSearchFraction
	if isHeldOut {
		newQuery = g.session.NewHeldOutQuery
	}
	query := g.applyOptions(newQuery(random, g.config.TopK), random)
	err := g.session.SearchAndSample(ctx, query, load.Bounded, func(result checker.Result) bool {
		now := time.Now()
		isSampled := isHeldOut && g.claimExactCheck(now)
		g.search.recordLatency(now.Sub(scheduledAt))
		g.searchKinds.recordSearch(query.Labels, now.Sub(scheduledAt), nil)
		g.updateCounts(nil, func(counts *tally) {
			counts.CompletedSearchCount++
			if isSampled {
				counts.ExactCheckCount++
			}
			if g.session.MayHaveIndex() && !result.IsExact {
				counts.ApproximateSearchCount++
			}
			counts.lastSearchAt = now
		})
		return isSampled
	})
	if err != nil {
		g.recordError(err)
		g.recordFailedSearch(scheduledAt)
		g.searchKinds.recordSearch(query.Labels, 0, err)
	}
}

// applyOptions sets the target recall of query, draws its filter and its page size, and labels it with its kinds.
func (g *generator) applyOptions(query checker.Query, random *rand.Rand) checker.Query {
	config, filterKindName := &g.config, unfilteredNeighbors
	query.TargetRecall = config.TargetRecall
	if random.Float64() < config.FilteredSearchFraction {
		query.Filter, filterKindName = config.drawFilter(random)
	}
	if random.Float64() < config.PageSearchFraction {
		query.TopK = config.PageTopK
	}
	if query.Labels = []string{filterKindName, "top-" + strconv.Itoa(query.TopK)}; query.IsFromDrift {
		query.Labels = append(query.Labels, "new-topic")
	}
	return query
}

// getExactCheckInterval lengthens the configured interval in a long run, to limit the cost of the exact answers and
// the replaced versions that the checker keeps for them. Each sample keeps at most one version of each key.
func (c *Config) getExactCheckInterval() time.Duration {
	const maxSampleCount, maxKeptVersionCount = 2000, 100_000_000
	sampleCount := uint64(maxSampleCount)
	if c.KeyCount > 0 && c.RowRate*c.Duration.Seconds() > maxKeptVersionCount {
		sampleCount = min(sampleCount, max(1, maxKeptVersionCount/c.KeyCount))
	}
	return max(c.ExactCheckInterval, c.Duration/time.Duration(sampleCount))
}

func (g *generator) claimExactCheck(now time.Time) bool {
	g.exactCheckMutex.Lock()
	defer g.exactCheckMutex.Unlock()
	if now.Sub(g.lastExactCheckAt) < g.config.getExactCheckInterval() {
		return false
	}
	g.lastExactCheckAt = now
	return true
}

func (g *generator) recordFailedSearch(scheduledAt time.Time) {
	g.recordFailure(g.search, scheduledAt)
	g.updateCounts(nil, func(counts *tally) { counts.FailedSearchCount++ })
}

func (g *generator) sendProbe(ctx context.Context, scheduledAt time.Time, _ *rand.Rand) {
	ctx, cancel := context.WithDeadline(ctx, scheduledAt.Add(g.config.RequestTimeout))
	defer cancel()
	if err := g.runProbe(ctx, scheduledAt); err != nil {
		g.recordError(err)
		g.recordMiss(scheduledAt)
	}
}

// runProbe inserts one row and repeats a search without a position until it returns that version of the row.
// The latency includes refused searches and their retry delays.
func (g *generator) runProbe(ctx context.Context, scheduledAt time.Time) error {
	query := checker.Query{Vector: make([]float32, g.config.Dimension), TargetKey: g.keys.chooseProbeKey(), TopK: g.config.TopK, TargetRecall: g.config.TargetRecall}
	write := g.session.BeginWrite([]uint64{query.TargetKey}, false)
	write.FillVector(query.Vector, 0)
	if _, err := g.session.SendInsert(ctx, write); err != nil {
		return err
	}
	selfDistance := g.session.ComputeDistance(query.Vector, query.Vector)
	isProbeRow := func(hit checker.Hit) bool {
		return hit.Key == write.Keys[0] && math.Abs(float64(hit.Distance)-selfDistance) <= g.session.GetTolerance()
	}
	for {
		var isFound bool
		var err error
		recordResult := func(hasRow bool) {
			if isFound = hasRow; isFound {
				g.findable.recordLatency(time.Since(scheduledAt))
			}
		}
		if g.config.HasTextIndex {
			isFound, err = g.session.IsFoundByKeywords(ctx, write, query.Vector)
			recordResult(isFound)
		} else {
			err = g.session.Search(ctx, query, load.Bounded, func(result checker.Result) { recordResult(slices.ContainsFunc(result.Hits, isProbeRow)) })
		}
		delay := probeRetryDelay
		if failure, _ := errors.AsType[*client.Error](err); failure != nil && failure.Code == codes.ResourceExhausted {
			delay = max(delay, failure.RetryDelay)
		} else if err != nil || isFound {
			return err
		}
		if sleepUntil(ctx, time.Now().Add(delay)) != nil {
			return cmp.Or(err, errors.New("no search returned an acknowledged probe within the request timeout"))
		}
	}
}

func (g *generator) recordMiss(scheduledAt time.Time) {
	g.recordFailure(g.findable, scheduledAt)
	g.updateCounts(nil, func(counts *tally) { counts.FindableMissCount++ })
}

func (g *generator) recordFailure(recorder *latencyRecorder, scheduledAt time.Time) {
	recorder.recordLatency(max(time.Since(scheduledAt), g.config.RequestTimeout))
}

func (g *generator) recordError(err error) { g.updateCounts(err, func(*tally) {}) }

func (g *generator) updateCounts(err error, update func(*tally)) {
	g.tallies.updateAny(update)
	if err != nil && g.firstError.Load() == nil {
		g.firstError.CompareAndSwap(nil, new(err))
	}
}

// getFirstError returns nil if no request has failed.
func (g *generator) getFirstError() error {
	if err := g.firstError.Load(); err != nil {
		return *err
	}
	return nil
}

func (g *generator) sumTallies() (sum tally) {
	g.tallies.updateAll(func(part *tally) {
		sum.add(part.Counts)
		sum.lastWriteAt = slices.MaxFunc([]time.Time{sum.lastWriteAt, part.lastWriteAt}, time.Time.Compare)
		sum.lastSearchAt = slices.MaxFunc([]time.Time{sum.lastSearchAt, part.lastSearchAt}, time.Time.Compare)
	})
	return sum
}

func (g *generator) getCounts() Counts { return g.sumTallies().Counts }
