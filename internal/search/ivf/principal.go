package ivf

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
)

const (
	// covarianceChunkRowCount rows are transposed at a time.
	covarianceChunkRowCount = 256
	covarianceBatchRowCount = 128
	subspaceIterationCount  = 8
	// ridgeShare of the mean variance is added in every direction, so that a singular covariance has a complete basis.
	ridgeShare = 1e-3
)

func newMatrix(rowCount, columnCount int) [][]float32 {
	return slices.Collect(slices.Chunk(make([]float32, rowCount*columnCount), columnCount))
}

// computeCovariance returns a multiple of the covariance of rows. A row counts with a norm of at most 1, so that outliers have no effect.
func computeCovariance(ctx context.Context, workers parallel.Workers, rows []member) ([][]float32, error) {
	count := len(rows[0].values)
	covariance, columns := newMatrix(count, count), newMatrix(count, covarianceChunkRowCount)
	for chunk := range slices.Chunk(rows, covarianceChunkRowCount) {
		for _, column := range columns {
			clear(column[len(chunk):])
		}
		for index, row := range chunk {
			weight := float32(row.unit / math.Sqrt(max(1, row.squaredNorm)))
			for component, value := range row.values {
				columns[component][index] = weight * float32(value)
			}
		}
		err := workers.RunBatches(ctx, count, covarianceBatchRowCount, func(start, end int) error {
			for row := start; row < end; row++ {
				for column := range row + 1 {
					covariance[row][column] += activeKernel.computeDot(columns[row], columns[column])
				}
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	var trace float32
	for row := range covariance {
		trace += covariance[row][row]
	}
	for row := range covariance {
		covariance[row][row] += ridgeShare * trace / float32(count)
		for column := range row {
			covariance[column][row] = covariance[row][column]
		}
	}
	return covariance, nil
}

// findPrincipalDirections returns count orthonormal vectors, each prefix of which spans about the most variance that
// so many can. Orthogonal iteration costs a fraction of a full eigendecomposition in thousands of dimensions.
// Under Dot, the first vector is the transform's axis.
func findPrincipalDirections(ctx context.Context, workers parallel.Workers, transform *transform, rows []member, count int) ([][]float32, error) {
	covariance, err := computeCovariance(ctx, workers, rows)
	if err != nil {
		return nil, err
	}
	directions, products := newMatrix(count, len(covariance)), newMatrix(count, len(covariance))
	random := rand.New(rand.NewPCG(transform.seed, 2))
	for _, direction := range directions {
		for component := range direction {
			direction[component] = float32(random.NormFloat64())
		}
	}
	for iteration := range subspaceIterationCount {
		err := workers.RunBatches(ctx, count, 16, func(start, end int) error {
			for component, row := range covariance {
				for index := start; index < end; index++ {
					products[index][component] = activeKernel.computeDot(row, directions[index])
				}
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
		if transform.axis.centerNorm > 0 {
			copy(products[0], transform.axis.direction)
		}
		// A second pass removes the rounding errors of the first, which only the last iteration would keep.
		if orthonormalize(products); iteration == subspaceIterationCount-1 {
			orthonormalize(products)
		}
		directions, products = products, directions
	}
	return directions, nil
}

// orthonormalize is the modified Gram-Schmidt process.
func orthonormalize(vectors [][]float32) {
	for index, vector := range vectors {
		for _, previous := range vectors[:index] {
			activeKernel.combine(vector, vector, previous, 1, -activeKernel.computeDot(vector, previous))
		}
		activeKernel.combine(vector, vector, vector, float32(1/max(computeWideNorm(vector), minWorkingNorm)), 0)
	}
}
