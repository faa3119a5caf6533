package test

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// captionedCollection keeps the words of its live rows, and ranks them without the code under test.
type captionedCollection struct {
	*harness.Collection
	t          *testing.T
	cluster    *harness.Cluster
	random     *rand.Rand
	wordsByKey map[string][]string
}

func startCaptionedCollection(t *testing.T, queryNodeCount int, flags map[string][]string) *captionedCollection {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1, FlushNodeCount: 1, QueryNodeCount: queryNodeCount, GatewayCount: 2, ExtraFlags: flags})
	return &captionedCollection{cluster.CreateCollection(client.Collection{Dimension: 2}), t, cluster, rand.New(rand.NewPCG(1, 1)), map[string][]string{}}
}

func createTextIndex(t *testing.T, c *client.Client, collection string, options client.TextIndexOptions) {
	_, err := c.CreateTextIndex(t.Context(), collection, options)
	require.NoError(t, err)
	waitUntilTextIndexReady(t, c, collection)
}

func waitUntilTextIndexReady(t *testing.T, c *client.Client, collection string) (index client.TextIndex) {
	harness.WaitUntil(t, "the text index is ready", func() (isReady bool) {
		var err error
		index, err = c.DescribeTextIndex(t.Context(), collection)
		return err == nil && index.State == client.IndexReady
	})
	return index
}

func (c *captionedCollection) createTextIndex() {
	createTextIndex(c.t, c.cluster.Client, c.Name, client.TextIndexOptions{Attributes: []string{"title", "details.keywords"}})
}

func (c *captionedCollection) drawWords(maxCount int) (words []string) {
	for range 1 + c.random.IntN(maxCount) {
		words = append(words, fmt.Sprint("w", int(math.Pow(200, c.random.Float64()))))
	}
	return words
}

// writeRows gives the row with key i the attributes id, which is i, and shoot, which is i % 7.
func (c *captionedCollection) writeRows(first, end int) {
	var rows []client.Row
	for index := first; index < end; index++ {
		key, title, keywords := fmt.Sprintf("%05d", index), c.drawWords(12), c.drawWords(5)
		c.wordsByKey[key] = slices.Concat(title, keywords)
		rows = append(rows, client.Row{Key: key, Vector: []float32{1, 2}, Attributes: map[string]any{
			"id": index, "shoot": index % 7, "title": strings.Join(title, " "), "details": map[string]any{"keywords": keywords}, "note": "w1",
		}})
	}
	insertRows(c.t, c.cluster.Client, c.Name, rows...)
}

func (c *captionedCollection) deleteRows(first, end int) {
	keys := slices.Sorted(maps.Keys(c.wordsByKey))[first:end]
	_, err := c.cluster.Client.Delete(c.t.Context(), c.Name, keys)
	require.NoError(c.t, err)
	for _, key := range keys {
		delete(c.wordsByKey, key)
	}
}

// scoreRows returns the BM25 score of each matching row.
func (c *captionedCollection) scoreRows(query []string, operator string) map[string]float64 {
	matchCounts, rowCount, meanLength := map[string]float64{}, float64(len(c.wordsByKey)), 0.0
	for _, words := range c.wordsByKey {
		for _, word := range slices.Compact(slices.Sorted(slices.Values(words))) {
			matchCounts[word]++
		}
		meanLength += float64(len(words)) / rowCount
	}
	scores := map[string]float64{}
	for key, words := range c.wordsByKey {
		score, hasAll := 0.0, true
		for _, word := range query {
			frequency := float64(len(words) - len(slices.DeleteFunc(slices.Clone(words), func(other string) bool { return other == word })))
			weight := math.Log(1 + (rowCount-matchCounts[word]+0.5)/(matchCounts[word]+0.5))
			score, hasAll = score+weight*frequency*2.2/(frequency+1.2*(0.25+0.75*float64(len(words))/meanLength)), hasAll && frequency > 0
		}
		if score > 0 && (hasAll || operator != "and") {
			scores[key] = score
		}
	}
	return scores
}

// requireRanking accepts either order of two rows whose scores differ only by rounding.
func (c *captionedCollection) requireRanking(hits []client.Hit, scores map[string]float64, topK int, description any) {
	expected := slices.SortedFunc(maps.Values(scores), func(left, right float64) int { return cmp.Compare(right, left) })
	require.Len(c.t, hits, min(topK, len(expected)), description)
	for index, hit := range hits {
		require.InEpsilon(c.t, expected[index], *hit.Score, 1e-5, description)
		require.InEpsilon(c.t, scores[hit.Key], *hit.Score, 1e-5, description)
		require.True(c.t, hit.Distance == 0 && (index == 0 || *hits[index-1].Score > *hit.Score || hits[index-1].Key < hit.Key), description)
	}
}

func (c *captionedCollection) checkRandomSearches(reader *client.Client, searchCount int) {
	for range searchCount {
		words, operator, maxID := c.drawWords(4), []string{"", "or", "and"}[c.random.IntN(3)], []int{5, 300, math.MaxInt32}[c.random.IntN(3)]
		query, scores := client.Query{Text: strings.Join(words, " "), TextOperator: operator, TopK: 1 + c.random.IntN(40)}, c.scoreRows(words, operator)
		if maxID < math.MaxInt32 {
			// The term index does not serve the second form.
			query.Filter = fmt.Sprintf([]string{"attributes.id < %d", "int(attributes.id) + 1 <= %d"}[c.random.IntN(2)], maxID)
			maps.DeleteFunc(scores, func(key string, _ float64) bool { return key >= fmt.Sprintf("%05d", maxID) })
		}
		c.requireRanking(searchHits(c.t, reader, c.Name, query, client.WithStrongConsistency()), scores, query.TopK, query)
		count, err := reader.CountByQuery(c.t.Context(), c.Name, client.CountQuery{Text: query.Text, TextOperator: operator, Filter: query.Filter})
		require.NoError(c.t, err)
		require.EqualValues(c.t, len(scores), count.RowCount, query)
	}
}

func TestKeywordSearchRanksByTheStatisticsOfTheWholeCollection(t *testing.T) {
	c := startCaptionedCollection(t, 5, nil)
	// This client's gateway learns of the writes only from its own searches.
	reader := c.cluster.NewClient(client.Config{Addresses: c.cluster.GetGRPCAddresses()[1:]})
	c.cluster.Client = c.cluster.NewClient(client.Config{Addresses: c.cluster.GetGRPCAddresses()[:1]})
	c.writeRows(0, 12)
	c.createTextIndex()
	for _, write := range []func(){
		func() {}, func() { c.writeRows(3, 4) }, func() { c.deleteRows(0, 1) }, func() { c.writeRows(0, 1500) },
		func() { c.Flush(); c.writeRows(500, 2000); c.deleteRows(0, 100) }, func() { c.Flush(); c.cluster.RestartNodes("query-0", "query-1") },
	} {
		write()
		c.checkRandomSearches(reader, 40)
	}
}

func TestKeywordSearchReadsTheStatisticsOnce(t *testing.T) {
	c := startCaptionedCollection(t, 1, nil)
	c.createTextIndex()
	c.writeRows(0, 100)
	reader := c.cluster.NewClient(client.Config{Addresses: c.cluster.GetGRPCAddresses()[:1]})
	// A shard that lags would be read by a call of its own.
	c.checkCount(100)
	for _, expectedLookupCount := range []float64{2, 3, 4} {
		result, err := reader.Search(t.Context(), c.Name, client.Query{Text: "w1 w2", Profile: true}, client.WithStrongConsistency())
		require.NoError(t, err)
		require.Equal(t, expectedLookupCount, c.cluster.SumMetric("query", "veclog_query_term_lookups_total"))
		require.Equal(t, "text", result.Profile[len(result.Profile)-1].Method)
		require.Positive(t, result.Profile[len(result.Profile)-1].EntryCount)
	}
}

func TestKeywordSearchWithGroupsAndPages(t *testing.T) {
	c := startCaptionedCollection(t, 3, nil)
	c.CreateIndex()
	c.createTextIndex()
	c.writeRows(0, 700)
	scores := c.scoreRows([]string{"w1", "w9"}, "or")
	query := client.Query{Text: "w1 w9", TopK: 37}
	var hits []client.Hit
	for ; query.Offset == len(hits); query.Offset += query.TopK {
		result, err := c.cluster.Client.Search(t.Context(), c.Name, query)
		require.NoError(t, err)
		require.True(t, result.Exact)
		hits, query.PageToken = append(hits, result.Hits...), result.NextPageToken
	}
	c.requireRanking(hits, scores, math.MaxInt, "pages")
	require.Equal(t, hits[5:15], searchHits(t, c.cluster.Client, c.Name, client.Query{Text: "w1 w9", Offset: 5}))
	for _, other := range []client.Query{{Text: "w1"}, {Text: "w1 w9", TextOperator: "and"}} {
		other.Offset, other.PageToken = query.Offset, query.PageToken
		_, err := c.cluster.Client.Search(t.Context(), c.Name, other)
		require.ErrorContains(t, err, "the token belongs to another query")
	}

	groupSizes := map[any]int{}
	expected := slices.DeleteFunc(hits, func(hit client.Hit) bool {
		groupSizes[hit.Attributes["shoot"]]++
		return groupSizes[hit.Attributes["shoot"]] > 2
	})
	for _, topK := range []int{9, 100} {
		require.Equal(t, expected[:min(topK, 14)], searchHits(t, c.cluster.Client, c.Name, client.Query{Text: "w1 w9", GroupBy: "shoot", GroupSize: 2, TopK: topK}))
	}
}

func checkHTTPText(t *testing.T, api httpAPI) {
	api.post("", `{"name": "texts", "dimension": 1, "metric": "l2", "shard_count": 2, "attribute_types": {"title": "string", "tags": "list<string>", "price": "number"}}`, http.StatusOK)
	api.post("/texts/insert", `{"rows": [
		{"key": "a", "vector": [1], "attributes": {"title": "Photo: Café in São Paulo", "tags": ["Red bicycles"]}},
		{"key": "b", "vector": [1], "attributes": {"title": "photo 红色自行车"}},
		{"key": "d", "vector": [1], "attributes": {"title": "photo NOT blue"}},
		{"key": "c", "vector": [1], "attributes": {"tags": ["photos", "blue", "car"]}}]}`, http.StatusOK)
	api.send(http.MethodGet, "/texts/text-index", "", http.StatusNotFound)
	for _, path := range []string{"/texts/search", "/texts/count"} {
		api.requireRejection(path, `{"text": "red"}`, http.StatusBadRequest, `collection "texts" has no text index`)
	}
	for body, message := range map[string]string{
		`{}`:                                     "attributes: list has 0 names",
		`{"attributes": [""]}`:                   "attributes[0]",
		`{"attributes": ["title", "title"]}`:     `attributes[1]: name "title" is repeated`,
		`{"attributes": ["price"]}`:              "has type number",
		`{"attributes": ["titel"]}`:              "titel",
		`{"attributes": ["a"], "language": "x"}`: `language: value is "x"`,
	} {
		api.requireRejection("/texts/text-index", body, http.StatusBadRequest, message)
	}
	for range 2 {
		api.post("/texts/text-index", `{"attributes": ["title", "tags"]}`, http.StatusOK)
	}
	api.requireRejection("/texts/text-index", `{"attributes": ["title"]}`, http.StatusConflict, "drop it first")
	harness.WaitUntil(t, "the text index is ready", func() bool {
		return api.send(http.MethodGet, "/texts/text-index", "", http.StatusOK).fields["state"] == "ready"
	})
	require.Equal(t, map[string]any{"state": "ready", "attributes": []any{"tags", "title"}, "language": "english", "progress": 1.0, "error": ""},
		api.send(http.MethodGet, "/texts/text-index", "", http.StatusOK).fields)

	for fields, expectedKeys := range map[string]string{
		`"text": "CAFE sao", "text_operator": "and"`: "a", `"text": "bicyclé"`: "a", `"text": "自行车"`: "b", `"text": "自行车 red", "text_operator": "and"`: "",
		`"text": "photo"`: "cdab", `"text": "-blue NOT \"("`: "dc", `"text": " ?! "`: "", `"text": "*", "text_operator": "and"`: "",
	} {
		body, keys := `{"consistency": "strong", `+fields+`}`, ""
		for _, hit := range api.post("/texts/search", body, http.StatusOK).fields["hits"].([]any) {
			keys += hit.(map[string]any)["key"].(string)
			require.Positive(t, hit.(map[string]any)["score"])
		}
		require.Equal(t, expectedKeys, keys, fields)
		require.Equal(t, fmt.Sprint(len(keys)), api.post("/texts/count", body, http.StatusOK).fields["row_count"], fields)
	}
	var manyWords strings.Builder
	for index := range 65 {
		fmt.Fprint(&manyWords, " w", index)
	}
	for body, message := range map[string]string{
		`{"text": ""}`: "vector and key are both empty",
		`{"text": "red", "text_operator": "xor"}`:        `text_operator: value is "xor"`,
		`{"text": "red", "max_distance": 1}`:             "max_distance",
		`{"text": "` + manyWords.String() + `"}`:         "text: value has 65 distinct words, expected at most 64",
		`{"text": "` + strings.Repeat("a ", 2049) + `"}`: "text: value has 4098 bytes, expected at most 4096",
	} {
		api.requireRejection("/texts/search", body, http.StatusBadRequest, message)
	}
	for range 2 {
		api.send(http.MethodDelete, "/texts/text-index", "", http.StatusOK)
		api.requireRejection("/texts/search", `{"text": "red"}`, http.StatusBadRequest, "has no text index")
	}
}

func TestTextIsRefusedUntilItsIndexIsBuilt(t *testing.T) {
	c := startCaptionedCollection(t, 1, nil)
	c.writeRows(0, 100)
	c.checkCount(100)
	c.cluster.AddFaults("query", faults.Rule{Point: termindex.FaultWriteFile, Action: faults.Hang})
	require.Contains(t, requireCommand(t, c.cluster, "text-index", "create", c.Name, "--attributes", "title,details.keywords", "--language", "none"), "building")
	_, err := c.cluster.Client.Search(t.Context(), c.Name, client.Query{Text: "w1"})
	require.Equal(t, codes.FailedPrecondition, status.Code(err), err)
	require.ErrorContains(t, err, "is being built")
	c.writeRows(50, 150)

	c.cluster.ClearFaults("query")
	waitUntilTextIndexReady(t, c.cluster.Client, c.Name)
	require.Regexp(t, `ready +details.keywords,title +none +100%`, requireCommand(t, c.cluster, "text-index", "describe", c.Name))
	c.checkRandomSearches(c.cluster.Client, 10)
	requireCommand(t, c.cluster, "text-index", "drop", c.Name)
	_, err = c.cluster.Client.DescribeTextIndex(t.Context(), c.Name)
	require.ErrorIs(t, err, client.ErrNotFound)
}

func (c *captionedCollection) checkCount(expected int) {
	count, err := c.cluster.Client.Count(c.t.Context(), c.Name)
	require.NoError(c.t, err)
	require.EqualValues(c.t, expected, count.RowCount)
}

func TestEveryCopyKeepsTheTextIndex(t *testing.T) {
	c := startCaptionedCollection(t, 1, nil)
	cluster, name := c.cluster, c.Name
	c.createTextIndex()
	c.writeRows(0, 200)
	backupURL := "file://" + t.TempDir()
	requireCommand(t, cluster, "backup", "--to", backupURL)
	requireCommand(t, cluster, "restore", "--from", backupURL, "--collection", name, "--as", "backup")
	harness.WaitUntil(t, "the bucket records the text index", func() bool {
		return hasFileWith(strings.TrimPrefix(cluster.GetObjectStoreURL(), "file://"), []byte("text_attributes"))
	})
	require.NoError(t, cluster.Client.DropCollection(t.Context(), name))
	_, catalog := cluster.OpenMetadata()
	harness.WaitUntil(t, "the dropped collection is sealed", func() bool { return len(catalog.GetState().SoftDeleted) == 0 })
	require.Len(t, catalog.GetState().TextIndexes, 1)
	requireCommand(t, cluster, "restore", "--from", cluster.GetObjectStoreURL(), "--collection", name, "--as", "store")
	requireCommand(t, cluster, "collection", "undrop", name, "--as", "undropped")
	for _, c.Name = range []string{"backup", "store", "undropped"} {
		index := waitUntilTextIndexReady(t, cluster.Client, c.Name)
		require.Equal(t, client.TextIndex{State: client.IndexReady, Attributes: []string{"details.keywords", "title"}, Language: "english", Progress: 1}, index)
		c.checkRandomSearches(cluster.Client, 5)
	}
}

func TestWordsLeaveTheQueryNodeWithTheirRowAndWithTheTextIndex(t *testing.T) {
	c := startTaggedCollection(t, 1, map[string][]string{"flush": {"--purge-delay=2s", "--gc-grace-period=1s"}})
	insertRows(t, c.cluster.Client, c.Name, client.Row{Key: "erased", Vector: []float32{1, 2}, Attributes: map[string]any{"tags": "Portrait of Xylophonist"}})
	createTextIndex(t, c.cluster.Client, c.Name, client.TextIndexOptions{Attributes: []string{"tags"}})
	harness.WaitUntil(t, "a term file has the word", func() bool { return hasFileWith(c.getTermDirectory(), []byte("xylophonist")) })
	_, err := c.cluster.Client.Delete(t.Context(), c.Name, []string{"erased"})
	require.NoError(t, err)
	require.Empty(t, searchHits(t, c.cluster.Client, c.Name, client.Query{Text: "xylophonist"}))
	harness.WaitUntil(t, "no term file has the word", func() bool { return !hasFileWith(c.getTermDirectory(), []byte("xylophonist")) })
	require.Len(t, searchHits(t, c.cluster.Client, c.Name, client.Query{Text: "tag"}), 10)

	require.NoError(t, c.cluster.Client.DropTextIndex(t.Context(), c.Name))
	harness.WaitUntil(t, "no term file remains", func() bool { return !hasFileWith(c.getTermDirectory(), []byte("VLTF")) })
}

func TestTextIndexNeedsAnAdminKeyOfItsCollection(t *testing.T) {
	t.Parallel()
	c := startSecureCluster(t)
	options := client.TextIndexOptions{Attributes: []string{"title"}}
	for _, name := range []string{"photos", "other"} {
		createSmallCollection(t, c.Client, name, 1)
		createTextIndex(t, c.Client, name, options)
	}
	for permission, changeCode := range map[string]codes.Code{"admin": codes.OK, "write": codes.PermissionDenied} {
		key, err := harness.RunCommand(t, "credentials", "--output-dir", string(c.bundle), "--add-key", permission, "--collections", "photos")
		require.NoError(t, err)
		ctx, scoped := harness.NewContext(t), c.NewClient(client.Config{TLS: c.tlsConfig, APIKey: strings.TrimSpace(key)})
		waitUntilTextIndexReady(t, scoped, "photos")
		for name, expected := range map[string]codes.Code{"photos": changeCode, "other": codes.PermissionDenied} {
			require.Equal(t, expected, status.Code(scoped.DropTextIndex(ctx, name)))
			_, err = scoped.CreateTextIndex(ctx, name, options)
			require.Equal(t, expected, status.Code(err))
		}
		_, err = scoped.DescribeTextIndex(ctx, "other")
		require.Equal(t, codes.PermissionDenied, status.Code(err))
	}
}

func TestTextIndexIsRefusedBeforeFeatureVersion5(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1, FlushNodeCount: 1, QueryNodeCount: 1, GatewayCount: 1})
	holdEmptyClusterAtVersion(t, cluster, feature.Version4)
	createSmallCollection(t, cluster.Client, "photos", 1)
	_, err := cluster.Client.CreateTextIndex(t.Context(), "photos", client.TextIndexOptions{Attributes: []string{"title"}})
	require.ErrorContains(t, err, "a text index requires feature version 5, but the cluster has 4")
}
