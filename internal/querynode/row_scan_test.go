package querynode

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

func TestScanOrderIsPinned(t *testing.T) {
	require.Equal(t, uint64(0xe018b2d309b1e934), hashKey(&metapb.Collection{Id: 7}, []byte("photo-1")), "a change invalidates cursors in a rolling upgrade")
	// This is the first test vector of SipHash-2-4.
	require.Equal(t, uint64(0x726fdb47dd0e0e31), hashKey(&metapb.Collection{KeyHashSecret: 0x0706050403020100, Id: 0x0f0e0d0c0b0a0908}, nil))
}

func TestScanReturnsEachKeyOnceAcrossRewrites(t *testing.T) {
	const keyCount = 600
	for expression, matches := range map[string]func(int) bool{
		"":                             func(int) bool { return true },
		"attributes.id < 20":           func(id int) bool { return id < 20 },
		"attributes.id >= 20":          func(id int) bool { return id >= 20 },
		"int(attributes.id) % 7 == 0":  func(id int) bool { return id%7 == 0 },
		"attributes.missing == 'none'": func(int) bool { return false },
	} {
		t.Run("filter "+strings.ReplaceAll(expression, "%", "modulo"), func(t *testing.T) {
			f := newFixture(t).startNode()
			insert := func(id int) {
				encoded, err := attributes.EncodeMap(map[string]any{"id": id})
				require.NoError(t, err)
				f.appendRow(record.Row{Key: []byte(makeKey(uint32(id%2), id)), Attributes: encoded, Vector: vector.AsBytes(makeVector(float32(id)))})
			}
			var expected, actual []float32
			for id := range keyCount {
				if insert(id); matches(id) {
					expected = append(expected, float32(id))
				}
			}
			random := rand.New(rand.NewPCG(1, 2))
			for cursor, pageIndex := (&querypb.ScanCursor{}), 0; cursor.Shard < testShardCount; pageIndex++ {
				limit := 1 + random.IntN(len(expected)/6+1)
				selection := f.selectHeads(testTimeout)
				selection.Shards, selection.MinimumPositions = selection.Shards[cursor.Shard:], selection.MinimumPositions[cursor.Shard:]
				response, err := f.node.Scan(t.Context(), &querypb.ScanRequest{
					Selection: selection, Start: cursor, Filter: expression, Limit: uint32(limit), IncludeVector: true,
				})
				require.NoError(t, err)
				for _, page := range response.Pages {
					for _, row := range page.Rows {
						actual, limit = append(actual, row.Vector[0]), limit-1
					}
				}
				require.GreaterOrEqual(t, limit, 0)
				for index, page := range response.Pages {
					if cursor = page.Next; cursor.Shard == response.Coverage.Shards[index] {
						break
					}
				}
				for range 50 {
					insert(random.IntN(keyCount))
				}
				if shardIndex := uint32(pageIndex % 2); pageIndex%3 == 0 {
					f.sealShard(shardIndex)
					f.compactShard(shardIndex)
					f.waitForHandoff(shardIndex)
				}
			}
			require.ElementsMatch(t, expected, actual)
			counted, err := f.node.Count(t.Context(), &querypb.CountRequest{Selection: f.selectHeads(testTimeout), Filter: expression})
			require.NoError(t, err)
			require.EqualValues(t, len(expected), counted.RowCount)
		})
	}
}
