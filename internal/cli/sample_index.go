package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
)

var indexedSampleCollection = client.Collection{Name: "shades", Dimension: 3, Metric: client.L2, ShardCount: 8}

const (
	// indexedSampleLevelCount gives enough colors for an index to train.
	indexedSampleLevelCount = 56
	indexPollInterval       = 100 * time.Millisecond
)

// runIndexSample loads a collection with an index, and shows a search of it once the index is ready.
func runIndexSample(ctx context.Context, writer io.Writer, c *client.Client) error {
	name, rows := indexedSampleCollection.Name, generateColors(indexedSampleLevelCount)
	fmt.Fprintf(writer, "Meanwhile, %d colors are loaded into the collection %q, which has an index.\n", len(rows), name)
	if _, err := c.CreateCollection(ctx, indexedSampleCollection); err != nil {
		return fmt.Errorf("create the collection %q: %w", name, err)
	}
	index, err := c.CreateIndex(ctx, name, client.IndexOptions{})
	if err != nil {
		return fmt.Errorf("create the index of %q: %w", name, err)
	}
	for batch := range slices.Chunk(rows, limits.MaxRowCount) {
		if _, err := c.Insert(ctx, name, batch); err != nil {
			return fmt.Errorf("load the collection %q: %w", name, err)
		}
	}
	for index.State != client.IndexReady {
		if err := wait.Sleep(ctx, indexPollInterval); err != nil {
			return err
		}
		if index, err = c.DescribeIndex(ctx, name); err != nil {
			return fmt.Errorf("describe the index of %q: %w", name, err)
		}
	}
	query, startTime := client.Query{Vector: []float32{250, 100, 70}, TopK: 3}, time.Now()
	result, err := c.Search(ctx, name, query)
	if err != nil {
		return fmt.Errorf("search the collection %q: %w", name, err)
	}
	fmt.Fprintf(writer, "The index has trained itself: %d lists, measured recall %.3f for a target of %g.\n", index.ListCount, index.MeasuredRecall, index.TargetRecall)
	fmt.Fprintf(writer, "Searched it for %s, answered in %.1f ms:\n\n", formatJSON(query.Vector), 1000*time.Since(startTime).Seconds())
	if err := printHits(&printer{writer: writer}, result); err != nil {
		return err
	}
	_, err = fmt.Fprintf(writer, "\nSee it with: bin/veclog index describe %s\n", name)
	return err
}
