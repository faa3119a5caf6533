package postings_test

import (
	"context"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/racetest"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica/replicatest"
	"github.com/gunnarsen-visual/veclog/internal/search/filter"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

type heapAllocator struct{}

func (heapAllocator) Allocate(size int) []byte { return make([]byte, size) }
func (heapAllocator) Free([]byte)              {}

// corpus is lists over spilled rows, which have checksums. A row has the attributes random, uniform in [0, 1), and component, the first
// component of its vector, which gives filters that correlate with the vectors, and topic, its index modulo topicCount.
type corpus struct {
	space    vector.Space
	set      vectorSet
	codebook *ivf.Codebook
	lists    *postings.Lists
	views    []replica.View
	slots    postings.Views
	sources  replica.SourceList
	searcher *postings.Searcher
	// spillFiles holds the memory of each shard's rows.
	spillFiles [][]byte
}

// newCorpus trains on a sample of the first trainedRowCount rows.
func newCorpus(t testing.TB, set vectorSet, space vector.Space, trainedRowCount, rowCount int) *corpus {
	return newCorpusWithEntries(t, set, space, trainedRowCount, rowCount, *hasSecondEntries)
}

const maxRowCountUnderRaceDetector = 5000

func trainCodebook(t testing.TB, set vectorSet, space vector.Space, trainedRowCount int) *ivf.Codebook {
	if trainedRowCount > maxRowCountUnderRaceDetector {
		racetest.SkipSequentialTest(t)
	}
	listCount, values := ivf.ChooseListCount(int64(trainedRowCount)), make([]float32, space.Dimension)
	trainer := ivf.NewTrainer(space, listCount, 1)
	for index := range ivf.ChooseSampleCount(int64(trainedRowCount), listCount) {
		set.FillRow(values, uint64(index))
		trainer.AddRow(values)
	}
	codebook, err := trainer.Train(t.Context(), runtime.GOMAXPROCS(0))
	require.NoError(t, err)
	return codebook
}

func newCorpusWithEntries(t testing.TB, set vectorSet, space vector.Space, trainedRowCount, rowCount int, hasSecondEntries bool) *corpus {
	codebook := trainCodebook(t, set, space, trainedRowCount)
	if hasSecondEntries {
		codebook = codebook.WithSecondEntries()
	}
	return newCorpusWithCodebook(t, set, space, codebook, rowCount)
}

func newCorpusWithCodebook(t testing.TB, set vectorSet, space vector.Space, codebook *ivf.Codebook, rowCount int) *corpus {
	const shardCount = 16
	c := &corpus{space: space, set: set, codebook: codebook, lists: postings.New(codebook), views: make([]replica.View, shardCount), spillFiles: make([][]byte, shardCount)}
	t.Cleanup(c.lists.Close)
	var loaders sync.WaitGroup
	for shardIndex := range shardCount {
		slot, err := c.lists.AllocateSlot()
		require.NoError(t, err)
		loaders.Go(func() { c.views[shardIndex] = c.loadShard(slot, shardIndex, rowCount) })
	}
	loaders.Wait()
	for shardIndex := range c.views {
		c.slots.SetView(postings.Slot(shardIndex), uint32(shardIndex), &c.views[shardIndex])
	}
	c.sources.Reset(c.views)
	encoder := c.lists.NewGroupEncoder()
	encoder.StartPass()
	encoder.RunStep(c.slots, math.MaxInt, math.MaxInt64)
	c.searcher = c.lists.NewSearcher(space.ComputeDistances)
	return c
}

func (c *corpus) loadShard(slot postings.Slot, firstRow, rowCount int) replica.View {
	target := replica.New(replica.Config{
		Space: c.space, Allocator: heapAllocator{}, HashKey: xxhash.Sum64, MinChunkSize: 1 << 20, MaxChunkSize: 8 << 20, ReportCorruption: func(error) {},
	})
	encoder, entry, values := c.codebook.NewEncoder(), make([]byte, c.codebook.EntrySize()), make([]float32, c.space.Dimension)
	for index := firstRow; index < rowCount; index += len(c.views) {
		c.set.FillRow(values, uint64(index))
		key := fmt.Appendf(nil, "key-%d", index)
		encoded := encodeAttributes(map[string]any{"random": float64(xxhash.Sum64(key)>>11) / (1 << 53), "component": values[0], "topic": index % topicCount})
		position := target.Applied() + 1
		c.lists.Add(slot, &postings.Row{Position: position, List: encoder.EncodeRow(values, entry), Entry: entry})
		rows := []record.Row{{Key: key, Vector: vector.AsBytes(values), Attributes: encoded}}
		if err := target.Apply(position, record.Format{Dimension: c.space.Dimension}.Build([]record.Write{{Rows: rows}})); err != nil {
			panic(err)
		}
	}
	target.FreezeActiveChunk()
	c.spillFiles[firstRow] = new(replicatest.Allocator).SpillChunks(target, target.RetainFrozenChunks(math.MaxInt))
	return target.AcquireView()
}

func encodeAttributes(values map[string]any) []byte {
	encoded, err := attributes.EncodeMap(values)
	if err != nil {
		panic(err)
	}
	return encoded
}

func compileFilter(t require.TestingT, expression string) *filter.Filter {
	compiled, err := filter.Compile(expression)
	require.NoError(t, err)
	return compiled
}

func attachFilter(t require.TestingT, query *postings.Query, expression string) {
	if query.MaxCandidateCount = 1 << 30; expression == "" {
		return
	}
	compiled := compileFilter(t, expression)
	query.Accept = func(row replica.StoredRow) bool {
		isMatch, err := compiled.Match(row.GetKey(), row.GetAttributes())
		return isMatch && err == nil
	}
}

// searchExactly returns the exact hits of each query.
func searchExactly(t require.TestingT, space vector.Space, sources *replica.SourceList, queries ...postings.Query) (hits [][]replica.Hit) {
	scans := make([]vector.Query, len(queries))
	for index, query := range queries {
		scans[index] = vector.Query{Vector: query.Vector, TopK: query.TopK, MaxDistance: query.MaxDistance}
		if query.Accept != nil {
			scans[index].Accept = func(source, row int) bool { return query.Accept(sources.Rows[source].GetStoredRow(row)) }
		}
	}
	results, err := vector.NewScanner(runtime.GOMAXPROCS(0)).Search(context.Background(), space, scans, sources.Sources)
	require.NoError(t, err)
	for _, result := range results {
		hits = append(hits, sources.LocateHits(result))
	}
	return hits
}

// getComponentFilter returns a filter that the given share of the rows passes.
func (c *corpus) getComponentFilter(share float64) string {
	components, values := make([]float32, 20_000), make([]float32, c.space.Dimension)
	for index := range components {
		c.set.FillRow(values, uint64(index))
		components[index] = values[0]
	}
	slices.Sort(components)
	return fmt.Sprintf("attributes.component < %f", components[int(share*float64(len(components)))])
}

// workload is held-out queries with their exact answers.
type workload struct {
	queries  []postings.Query
	expected [][]replica.Hit
}

func (c *corpus) newWorkload(t testing.TB, queryCount, topK int, expression string) workload {
	queries := make([]postings.Query, queryCount)
	for index := range queries {
		queries[index] = postings.Query{Vector: make([]float32, c.space.Dimension), TopK: topK}
		c.set.FillQuery(queries[index].Vector, uint64(index))
		attachFilter(t, &queries[index], expression)
	}
	return workload{queries, searchExactly(t, c.space, &c.sources, queries...)}
}

// searchTotals sums over searches.
type searchTotals struct {
	searchCount, foundCount, expectedCount, probeCount, scannedCount, refinedCount, rescoredCount int
}

func (s searchTotals) getRecall() float64 { return float64(s.foundCount) / float64(s.expectedCount) }

func (c *corpus) runSearch(t testing.TB, w workload, targetRecall float64, totals *searchTotals) {
	index := totals.searchCount % len(w.queries)
	query, expected := w.queries[index], w.expected[index]
	query.TargetRecall = targetRecall
	result, err := c.searcher.Search(context.Background(), c.slots, &query)
	if err != nil || len(result.Hits) != len(expected) {
		t.Fatalf("search returned %d hits and error %v, expected %d hits", len(result.Hits), err, len(expected))
	}
	for _, hit := range result.Hits {
		if hit.Distance <= expected[len(expected)-1].Distance {
			totals.foundCount++
		}
	}
	totals.searchCount, totals.expectedCount = totals.searchCount+1, totals.expectedCount+len(expected)
	totals.probeCount, totals.scannedCount = totals.probeCount+result.ProbeCount, totals.scannedCount+result.ScannedRowCount
	totals.refinedCount += result.RefinedRowCount
	totals.rescoredCount += result.RescoredRowCount
}

func (c *corpus) runBenchmarks(b *testing.B, targetRecalls ...float64) {
	type benchmarkCase struct {
		name       string
		topK       int
		expression string
	}
	cases := []benchmarkCase{{"top=10", 10, ""}, {"top=100", 100, ""}, {"top=1000", 1000, ""}}
	for _, share := range []float64{0.5, 0.1, 0.01, 0.0001} {
		cases = append(cases, benchmarkCase{fmt.Sprint("random=", share), 10, fmt.Sprintf("attributes.random < %f", share)},
			benchmarkCase{fmt.Sprint("correlated=", share), 10, c.getComponentFilter(share)})
	}
	for _, test := range cases {
		b.Run(test.name, func(b *testing.B) {
			w := c.newWorkload(b, 1000, test.topK, test.expression)
			for _, targetRecall := range targetRecalls {
				b.Run(fmt.Sprint("target=", targetRecall), func(b *testing.B) {
					var totals searchTotals
					for b.Loop() {
						c.runSearch(b, w, targetRecall, &totals)
					}
					b.ReportMetric(totals.getRecall(), "recall")
					b.ReportMetric(float64(totals.probeCount)/float64(b.N), "lists/op")
					b.ReportMetric(float64(totals.scannedCount)/float64(b.N), "scanned/op")
					b.ReportMetric(float64(totals.refinedCount)/float64(b.N), "refined/op")
					b.ReportMetric(float64(totals.rescoredCount)/float64(b.N), "rescored/op")
				})
			}
		})
	}
}

// BenchmarkSearch times one search at a time on one core.
func BenchmarkSearch(b *testing.B) {
	newBenchmarkCorpus(b).runBenchmarks(b, 0.8, 0.95, 0.99)
}

// BenchmarkDriftedSearch has queries and rows of a topic that the codebook lacks.
func BenchmarkDriftedSearch(b *testing.B) {
	for _, percentage := range []int{1, 10} {
		b.Run(fmt.Sprint("percent=", percentage), func(b *testing.B) {
			newDriftedCorpus(b, *benchmarkDimension, *benchmarkRowCount, *benchmarkRowCount*percentage/100).runBenchmarks(b, 0.8, 0.95, 0.99)
		})
	}
}
