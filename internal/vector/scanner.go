package vector

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// MaxTileRowCount is a power of two. The rows of one Query.Select call never cross a multiple of it.
	MaxTileRowCount = 2048
	// maxTileSize limits the codes of a tile, which stay in the CPU cache while all queries pass over them.
	maxTileSize = 256 << 10
)

// Scanner searches sources by brute force.
type Scanner struct {
	// workerSlots is a semaphore that limits the running workers of all concurrent searches.
	workerSlots chan struct{}
	// skipBound computes the float32 distance of every row. Tests and benchmarks compare the bound against it.
	skipBound bool
}

// NewScanner returns a scanner whose searches share workerCount cores. A lone search uses all of them.
func NewScanner(workerCount int) *Scanner {
	return &Scanner{workerSlots: make(chan struct{}, workerCount)}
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

	s.scanTiles(ctx, shared, splitSources(sources, space.getTileRowCount()))
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return s.sortResults(shared.collectors), nil
}

// timeSlice is how long a worker keeps its slot before it lets the workers of other searches run.
const timeSlice = time.Millisecond

func (s *Scanner) scanTiles(ctx context.Context, shared *scan, tiles []tile) {
	// scanning ends when the last tile is taken, which releases the workers that wait for a slot.
	scanning, stop := context.WithCancel(ctx)
	defer stop()
	var nextTile atomic.Int64
	runWorkers(min(cap(s.workerSlots), len(tiles)), func() {
		worker := newWorker(shared)
		for scanning.Err() == nil {
			select {
			case s.workerSlots <- struct{}{}:
			case <-scanning.Done():
				continue
			}
			for start := time.Now(); scanning.Err() == nil && time.Since(start) < timeSlice; {
				if index := int(nextTile.Add(1)) - 1; index < len(tiles) {
					worker.scanTile(tiles[index], index)
				} else {
					stop()
				}
			}
			<-s.workerSlots
		}
		worker.rescoreRemaining()
	})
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
	runWorkers(min(cap(s.workerSlots), len(collectors), hitCount/hitsPerSortWorker), func() {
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

func (s Space) getTileRowCount() int {
	rowCount := MaxTileRowCount
	for s.GetCodeSize(rowCount) > maxTileSize {
		rowCount /= 2
	}
	return rowCount
}

func splitSources(sources []Source, tileRowCount int) []tile {
	tiles := make([]tile, 0, 2*len(sources))
	for index, source := range sources {
		for start := source.Start; start < source.End; {
			end := min(start-start%tileRowCount+tileRowCount, source.End)
			tiles = append(tiles, tile{index, start, end})
			start = end
		}
	}
	return tiles
}
