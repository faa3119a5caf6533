package ivf

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"unsafe"

	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/cluster/node/processors"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

const (
	maxListCount   = 1 << 20
	minRowsPerList = 16
	// A sample has preferredSampleCount rows, unless that is outside these limits.
	minSampleRowsPerList = 32
	maxSampleRowsPerList = 64
	preferredSampleCount = 500_000
	// refinementCount is the number of final iterations in which a row may move to a list of another group.
	refinementCount = 2
	rowsPerGroup    = 128
	// residualQuantile of the training rows have at most a codebook's maxResidualRatio.
	residualQuantile = 0.99
	// At most centerRowCount rows determine the center and the unit. They are sorted serially, so a small sample uses fewer.
	centerRowCount = 1024
	// minUnit keeps the reciprocal of a unit, times any fixed-point value, finite.
	minUnit = 0x1p-100
	// minDotUnit limits the norm of the center in the working space, where only Dot needs it.
	minDotUnit = 0x1p-30
)

// ChooseListCount returns the number of lists for a collection of rowCount rows.
func ChooseListCount(rowCount int64) int {
	return int(max(1, min(int64(6*math.Sqrt(float64(max(rowCount, 0)))), rowCount/minRowsPerList, maxListCount)))
}

// ClampListCount limits listCount to between once and twice ChooseListCount. Further lists cost a search more than they save.
func ClampListCount(listCount int, rowCount int64) int {
	minCount := ChooseListCount(rowCount)
	return max(minCount, min(listCount, 2*minCount, int(rowCount/maxSampleRowsPerList), maxListCount))
}

// ChooseSampleCount returns the number of rows on which to train listCount lists. They should be a uniform sample.
func ChooseSampleCount(rowCount int64, listCount int) int {
	return int(min(rowCount, int64(max(listCount*minSampleRowsPerList, min(preferredSampleCount, listCount*maxSampleRowsPerList)))))
}

// GetTrainingByteCount returns about the peak memory of a trainer with sampleCount rows.
func GetTrainingByteCount(space vector.Space, listCount, sampleCount int) int64 {
	const hashSize, memberCopyCount = 32, 6
	componentCount := int64(newLayout(space.Dimension).componentCount)
	rowSize := 2*componentCount + int64(unsafe.Sizeof(sampleRow{})+memberCopyCount*unsafe.Sizeof(member{})) + hashSize
	return int64(sampleCount)*rowSize + int64(listCount)*3*componentCount + centerRowCount*8*componentCount + 8*componentCount*componentCount
}

func chooseGroupCount(listCount int) int {
	return int(math.Ceil(min(float64(listCount)/28, 4*math.Sqrt(float64(listCount)))))
}

// Trainer collects sample rows and trains one codebook. It is not safe for concurrent use.
type Trainer struct {
	space     vector.Space
	listCount int
	seed      uint64
	sample    sample
	// earlier is nil, or the codebook to extend.
	earlier *Codebook
}

// NewTrainer returns a trainer of about listCount lists. A sample with few distinct rows, or with near-duplicates, gives fewer.
func NewTrainer(space vector.Space, listCount int, seed uint64) *Trainer {
	return &Trainer{space: space, listCount: max(listCount, 1), seed: seed, sample: sample{layout: newLayout(space.Dimension), metric: space.Metric, hashes: map[uint64]struct{}{}}}
}

// AddRow adds a copy of v, which passes Space.Validate, to the sample. Rows may arrive in any order.
func (t *Trainer) AddRow(v []float32) { t.sample.addRow(v) }

// Train consumes the sample. The result does not depend on workerCount.
func (t *Trainer) Train(ctx context.Context, workerCount int) (*Codebook, error) {
	return t.TrainOnWorkers(ctx, processors.NewLowPriorityWorkers(workerCount))
}

// TrainOnWorkers is Train with the caller's priority and pacing.
func (t *Trainer) TrainOnWorkers(ctx context.Context, workers parallel.Workers) (*Codebook, error) {
	sample := t.sample
	t.sample.hashes, t.sample.rows, t.sample.origins, t.sample.pending = map[uint64]struct{}{}, nil, nil, nil
	if sample.storePendingRows(); len(sample.rows) == 0 {
		return nil, errors.New("cannot train a codebook on a sample of 0 rows")
	}
	if len(sample.rows) < minClusterSize {
		// Even their center would disclose so few rows, and any codebook serves them.
		sample.rows, sample.origins, sample.hashes = nil, nil, map[uint64]struct{}{}
		sample.addRow(slices.Repeat([]float32{1}, t.space.Dimension))
		sample.storePendingRows()
	}
	order := rand.New(rand.NewPCG(t.seed, 1)).Perm(len(sample.rows))
	transform := t.fitTransform(&sample, order[:min(len(order), max(len(order)/16, chunkRowCount), centerRowCount)])
	rows, err := mapSample(ctx, workers, &transform, &sample, order)
	if err != nil {
		return nil, err
	}
	// Near-duplicates would make the projection fit their noise, and then take lists of their own.
	if rows, err = t.removeNearDuplicates(ctx, workers, rows, len(sample.rows)); err != nil {
		return nil, err
	}
	quantizer := quantizer{transform: transform}
	if quantizer.layout, quantizer.projection, err = t.fitProjection(ctx, workers, &transform, rows); err != nil {
		return nil, err
	}
	if err := projectSample(ctx, workers, &quantizer, rows); err != nil {
		return nil, err
	}
	if len(quantizer.basis) > 0 {
		// Further rows differ mostly in their tails, which the lists ignore.
		if rows, err = t.removeNearDuplicates(ctx, workers, rows, len(sample.rows)); err != nil {
			return nil, err
		}
	}
	// The best number of lists grows with the square root of the distinct rows.
	totalListCount := int(math.Ceil(float64(t.listCount) * math.Sqrt(float64(len(rows))/float64(len(sample.rows)))))
	if len(rows) < len(sample.rows) {
		totalListCount = min(totalListCount, len(rows)/minRowsPerList)
	}
	groupCount := chooseGroupCount(totalListCount)
	groups, err := trainClusters(ctx, workers, quantizer.newVector(), rows[:min(len(rows), groupCount*rowsPerGroup)], groupCount)
	if err != nil {
		return nil, err
	}
	if err := groups.assignRows(ctx, rows); err != nil {
		return nil, err
	}
	groups.dropSmallClusters(len(rows))
	lists := make([]*clustering, len(groups.clusters))
	err = workers.RunEach(ctx, len(lists), func(index int) (err error) {
		group := &groups.clusters[index]
		listCount := max(1, (len(group.members)*totalListCount+len(rows)/2)/len(rows))
		lists[index], err = trainClusters(ctx, parallel.Workers{}, group.getCentroid(groups.parent), group.members, listCount)
		return err
	})
	if err != nil {
		return nil, err
	}
	levels := append([]*clustering{groups}, lists...)
	for range refinementCount {
		if err := refineLists(ctx, workers, assembleCodebook(quantizer, levels), lists); err != nil {
			return nil, err
		}
	}
	quantizer.maxResidualRatio = computeMaxResidualRatio(lists)
	for index, children := range slices.Backward(lists) {
		if children.dropSmallClusters(len(rows)); len(children.clusters) == 0 {
			groups.clusters, levels = slices.Delete(groups.clusters, index, index+1), slices.Delete(levels, 1+index, 2+index)
		}
	}
	book := assembleCodebook(quantizer, levels)
	if t.earlier != nil {
		book.extension, book.hasSecondEntries = newExtension(t.earlier), t.earlier.hasSecondEntries
	}
	return book, nil
}

func computeMaxResidualRatio(lists []*clustering) float32 {
	var ratios []float64
	for _, children := range lists {
		for _, list := range children.clusters {
			for _, row := range list.members {
				ratios = append(ratios, computeResidualRatio(row.squaredDistance+row.tailSquaredNorm, row.squaredNorm+row.tailSquaredNorm))
			}
		}
	}
	return float32(max(selectQuantile(ratios, residualQuantile), minWorkingNorm))
}

// refineLists runs one iteration of k-means across the borders of the groups. book is assembled from lists.
func refineLists(ctx context.Context, workers parallel.Workers, book *Codebook, lists []*clustering) error {
	var clusters []*cluster
	for _, children := range lists {
		clusters = children.appendClusters(clusters)
	}
	// In the order of the lists, consecutive rows read the same parts of the codebook.
	var rows []member
	for _, cluster := range clusters {
		rows = append(rows, cluster.members...)
	}
	err := assignMembers(ctx, workers, clusters, rows, func() nearestFinder {
		router := router{scorer: book.newScorer(distanceObjective), isAssigning: true}
		return func(row member) (int, float64) {
			router.setSampleRow(row.sampleRow)
			router.reset()
			nearest := router.getLists(1)[0]
			return int(book.getNodeList(nearest.index)), max(0, nearest.score)
		}
	})
	if err != nil {
		return err
	}
	return workers.RunEach(ctx, len(lists), func(index int) error { return lists[index].updateCentroids(ctx) })
}

// fitTransform uses a median and a quantile of the rows at indexes, which outliers cannot move.
func (t *Trainer) fitTransform(sample *sample, indexes []int) transform {
	rows, norms := make([][]float32, len(indexes)), make([]float64, len(indexes))
	for index, row := range indexes {
		rows[index] = sample.newVector()
		sample.readRow(rows[index], row)
	}
	center := computeMedians(len(rows), sample.componentCount, func(index int) []float32 { return rows[index] })
	for index, row := range rows {
		activeKernel.combine(row, row, center, 1, -1)
		norms[index] = computeWideNorm(row)
	}
	unit := selectQuantile(norms, 0.75)
	if unit == 0 {
		unit = cmp.Or(norms[len(norms)-1], computeWideNorm(center), 1)
	}
	if t.space.Metric == vector.Dot {
		unit = max(unit, minDotUnit*computeWideNorm(center))
	}
	return newTransform(t.space, t.seed, center, float32(max(unit, minUnit)))
}

// mapSample moves the sample to the working space, and returns its rows in the given order as members of the root.
func mapSample(ctx context.Context, workers parallel.Workers, transform *transform, sample *sample, order []int) ([]member, error) {
	err := workers.RunBatches(ctx, len(sample.rows), chunkRowCount, func(start, end int) error {
		values, scratch := sample.newVector(), sample.newVector()
		for index := start; index < end; index++ {
			sample.readRow(values, index)
			transform.mapRow(values, scratch)
			row := &sample.rows[index]
			row.unit, row.squaredNorm = activeKernel.roundToFixedPoint(row.values, values)
		}
		return nil
	})
	rows := make([]member, len(order))
	for index, row := range order {
		rows[index] = member{&sample.rows[row], sample.rows[row].squaredNorm}
	}
	return rows, err
}

// assembleCodebook takes the children of the root, and then those of each group.
func assembleCodebook(quantizer quantizer, levels []*clustering) *Codebook {
	nodes, childCounts := []node{{}}, make([]uint32, len(levels))
	offsets := [][]int8{make([]int8, quantizer.componentCount)}
	for parent, children := range levels {
		childCounts[parent] = uint32(len(children.clusters))
		for _, child := range children.clusters {
			if quantizer.space.Metric == vector.Dot {
				// Outliers are the best rows of many queries, so the nodes that hold them must rank early.
				child.radius = child.plainRadius
			}
			nodes, offsets = append(nodes, node{scale: child.scale, radius: child.radius}), append(offsets, child.offset)
		}
	}
	return newCodebook(quantizer, nodes, slices.Concat(offsets...), childCounts)
}
