package test

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// startPhotoCluster returns a cluster with an empty collection "photos", none of whose query nodes holds all shards.
func startPhotoCluster(t *testing.T, attributeTypes map[string]string) *harness.Cluster {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{LogNodeCount: 1, QueryNodeCount: 4})
	_, err := cluster.Client.CreateCollection(t.Context(), client.Collection{Name: "photos", Dimension: 2, Metric: "l2", ShardCount: 8, AttributeTypes: attributeTypes})
	require.NoError(t, err)
	return cluster
}

func insertNumberedPhotos(t *testing.T, c *client.Client, rowCount int, buildAttributes func(index int) map[string]any) (rows []client.Row) {
	for index := range rowCount {
		rows = append(rows, client.Row{Key: fmt.Sprintf("photo-%05d", index), Vector: []float32{float32(index), 0}, Attributes: buildAttributes(index)})
	}
	for batch := range slices.Chunk(rows, 2000) {
		insertRows(t, c, "photos", batch...)
	}
	return rows
}

func scanKeysInOrder(t *testing.T, c *client.Client, query client.ScanQuery) (keys []string, pageCount int) {
	for page, err := range c.ScanPages(t.Context(), "photos", query) {
		require.NoError(t, err)
		for _, row := range page.Rows {
			keys = append(keys, row.Key)
		}
		pageCount++
	}
	return keys, pageCount
}

func TestFacetsAreExactAcrossNodes(t *testing.T) {
	cluster := startPhotoCluster(t, nil)
	// The serials are too many and too evenly spread for the first round.
	rows := insertNumberedPhotos(t, cluster.Client, 20_000, func(index int) map[string]any {
		return map[string]any{
			"license": []string{"editorial", "commercial", "commercial"}[index%3], "serial": fmt.Sprintf("serial-%040d", index*index%19_997),
			"keywords": []string{fmt.Sprint("k", index%7), fmt.Sprint("k", index%1009)},
		}
	})
	for _, filter := range []string{"", `key >= "photo-19000"`} {
		names, matches := []string{"license", "serial", "keywords", "absent"}, rows
		if filter != "" {
			matches = rows[19_000:]
		}
		result, err := cluster.Client.CountByQuery(t.Context(), "photos", client.CountQuery{Filter: filter, Facets: names})
		require.NoError(t, err)
		require.EqualValues(t, len(matches), result.RowCount)
		for index, name := range names {
			rowCounts := map[string]uint64{}
			for _, row := range matches {
				values, _ := row.Attributes[name].([]string)
				if text, isText := row.Attributes[name].(string); isText {
					values = []string{text}
				}
				for _, value := range slices.Compact(slices.Clone(values)) {
					rowCounts[value]++
				}
			}
			values := slices.SortedFunc(maps.Keys(rowCounts), func(left, right string) int {
				return cmp.Or(cmp.Compare(rowCounts[right], rowCounts[left]), strings.Compare(left, right))
			})
			expected := client.Facet{Attribute: name, Values: []client.FacetValue{}}
			for _, value := range values[:min(len(values), 20)] {
				expected.Values = append(expected.Values, client.FacetValue{Value: value, RowCount: rowCounts[value]})
			}
			require.Equal(t, expected, result.Facets[index], filter)
		}
	}
}

func TestFacetsAreRefusedOnlyBeyondTheirTotalSize(t *testing.T) {
	c := startPhotoCluster(t, nil).Client
	// Each of these attributes has 3 MB of values, and the second round has 16 MiB for all facets.
	captionNames, absentNames := strings.Split("abcdefgh", ""), strings.Split("ijklmnopqrstuv", "")
	insertNumberedPhotos(t, c, 3000, func(index int) map[string]any {
		captions := map[string]any{}
		for _, name := range captionNames {
			captions[name] = fmt.Sprintf("%01000d", index)
		}
		return captions
	})
	result, err := c.CountByQuery(t.Context(), "photos", client.CountQuery{Facets: slices.Concat(captionNames[:2], absentNames), FacetLimit: 1})
	require.NoError(t, err, "a facet with few values leaves its share to the others")
	for _, facet := range result.Facets[:2] {
		require.Equal(t, []client.FacetValue{{Value: strings.Repeat("0", 1000), RowCount: 1}}, facet.Values)
	}
	_, err = c.CountByQuery(t.Context(), "photos", client.CountQuery{Facets: captionNames, FacetLimit: 1})
	require.ErrorIs(t, err, client.ErrInvalidArgument)
	require.ErrorContains(t, err, "too many have similar counts")
}

func TestFacetsAndOrderKeepEveryType(t *testing.T) {
	cluster := startPhotoCluster(t, nil)
	ascending := []any{
		false, true, -1e300, int64(math.MinInt64), int64(-1<<53 - 1), -0.5, 0.0, 2.0, float64(1 << 53), int64(1<<53 + 1), uint64(math.MaxUint64), 1e300,
		"", "2026", "a\"é", "2026-01-31T12:00:00+09:00", "2026-01-31T04:00:00Z", "2026-02-01",
	}
	values := append(slices.Clone(ascending), nil, []any{}, map[string]any{"name": 1})
	var keys []string
	for _, row := range insertNumberedPhotos(t, cluster.Client, len(values), func(index int) map[string]any { return map[string]any{"value": values[index], "other": 1} }) {
		keys = append(keys, row.Key)
	}
	actual, pageCount := scanKeysInOrder(t, cluster.Client, client.ScanQuery{OrderBy: "value", Limit: 1})
	require.Equal(t, []any{keys, len(keys)}, []any{actual, pageCount})
	slices.Reverse(keys[:len(ascending)])
	actual, _ = scanKeysInOrder(t, cluster.Client, client.ScanQuery{OrderBy: "value", Descending: true, Limit: 4})
	require.Equal(t, keys, actual)

	result, err := cluster.Client.CountByQuery(t.Context(), "photos", client.CountQuery{Facets: []string{"value"}})
	require.NoError(t, err)
	var facetValues []any
	for _, value := range result.Facets[0].Values {
		facetValues = append(facetValues, value.Value)
	}
	require.ElementsMatch(t, ascending, facetValues)

	api := newHTTPAPI(t, cluster)
	response, err := harness.HTTPClient.Post("http://"+api.address+"/v1/collections/photos/count", "application/json",
		strings.NewReader(`{"facets": ["value"], "filter": "attributes.value in [true, 2, 9007199254740993, '2026']"}`))
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Contains(t, string(body), `"facets":[{"attribute":"value","values":[{"value":true,"row_count":"1"},{"value":2,"row_count":"1"},`+
		`{"value":9007199254740993,"row_count":"1"},{"value":"2026","row_count":"1"}]}]`)
	for _, order := range []string{"", `"order_by": "value", `} {
		for names, expected := range map[string]string{`["other"]`: `{"other": 1}`, `[]`: `{}`} {
			rows := api.post("/photos/scan", `{`+order+`"limit": 1, "output_attributes": `+names+`}`, http.StatusOK).fields["rows"].([]any)
			require.JSONEq(t, expected, encodeJSON(t, rows[0].(map[string]any)["attributes"]))
		}
	}
}

func TestFacetAndOrderFlags(t *testing.T) {
	cluster := startPhotoCluster(t, nil)
	insertNumberedPhotos(t, cluster.Client, 3, func(index int) map[string]any {
		return map[string]any{"license": fmt.Sprint("l", index%2), "rating": index}
	})
	for expected, arguments := range map[string][]string{
		`^3\n\nFACET +VALUE +ROWS\nlicense +"l0" +2\nrating +0 +1\n$`:  {"count", "photos", "--facets=license,rating", "--facet-limit=1"},
		`photo-00002 +\{"rating":2\}.*\nphoto-00001 .*\nNext cursor: `: {"scan", "photos", "--order-by=rating", "--descending", "--output-attributes=rating", "--limit=2"},
	} {
		output, err := cluster.RunCommand(arguments...)
		require.NoError(t, err)
		require.Regexp(t, expected, output)
	}
}

func TestOrderedScanReturnsEachUnchangedRowOnce(t *testing.T) {
	const rowCount, pageSize = 3000, 100
	c := startPhotoCluster(t, nil).Client
	// A page of these rows exceeds the first reservation of the gateway.
	rows := insertNumberedPhotos(t, c, rowCount, func(index int) map[string]any {
		return map[string]any{"rating": index / 700, "caption": strings.Repeat("x", 8000)}
	})
	var expected, actual []string
	for _, row := range rows {
		expected = append(expected, row.Key)
	}
	for page, err := range c.ScanPages(t.Context(), "photos", client.ScanQuery{OrderBy: "rating", Limit: pageSize}) {
		require.NoError(t, err)
		require.Len(t, page.Rows, pageSize)
		for _, row := range page.Rows {
			actual = append(actual, row.Key)
		}
		// The cursor's own row disappears, an earlier row is added, and a later row is written again with its value.
		_, err = c.Delete(t.Context(), "photos", actual[len(actual)-1:])
		require.NoError(t, err)
		insertRows(t, c, "photos", client.Row{Key: fmt.Sprint("new-", len(actual)), Vector: []float32{0, 0}, Attributes: map[string]any{"rating": -1}}, rows[min(len(actual), rowCount-1)])
	}
	require.Equal(t, expected, actual)
}

func TestInvalidFacetsAndOrdersAreRefused(t *testing.T) {
	cluster := startPhotoCluster(t, map[string]string{"license": "string", "tags": "list<string>", "faces": "list<object>", "camera": "object"})
	insertNumberedPhotos(t, cluster.Client, 3, func(int) map[string]any { return map[string]any{"license": "a"} })
	getCursor := func(query client.ScanQuery) string {
		page, err := cluster.Client.Scan(t.Context(), "photos", query)
		require.NoError(t, err)
		return page.NextCursor
	}
	plainCursor, orderedCursor := getCursor(client.ScanQuery{Limit: 1}), getCursor(client.ScanQuery{Limit: 1, OrderBy: "license"})
	for _, call := range [][3]string{
		{"count", `{"facets": ["licence"]}`, `facets[0]: attribute "licence" is not declared`},
		{"count", `{"facets": ["tags", ""]}`, `facets[1]: value is ""`},
		{"count", `{"facets": ["tags", "tags"]}`, "listed twice"},
		{"count", `{"facets": ["camera"]}`, "has type object"},
		{"count", `{"facets": ["faces"]}`, "has type list<object>"},
		{"count", `{"facets": [` + strings.Repeat(`"tags", `, 16) + `"tags"]}`, "facets: 17 elements exceed the limit of 16"},
		{"count", `{"facets": ["tags"], "facet_limit": 0}`, "facet_limit: value is 0, expected 1 to 1000"},
		{"count", `{"facets": ["tags"], "facet_limit": 1001}`, "facet_limit: value is 1001"},
		{"count", `{"facet_limit": 5}`, "facets is empty"},
		{"scan", `{"order_by": "licence"}`, `order_by: attribute "licence" is not declared`},
		{"scan", `{"order_by": "tags"}`, `order_by: attribute "tags" has type list<string>`},
		{"scan", `{"descending": true}`, "order_by is empty"},
		{"scan", `{"output_attributes": ["licence"]}`, "output_attributes[0]"},
		{"scan", `{"order_by": "license", "cursor": "` + plainCursor + `"}`, "another order"},
		{"scan", `{"order_by": "license", "descending": true, "cursor": "` + orderedCursor + `"}`, "another order"},
		{"scan", `{"cursor": "` + orderedCursor + `"}`, "another order"},
	} {
		newHTTPAPI(t, cluster).requireRejection("/photos/"+call[0], call[1], http.StatusBadRequest, call[2])
	}
}

// A query node of feature version 4 would ignore these fields.
func TestSearchPageFieldsNeedFeatureVersion5(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{LogNodeCount: 1})
	holdEmptyClusterAtVersion(t, cluster, feature.Version4)
	api := newHTTPAPI(t, cluster)
	api.post("", `{"name": "photos", "dimension": 2, "metric": "l2", "shard_count": 2}`, http.StatusOK)
	for _, call := range [][2]string{{"count", `{"facets": ["a"]}`}, {"scan", `{"order_by": "a"}`}, {"scan", `{"output_attributes": ["a"]}`}, {"search", `{"key": "a", "rank_by": "1"}`}} {
		api.requireRejection("/photos/"+call[0], call[1], http.StatusBadRequest, "feature version 4")
	}
}
