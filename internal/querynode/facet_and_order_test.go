package querynode

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

var (
	facetNames = []string{"owner", "title", "tags", "mixed", "camera.make", "absent", "contributor", "keywords"}
	firstDate  = time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)
)

// mixedModel is a filterModel whose rows also have values of every type, and some of whose keys are times.
type mixedModel struct {
	*filterModel
	fields map[string]map[string]any
	// prunedNames has the facets of which a count has omitted the rare values.
	prunedNames map[string]bool
}

func startMixedModel(t *testing.T) *mixedModel {
	return &mixedModel{startFilterModel(t), map[string]map[string]any{}, map[string]bool{}}
}

func (m *mixedModel) drawMixedValue() any {
	instant := firstDate.Add(time.Duration(m.random.IntN(2000)) * time.Hour)
	return []any{
		nil, nil, m.random.IntN(2) == 0, float64(m.random.IntN(4000)-2000) / 4, fmt.Sprint("text ", m.random.IntN(1000)), "",
		instant.Format(time.RFC3339), instant.In(time.FixedZone("", -5*3600)).Format(time.RFC3339),
		[]any{"text 1", 2.5, "text 1", nil, []any{"nested"}}, map[string]any{"name": 1.0},
	}[m.random.IntN(10)]
}

func (m *mixedModel) drawSkewedValue() string {
	return fmt.Sprint("value ", int(math.Pow(100_000, m.random.Float64())))
}

func (m *mixedModel) writeMixedRows(count, keyCount int, deleteShare float64) {
	for range count {
		keyIndex := m.random.IntN(keyCount)
		key := fmt.Sprint("key-", keyIndex)
		if keyIndex%5 == 0 {
			key = firstDate.Add(time.Duration(keyIndex) * time.Minute).Format(time.RFC3339)
		}
		if delete(m.rows, key); m.random.Float64() < deleteShare {
			m.deleteRow(key)
			continue
		}
		fields := map[string]any{
			"owner": float64(m.random.IntN(1 + m.random.IntN(50))), "price": float64(m.random.IntN(10_000)), "title": fmt.Sprint("title ", m.random.IntN(100_000)),
			"mixed": m.drawMixedValue(), "isSafe": m.random.IntN(10) > 0, "contributor": m.drawSkewedValue(),
			"keywords": []any{m.drawSkewedValue(), m.drawSkewedValue(), m.drawSkewedValue(), firstDate.AddDate(0, 0, m.random.IntN(9)).Format(time.RFC3339)},
		}
		if m.random.IntN(10) == 0 {
			fields["keywords"] = m.drawSkewedValue()
		}
		if m.random.IntN(4) > 0 {
			fields["tags"] = []any{fmt.Sprint("t", m.random.IntN(3)), fmt.Sprint("t", m.random.IntN(500))}
			fields["camera"] = map[string]any{"make": fmt.Sprint("make ", m.random.IntN(5))}
		}
		encoded, err := attributes.EncodeMap(fields)
		require.NoError(m.t, err)
		m.appendRow(record.Row{Key: []byte(key), Vector: vector.AsBytes(makeVector(0)), Attributes: encoded})
		m.rows[key], m.fields[key] = modelRow{key: key, owner: int(fields["owner"].(float64)), encoded: encoded}, fields
	}
}

func (m *mixedModel) getValue(key, name string) any {
	if camera, exists := m.fields[key]["camera"].(map[string]any); exists && name == "camera.make" {
		return camera["make"]
	}
	return m.fields[key][name]
}

func (m *mixedModel) checkFacets(expression string, matches []modelRow) {
	request := &querypb.CountRequest{Selection: m.selectHeads(testTimeout), Filter: expression, Facets: facetNames, FacetLimit: 3, FacetSize: 1 << 30}
	request.CountsRareValues = m.random.IntN(3) == 0
	response, err := m.node.Count(m.t.Context(), request)
	require.NoError(m.t, err)
	require.EqualValues(m.t, len(matches), response.RowCount)
	for index, name := range facetNames {
		expected, actual := map[any]uint64{}, map[any]uint64{}
		for _, row := range matches {
			values, isList := m.getValue(row.key, name).([]any)
			if !isList {
				values = []any{m.getValue(row.key, name)}
			}
			for valueIndex, value := range values {
				switch value.(type) {
				case bool, float64, string:
					if slices.Index(values[:valueIndex+1], value) == valueIndex {
						expected[value]++
					}
				}
			}
		}
		for valueIndex, term := range response.Facets[index].Terms {
			value := termquery.DecodeScalar(termquery.Term(term))
			if number, isNumber := value.(attributes.Number); isNumber {
				value = number.Rounded
			}
			actual[value] = response.Facets[index].RowCounts[valueIndex]
		}
		if bound := response.Facets[index].MaxOmittedRowCount; bound > 0 {
			require.False(m.t, request.CountsRareValues)
			require.Greater(m.t, slices.Sorted(maps.Values(actual))[len(actual)-int(request.FacetLimit)], bound)
			maps.DeleteFunc(expected, func(value any, rowCount uint64) bool { return actual[value] == 0 && rowCount <= bound })
			m.prunedNames[name] = true
		}
		require.Equal(m.t, expected, actual, "%s among %q", name, expression)
	}
}

// modelSortKey orders values without their terms. typeRank is 0 for a row without a scalar.
type modelSortKey struct {
	typeRank  int
	number    float64
	text, key string
}

func newModelSortKey(key string, value any, sortsTimesAsText bool) modelSortKey {
	switch typed := value.(type) {
	case bool:
		return modelSortKey{1, 0, fmt.Sprint(typed), key}
	case float64:
		return modelSortKey{2, typed, "", key}
	case string:
		if instant, err := time.Parse(time.RFC3339, typed); err == nil && !sortsTimesAsText {
			return modelSortKey{4, float64(instant.Unix()), "", key}
		}
		return modelSortKey{3, 0, typed, key}
	}
	return modelSortKey{key: key}
}

// checkOrderedScan reads pages of limit rows, after a random row if they would be more than maxPageCount.
func (m *mixedModel) checkOrderedScan(expression string, matches []modelRow, order *querypb.ScanOrder, limit, maxPageCount int) {
	var expected []modelSortKey
	for _, row := range matches {
		expected = append(expected, newModelSortKey(row.key, m.getValue(row.key, order.Attribute), order.SortsTimesAsText))
	}
	slices.SortFunc(expected, func(left, right modelSortKey) int {
		result := cmp.Or(cmp.Compare(left.typeRank, right.typeRank), cmp.Compare(left.number, right.number), strings.Compare(left.text, right.text))
		if order.IsDescending || left.typeRank == 0 || right.typeRank == 0 {
			result = -result
		}
		return cmp.Or(result, strings.Compare(left.key, right.key))
	})
	if len(expected) > limit*maxPageCount && m.random.IntN(4) > 0 {
		index := m.random.IntN(len(expected))
		order.StartKey, expected = expected[index].key, expected[index+1:]
		order.StartValue = termquery.NewOrder(order.Attribute, false, order.SortsTimesAsText).AppendValue(nil, m.rows[order.StartKey].encoded)
	}
	for range maxPageCount {
		response, err := m.node.Scan(m.t.Context(), &querypb.ScanRequest{Selection: m.selectHeads(testTimeout), Filter: expression, Limit: uint32(limit), Order: order})
		require.NoError(m.t, err)
		var expectedKeys, actualKeys []string
		for _, row := range expected[:min(limit, len(expected))] {
			expectedKeys = append(expectedKeys, row.key)
		}
		page := response.OrderedPage
		for _, row := range page.Rows {
			actualKeys = append(actualKeys, row.Key)
			require.Equal(m.t, m.rows[row.Key].encoded, row.Attributes)
		}
		require.Equal(m.t, expectedKeys, actualKeys, "%q in order %v", expression, order)
		if require.Equal(m.t, len(expected) > limit, page.IsTruncated); !page.IsTruncated {
			return
		}
		expected, order.StartKey, order.StartValue = expected[limit:], actualKeys[limit-1], page.Values[limit-1]
	}
}

func (m *mixedModel) waitForColumns(columns ...termquery.Column) {
	for _, column := range columns {
		require.NoError(m.t, m.node.getAssignment()[m.schema.Id].indexes.terms.WaitForBuild(m.t.Context(), termquery.SelectAllRows(column)))
	}
}

func TestFacetsAndOrderedScansEqualAPlainEvaluation(t *testing.T) {
	const keyCount = 16_000
	m := startMixedModel(t)
	for step := range 9 {
		m.writeMixedRows(keyCount/2, keyCount, 0.15)
		if shardIndex := uint32(m.random.IntN(testShardCount)); step%3 > 0 {
			if m.sealShard(shardIndex); step%3 == 2 {
				m.compactShard(shardIndex)
			}
		}
		if step == 6 {
			m.stopNode()
			m.startNode()
		}
		for _, expression := range []string{"", "attributes.price >= 2000", `attributes.price >= 2000 && !attributes.title.endsWith("7")`, m.drawExpression()} {
			matches := m.listMatches(cmp.Or(expression, "true"))
			m.checkFacets(expression, matches)
			for _, name := range []string{"price", "mixed", "isSafe", "camera.make", "absent"} {
				m.checkOrderedScan(expression, matches, &querypb.ScanOrder{Attribute: name, IsDescending: m.random.IntN(2) == 0}, []int{1, 20, 1500}[m.random.IntN(3)], 3)
			}
			m.checkOrderedScan(expression, matches, &querypb.ScanOrder{Attribute: "mixed", IsDescending: step%2 == 0, SortsTimesAsText: true}, 700, 3)
		}
		m.waitForColumns(termquery.Column{Name: "contributor"}, termquery.Column{Name: "keywords"}, termquery.Column{Name: "keywords", Kind: termquery.KindElements})
	}
	require.Subset(t, m.prunedNames, map[string]bool{"contributor": true, "keywords": true})
}

func TestFacetsAndOrderedPagesOfAllRowsNeedNoFullPass(t *testing.T) {
	m := startMixedModel(t)
	m.writeMixedRows(2*minFullPassRowCount, 1<<20, 0)
	m.checkCount("true", m.listMatches("true"))
	m.waitForColumns(keyColumn, termquery.Column{Name: "owner"}, termquery.NewOrder("isSafe", false, false).Column, termquery.NewOrder("price", false, false).Column)
	// No read can run a full pass while the test holds the slot.
	slot := m.node.getAssignment()[m.schema.Id].indexes.fullPassSlot
	slot <- struct{}{}
	passCount := testutil.ToFloat64(m.node.metrics.fullPasses)
	m.checkFacets("", m.listMatches("true"))
	for _, expression := range []string{"true", `attributes.title.endsWith("7")`} {
		for _, name := range []string{"price", "isSafe"} {
			m.checkOrderedScan(expression, m.listMatches(expression), &querypb.ScanOrder{Attribute: name, IsDescending: true}, 20, 3)
		}
	}
	require.Equal(t, passCount, testutil.ToFloat64(m.node.metrics.fullPasses))

	<-slot
	const rareExpression = `attributes.title.endsWith("7777")`
	m.checkOrderedScan(rareExpression, m.listMatches(rareExpression), &querypb.ScanOrder{Attribute: "price"}, 20, 1)
	require.Equal(t, passCount+1, testutil.ToFloat64(m.node.metrics.fullPasses))
}

func TestFacetsBeyondTheNodesMemoryAreRefused(t *testing.T) {
	m := startMixedModel(t)
	m.writeMixedRows(2000, 1<<20, 0)
	// The first count starts to index the titles, whose ordinals would fit the limit.
	m.faults.SetRules(faults.Rule{Point: termindex.FaultWriteFile, Action: faults.Hang})
	countTitles := func() codes.Code {
		_, err := m.node.Count(t.Context(), &querypb.CountRequest{Selection: m.selectHeads(testTimeout), Facets: []string{"title"}, FacetLimit: 5})
		return status.Code(err)
	}
	memory := m.node.memory
	// A worker and its batch fit, and the table of the titles does not.
	releaseMemory := fillReadBudget(&memory.reads, memory.reads.limit-(freeMultiple+1)*(workerByteCount+batchByteCount+16<<10))
	_, err := m.node.Count(t.Context(), &querypb.CountRequest{Selection: m.selectHeads(testTimeout), Facets: []string{"absent"}, FacetLimit: 5})
	require.NoError(t, err, "a facet without values fits")
	require.Equal(t, codes.ResourceExhausted, countTitles(), "other counts hold the memory")
	releaseMemory()
	require.Equal(t, codes.OK, countTitles())
	memory.responseLimit = 100_000
	require.Equal(t, codes.InvalidArgument, countTitles(), "no retry can succeed")
	requireEmptyBudget(t, &memory.reads)
}
