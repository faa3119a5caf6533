package ivf

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

const (
	iterationCount = 10
	// settlingIterationCount is the number of final iterations in which no cluster is split.
	settlingIterationCount = 3
	// A cluster is removed in order to split one that has more than maxSizeRatio times its rows.
	maxSizeRatio = 3
	// A row's weight in its centroid falls once its squared distance exceeds outlierRatio times the cluster's median.
	outlierRatio = 9
	// minClusterSize distinct rows contribute to every stored centroid, so a codebook retains no single row's vector.
	minClusterSize     = 4
	prefetchedRowCount = 16
)

// member is a sample row with its squared distance from the centroid of its cluster.
type member struct {
	*sampleRow
	squaredDistance float64
}

// cluster is a future node.
type cluster struct {
	node
	offset []int8
	// plainRadius is the radius with outliers at their full weight.
	plainRadius float32
	members     []member
}

// clustering runs k-means below one parent.
type clustering struct {
	parent   []float32
	clusters []cluster
	workers  parallel.Workers
}

// trainClusters returns up to count clusters of rows, which are in random order. Each has minClusterSize rows, or all.
func trainClusters(ctx context.Context, workers parallel.Workers, parent []float32, rows []member, count int) (*clustering, error) {
	c := &clustering{parent, make([]cluster, max(1, min(count, len(rows)/minClusterSize))), workers}
	centroid := make([]float32, len(parent))
	for index := range c.clusters {
		clear(centroid)
		rows[index].addTo(centroid, 1)
		c.clusters[index].offset = make([]int8, len(parent))
		c.clusters[index].setCentroid(centroid, parent)
	}
	for iteration := range iterationCount {
		if err := c.assignRows(ctx, rows); err != nil {
			return nil, err
		}
		if err := c.updateCentroids(ctx); err != nil {
			return nil, err
		}
		if iteration < iterationCount-settlingIterationCount {
			c.balanceClusters(iteration)
		}
	}
	c.dropSmallClusters(len(rows))
	return c, nil
}

// dropSmallClusters takes the number of rows of all clusters.
func (c *clustering) dropSmallClusters(rowCount int) {
	c.clusters = slices.DeleteFunc(c.clusters, func(cluster cluster) bool { return len(cluster.members) < min(minClusterSize, rowCount) })
}

// nearestFinder returns the index of a row's cluster.
type nearestFinder func(row member) (nearest int, squaredDistance float64)

// prefetchRows overlaps the cache misses of up to prefetchedRowCount rows.
func prefetchRows(rows []member) {
	var values [prefetchedRowCount][]byte
	for index, row := range rows {
		values[index] = cast.Slice[byte](row.values)
	}
	vector.PrefetchSlices(values[:len(rows)])
}

// assignMembers replaces the members of clusters, and keeps the order of the rows.
func assignMembers(ctx context.Context, workers parallel.Workers, clusters []*cluster, rows []member, newFinder func() nearestFinder) error {
	nearest, distances := make([]int, len(rows)), make([]float64, len(rows))
	err := workers.RunBatches(ctx, len(rows), 2048, func(start, end int) error {
		findNearest := newFinder()
		for index := start; index < end; index++ {
			if index%prefetchedRowCount == 0 {
				prefetchRows(rows[index:min(index+prefetchedRowCount, end)])
			}
			nearest[index], distances[index] = findNearest(rows[index])
		}
		return nil
	})
	for _, cluster := range clusters {
		cluster.members = cluster.members[:0]
	}
	for index, row := range rows {
		cluster := clusters[nearest[index]]
		cluster.members = append(cluster.members, member{row.sampleRow, distances[index]})
	}
	return err
}

func (c *clustering) appendClusters(clusters []*cluster) []*cluster {
	for index := range c.clusters {
		clusters = append(clusters, &c.clusters[index])
	}
	return clusters
}

func (c *clustering) assignRows(ctx context.Context, rows []member) error {
	return assignMembers(ctx, c.workers, c.appendClusters(nil), rows, c.prepareSearch())
}

func (c *clustering) updateCentroids(ctx context.Context) error {
	return c.workers.RunBatches(ctx, len(c.clusters), 16, func(start, end int) error {
		for index := start; index < end; index++ {
			c.clusters[index].updateCentroid(c.parent)
		}
		return nil
	})
}

// prepareSearch returns a constructor of finders, which take a row with its squared distance from the parent. They
// estimate all scores with one product of bytes, and compute those that its rounding errors leave in doubt.
func (c *clustering) prepareSearch() func() nearestFinder {
	const errorMargin = 3
	count := (len(c.clusters) + laneCount - 1) / laneCount * laneCount
	squaredNorms := slices.Repeat([]float32{math.MaxFloat32}, count)
	var maxScale, maxSquaredNorm float32 = minWorkingNorm, 0
	for index, cluster := range c.clusters {
		offset := cluster.getCentroid(make([]float32, len(c.parent)))
		squaredNorms[index] = activeKernel.computeDot(offset, offset)
		maxScale, maxSquaredNorm = max(maxScale, cluster.scale), max(maxSquaredNorm, squaredNorms[index])
	}
	offsets := newByteMatrix(count, len(c.parent), func(row, column int) int8 {
		if row >= len(c.clusters) {
			return 0
		}
		return int8(math.Float32bits(float32(c.clusters[row].offset[column])*(c.clusters[row].scale/maxScale) + roundingBias))
	})
	// This is the standard error of an estimate for a row at a distance of 1 from the parent.
	unitError := 2 * math.Sqrt(float64(maxSquaredNorm)*byteVectorError/float64(len(c.parent))+float64(maxScale)*float64(maxScale)/12)
	return func() nearestFinder {
		residual, buffer, estimates := make([]float32, len(c.parent)), make([][4]int8, len(c.parent)/4), make([]float32, count)
		var candidates []uint32
		return func(row member) (nearest int, squaredDistance float64) {
			activeKernel.combine(residual, c.parent, c.parent, -1, 0)
			row.addTo(residual, 1)
			copy(estimates, squaredNorms)
			offsets.addProduct(activeKernel, estimates, residual, -2*float64(maxScale), buffer)
			margin := errorMargin * unitError * math.Sqrt(float64(activeKernel.computeDot(residual, residual)))
			candidates = activeKernel.appendIndexesAtMost(candidates[:0], estimates, activeKernel.findMinimum(estimates)+float32(margin))
			bestScore := math.Inf(1)
			for _, index := range candidates {
				if score := c.clusters[index].computeScore(row); score < bestScore {
					nearest, bestScore = int(index), score
				}
			}
			return nearest, max(0, row.squaredDistance+bestScore)
		}
	}
}

// computeScore returns the squared distance of row from the centroid, less that from the parent.
func (c *cluster) computeScore(row member) float64 {
	return c.biases[distanceObjective] - 2*row.unit*float64(c.scale)*float64(activeKernel.computeOffsetDot(row.values, c.offset))
}

// quantizeVector writes the integers that approximate values when they are multiplied by scale.
func quantizeVector(output []int8, values []float32) (scale float32) {
	scale = max(getMaxMagnitude(values), minWorkingNorm) / math.MaxInt8
	inverseScale := 1 / scale
	for index, value := range values {
		output[index] = int8(math.Float32bits(value*inverseScale + roundingBias))
	}
	return scale
}

// setCentroid quantizes centroid, which it overwrites.
func (c *cluster) setCentroid(centroid, parent []float32) {
	activeKernel.combine(centroid, centroid, parent, 1, -1)
	c.scale = quantizeVector(c.offset, centroid)
	clear(centroid)
	activeKernel.addOffset(centroid, c.offset, c.scale)
	c.biases[distanceObjective] = activeKernel.computeDistanceBias(centroid, parent)
}

func (c *cluster) getCentroid(parent []float32) []float32 {
	centroid := slices.Clone(parent)
	activeKernel.addOffset(centroid, c.offset, c.scale)
	return centroid
}

// updateCentroid moves the centroid to the weighted mean of the members, and sets the radius.
func (c *cluster) updateCentroid(parent []float32) {
	if len(c.members) == 0 {
		return
	}
	distances := make([]float64, len(c.members))
	for index, row := range c.members {
		distances[index] = row.squaredDistance
	}
	// The upper median keeps a cluster of two rows from staying at the one that seeded it.
	limit := outlierRatio * selectQuantile(distances, 0.5+0.5/float64(len(distances)))
	sum, weightSum, distanceSum, plainSum := make([]float32, len(parent)), 0.0, 0.0, 0.0
	for index, row := range c.members {
		if index%prefetchedRowCount == 0 {
			prefetchRows(c.members[index:min(index+prefetchedRowCount, len(c.members))])
		}
		weight := 1.0
		if row.squaredDistance > limit {
			weight = limit / row.squaredDistance
		}
		row.addTo(sum, weight)
		weightSum, distanceSum = weightSum+weight, distanceSum+weight*row.squaredDistance
		plainSum += row.squaredDistance
	}
	activeKernel.combine(sum, sum, sum, float32(1/weightSum), 0)
	c.setCentroid(sum, parent)
	c.radius = float32(math.Sqrt(distanceSum / weightSum))
	c.plainRadius = float32(math.Sqrt(plainSum / float64(len(c.members))))
}

// balanceClusters removes small clusters, and splits large ones by a plane through their centroids.
func (c *clustering) balanceClusters(iteration int) {
	slices.SortStableFunc(c.clusters, func(left, right cluster) int { return cmp.Compare(len(left.members), len(right.members)) })
	for index := range len(c.clusters) / 2 {
		small, large := &c.clusters[index], &c.clusters[len(c.clusters)-1-index]
		if len(large.members) <= max(1, maxSizeRatio*len(small.members)) {
			return
		}
		row, centroid := large.members[len(large.members)-1-iteration%len(large.members)], large.getCentroid(c.parent)
		shift, moved := make([]float32, len(centroid)), make([]float32, len(centroid))
		row.addTo(shift, 1)
		activeKernel.combine(shift, shift, centroid, 1, -1)
		length := float32(math.Sqrt(float64(activeKernel.computeDot(shift, shift))))
		weight := large.radius / 4 / max(length, large.radius, minWorkingNorm)
		activeKernel.combine(moved, centroid, shift, 1, weight)
		small.setCentroid(moved, c.parent)
		activeKernel.combine(moved, centroid, shift, 1, -weight)
		large.setCentroid(moved, c.parent)
	}
}
