package vector

import (
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/cpu"

	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
)

// stageSet is a set of the scan's optimizations, which tests and benchmarks disable for comparison.
type stageSet uint8

const (
	sketchStage stageSet = 1 << iota
	codeStage
	estimateStage
	extrapolationStage
	prefixStage
)

// Core is the right to compute on a core that other work shares.
type Core interface {
	// Yield may wait while other work runs.
	Yield()
	Release()
}

type unsharedCore struct{}

func (unsharedCore) Yield()   {}
func (unsharedCore) Release() {}

// Scanner searches sources by brute force.
type Scanner struct {
	// PreservesPageCache makes a search evict the vectors that it has had to read from the disk, so that they displace no other pages.
	PreservesPageCache bool
	workerCount        int
	acquireCore        func(context.Context) (Core, error)
	skippedStages      stageSet
}

// NewScanner returns a scanner whose searches use workerCount goroutines each.
func NewScanner(workerCount int) *Scanner {
	return NewSharedScanner(workerCount, func(context.Context) (Core, error) { return unsharedCore{}, nil })
}

// NewSharedScanner is NewScanner with workers that call acquireCore before they scan.
func NewSharedScanner(workerCount int, acquireCore func(context.Context) (Core, error)) *Scanner {
	return &Scanner{workerCount: workerCount, acquireCore: acquireCore}
}

// scan is the state that the workers of one pass over the sources share.
type scan struct {
	space         Space
	centers       centerList
	candidateCost int
	sources       []Source
	tiles         []tile
	collectors    []collector
	queryVectors  []float32
	// quads[i] holds the queries of collectors[i*quadSize:].
	quads              []queryQuad
	skippedStages      stageSet
	preservesPageCache bool

	_                cpu.CacheLinePad
	startedTileCount atomic.Int64
	_                cpu.CacheLinePad
}

// Search returns the exact hits of every query, ordered by distance and then by key. The queries share
// their memory reads. It does not access sources after it returns.
func (s *Scanner) Search(ctx context.Context, space Space, queries []Query, sources []Source) ([][]Hit, error) {
	collectors := s.runScan(ctx, space, queries, sources, s.skippedStages)
	results := s.sortResults(collectors)
	var repeatedQueries []Query
	var repeatedIndexes []int
	for index := range collectors {
		if !collectors[index].isComplete() {
			repeatedQueries, repeatedIndexes = append(repeatedQueries, queries[index]), append(repeatedIndexes, index)
		}
	}
	if len(repeatedQueries) > 0 {
		for index, hits := range s.sortResults(s.runScan(ctx, space, repeatedQueries, sources, s.skippedStages|extrapolationStage)) {
			results[repeatedIndexes[index]] = hits
		}
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return results, nil
}

// runScan stops early if ctx ends.
func (s *Scanner) runScan(ctx context.Context, space Space, queries []Query, sources []Source, skippedStages stageSet) []collector {
	shared := &scan{
		space: space, centers: space.Centers.getCenters(), candidateCost: space.getCandidateCost(len(queries)),
		sources: sources, tiles: splitSources(sources, space.getTileRowCount()),
		collectors: make([]collector, len(queries)), queryVectors: make([]float32, 0, len(queries)*space.Dimension), skippedStages: skippedStages,
		preservesPageCache: s.PreservesPageCache,
	}
	for index, query := range queries {
		shared.collectors[index].initialize(query, sources)
		shared.queryVectors = append(shared.queryVectors, query.Vector...)
	}
	for collectors := range slices.Chunk(shared.collectors, quadSize) {
		shared.quads = append(shared.quads, space.newQueryQuad(collectors))
	}
	s.scanTiles(ctx, shared)
	return shared.collectors
}

// A scan for one quad of plain queries waits for memory, whose bandwidth memoryBoundWorkerCount cores can exhaust.
// More workers would only wait together (journal/peak-cpu.md). A long scan gets one for every rowsPerWorker.
const (
	memoryBoundWorkerCount = 6
	rowsPerWorker          = 128 << 10
)

func (s *scan) countUsefulWorkers() int {
	isMemoryBound, rowCount := len(s.quads) == 1, 0
	for index := range s.collectors {
		query := &s.collectors[index]
		isMemoryBound = isMemoryBound && query.Accept == nil && query.Collect == nil && query.TopK < hitsPerWorker
	}
	if !isMemoryBound {
		return len(s.tiles)
	}
	for _, source := range s.sources {
		rowCount += source.End - source.Start
	}
	return min(len(s.tiles), max(memoryBoundWorkerCount, rowCount/rowsPerWorker))
}

func (s *Scanner) scanTiles(ctx context.Context, shared *scan) {
	// scanning ends when the last tile is taken, which releases the workers that wait for a core.
	scanning, stop := context.WithCancel(ctx)
	defer stop()
	parallel.Workers{Count: min(s.workerCount, shared.countUsefulWorkers())}.Run(func() {
		core, err := s.acquireCore(scanning)
		if err != nil {
			return
		}
		defer core.Release()
		defer stop()
		worker := newWorker(shared, core)
		defer worker.candidates.release()
		for scanning.Err() == nil {
			index := int(shared.startedTileCount.Add(1)) - 1
			if index >= len(shared.tiles) {
				return
			}
			worker.scanTile(index)
		}
	})
}

func (s *Scanner) sortResults(collectors []collector) [][]Hit {
	results := make([][]Hit, len(collectors))
	for index := range collectors {
		results[index] = collectors[index].hits
	}
	s.VisitResults(results, func(index int) { results[index] = collectors[index].sortHits() })
	return results
}

// hitsPerWorker is the number of hits that justifies starting another goroutine.
const hitsPerWorker = 512

// VisitResults calls visit with each index of results, concurrently if they hold many hits.
func (s *Scanner) VisitResults(results [][]Hit, visit func(index int)) {
	hitCount := 0
	for _, hits := range results {
		hitCount += len(hits)
	}
	parallel.Workers{Count: min(s.workerCount, hitCount/hitsPerWorker)}.ForEach(len(results), visit)
}
