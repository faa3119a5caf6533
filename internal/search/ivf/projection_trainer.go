package ivf

import (
	"context"
	"fmt"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
)

const (
	// The principal directions come from up to principalRowCount rows. Other rows evaluate them: probeRowCount rows,
	// each with its nearest probeNeighborCount among up to neighborRowCount.
	principalRowCount  = 16384
	probeRowCount      = 256
	probeNeighborCount = 16
	neighborRowCount   = 32768
	// MinProjectedRowCount distinct rows are needed to fit a projection.
	MinProjectedRowCount = 8 * probeRowCount
)

// headCodeSizes holds the sizes in bytes of the head codes that a trainer tries.
var headCodeSizes = []int{16, 24, 32, 48, 64}

// projectedRow is a sample row with its coordinates along the principal directions.
type projectedRow struct {
	values, coordinates []float32
}

// neighborhood is a probe and its neighbors.
type neighborhood struct {
	probe     projectedRow
	neighbors []projectedRow
}

// fitProjection returns the layout with which a search is cheapest. That is the full layout, without
// a basis, unless most of the variance among neighbors lies in a subspace. rows are in random order.
// An extension has the layout of its base.
func (t *Trainer) fitProjection(ctx context.Context, workers parallel.Workers, transform *transform, rows []member) (layout, projection, error) {
	full := newLayout(transform.space.Dimension)
	var candidates []layout
	for _, codeSize := range headCodeSizes {
		for _, bitCount := range []int{2, 1} {
			if candidate, isValid := full.newHeadLayout(8*codeSize/bitCount, bitCount); isValid {
				candidates = append(candidates, candidate)
			}
		}
	}
	if t.earlier != nil {
		candidates = slices.DeleteFunc(candidates, func(candidate layout) bool { return candidate != t.earlier.layout })
	}
	if len(candidates) > 0 && len(rows) < MinProjectedRowCount && t.earlier != nil {
		return full, projection{}, fmt.Errorf("the projection of an extension needs %d distinct rows, and the sample has %d", MinProjectedRowCount, len(rows))
	}
	if len(candidates) == 0 || len(rows) < MinProjectedRowCount {
		return full, projection{}, nil
	}
	fittedCount := min(len(rows)/2, principalRowCount)
	directions, err := findPrincipalDirections(ctx, workers, transform, rows[:fittedCount], candidates[len(candidates)-1].componentCount)
	if err != nil {
		return full, projection{}, err
	}
	neighborhoods, err := findNeighborhoods(ctx, workers, rows[fittedCount:], directions)
	if err != nil {
		return full, projection{}, err
	}
	best, bestCost := full, estimateSearchCost(neighborhoods, full)
	for _, candidate := range candidates {
		if cost := estimateSearchCost(neighborhoods, candidate); cost < bestCost || t.earlier != nil {
			best, bestCost = candidate, cost
		}
	}
	if best == full {
		return full, projection{}, nil
	}
	basis := buildBasis(directions[:best.componentCount], transform.seed)
	return best, newProjection(basis, full.componentCount, computeTailStatistics(neighborhoods, best.componentCount)), nil
}

// findNeighborhoods takes its probes from the first rows, and their neighbors from the others.
func findNeighborhoods(ctx context.Context, workers parallel.Workers, rows []member, directions [][]float32) ([]neighborhood, error) {
	probes, others := rows[:probeRowCount], rows[probeRowCount:]
	others = others[:min(len(others)/BlockRowCount*BlockRowCount, neighborRowCount)]
	neighborhoods, origin := make([]neighborhood, len(probes)), make([]float32, len(directions[0]))
	return neighborhoods, workers.RunBatches(ctx, len(probes), 16, func(start, end int) error {
		centers, scores := make([]cluster, end-start), newMatrix(end-start, len(others))
		for index := range centers {
			neighborhoods[start+index].probe = projectRow(probes[start+index], directions)
			centers[index].offset = make([]int8, len(origin))
			centers[index].setCentroid(slices.Clone(neighborhoods[start+index].probe.values), origin)
		}
		for column, row := range others {
			for index := range centers {
				scores[index][column] = float32(row.squaredNorm + centers[index].computeScore(row))
			}
		}
		for index := range centers {
			target := &neighborhoods[start+index]
			for _, column := range activeKernel.appendSmallest(nil, scores[index], probeNeighborCount) {
				target.neighbors = append(target.neighbors, projectRow(others[column], directions))
			}
		}
		return nil
	})
}

func projectRow(row member, directions [][]float32) projectedRow {
	projected := projectedRow{make([]float32, len(row.values)), make([]float32, len(directions))}
	row.addTo(projected.values, 1)
	for index, direction := range directions {
		projected.coordinates[index] = activeKernel.computeDot(projected.values, direction)
	}
	return projected
}

// buildBasis rotates directions within their span, so that every component of a head has about the same variance.
func buildBasis(directions [][]float32, seed uint64) []int8 {
	count, rotation := len(directions[0]), newRotation(len(directions), seed)
	column, scratch := make([]float32, len(directions)), make([]float32, len(directions))
	for component := range count {
		for index, direction := range directions {
			column[index] = direction[component]
		}
		rotation.rotateVector(activeKernel, column, scratch)
		for index, direction := range directions {
			direction[component] = column[index]
		}
	}
	basis := make([]int8, len(directions)*count)
	for index, direction := range directions {
		quantizeVector(basis[index*count:][:count], direction)
	}
	return basis
}

// projectSample replaces each of rows with its head.
func projectSample(ctx context.Context, workers parallel.Workers, q *quantizer, rows []member) error {
	if len(q.basis) == 0 {
		return nil
	}
	return workers.RunBatches(ctx, len(rows), chunkRowCount, func(start, end int) error {
		v := q.newSplitVector()
		for index := start; index < end; index++ {
			row := &rows[index]
			clear(v.working)
			row.addTo(v.working, 1)
			q.computeHead(activeKernel, v)
			row.values = row.values[:len(v.head)]
			row.unit, row.squaredNorm = activeKernel.roundToFixedPoint(row.values, v.head)
			row.squaredDistance, row.tailSquaredNorm = row.squaredNorm, max(0, row.squaredDistance-row.squaredNorm)
		}
		return nil
	})
}
