package recallsuite

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker"
)

const (
	// productMargin exceeds twice the error of a float32 dot product of unit vectors.
	productMargin = 2e-5
	// tieMargin is the difference of two squared distances that the server's float32 arithmetic cannot resolve.
	tieMargin = 5e-7
)

var topKs = []int{10, 100}

// variant is a filter or a grouping. Its functions take the attributes that the query would have as a row.
type variant struct {
	name string
	// formatFilter and passesRow are nil without a filter.
	formatFilter func(query rowAttributes) string
	passesRow    func(query, row rowAttributes) bool
	isGrouped    bool
}

func newConstantVariant(name, filter string, passesRow func(rowAttributes) bool) variant {
	return variant{name: name, formatFilter: func(rowAttributes) string { return filter }, passesRow: func(_, row rowAttributes) bool { return passesRow(row) }}
}

var variants = []variant{
	{name: "unfiltered"},
	newConstantVariant("all-passing", "attributes.rank >= 0", func(rowAttributes) bool { return true }),
	newConstantVariant("uncorrelated-1%", "attributes.rank < 10", func(row rowAttributes) bool { return row.rank < 10 }),
	newConstantVariant("correlated-10%", "attributes.category < 10", func(row rowAttributes) bool { return row.category < 10 }),
	newConstantVariant("correlated-2%", "attributes.category in [17, 42]", func(row rowAttributes) bool { return row.category == 17 || row.category == 42 }),
	{
		name:         "excluding",
		formatFilter: func(query rowAttributes) string { return fmt.Sprint("attributes.category != ", query.category) },
		passesRow:    func(query, row rowAttributes) bool { return row.category != query.category },
	},
	{name: "grouped", isGrouped: true},
}

func listKeywordVariants() []variant {
	return []variant{
		newKeywordVariant("keyword-10%", 0.1),
		newKeywordVariant("keyword-1%", 0.01),
		newKeywordVariant("keyword-0.1%", 0.001),
		newKeywordVariant("keyword-0.01%", 0.0001),
		newKeywordVariant("two-keywords-1%", 0.2, 0.05),
	}
}

// newKeywordVariant returns a variant whose queries cycle through filters with one keyword for each of selectivities.
func newKeywordVariant(name string, selectivities ...float64) variant {
	const filterCount = 500
	random, filters := rand.New(rand.NewPCG(1, 1)), make([]checker.Filter, filterCount)
	for filterIndex := range filters {
		for index, selectivity := range selectivities {
			filters[filterIndex].Keywords[index] = checker.ChooseKeyword(random, selectivity)
		}
	}
	return variant{
		name:         name,
		formatFilter: func(query rowAttributes) string { return filters[query.queryIndex%filterCount].FormatExpression() },
		passesRow: func(query, row rowAttributes) bool {
			return filters[query.queryIndex%filterCount].MatchesKeywords(row.keywords)
		},
	}
}

// Cell is one kind of search, with the exact answer of each query.
type Cell struct {
	Name    string
	Queries []client.Query
	dataset *Dataset
	set     *QuerySet
	variant variant
	// expectedDistances holds the ascending squared distances of each query's true neighbors.
	expectedDistances [][]float64
}

func formatCellName(setName string, v variant, topK int) string {
	return fmt.Sprintf("%s/%s/top-%d", setName, v.name, topK)
}

// BuildCells returns each combination of a variant and a top_k that isSelected accepts.
func (d *Dataset) BuildCells(set *QuerySet, isSelected func(name string) bool) (cells []*Cell) {
	for _, v := range d.variants {
		for _, topK := range topKs {
			if name := formatCellName(set.name, v, topK); isSelected(name) {
				cells = append(cells, &Cell{name, set.buildQueries(v, topK), d, set, v, make([][]float64, d.QueryCount)})
			}
		}
	}
	var batches errgroup.Group
	batches.SetLimit(runtime.GOMAXPROCS(0))
	for first := 0; first < d.QueryCount && len(cells) > 0; first += checker.QueryBatchSize {
		batches.Go(func() error {
			rows, queries := d.vectors[:d.CountRows(set.HasFreshRows)*d.Dimension], set.vectors[first:min(first+checker.QueryBatchSize, d.QueryCount)]
			for offset, products := range checker.ComputeDotProducts(rows, queries) {
				for _, cell := range cells {
					cell.expectedDistances[first+offset] = cell.findNeighbors(first+offset, products)
				}
			}
			return nil
		})
	}
	_ = batches.Wait()
	return cells
}

func (s *QuerySet) buildQueries(v variant, topK int) []client.Query {
	queries := make([]client.Query, len(s.vectors))
	for index, vector := range s.vectors {
		queries[index] = client.Query{Vector: vector, TopK: topK}
		if v.formatFilter != nil {
			queries[index].Filter = v.formatFilter(s.attributes[index])
		}
		if v.isGrouped {
			queries[index].GroupBy = "group"
		}
	}
	return queries
}

func (c *Cell) passesRow(queryIndex, row int) bool {
	return c.variant.passesRow == nil || c.variant.passesRow(c.set.attributes[queryIndex], c.dataset.attributes[row])
}

// getGroup gives each row its own group if the cell has no grouping.
func (c *Cell) getGroup(row int) int {
	if c.variant.isGrouped {
		return c.dataset.attributes[row].group
	}
	return row
}

func (c *Cell) computeDistance(queryIndex, row int) (sum float64) {
	for component, value := range c.dataset.getVector(row) {
		difference := float64(value) - float64(c.set.vectors[queryIndex][component])
		sum += difference * difference
	}
	return sum
}

// findNeighbors selects candidates by their float32 dot products, and then orders them by their float64 distances.
func (c *Cell) findNeighbors(queryIndex int, products []float32) []float64 {
	topK, minProduct := c.Queries[queryIndex].TopK, float32(math.Inf(-1))
	var candidates []int
	pruneCandidates := func() {
		slices.SortFunc(candidates, func(a, b int) int { return cmp.Compare(products[b], products[a]) })
		bestProducts := map[int]float32{}
		candidates = slices.DeleteFunc(candidates, func(row int) bool {
			best, isKnown := bestProducts[c.getGroup(row)]
			if !isKnown && products[row] >= minProduct {
				if bestProducts[c.getGroup(row)] = products[row]; len(bestProducts) == topK {
					minProduct = products[row] - productMargin
				}
			}
			return products[row] < minProduct || isKnown && products[row] < best-productMargin
		})
	}
	for row, capacity := 0, 4*topK; row < len(products); row++ {
		if products[row] >= minProduct && c.passesRow(queryIndex, row) {
			if candidates = append(candidates, row); len(candidates) == capacity {
				pruneCandidates()
				capacity = max(capacity, 2*len(candidates))
			}
		}
	}
	pruneCandidates()
	distancesByGroup := map[int]float64{}
	for _, row := range candidates {
		distance := c.computeDistance(queryIndex, row)
		if known, isKnown := distancesByGroup[c.getGroup(row)]; !isKnown || distance < known {
			distancesByGroup[c.getGroup(row)] = distance
		}
	}
	distances := slices.Sorted(maps.Values(distancesByGroup))
	return distances[:min(topK, len(distances))]
}

// ComputeRecall returns the share of a query's first neighborCount true neighbors whose distance one of hits has, so that ties count.
// It fails if a hit is unknown, does not pass the filter, or repeats a key or a group.
func (c *Cell) ComputeRecall(queryIndex int, hits []client.Hit, neighborCount int) (float64, error) {
	var distances []float64
	isReturned := map[int]bool{}
	for _, hit := range hits {
		row, err := strconv.Atoi(hit.Key)
		if err != nil || row < 0 || row >= c.dataset.CountRows(c.set.HasFreshRows) || !c.passesRow(queryIndex, row) || isReturned[c.getGroup(row)] {
			return 0, fmt.Errorf("query %d: key %q is unknown, filtered out, or repeats a key or a group", queryIndex, hit.Key)
		}
		isReturned[c.getGroup(row)], distances = true, append(distances, c.computeDistance(queryIndex, row))
	}
	slices.Sort(distances)
	expected, matchCount := c.expectedDistances[queryIndex], 0
	if expected = expected[:min(len(expected), neighborCount)]; len(expected) == 0 {
		return 1, nil
	}
	for _, distance := range expected {
		for len(distances) > 0 && distances[0] < distance-tieMargin {
			distances = distances[1:]
		}
		if len(distances) > 0 && distances[0] <= distance+tieMargin {
			distances, matchCount = distances[1:], matchCount+1
		}
	}
	return float64(matchCount) / float64(len(expected)), nil
}
