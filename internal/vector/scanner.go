package vector

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
)

// tileFloatCount sizes a tile, the unit of work, to stay in the L2 cache while all queries pass over it.
const tileFloatCount = 64 << 10

// Scanner searches sources by brute force.
type Scanner struct {
	workerCount int
}

// NewScanner returns a scanner that uses all cores.
func NewScanner() *Scanner {
	return &Scanner{workerCount: runtime.GOMAXPROCS(0)}
}

// GetKernelName names the distance kernel in use.
func GetKernelName() string { return "portable" }

type tile struct {
	source, start, end int
}

// Search returns the exact hits of every query, ordered by distance and then by key. It reads each
// row from memory once for all queries, and does not access sources after it returns.
func (s *Scanner) Search(ctx context.Context, space Space, queries []Query, sources []Source) ([][]Hit, error) {
	tiles := splitSources(sources, tileFloatCount/space.Dimension)
	workerCollectors := make([][]collector, max(1, min(s.workerCount, len(tiles))))
	var nextTile atomic.Int64
	var group sync.WaitGroup
	for worker := range workerCollectors {
		group.Go(func() {
			collectors := make([]collector, len(queries))
			for index := range queries {
				collectors[index] = newCollector(&queries[index], sources)
			}
			for index := int(nextTile.Add(1)) - 1; index < len(tiles) && ctx.Err() == nil; index = int(nextTile.Add(1)) - 1 {
				for query := range collectors {
					scanTile(&collectors[query], tiles[index])
				}
			}
			workerCollectors[worker] = collectors
		})
	}
	group.Wait()
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	results := make([][]Hit, len(queries))
	for query := range results {
		merged := &workerCollectors[0][query]
		for _, collectors := range workerCollectors[1:] {
			merged.hits = append(merged.hits, collectors[query].hits...)
		}
		results[query] = merged.selectHits()
	}
	return results, nil
}

func splitSources(sources []Source, tileRowCount int) []tile {
	var tiles []tile
	for index, source := range sources {
		for start := source.Start; start < source.End; start += tileRowCount {
			tiles = append(tiles, tile{index, start, min(start+tileRowCount, source.End)})
		}
	}
	return tiles
}

func scanTile(c *collector, t tile) {
	block, queryNorm, last := c.sources[t.source].Block, computeNorm(c.query.Vector), t.end-1
	for row := t.start; row < t.end; row += 4 {
		rows := [4]int{row, min(row+1, last), min(row+2, last), min(row+3, last)}
		for offset, distance := range block.computeDistances(c.query.Vector, queryNorm, rows) {
			if distance <= c.threshold && row+offset < t.end && c.isEligible(t.source, row+offset) {
				c.addHit(Hit{t.source, row + offset, distance})
			}
		}
	}
}
