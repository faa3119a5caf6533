package vector

import (
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
)

type visibleRows struct{ keys []byte }

func (visibleRows) IsVisible(int) bool      { return true }
func (r visibleRows) GetKey(row int) []byte { return r.keys[8*row:][:8] }

func newVisibleRows(random *rand.Rand, count int) (rows visibleRows) {
	for range count {
		rows.keys = binary.BigEndian.AppendUint64(rows.keys, random.Uint64())
	}
	return rows
}

func buildFullBlock(space Space, vectors []float32) *Block {
	rowCount := len(vectors) / space.Dimension
	block := NewBlock(space, encodeVectors(space, vectors), make([]byte, space.GetCodeSize(rowCount)))
	block.Extend(rowCount)
	return block
}

func generateDataSet(space Space, distributionName string, rowCount, sourceCount int) ([]Source, []float32) {
	center := make([]float32, space.Dimension)
	fillGaussian(rand.New(rand.NewPCG(0, 0)), center, 1)
	sources, vectors := make([]Source, sourceCount), make([][]float32, sourceCount)
	var group sync.WaitGroup
	for index := range sources {
		group.Go(func() {
			random, count := rand.New(rand.NewPCG(1, uint64(index))), rowCount/sourceCount
			sources[index] = Source{End: count, Rows: newVisibleRows(random, count)}
			vectors[index] = generateVectors(random, space, distributions[distributionName], center, count)
		})
	}
	group.Wait()
	// The order of the blocks determines the centers.
	for index := range sources {
		sources[index].Block = buildFullBlock(space, vectors[index])
	}
	return sources, generateVectors(rand.New(rand.NewPCG(2, 0)), space, distributions[distributionName], center, 1024)
}

func runSearches(b *testing.B, space Space, sources []Source, queryVectors []float32, batchSize, topK int, skippedStages stageSet) {
	scanner, queries, next := NewScanner(runtime.GOMAXPROCS(0)), make([]Query, batchSize), 0
	scanner.skippedStages = skippedStages
	for b.Loop() {
		for index := range queries {
			queries[index] = Query{Vector: queryVectors[next:][:space.Dimension], TopK: topK}
			next = (next + space.Dimension) % len(queryVectors)
		}
		_, err := scanner.Search(b.Context(), space, queries, sources)
		require.NoError(b, err)
	}
	b.ReportMetric(float64(b.N*batchSize*len(sources)*sources[0].End)/b.Elapsed().Seconds()/1e6, "Mpairs/s")
}

var scanVariants = map[string]stageSet{
	"default": 0, "no_sketches": sketchStage, "no_prefixes": prefixStage, "no_estimates": estimateStage, "no_extrapolation": extrapolationStage, "float32": ^stageSet(0),
}

// BenchmarkSearch is a large matrix; select cases with -bench. GODEBUG=cpu.avx512f=off selects the avx2 kernel.
func BenchmarkSearch(b *testing.B) {
	for _, size := range []struct{ dimension, rowCount, sourceCount int }{{64, 1_000_000, 256}, {64, 1_000_000, 1}, {768, 200_000, 256}} {
		for _, distributionName := range []string{"gaussian", "clustered", "unit_clusters", "offset_clusters", "skewed_clusters", "near_duplicates"} {
			b.Run(fmt.Sprintf("dimension=%d/sources=%d/%s", size.dimension, size.sourceCount, distributionName), func(b *testing.B) {
				space := Space{Dimension: size.dimension, Metric: L2, Centers: new(CenterTracker)}
				sources, queryVectors := generateDataSet(space, distributionName, size.rowCount, size.sourceCount)
				for _, batchSize := range []int{1, 4, 32, 256} {
					for _, topK := range []int{10, 100, 1000} {
						name := fmt.Sprintf("batch=%d/top=%d/", batchSize, topK)
						for _, variant := range slices.Sorted(maps.Keys(scanVariants)) {
							b.Run(name+variant, func(b *testing.B) {
								runSearches(b, space, sources, queryVectors, batchSize, topK, scanVariants[variant])
							})
						}
					}
				}
			})
		}
	}
}

func BenchmarkSearchWithoutCodes(b *testing.B) {
	for _, dimension := range []int{64, 768} {
		for _, space := range []Space{
			{}, {OmitsCodes: true}, {Type: vectortype.Float16}, {Type: vectortype.Float16, OmitsCodes: true}, {Type: vectortype.BFloat16, OmitsCodes: true},
			{Type: vectortype.Int8}, {Type: vectortype.Int8, OmitsCodes: true},
		} {
			space.Dimension, space.Metric = dimension, Cosine
			sources, queryVectors := generateDataSet(space, "gaussian", 100_000_000/dimension, 64)
			for _, batchSize := range []int{1, 3, 4, 16, 256} {
				b.Run(fmt.Sprintf("dimension=%d/omits_codes=%t/batch=%d/%v", dimension, space.OmitsCodes, batchSize, space.Type), func(b *testing.B) {
					runSearches(b, space, sources, queryVectors, batchSize, 10, 0)
				})
			}
		}
	}
}

func BenchmarkWriteCodes(b *testing.B) {
	const rowCount = 4096
	for _, dimension := range []int{64, 768} {
		space := Space{Dimension: dimension, Metric: Cosine}
		vectors := generateVectors(rand.New(rand.NewPCG(1, 0)), space, distributions["gaussian"], nil, rowCount)
		for name, kernel := range map[string]*sketchKernel{"default": activeSketchKernel, "no_sketches": nil} {
			b.Run(fmt.Sprintf("dimension=%d/%s", dimension, name), func(b *testing.B) {
				activateSketchKernel(b, kernel)
				for b.Loop() {
					require.NoError(b, space.WriteCodes(io.Discard, AsBytes(vectors)))
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*rowCount), "ns/row")
			})
		}
	}
}
