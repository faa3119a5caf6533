package checker

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
)

const (
	// PlantedQueryCount is the number of queries that have planted neighbors.
	PlantedQueryCount = 100
	// PlantedNeighborCount is the number of neighbors of each of those queries.
	PlantedNeighborCount = 10
	// MinPlantedDimension makes it negligibly likely that any of 10^12 other rows is as near as a planted one.
	MinPlantedDimension = 32
	// plantedOffset is the Euclidean distance, before normalization, between neighbors of consecutive ranks.
	plantedOffset = 0.01
)

// PlantedSet is the model of a collection too large for per-key state. Its rows are written once, and are a
// function of the seed and the row count. A few, spread evenly over the keys, are known nearest neighbors.
type PlantedSet struct {
	checker *Checker
	// directions holds uniformly random unit vectors: the queries, and then the offset of each query's neighbors.
	directions [2 * PlantedQueryCount][]float32
	// stride is the difference between consecutive planted keys.
	stride uint64
}

// NewPlantedSet returns a set of at least PlantedQueryCount*PlantedNeighborCount rows that reports violations to c.
func (c *Checker) NewPlantedSet(rowCount uint64) *PlantedSet {
	p := &PlantedSet{checker: c, stride: rowCount / (PlantedQueryCount * PlantedNeighborCount)}
	random := rand.New(rand.NewPCG(^c.config.Seed, 0))
	for index := range p.directions {
		for range c.dimension {
			p.directions[index] = append(p.directions[index], float32(random.NormFloat64()))
		}
		NormalizeVector(p.directions[index])
		c.roundVector(p.directions[index])
	}
	return p
}

// GetQueryVector returns the query with the given index below PlantedQueryCount.
func (p *PlantedSet) GetQueryVector(queryIndex uint64) []float32 {
	return p.directions[queryIndex]
}

// FillVector writes the vector of key to output.
func (p *PlantedSet) FillVector(output []float32, key uint64) {
	queryIndex, rank := key/p.stride%PlantedQueryCount, key/p.stride/PlantedQueryCount
	if key%p.stride != 0 || rank >= PlantedNeighborCount {
		p.checker.FillVector(output, key, 0)
		return
	}
	direction := p.directions[PlantedQueryCount+queryIndex]
	for index, value := range p.GetQueryVector(queryIndex) {
		output[index] = value + float32(float32(rank+1)*plantedOffset*direction[index])
	}
	NormalizeVector(output)
	p.checker.roundVector(output)
}

// GetAttributes returns the attributes, or nil, of key, which has the given vector.
func (p *PlantedSet) GetAttributes(key uint64, vector []float32) map[string]any {
	return p.checker.getAttributes(versionID{key: key}, vector)
}

// CheckSearch checks that hits are exactly the planted neighbors of a query, in order.
func (p *PlantedSet) CheckSearch(queryIndex uint64, hits []Hit) {
	c := p.checker
	vector := make([]float32, c.dimension)
	var expected []Hit
	for rank := range uint64(PlantedNeighborCount) {
		key := (rank*PlantedQueryCount + queryIndex) * p.stride
		p.FillVector(vector, key)
		expected = append(expected, Hit{c.FormatKey(key), float32(c.ComputeDistance(p.GetQueryVector(queryIndex), vector))})
	}
	// Rounding changes the norms, which can reorder dot products.
	slices.SortFunc(expected, func(a, b Hit) int { return cmp.Or(cmp.Compare(a.Distance, b.Distance), cmp.Compare(a.Key, b.Key)) })
	if !slices.EqualFunc(hits, expected, func(a, b Hit) bool {
		return a.Key == b.Key && math.Abs(float64(a.Distance-b.Distance)) <= c.GetTolerance()
	}) {
		c.ReportViolation(MissingRow, "planted query %d returned %v, expected %v", queryIndex, hits, expected)
	}
}

// CheckHits checks the distance and the filter of each hit of a search for query.
func (p *PlantedSet) CheckHits(query []float32, filter Filter, hits []Hit) {
	c := p.checker
	row := modelRow{dataset: c.Dataset, vector: make([]float32, c.dimension), hasVector: true}
	for _, hit := range hits {
		key, isKnown := c.ParseKey(hit.Key)
		if !isKnown {
			c.ReportViolation(WrongVersion, "a search returned the unknown key %q", hit.Key)
			continue
		}
		row := row
		row.key = key
		p.FillVector(row.vector, key)
		if distance := c.ComputeDistance(query, row.vector); math.Abs(distance-float64(hit.Distance)) > c.GetTolerance() {
			c.ReportViolation(WrongVersion, "%s: a search returned the distance %v, expected %v", c.describeKey(key), hit.Distance, distance)
		} else if filter != (Filter{}) && !row.passesFilter(&filter) {
			c.ReportViolation(WrongVersion, "%s: a search returned it, but it fails the filter %s", c.describeKey(key), filter.FormatExpression())
		}
	}
}

// CheckGet checks the response to a get of the given distinct keys.
func (p *PlantedSet) CheckGet(keys []uint64, rows []Row) {
	c := p.checker
	expected := make([]float32, c.dimension)
	for _, key := range keys {
		if len(rows) == 0 || rows[0].Key != c.FormatKey(key) {
			c.ReportViolation(MissingRow, "%s: absent from a get", c.describeKey(key))
			continue
		}
		if p.FillVector(expected, key); !slices.Equal(expected, rows[0].Vector) {
			c.ReportViolation(WrongVersion, "%s: a get returned a vector other than the preloaded one", c.describeKey(key))
		}
		rows = rows[1:]
	}
	c.reportUnexpectedRows(rows)
}
