package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker"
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
	ctx, cancel := context.WithTimeout(ctx, indexReadyTimeout)
	defer cancel()
	for {
		index, err := t.client.DescribeIndex(ctx, t.collection)
		if err == nil && (index.State == client.IndexReady || index.State == client.IndexUntrained && rowCount < trainedRowCount) {
			return nil
		}
		fmt.Fprintf(t.progress, "waiting for the index: %s, %.0f%% %s\n", index.State, 100*index.Progress, index.Error)
		if err := errors.Join(err, t.cluster.checkHealth(), sleepUntil(ctx, time.Now().Add(sampleInterval))); err != nil {
			return fmt.Errorf("wait until the index is ready: %w", err)
		}
	}
}

// useFilters sends a few searches with the workload's filters, concurrently so that every query node gets one. A node
// indexes an attribute at its first use, which in a running service is long past.
func (t *target) useFilters(ctx context.Context, config Config) error {
	const searchCount = 64
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	var searches errgroup.Group
	random := rand.New(rand.NewPCG(config.Seed, 0))
	for range searchCount {
		query := client.Query{
			Vector: t.session.NewHeldOutQuery(random, 1).Vector,
			Filter: checker.NewFilter(random, config.FilterSelectivities[0], config.HasCorrelatedFilters).FormatExpression(),
		}
		searches.Go(func() error {
			_, err := t.client.Search(ctx, t.collection, query)
			return err
		})
	}
	return searches.Wait()
}
