package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/bench/openloop"
)

const (
	// Requests beyond these limits wait in the generator, and the wait counts as latency.
	maxPendingSearches, maxPendingBatches, maxPendingProbes = 1024, 256, 256
	// A request that is still queued sendGracePeriod after the trial's end is not sent, and counts as failed.
	sendGracePeriod = 2 * time.Second
	// An insert is retried for insertTimeout, because later trials assume that the collection holds a prefix of the rows.
	insertTimeout = 5 * time.Minute
)

// searchSample is the answer to a scored query.
type searchSample struct {
	query  int
	sentAt time.Time
	hits   []int
}

// trial is one period of load, at one effort, on a collection that holds the rows before firstRow.
type trial struct {
	config
	target   store
	data     *dataset
	effort   float64
	firstRow int

	search, insert, findable latencyRecorder

	mutex sync.Mutex
	// acknowledgedAt has an element for each row from firstRow on.
	acknowledgedAt []time.Time
	samples        []searchSample
	insertErr      error
}

// runSearch runs a trial for each effort.
func runSearch(ctx context.Context, c config, target store, data *dataset) error {
	if len(c.efforts) == 0 {
		return fmt.Errorf("--efforts is empty, expected a list such as 0.9,0.95 for veclog or 32,64 for Qdrant")
	}
	neighbors, err := data.loadNeighbors(c.neighborsFile, c.rowCount)
	if err != nil {
		return err
	}
	for _, effort := range c.efforts {
		result, err := runTrial(ctx, c, target, data, effort, neighbors)
		if err != nil {
			return err
		}
		if c.searchRate > 0 || c.latencyLimit == 0 {
			continue
		}
		for percent, limited := 95, c; percent > 0; percent -= 10 {
			limited.searchRate = result.Search.Rate * float64(percent) / 100
			limitedResult, err := runTrial(ctx, limited, target, data, effort, neighbors)
			if err != nil {
				return err
			}
			if limitedResult.Search.FailedCount == 0 && limitedResult.Search.P99 <= getMilliseconds(c.latencyLimit) {
				break
			}
		}
	}
	return nil
}

func runTrial(ctx context.Context, c config, target store, data *dataset, effort float64, neighbors [][]neighbor) (trialResult, error) {
	firstRow, err := target.countRows(ctx)
	if err != nil {
		return trialResult{}, err
	}
	if firstRow < c.rowCount {
		return trialResult{}, fmt.Errorf("collection %q has %d rows, expected at least --rows %d", c.collection, firstRow, c.rowCount)
	}
	t := &trial{config: c, target: target, data: data, effort: effort, firstRow: firstRow}
	start, startCPUTime := time.Now(), getCPUTime()
	t.sendLoad(ctx, start)
	if t.insertErr != nil {
		return trialResult{}, t.insertErr
	}
	result := trialResult{
		Effort: effort, RowCount: firstRow, OfferedSearchRate: c.searchRate, OfferedRowRate: c.rowRate,
		GeneratorCores: (getCPUTime() - startCPUTime).Seconds() / time.Since(start).Seconds(),
		Search:         t.search.summarize(start, c.duration),
		Insert:         t.insert.summarize(start, c.duration),
		Findable:       t.findable.summarize(start, c.duration),
	}
	result.Recall, result.FreshRecall = t.measureRecall(neighbors, data.findNeighbors(c.rowCount, firstRow+len(t.acknowledgedAt)))
	return result, printResult(result)
}

func (t *trial) sendLoad(ctx context.Context, start time.Time) {
	var group sync.WaitGroup
	defer group.Wait()
	recordUnsent := func(recorder *latencyRecorder) func(time.Time) {
		return func(scheduledAt time.Time) { recorder.recordFailure(scheduledAt, t.timeout) }
	}
	for index, stream := range []openloop.Stream{
		{Rate: t.searchRate, MaxPending: maxPendingSearches, Send: t.sendSearch, Skip: recordUnsent(&t.search)},
		{Rate: t.rowRate / batchRowCount, MaxPending: maxPendingBatches, Send: t.sendBatch, Skip: recordUnsent(&t.insert)},
		{Rate: t.probeRate, MaxPending: maxPendingProbes, Send: t.sendProbe, Skip: recordUnsent(&t.findable)},
	} {
		stream.Seed = uint64(index)
		group.Go(func() { stream.Run(ctx, start, t.duration, start.Add(t.duration+sendGracePeriod)) })
	}
	if t.searchRate == 0 {
		parallel.Workers{Count: t.concurrency}.ForEach(t.concurrency, func(worker int) {
			for random := rand.New(rand.NewPCG(1, uint64(worker))); time.Since(start) < t.duration; {
				t.sendSearch(ctx, time.Now(), random)
			}
		})
	}
}

func (t *trial) sendSearch(ctx context.Context, scheduledAt time.Time, random *rand.Rand) {
	ctx, cancel := context.WithDeadline(ctx, scheduledAt.Add(t.timeout))
	defer cancel()
	query, sentAt := random.IntN(queryCount), time.Now()
	hits, err := t.target.searchRows(ctx, t.data.queries[query], t.effort)
	if err != nil {
		t.search.recordFailure(scheduledAt, t.timeout)
		return
	}
	t.search.recordSuccess(scheduledAt)
	if query < scoredQueryCount {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.samples = append(t.samples, searchSample{query, sentAt, hits})
	}
}

// insertNextRows inserts the rowCount rows that follow all earlier ones, and returns the first.
func (t *trial) insertNextRows(ctx context.Context, rowCount int) (firstRow int, firstVector []float32, err error) {
	ctx, cancel := context.WithTimeout(ctx, insertTimeout)
	defer cancel()
	t.mutex.Lock()
	offset := len(t.acknowledgedAt)
	t.acknowledgedAt = append(t.acknowledgedAt, make([]time.Time, rowCount)...)
	t.mutex.Unlock()
	vectors := t.data.generateRows(t.firstRow+offset, rowCount)
	err = t.target.insertRows(ctx, t.firstRow+offset, vectors)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err != nil {
		t.insertErr = err
	}
	copy(t.acknowledgedAt[offset:], slices.Repeat([]time.Time{time.Now()}, rowCount))
	return t.firstRow + offset, vectors[0], err
}

func (t *trial) sendBatch(ctx context.Context, scheduledAt time.Time, _ *rand.Rand) {
	if _, _, err := t.insertNextRows(ctx, batchRowCount); err == nil {
		t.insert.recordSuccess(scheduledAt)
	}
}

// sendProbe inserts a row, and searches for its vector until it is a hit. The delay between searches is a tenth of the
// time so far and at least 1 ms, so that the probes of a slow system add little load.
func (t *trial) sendProbe(ctx context.Context, scheduledAt time.Time, _ *rand.Rand) {
	row, query, err := t.insertNextRows(ctx, 1)
	ctx, cancel := context.WithDeadline(ctx, scheduledAt.Add(t.timeout))
	defer cancel()
	for ; err == nil; err = wait.Sleep(ctx, max(time.Millisecond, time.Since(scheduledAt)/10)) {
		if hits, _ := t.target.searchRows(ctx, query, t.effort); slices.Contains(hits, row) {
			t.findable.recordSuccess(scheduledAt)
			return
		}
	}
	t.findable.recordFailure(scheduledAt, t.timeout)
}
