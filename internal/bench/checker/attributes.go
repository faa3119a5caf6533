package checker

import (
	"slices"
	"strconv"
)

// RankCount is the number of values of the two rank attributes, which are uniformly distributed.
const RankCount = 100_000

const (
	// rankAttribute is independent of the vector.
	rankAttribute = "rank"
	// projectionRankAttribute orders the rows along their first principal component.
	projectionRankAttribute = "projection_rank"
	// subjectAttribute is a category: the name of the row's class among subjectCount.
	subjectAttribute              = "subject"
	subjectCount, ranksPerSubject = 100, RankCount / subjectCount
)

var categories = []string{"editorial", "fashion", "food", "nature", "people", "product", "sports", "travel"}

func formatSubject(subject int) string { return "subject-" + strconv.Itoa(subject) }

func (d *Dataset) computeAttributes(id versionID, vector []float32) map[string]any {
	hash := d.hashVersion(id.key, id.sequence)
	attributes := map[string]any{
		rankAttribute: d.computeRank(id), projectionRankAttribute: d.getProjection().computeRank(vector),
		GroupAttribute: d.computeCategory(id), "is_public": hash&1 == 1,
	}
	if d.subjects != nil {
		attributes[subjectAttribute] = formatSubject(d.subjects.ClassifyVector(vector))
	}
	if d.hasTerms {
		terms := d.computeTerms(id)
		attributes[KeywordAttribute], attributes[contributorAttribute] = terms.keywords.Format(), formatContributor(terms.contributor)
		attributes[dateAttribute] = formatDate(d.computeRank(id))
	}
	return attributes
}

// computeCorrelatedRank returns the rank of vector that filter tests.
func (d *Dataset) computeCorrelatedRank(filter Filter, vector []float32) int {
	if filter.isBySubject {
		return d.subjects.ClassifyVector(vector) * ranksPerSubject
	}
	return d.getProjection().computeRank(vector)
}

func (d *Dataset) computeCategory(id versionID) string {
	return categories[d.hashVersion(id.key, id.sequence)>>1%uint64(len(categories))]
}

func (d *Dataset) computeRank(id versionID) int {
	return int(mixBits(d.hashVersion(id.key, id.sequence)) % RankCount)
}

// projection ranks vectors along the first principal component of a source.
type projection struct {
	direction []float32
	// quantiles holds equally spaced quantiles of the rows' dot products with direction, from minimum to maximum.
	quantiles []float64
}

// newProjection estimates the component from a sample of rows, by power iteration.
func newProjection(source VectorSource, dimension int) *projection {
	const quantileCount, rowsPerQuantile, iterationCount = 64, 64, 12
	rows := slices.Collect(slices.Chunk(make([]float32, (quantileCount*rowsPerQuantile+1)*dimension), dimension))
	for index, row := range rows {
		source.FillRow(row, mixBits(uint64(index)))
	}
	p, products := &projection{direction: rows[0]}, make([]float64, len(rows))
	for iteration := 0; ; iteration++ {
		var mean float64
		for index, row := range rows {
			products[index] = computeDotProduct(row, p.direction)
			mean += products[index] / float64(len(rows))
		}
		if iteration == iterationCount {
			break
		}
		p.direction = make([]float32, dimension)
		for index, row := range rows {
			for component, value := range row {
				p.direction[component] += value * float32(products[index]-mean)
			}
		}
		NormalizeVector(p.direction)
	}
	slices.Sort(products)
	for quantile := range slices.Chunk(products, rowsPerQuantile) {
		p.quantiles = append(p.quantiles, quantile[0])
	}
	return p
}

func (p *projection) computeRank(vector []float32) int {
	product := computeDotProduct(vector, p.direction)
	upper, _ := slices.BinarySearch(p.quantiles, product)
	switch upper {
	case 0:
		return 0
	case len(p.quantiles):
		return RankCount - 1
	}
	position := float64(upper) - (p.quantiles[upper]-product)/(p.quantiles[upper]-p.quantiles[upper-1])
	return min(RankCount-1, int(position*RankCount/float64(len(p.quantiles)-1)))
}
