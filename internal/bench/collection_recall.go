package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/internal/bench/checker"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker/load"
)

// measureCollectionRecall compares held-out searches with the cluster's exact answers, which cover the rows of every
// generator and of the preload. No generator may be writing.
func (r *trial) measureCollectionRecall(ctx context.Context, report *Report) error {
	// Query nodes share one scan among concurrent exact searches.
	const concurrency = 32
	fmt.Fprintf(r.progress, "comparing %d searches with exact ones\n", r.config.CollectionRecallSearchCount)
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	random := rand.New(rand.NewPCG(r.config.Seed, 1))
	for range r.config.CollectionRecallSearchCount {
		query := r.generator.applyOptions(r.session.NewHeldOutQuery(random, r.config.TopK), random)
		group.Go(func() error {
			counts, err := r.compareWithExactSearch(ctx, query)
			mutex.Lock()
			defer mutex.Unlock()
			report.addRecallCounts(map[string]checker.RecallCounts{collectionNeighbors: counts, collectionNeighbors + "_" + describeFilter(query.Filter): counts})
			return err
		})
	}
	return group.Wait()
}

func (r *trial) compareWithExactSearch(ctx context.Context, query checker.Query) (checker.RecallCounts, error) {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	var hits [2][]checker.Hit
	for index, isExact := range []bool{false, true} {
		query.Exact = isExact
		if err := r.session.Search(ctx, query, load.Strong, func(result checker.Result) { hits[index] = result.Hits }); err != nil {
			return checker.RecallCounts{}, fmt.Errorf("search with exact=%t: %w", isExact, err)
		}
	}
	return checker.CompareHits(hits[0], hits[1]), nil
}
