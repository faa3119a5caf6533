package querynode

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

const tiedRowCount = 40_000

// tiedTitles is a collection whose titles almost all have four words. rows holds the encoded attributes of its live keys.
type tiedTitles struct {
	*fixture
	indexID uint64
	rows    map[string][]byte
}

// newTiedTitles returns rows in both files and a memtable of the text index. Only the highest keys have the word "last".
func newTiedTitles(t *testing.T) *tiedTitles {
	c, random := &tiedTitles{fixture: newFixture(t).startNode(), rows: map[string][]byte{}}, rand.New(rand.NewPCG(1, 2))
	getKey := func(index int) string {
		if index%100 == 0 {
			// These keys are times, which the term index keeps apart. They precede the other keys.
			return time.Unix(int64(index), 0).UTC().Format(time.RFC3339)
		}
		return fmt.Sprintf("k%07d", index)
	}
	insertRow := func(index int) {
		words := []string{"photo", []string{"red", "green"}[random.IntN(2)], []string{"car", "boat"}[random.IntN(2)], "other"}
		if index > tiedRowCount*19/20 {
			words[3] = "last"
		}
		switch random.IntN(8000) {
		case 0:
			words = words[:3]
		case 1:
			words[3] = "photo"
		}
		encoded, err := attributes.EncodeMap(map[string]any{"title": strings.Join(words, " "), "group": index % 3})
		require.NoError(t, err)
		c.rows[getKey(index)] = encoded
		c.appendRow(record.Row{Key: []byte(getKey(index)), Vector: vector.AsBytes(makeVector(0)), Attributes: encoded})
	}
	for _, index := range random.Perm(tiedRowCount) {
		insertRow(index)
	}
	require.Len(t, c.getCoveredShards(c.selectHeads(testTimeout)), testShardCount)
	c.indexID = c.createTextIndex()
	c.waitUntil("the text index is built", func() bool {
		_, err := c.node.Search(t.Context(), &querypb.SearchRequest{Selection: c.selectHeads(testTimeout), Text: c.newText(false, "photo"), TopK: 1})
		return err == nil
	})
	for index := range 3000 {
		if index%7 == 0 {
			c.deleteRow(getKey(index))
			delete(c.rows, getKey(index))
		} else if index%2 == 0 {
			insertRow(index)
		}
	}
	return c
}

func (c *tiedTitles) newText(requiresAllWords bool, words ...string) *querypb.TextQuery {
	return &querypb.TextQuery{IndexId: c.indexID, AnalyzerVersion: uint32(testSettings.Version), Words: words, Weights: []float32{1.3, 0.7, 0.9}[:len(words)], MeanLength: 4.2, RequiresAllWords: requiresAllWords}
}

type scoredKey struct {
	key      string
	distance float32
}

func listScoredKeys(response *querypb.SearchResponse) (hits []scoredKey) {
	for _, hit := range response.Hits {
		hits = append(hits, scoredKey{hit.Key, hit.Distance})
	}
	return hits
}

// listMatches returns all matches of text in their order. A group that is not negative selects the rows with it.
func (c *tiedTitles) listMatches(text *querypb.TextQuery, group int) (hits []scoredKey) {
	query, err := parseTextQuery(c.node.getAssignment()[c.schema.Id].indexes, text)
	require.NoError(c.t, err)
	for key, encoded := range c.rows {
		value, _ := attributes.Lookup(encoded, "group")
		if score := query.ScoreAttributes(encoded); score > 0 && (group < 0 || value.Number().Rounded == float64(group)) {
			hits = append(hits, scoredKey{key, -score})
		}
	}
	slices.SortFunc(hits, func(left, right scoredKey) int {
		return cmp.Or(cmp.Compare(left.distance, right.distance), strings.Compare(left.key, right.key))
	})
	return hits
}

func TestKeywordSearchReturnsTheLowestTiedKeysWithoutReadingAllTies(t *testing.T) {
	c := newTiedTitles(t)
	search := func(text *querypb.TextQuery, filter string, topK int) *querypb.SearchResponse {
		response, err := c.node.Search(t.Context(), &querypb.SearchRequest{Selection: c.selectHeads(testTimeout), Text: text, Filter: filter, TopK: uint32(topK), OmitAttributes: true})
		require.NoError(t, err)
		return response
	}
	expected := c.listMatches(c.newText(false, "photo"), -1)[:20]
	c.waitUntil("a search decodes under a quarter of its postings", func() bool {
		response := search(c.newText(false, "photo"), "", len(expected))
		require.Equal(t, expected, listScoredKeys(response))
		return response.Cost.EntryCount < tiedRowCount/4
	})

	for _, text := range []*querypb.TextQuery{
		c.newText(false, "photo"), c.newText(false, "last"), c.newText(false, "car", "red"), c.newText(true, "car", "red"), c.newText(false, "boat", "green", "photo"),
	} {
		for group, filter := range map[int]string{-1: "", 1: "attributes.group == 1", 2: "attributes.group * 2.0 == 4.0"} {
			matches := c.listMatches(text, group)
			for _, topK := range []int{1, 10, 20, 500} {
				require.Equal(t, matches[:topK], listScoredKeys(search(text, filter, topK)), "text %v, filter %q, top_k %d", text, filter, topK)
			}
		}
	}
}
