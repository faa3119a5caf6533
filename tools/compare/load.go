package main

import (
	"context"
	"fmt"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
)

const (
	batchRowCount = 100
	// Both systems start a build shortly after the previous one ends, so the index must stay complete for indexStableTime.
	indexPollInterval, indexStableTime = 250 * time.Millisecond, 5 * time.Second
)

// runLoad creates the collection, inserts the rows in a closed loop and builds the index.
func runLoad(ctx context.Context, c config, target store, data *dataset) error {
	ctx, cancel := context.WithTimeout(ctx, c.indexingTimeout)
	defer cancel()
	if err := target.createCollection(ctx, data.dimension); err != nil {
		return err
	}
	start := time.Now()
	err := parallel.Workers{Count: c.concurrency}.RunBatches(ctx, c.rowCount, batchRowCount, func(startRow, endRow int) error {
		return target.insertRows(ctx, startRow, data.generateRows(startRow, endRow-startRow))
	})
	if err != nil {
		return err
	}
	insertedAt := time.Now()
	if err := target.startIndexing(ctx); err != nil {
		return err
	}
	indexedAt, err := waitUntilIndexed(ctx, target)
	if err != nil {
		return fmt.Errorf("wait for the index of %d rows (veclog trains none below --index-training-rows): %w", c.rowCount, err)
	}
	return printResult(map[string]any{"rows": c.rowCount, "inserted_s": insertedAt.Sub(start).Seconds(), "indexed_s": indexedAt.Sub(start).Seconds()})
}

func waitUntilIndexed(ctx context.Context, target store) (indexedAt time.Time, err error) {
	for indexedAt = time.Now(); time.Since(indexedAt) < indexStableTime; {
		isIndexed, err := target.isIndexed(ctx)
		if err != nil {
			return indexedAt, err
		}
		if err := wait.Sleep(ctx, indexPollInterval); err != nil {
			return indexedAt, err
		}
		if !isIndexed {
			indexedAt = time.Now()
		}
	}
	return indexedAt, nil
}
