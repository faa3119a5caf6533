package vector

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
)

// tileSize is the size of the codes of a tile, which stay in the CPU cache while all queries pass over them.
const tileSize = 128 << 10

// Scanner searches sources by brute force.
type Scanner struct {
	workerCount int
	// skipBound computes the float32 distance of every row. Tests and benchmarks compare the bound against it.
	skipBound bool
}

// NewScanner returns a scanner that uses all cores.
func NewScanner() *Scanner {
	return &Scanner{workerCount: runtime.GOMAXPROCS(0)}
}

// tile is the unit of work: the rows [start, end) of a source.
type tile struct {
	source, start, end int
}

// scan is the state that the workers of one Search share.
type scan struct {
	space      Space
	sources    []Source
	collectors []collector
	// quads[i] holds the queries of collectors[i*quadSize:].
	quads     []queryQuad
	skipBound bool
}

// Search returns the exact hits of every query, ordered by distance and then by key. It reads each
// row from memory once for all queries, and does not access sources after it returns.
func (s *Scanner) Search(ctx context.Context, space Space, queries []Query, sources []Source) ([][]Hit, error) {
	shared := &scan{space: space, sources: sources, collectors: make([]collector, len(queries)), skipBound: s.skipBound}
	for index, query := range queries {
		shared.collectors[index].initialize(query, sources)
	}
	for collectors := range slices.Chunk(shared.collectors, quadSize) {
		shared.quads = append(shared.quads, space.newQueryQuad(collectors))
	}

	tiles := splitSources(sources, max(1, tileSize/space.GetCodeSize(1))*PanelRowCount)
	var nextTile atomic.Int64
	runWorkers(min(s.workerCount, len(tiles)), func() {
		worker := newWorker(shared)
		for index := int(nextTile.Add(1)) - 1; index < len(tiles) && ctx.Err() == nil; index = int(nextTile.Add(1)) - 1 {
			worker.scanTile(tiles[index], index)
		}
		worker.rescoreRemaining()
	})
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return s.sortResults(shared.collectors), nil
}

// hitsPerSortWorker is the number of hits that pays for starting another goroutine.
const hitsPerSortWorker = 1024

func (s *Scanner) sortResults(collectors []collector) [][]Hit {
	hitCount := 0
	for index := range collectors {
		hitCount += len(collectors[index].hits)
	}
	results := make([][]Hit, len(collectors))
	var nextQuery atomic.Int64
	runWorkers(min(s.workerCount, len(collectors), hitCount/hitsPerSortWorker), func() {
		for index := int(nextQuery.Add(1)) - 1; index < len(results); index = int(nextQuery.Add(1)) - 1 {
			results[index] = collectors[index].sortHits()
		}
	})
	return results
}

// runWorkers calls work on this goroutine and on count-1 others, and waits for all calls.
func runWorkers(count int, work func()) {
	var group sync.WaitGroup
	for range count - 1 {
		group.Go(work)
	}
	work()
	group.Wait()
}

func splitSources(sources []Source, tileRowCount int) []tile {
	tiles := make([]tile, 0, 2*len(sources))
	for index, source := range sources {
		for start := source.Start; start < source.End; {
			end := min(start-start%PanelRowCount+tileRowCount, source.End)
			tiles = append(tiles, tile{index, start, end})
			start = end
		}
	}
	return tiles
}
