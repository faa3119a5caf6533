package checker

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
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

// Filter passes the rows with a rank in [FirstRank, EndRank). The zero value passes every row.
type Filter struct {
	FirstRank, EndRank int
	// IsCorrelated selects the rank that depends on the vector.
	IsCorrelated bool
	// isBySubject makes a row's subject that rank.
	isBySubject bool
}

// NewFilter returns a filter with random bounds that passes the fraction selectivity of the rows.
func NewFilter(random *rand.Rand, selectivity float64, isCorrelated bool) Filter {
	width := max(1, int(math.Round(selectivity*RankCount)))
	first := random.IntN(RankCount - width + 1)
	return Filter{FirstRank: first, EndRank: first + width, IsCorrelated: isCorrelated}
}

// NewSubjectFilter returns a filter for a random list of subjects, which hold the fraction selectivity of the rows,
// and at least 1%. It needs Config.HasSubjects.
func NewSubjectFilter(random *rand.Rand, selectivity float64) Filter {
	width := max(1, int(math.Round(selectivity*subjectCount)))
	first := random.IntN(subjectCount - width + 1)
	return Filter{first * ranksPerSubject, (first + width) * ranksPerSubject, true, true}
}

func formatSubject(subject int) string { return "subject-" + strconv.Itoa(subject) }

// GetSelectivity returns the expected fraction of rows that pass f.
func (f Filter) GetSelectivity() float64 {
	if f.EndRank == 0 {
		return 1
	}
	return float64(f.EndRank-f.FirstRank) / RankCount
}

// FormatExpression returns f in the API's filter language.
func (f Filter) FormatExpression() string {
	if f.isBySubject {
		var subjects []string
		for rank := f.FirstRank; rank < f.EndRank; rank += ranksPerSubject {
			subjects = append(subjects, formatSubject(rank/ranksPerSubject))
		}
		return fmt.Sprintf(`attributes.%s in ["%s"]`, subjectAttribute, strings.Join(subjects, `", "`))
	}
	attribute := rankAttribute
	if f.IsCorrelated {
		attribute = projectionRankAttribute
	}
	switch f.EndRank {
	case 0:
		return ""
	case RankCount:
		return fmt.Sprintf("attributes.%s >= %d", attribute, f.FirstRank)
	default:
		return fmt.Sprintf("attributes.%s >= %d && attributes.%[1]s < %[3]d", attribute, f.FirstRank, f.EndRank)
	}
}

func (f Filter) containsRank(rank int) bool {
	return f.EndRank == 0 || f.FirstRank <= rank && rank < f.EndRank
}

func (d *Dataset) computeAttributes(id versionID, vector []float32) map[string]any {
	hash := d.hashVersion(id.key, id.sequence)
	attributes := map[string]any{
		rankAttribute: d.computeRank(id), projectionRankAttribute: d.getProjection().computeRank(vector),
		GroupAttribute: d.computeCategory(id), "is_public": hash&1 == 1,
	}
	if d.subjects != nil {
		attributes[subjectAttribute] = formatSubject(d.subjects.ClassifyVector(vector))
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
