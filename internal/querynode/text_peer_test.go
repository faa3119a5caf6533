package querynode

import (
	"bufio"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/search/analyzer"
	"github.com/gunnarsen-visual/veclog/internal/search/textquery"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

var servesTextPeer = flag.Bool("text-peer", false, "answer the requests of tools/text_peer on the standard input")

var testSettings = analyzer.Settings{Version: analyzer.LatestVersion, Language: analyzer.English}

// textPeerRequest either adds Rows, or runs Queries. textPeerResponse has an element of Words for each of those.
type textPeerRequest struct {
	Rows             []string `json:"rows"`
	Queries          []string `json:"queries"`
	RequiresAllWords bool     `json:"requires_all_words"`
}

type textPeerResponse struct {
	Words        []string   `json:"words"`
	Keys         [][]string `json:"keys"`
	CPUSeconds   float64    `json:"cpu_seconds"`
	PostingCount uint64     `json:"posting_count"`
}

// TestServeTextPeer is the veclog side of tools/text_peer. A search passes through all of a query node except its transport.
func TestServeTextPeer(t *testing.T) {
	if !*servesTextPeer {
		t.Skip("tools/text_peer passes -text-peer")
	}
	f := newFixture(t).startNode()
	indexID, words := f.createTextIndex(), analyzer.Acquire()
	for input := json.NewDecoder(bufio.NewReader(os.Stdin)); input.More(); {
		var request textPeerRequest
		require.NoError(t, input.Decode(&request))
		response := f.timeTextSearches(indexID, &request)
		for _, text := range slices.Concat(request.Rows, request.Queries) {
			buffer, ends := words.AppendWords(nil, []uint32{0}, testSettings, []byte(text))
			var joined strings.Builder
			for index := range len(ends) - 1 {
				fmt.Fprintf(&joined, "%s ", buffer[ends[index]:ends[index+1]])
			}
			response.Words = append(response.Words, joined.String())
		}
		require.NoError(t, json.NewEncoder(os.Stdout).Encode(response))
	}
}

// createTextIndex indexes the attribute title.
func (f *fixture) createTextIndex() (indexID uint64) {
	require.NoError(f.t, f.meta.Catalog.CreateTextIndex(f.t.Context(), f.schema.Id, []string{"title"}, string(analyzer.English)))
	indexID = f.meta.Catalog.GetState().TextIndexes[f.schema.Id].Id
	f.waitUntil("the node knows the text index", func() bool {
		_, err := f.node.getAssignment()[f.schema.Id].indexes.terms.FindTextColumn(indexID, testSettings.Version)
		return err == nil
	})
	return indexID
}

// insertTitles gives titles[i] the key i, with seven digits.
func (f *fixture) insertTitles(titles []string) {
	zeroVector := vector.AsBytes(makeVector(0))
	for index, title := range titles {
		encoded, err := attributes.EncodeMap(map[string]any{"title": title})
		require.NoError(f.t, err)
		f.appendRow(record.Row{Key: fmt.Appendf(nil, "%07d", index), Vector: zeroVector, Attributes: encoded})
	}
}

// buildTextSearch does what a gateway does.
func (f *fixture) buildTextSearch(indexID uint64, text string, requiresAllWords bool) *querypb.SearchRequest {
	words, counts, err := textquery.ParseText(testSettings, text)
	require.NoError(f.t, err)
	query := &querypb.TextQuery{IndexId: indexID, AnalyzerVersion: uint32(testSettings.Version), Words: words, RequiresAllWords: requiresAllWords}
	statistics, err := f.node.GetTextStatistics(f.t.Context(), &querypb.TextStatisticsRequest{Selection: f.selectHeads(testTimeout), Text: query})
	require.NoError(f.t, err)
	query.MeanLength = float32(statistics.WordCount) / float32(statistics.RowCount)
	for index, matchCount := range statistics.MatchCounts {
		query.Weights = append(query.Weights, float32(counts[index])*textquery.ComputeWeight(matchCount, statistics.RowCount))
	}
	return &querypb.SearchRequest{Selection: f.selectHeads(testTimeout), Text: query, TopK: 10, OmitAttributes: true}
}

func (f *fixture) timeTextSearches(indexID uint64, request *textPeerRequest) (response textPeerResponse) {
	f.insertTitles(request.Rows)
	f.waitUntil("the rows are applied", func() bool { return len(f.getCoveredShards(f.selectHeads(testTimeout))) == testShardCount })
	var searches []*querypb.SearchRequest
	for _, text := range request.Queries {
		searches = append(searches, f.buildTextSearch(indexID, text, request.RequiresAllWords))
	}
	results, startTime := make([]*querypb.SearchResponse, len(searches)), readCPUTime(f.t)
	for index, search := range searches {
		var err error
		if results[index], err = f.node.Search(f.t.Context(), search); err != nil {
			f.t.Fatal(err)
		}
	}
	response.CPUSeconds = (readCPUTime(f.t) - startTime).Seconds()
	for _, result := range results {
		require.Len(f.t, result.Coverage.Shards, testShardCount)
		keys := []string{}
		for _, hit := range result.Hits {
			keys = append(keys, hit.Key)
		}
		response.Keys, response.PostingCount = append(response.Keys, keys), response.PostingCount+result.Cost.EntryCount
	}
	return response
}
