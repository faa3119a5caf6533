package postings_test

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/bench/synthetic"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

var (
	randomSearchRowCount = flag.Int("random-search-rows", 12_000, "rows of each corpus of TestRandomValidSearches")
	randomSearchCount    = flag.Int("random-searches", 150, "searches of each corpus of TestRandomValidSearches")
	randomSearchSeed     = flag.Uint64("random-search-seed", 1, "seed of TestRandomValidSearches")
)

// newRandomSearchSet returns rows of the given shape. Those from trainedRowCount on can be unlike the earlier ones.
func newRandomSearchSet(shape string, dimension, trainedRowCount int) vectorSet {
	generator := synthetic.New(*randomSearchSeed, dimension)
	switch shape {
	case "unclustered":
		newFill := func(stream uint64) func([]float32, uint64) {
			return func(output []float32, index uint64) {
				clear(output)
				addNoise(output, stream, index, 1)
			}
		}
		return functionSet{newFill(1), newFill(2)}
	case "near-duplicates":
		return functionSet{func(output []float32, index uint64) {
			generator.FillRow(output, index/40)
			addNoise(output, 1, index, 0.002*float64(index/40%4))
		}, generator.FillQuery}
	default:
		return driftingSet{generator, uint64(trainedRowCount)}
	}
}

// drawSearch returns a valid query, every row that passes its filter in exact order, and the key of the row with its vector, if any.
func (c *corpus) drawSearch(t *testing.T, random *rand.Rand) (query postings.Query, all []keyedHit, ownKey string) {
	query = postings.Query{
		Vector: make([]float32, c.space.Dimension), TopK: []int{1, 2, 10, 10, 100, 3000}[random.IntN(6)],
		TargetRecall: []float64{0.01, 0.8, 0.95, 0.999}[random.IntN(4)], HitShare: []float64{0, 0.03, 0.5}[random.IntN(3)],
	}
	switch random.IntN(3) {
	case 0:
		c.set.FillQuery(query.Vector, random.Uint64())
	case 1:
		addNoise(query.Vector, 3, random.Uint64(), math.Pow(10, float64(random.IntN(5)-3)))
	default:
		row, isLive := c.views[random.IntN(len(c.views))].ChooseRow(random.Uint64())
		require.True(t, isLive)
		query.Vector, ownKey = row.GetVector(), string(row.GetKey())
	}
	attachFilter(t, &query, []string{"", "", "", "attributes.random < 0.3", "attributes.random < 0.002", "attributes.component > 0.1", "false"}[random.IntN(7)])
	if random.IntN(5) == 0 {
		groupCount := 1 + random.Uint64N(500)
		query.HashGroup = func(row replica.StoredRow) uint64 { return xxhash.Sum64(row.GetKey()) % groupCount }
	}
	all = copyHits(searchExactly(t, c.space, &c.sources, postings.Query{Vector: query.Vector, TopK: *randomSearchRowCount, Accept: query.Accept})[0])
	if len(all) > 0 {
		nearest, lowest := all[0].distance, float32(-math.MaxFloat32)
		bounds := []float32{lowest, math.Nextafter32(nearest, lowest), nearest, all[random.IntN(min(len(all), 30))].distance, all[random.IntN(len(all))].distance}
		if choice := random.IntN(2 * len(bounds)); choice < len(bounds) {
			query.MaxDistance, query.HitShare = &bounds[choice], 0
		}
	}
	return query, all, ownKey
}

// TestRandomValidSearches lowers the sizes from which a search drops blocks, so that small corpora reach the paths of large ones.
// A quarter of the searches keep the real sizes, which matter from about 500,000 rows on.
func TestRandomValidSearches(t *testing.T) {
	for index, shape := range slices.Repeat([]string{"unclustered", "near-duplicates", "new topic"}, 3) {
		space := vector.Space{Dimension: []int{32, 64, 384}[(index+index/3)%3], Metric: []vector.Metric{vector.L2, vector.Cosine, vector.Dot}[index/3]}
		t.Run(fmt.Sprint(shape, "/", space.Metric, "/", space.Dimension), func(t *testing.T) {
			t.Parallel()
			trainedRowCount := *randomSearchRowCount * 49 / 50
			c := newCorpusWithEntries(t, newRandomSearchSet(shape, space.Dimension, trainedRowCount), space, trainedRowCount, *randomSearchRowCount, index%2 == 1)
			random := rand.New(rand.NewPCG(*randomSearchSeed, uint64(index)))
			for range *randomSearchCount {
				query, all, ownKey := c.drawSearch(t, random)
				searcher := c.lists.NewSearcher(space.ComputeDistances)
				if random.IntN(4) > 0 {
					searcher.SetMaxBlockCount(1 << random.IntN(10))
					searcher.SetLongScanRowCount(1 << random.IntN(13))
				}
				result, err := searcher.Search(t.Context(), c.slots, &query)
				require.NoError(t, err)
				checkHits(t, query, copyHits(result.Hits), result.IsExact, all, ownKey)
				if searcher.HasSkippedBlocks() || query.HashGroup != nil {
					continue
				}
				// Other nodes follow the extent of the first.
				query.Extent, query.Route = new(searcher.GetExtent()), cloneRoute(searcher.GetRoute(40))
				result, err = searcher.Search(t.Context(), c.slots, &query)
				require.NoError(t, err)
				// The extent bounds the hits as a distance does, so there can be fewer than TopK.
				query.MaxDistance = cmp.Or(query.MaxDistance, new(float32(math.MaxFloat32)))
				checkHits(t, query, copyHits(result.Hits), result.IsExact, all, ownKey)
			}
		})
	}
}
