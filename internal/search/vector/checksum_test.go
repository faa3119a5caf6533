package vector

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
)

// Zero-filled and repeated data are the inputs on which equal changes to two lanes would cancel.
func TestChecksumDetectsChanges(t *testing.T) {
	for _, kernel := range supportedChecksumKernels {
		random := rand.NewChaCha8([32]byte{})
		for _, size := range []int{2, 4, 62, 64, 66, 200, 256, 258, 448, 700} {
			for _, isRandom := range []bool{false, true} {
				buffer := make([]byte, size+2)
				if isRandom {
					_, _ = random.Read(buffer)
				}
				data := buffer[1 : size+1]
				expected := kernel.compute(0, data)
				buffer[0], buffer[size+1] = ^buffer[0], ^buffer[size+1]
				require.Equal(t, expected, kernel.compute(0, data), "kernel %s reads outside %d bytes", kernel.name, size)
				for bit := range 32 {
					require.NotEqual(t, expected, kernel.compute(1<<bit, data), "kernel %s, size %d, seed bit %d", kernel.name, size, bit)
				}
				for first := range data {
					mask := byte(1) << (first % 8)
					data[first] ^= mask
					require.NotEqual(t, expected, kernel.compute(0, data), "kernel %s, size %d, offset %d", kernel.name, size, first)
					for second := range first {
						data[second] ^= mask
						if kernel.compute(0, data) == expected {
							t.Fatalf("kernel %s, size %d: the changes at offsets %d and %d cancel", kernel.name, size, second, first)
						}
						data[second] ^= mask
					}
					data[first] ^= mask
				}
			}
		}
	}
}

func TestLoneKernelsMatchTheQuadKernelAndTheChecksum(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, dimension := range []int{1, 8, 63, 64, 65, 200, 768} {
		space := Space{Dimension: dimension, Metric: L2}
		vectors := generateVectors(random, space, distributions["gaussian"], nil, PanelRowCount+1)
		panel, stepCount := make([]panelLine, space.getPanelLineCount()), getStepCount(dimension)
		space.encodePanels(panel, AsBytes(vectors[dimension:]))
		spans := space.newQueryQuad([]collector{{Query: Query{Vector: vectors[:dimension]}}}).spans
		expected := worker{kernelOperands: new(kernelOperands)}
		expected.computeDots(0, panel, spans, quadSize)
		if compute := activeKernel.computeLoneDots; compute != nil {
			dots := [PanelRowCount]int32{1}
			compute(panel[:stepCount], spans, &dots)
			require.Equal(t, expected.dots[0], dots, "dimension %d", dimension)
		}
		if compute := activeChecksumKernel.computeWithLoneDots; compute != nil {
			dots := [PanelRowCount]int32{1}
			require.Equal(t, ComputeChecksum(0, cast.Slice[byte](panel)), compute(panel, spans, &dots), "dimension %d", dimension)
			require.Equal(t, expected.dots[0], dots, "dimension %d", dimension)
		}
	}
}

// corruptRowRecorder is the Verifier of a scan with one worker.
type corruptRowRecorder struct{ rows []int }

func (*corruptRowRecorder) VerifyVectors([]int)          {}
func (r *corruptRowRecorder) ReportCorruptCodes(row int) { r.rows = append(r.rows, row) }

func TestScanReportsCorruptCodesAndTerms(t *testing.T) {
	const rowCount, corruptPanel = 4 * PanelRowCount, 2
	space := Space{Dimension: 100, Metric: L2}
	vectors := generateVectors(rand.New(rand.NewPCG(1, 0)), space, distributions["gaussian"], nil, rowCount+1)
	block := NewBlock(space, AsBytes(vectors[space.Dimension:]), make([]byte, space.GetCodeSize(rowCount)))
	block.Freeze(rowCount)
	block.RecordCodeChecksums(block)
	findCorruptRows := func(queryCount int) []int {
		var recorder corruptRowRecorder
		scanner := NewScanner(1)
		scanner.skippedStages = sketchStage | extrapolationStage
		queries := slices.Repeat([]Query{{Vector: vectors[:space.Dimension], TopK: 1, MaxDistance: new(float32(1e-6))}}, queryCount)
		_, err := scanner.Search(t.Context(), space, queries, []Source{{Block: block, End: rowCount, Verifier: &recorder}})
		require.NoError(t, err)
		return recorder.rows
	}
	for _, queryCount := range []int{1, 2} {
		require.Empty(t, findCorruptRows(queryCount))
		for _, line := range []int{0, space.getPanelLineCount() - 1} {
			word := &block.getPanels(corruptPanel * PanelRowCount)[line][5]
			*word ^= 1
			require.Equal(t, []int{corruptPanel * PanelRowCount}, findCorruptRows(queryCount), "%d queries, line %d", queryCount, line)
			*word ^= 1
		}
	}
}

// blockVerifier has a checksum for each vector, as a query node has.
type blockVerifier struct {
	b         *testing.B
	block     *Block
	checksums []uint32
}

func (v *blockVerifier) VerifyVectors(rows []int) {
	var expected [maxCandidateCount]uint32
	for index, row := range rows {
		expected[index] = v.checksums[row]
	}
	for index, row := range rows {
		if ComputeChecksum(uint32(row), v.block.GetStoredVector(row)) != expected[index] {
			v.b.Errorf("the vector of row %d fails its checksum", row)
		}
	}
}

func (v *blockVerifier) ReportCorruptCodes(row int) {
	v.b.Errorf("the codes of row %d fail their checksum", row)
}

func attachVerifiers(b *testing.B, sources []Source) []Source {
	sources = slices.Clone(sources)
	for index, source := range sources {
		block := OpenBlock(source.Block.space, source.Block.storage, make([]byte, source.Block.space.GetCodeSize(source.End)))
		block.panels, block.sketches = source.Block.panels, source.Block.sketches
		block.RecordCodeChecksums(block)
		verifier := &blockVerifier{b: b, block: block}
		for row := range source.End {
			verifier.checksums = append(verifier.checksums, ComputeChecksum(uint32(row), block.GetStoredVector(row)))
		}
		sources[index].Block, sources[index].Verifier = block, verifier
	}
	return sources
}

func measureCPUTime(b *testing.B, run func()) time.Duration {
	var before, after syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	run()
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	return time.Duration(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano())
}

// BenchmarkVerification alternates the same searches without verification and with each checksum kernel, and reports their CPU times.
func BenchmarkVerification(b *testing.B) {
	defer func() { activeChecksumKernel = supportedChecksumKernels[0] }()
	for _, size := range []struct{ dimension, rowCount int }{{64, 1_000_000}, {768, 200_000}} {
		for _, distributionName := range []string{"gaussian", "clustered"} {
			b.Run(fmt.Sprintf("dimension=%d/%s", size.dimension, distributionName), func(b *testing.B) {
				space := Space{Dimension: size.dimension, Metric: L2, Centers: new(CenterTracker)}
				sources, queryVectors := generateDataSet(space, distributionName, size.rowCount, 64)
				variants := [][]Source{sources}
				for _, activeChecksumKernel = range supportedChecksumKernels {
					variants = append(variants, attachVerifiers(b, sources))
				}
				for _, batchSize := range []int{1, 32} {
					b.Run(fmt.Sprint("batch=", batchSize), func(b *testing.B) { compareVariants(b, space, variants, queryVectors, batchSize) })
				}
			})
		}
	}
}

func compareVariants(b *testing.B, space Space, variants [][]Source, queryVectors []float32, batchSize int) {
	scanner, queries, times := NewScanner(1), make([]Query, batchSize), make([]time.Duration, len(variants))
	for iteration := 0; b.Loop(); iteration++ {
		for index := range queries {
			queries[index] = Query{Vector: queryVectors[(iteration*batchSize+index)*space.Dimension%len(queryVectors):][:space.Dimension], TopK: 10}
		}
		// The order rotates, because a search leaves its candidates in the CPU cache.
		for offset := range variants {
			variant := (iteration + offset) % len(variants)
			activeChecksumKernel = supportedChecksumKernels[max(variant-1, 0)]
			times[variant] += measureCPUTime(b, func() {
				_, err := scanner.Search(b.Context(), space, queries, variants[variant])
				require.NoError(b, err)
			})
		}
	}
	b.ReportMetric(float64(times[0].Microseconds())/float64(b.N), "unverified-cpu-µs")
	for index, kernel := range supportedChecksumKernels {
		b.ReportMetric(float64(times[index+1])/float64(times[0]), kernel.name+"-ratio")
	}
}
