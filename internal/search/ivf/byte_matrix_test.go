package ivf

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
)

func newRandomByteMatrix(rowCount, columnCount int) byteMatrix {
	random := rand.New(rand.NewPCG(1, 2))
	return newByteMatrix(rowCount, columnCount, func(int, int) int8 { return int8(max(-math.MaxInt8, min(38*random.NormFloat64(), math.MaxInt8))) })
}

// The first rows are parallel and opposite to the vector, so their spans reach the bound that selects the 16-bit sums.
func TestKernelsMultiplyMatricesExactly(t *testing.T) {
	const rowCount = 2 * laneCount
	random := rand.New(rand.NewPCG(5, 6))
	for _, columnCount := range []int{laneCount, 3 * laneCount, limits.MaxDimension} {
		for _, magnitudes := range [][2]int{{0, 0}, {1, 127}, {16, 127}, {17, 120}, {17, 121}, {32, 63}, {32, 64}, {63, 32}, {63, 33}, {64, 127}} {
			for _, positiveShare := range []float64{0, 0.5, 1} {
				signs, values, sums := make([]int, columnCount), make([]float32, columnCount), make([]int, rowCount)
				for column := range values {
					if signs[column] = -1; random.Float64() < positiveShare {
						signs[column] = 1
					}
					values[column] = float32(min(signs[column]*magnitudes[0], byteVectorLimit-1))
				}
				matrix := newByteMatrix(rowCount, columnCount, func(row, column int) int8 {
					element := random.IntN(2*magnitudes[1]+1) - magnitudes[1]
					if row < 2 {
						element = (1 - 2*row) * signs[column] * magnitudes[1]
					}
					sums[row] += element * int(values[column])
					return int8(element)
				})
				for _, kernel := range supportedKernels {
					rounded, actual := make([][4]int8, columnCount/4), make([]float32, rowCount)
					kernel.roundToBytes(rounded, values, 1)
					kernel.addMatrixProduct(actual, &matrix, rounded, 1)
					for row, sum := range sums {
						require.Equal(t, float32(sum), actual[row], "kernel %s, row %d, %d columns, magnitudes %v", kernel.name, row, columnCount, magnitudes)
					}
				}
			}
		}
	}
}

// BenchmarkProjection multiplies by both matrices of a projection from 768 to 256 components.
func BenchmarkProjection(b *testing.B) {
	forward, backward := newRandomByteMatrix(256, 768), newRandomByteMatrix(768, 256)
	working, head, output := make([]float32, 768), make([]float32, 256), make([]float32, 768)
	random := rand.New(rand.NewPCG(3, 4))
	for index := range working {
		working[index] = float32(random.NormFloat64())
	}
	for _, kernel := range supportedKernels {
		b.Run(kernel.name, func(b *testing.B) {
			buffer := make([][4]int8, len(working)/4)
			for b.Loop() {
				clear(head)
				forward.addProduct(kernel, head, working, 1, buffer)
				backward.addProduct(kernel, output, head, -1, buffer)
			}
		})
	}
}
