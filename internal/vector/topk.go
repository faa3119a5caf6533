package vector

import (
	"bytes"
	"cmp"
	"math"
	"slices"
)

// Rows describes the rows of a Source. It is called concurrently, with row indexes of the block.
type Rows interface {
	// IsVisible reports whether the row is the latest version of a live key.
	IsVisible(row int) bool
	GetKey(row int) []byte
}

// Source is the rows [Start, End) of a block.
type Source struct {
	Block      *Block
	Start, End int
	Rows       Rows
}

// Query is one search.
type Query struct {
	// Vector must pass Space.Validate.
	Vector []float32
	TopK   int
	// MaxDistance, if not nil, is an inclusive bound on the distance of a hit.
	MaxDistance *float32
	// Accept, if not nil, filters visible rows before top-k. It is called concurrently.
	Accept func(source, row int) bool
}

// Hit is a row of the source at index Source.
type Hit struct {
	Source, Row int
	Distance    float32
}

// collector selects the best hits of one query, ordered by distance and then by key.
type collector struct {
	query   *Query
	sources []Source
	// hits is unordered and holds fewer than 2*TopK elements.
	hits []Hit
	// threshold is an upper bound on the distance of every final hit.
	threshold float32
}

func newCollector(query *Query, sources []Source) collector {
	threshold := float32(math.Inf(1))
	if query.MaxDistance != nil {
		threshold = *query.MaxDistance
	}
	return collector{query: query, sources: sources, threshold: threshold}
}

func (c *collector) isEligible(source, row int) bool {
	return c.sources[source].Rows.IsVisible(row) && (c.query.Accept == nil || c.query.Accept(source, row))
}

func (c *collector) addHit(hit Hit) {
	c.hits = append(c.hits, hit)
	if len(c.hits) >= 2*c.query.TopK {
		c.selectHits()
	}
}

func (c *collector) selectHits() []Hit {
	slices.SortFunc(c.hits, func(left, right Hit) int {
		if left.Distance != right.Distance {
			return cmp.Compare(left.Distance, right.Distance)
		}
		return bytes.Compare(c.sources[left.Source].Rows.GetKey(left.Row), c.sources[right.Source].Rows.GetKey(right.Row))
	})
	if len(c.hits) >= c.query.TopK {
		c.hits = c.hits[:c.query.TopK]
		c.threshold = c.hits[len(c.hits)-1].Distance
	}
	return c.hits
}
