package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker"
	"github.com/gunnarsen-visual/veclog/internal/bench/synthetic"
	"github.com/gunnarsen-visual/veclog/internal/bench/vectorset"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

const (
	topK = 10
	// Searches draw from queryCount held-out queries. Recall is measured on the first scoredQueryCount.
	queryCount, scoredQueryCount = 10_000, 1000
	// neighborCount exceeds topK, because a search is scored only against the rows that existed at its time.
	neighborCount = 100
	// scanBlockRowCount rows of 768 dimensions fit in a core's L2 cache.
	scanBlockRowCount = 128
)

type dataset struct {
	source    checker.VectorSource
	dimension int
	queries   [][]float32
}

type neighbor struct {
	Row      int
	Distance float32
}

func openDataset(vectorsFile string, dimension int) (*dataset, error) {
	data := &dataset{source: synthetic.New(1, dimension), dimension: dimension}
	if vectorsFile != "" {
		set, err := vectorset.Read(vectorsFile, "")
		if err != nil {
			return nil, err
		}
		data.source, data.dimension = set, len(set.Rows[0])
	}
	data.queries = data.generateVectors(data.source.FillQuery, 0, queryCount)
	return data, nil
}

func (d *dataset) generateVectors(fill func([]float32, uint64), firstIndex, count int) [][]float32 {
	vectors := slices.Collect(slices.Chunk(make([]float32, count*d.dimension), d.dimension))
	for offset, output := range vectors {
		fill(output, uint64(firstIndex+offset))
	}
	return vectors
}

func (d *dataset) generateRows(firstRow, rowCount int) [][]float32 {
	return d.generateVectors(d.source.FillRow, firstRow, rowCount)
}

// findNeighbors returns the neighborCount nearest rows in [startRow, endRow) for each scored query.
func (d *dataset) findNeighbors(startRow, endRow int) [][]neighbor {
	workers := parallel.Workers{Count: runtime.GOMAXPROCS(0)}
	parts := make([][][]neighbor, workers.Count)
	workers.ForEach(len(parts), func(index int) {
		getBound := func(index int) int { return startRow + (endRow-startRow)*index/len(parts) }
		parts[index] = d.scanRows(getBound(index), getBound(index+1))
	})
	result := make([][]neighbor, scoredQueryCount)
	for query := range result {
		for _, part := range parts {
			result[query] = mergeNeighbors(result[query], part[query])
		}
	}
	return result
}

func (d *dataset) scanRows(startRow, endRow int) [][]neighbor {
	space := vector.Space{Dimension: d.dimension, Metric: vector.Dot}
	result, distances := make([][]neighbor, scoredQueryCount), make([]float32, scanBlockRowCount)
	for firstRow := startRow; firstRow < endRow; firstRow += scanBlockRowCount {
		var rows [][]byte
		for _, row := range d.generateRows(firstRow, min(scanBlockRowCount, endRow-firstRow)) {
			rows = append(rows, vector.AsBytes(row))
		}
		for query := range result {
			space.ComputeDistances(d.queries[query], rows, distances)
			var nearer []neighbor
			for offset, distance := range distances[:len(rows)] {
				if len(result[query]) < neighborCount || distance < result[query][neighborCount-1].Distance {
					nearer = append(nearer, neighbor{firstRow + offset, distance})
				}
			}
			if len(nearer) > 0 {
				result[query] = mergeNeighbors(result[query], nearer)
			}
		}
	}
	return result
}

func mergeNeighbors(first, second []neighbor) []neighbor {
	merged := slices.Concat(first, second)
	slices.SortFunc(merged, func(a, b neighbor) int { return cmp.Or(cmp.Compare(a.Distance, b.Distance), a.Row-b.Row) })
	return merged[:min(len(merged), neighborCount)]
}

// loadNeighbors is findNeighbors(0, rowCount), cached in the file at path unless that is empty.
func (d *dataset) loadNeighbors(path string, rowCount int) ([][]neighbor, error) {
	if path == "" {
		return d.findNeighbors(0, rowCount), nil
	}
	var cache struct {
		RowCount  int
		FirstRow  []float32
		Neighbors [][]neighbor
	}
	firstRow := d.generateRows(0, 1)[0]
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		cache.RowCount, cache.FirstRow, cache.Neighbors = rowCount, firstRow, d.findNeighbors(0, rowCount)
		if content, err = json.Marshal(cache); err == nil {
			err = os.WriteFile(path, content, 0o644)
		}
	} else if err == nil {
		err = json.Unmarshal(content, &cache)
	}
	if err == nil && (cache.RowCount != rowCount || !slices.Equal(cache.FirstRow, firstRow)) {
		err = fmt.Errorf("--neighbors-file %s was written for other --rows, --vectors or --dimension", path)
	}
	return cache.Neighbors, err
}
