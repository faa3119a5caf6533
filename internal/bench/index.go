package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/client"
)

const (
	// trainedRowCount is the size at which an index must have trained.
	trainedRowCount   = 200_000
	indexReadyTimeout = time.Hour
)

func (t *target) createIndex(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	if err := t.session.CreateIndex(ctx, client.IndexOptions{}); err != nil {
		return fmt.Errorf("create index: %w", err)
	}
	return nil
}

// waitUntilIndexReady also returns if the index is untrained and the collection is too small to require a training.
func (t *target) waitUntilIndexReady(ctx context.Context) error {
	rowCount, err := t.countRows(ctx)
	if err != nil {
		return fmt.Errorf("count: %w", err)
	}
	if rowCount < trainedRowCount {
		return t.pollIndex(ctx, client.IndexReady, client.IndexUntrained)
	}
	return t.pollIndex(ctx, client.IndexReady)
}

// pollIndex returns once the index has one of states.
func (t *target) pollIndex(ctx context.Context, states ...client.IndexState) error {
	ctx, cancel := context.WithTimeout(ctx, indexReadyTimeout)
	defer cancel()
	for {
		index, err := t.client.DescribeIndex(ctx, t.collection)
		if err == nil && slices.Contains(states, index.State) {
			return nil
		}
		fmt.Fprintf(t.progress, "waiting for the index: %s, %.0f%% %s\n", index.State, 100*index.Progress, index.Error)
		if err := errors.Join(err, t.cluster.checkHealth(), sleepUntil(ctx, time.Now().Add(sampleInterval))); err != nil {
			return fmt.Errorf("wait until the index is ready: %w", err)
		}
	}
}

// FirstFilterLatency describes the first use of the filter attribute, which precedes the load.
type FirstFilterLatency struct {
	// FirstFilterMs is the longest of a few concurrent searches with the workload's filters.
	FirstFilterMs float64 `json:"first_filter_ms,omitempty"`
	// TermBuildMs ends with searches that are selective enough to wait for the attribute's terms.
	TermBuildMs float64 `json:"term_build_ms,omitempty"`
}

func (t *target) measureFirstFilters(ctx context.Context, config Config) (latency FirstFilterLatency, err error) {
	const waitingSelectivity = 0.0001
	start := time.Now()
	if err := t.sendFilteredSearches(ctx, config, config.FilterSelectivities); err != nil {
		return latency, err
	}
	latency.FirstFilterMs = 1000 * time.Since(start).Seconds()
	err = t.sendFilteredSearches(ctx, config, []float64{waitingSelectivity})
	latency.TermBuildMs = 1000 * time.Since(start).Seconds()
	return latency, err
}

// sendFilteredSearches sends its searches concurrently, so that every query node gets one.
func (t *target) sendFilteredSearches(ctx context.Context, config Config, selectivities []float64) error {
	const searchCount = 24
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	var searches errgroup.Group
	random, kindNames := rand.New(rand.NewPCG(config.Seed, 0)), config.getFilterKindNames()
	for index := range searchCount {
		query := client.Query{
			Vector: t.session.NewHeldOutQuery(random, 1).Vector,
			Filter: filterKinds[kindNames[index%len(kindNames)]].newFilter(random, selectivities[index/len(kindNames)%len(selectivities)]).FormatExpression(),
		}
		searches.Go(func() error {
			_, err := t.client.Search(ctx, t.collection, query)
			return err
		})
	}
	return searches.Wait()
}
