package querynode

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/search/filter"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// modelRow is a live row, whose vector is at distance from makeVector(0).
type modelRow struct {
	key      string
	distance float32
	owner    int
	encoded  []byte
}

// filterModel writes rows to a node, and evaluates filters on its own copy of them.
type filterModel struct {
	*fixture
	random *rand.Rand
	rows   map[string]modelRow
}

func startFilterModel(t *testing.T) *filterModel {
	return &filterModel{fixture: newFixture(t).startNode(), random: rand.New(rand.NewPCG(1, 2)), rows: map[string]modelRow{}}
}

// writeRows inserts the keys with indexes from getKeyIndex, or deletes deleteShare of them. Many distances are equal.
func (m *filterModel) writeRows(count int, deleteShare float64, getKeyIndex func(int) int) {
	var rows [testShardCount][]record.Row
	for index := range count {
		keyIndex := getKeyIndex(index)
		shardIndex := uint32(keyIndex % testShardCount)
		row := record.Row{Key: []byte(makeKey(shardIndex, keyIndex)), Deleted: m.random.Float64() < deleteShare}
		if delete(m.rows, string(row.Key)); !row.Deleted {
			value, owner := float32(m.random.IntN(1000)), m.random.IntN(1+m.random.IntN(50))
			fields := map[string]any{"owner": owner, "price": m.random.IntN(10_000), "title": fmt.Sprint("title ", m.random.IntN(100_000))}
			if m.random.IntN(4) > 0 {
				fields["tags"] = []string{fmt.Sprint("t", m.random.IntN(3)), fmt.Sprint("t", m.random.IntN(500))}
			}
			encoded, err := attributes.EncodeMap(fields)
			require.NoError(m.t, err)
			row.Vector, row.Attributes = vector.AsBytes(makeVector(value)), encoded
			m.rows[string(row.Key)] = modelRow{string(row.Key), value * value, owner, encoded}
		}
		rows[shardIndex] = append(rows[shardIndex], row)
	}
	for shardIndex, shardRows := range rows {
		for batch := range slices.Chunk(shardRows, 500) {
			m.log.updateShard(uint32(shardIndex), func(s *fakeShardLog) { s.Append(batch...) })
		}
	}
}

// listMatches returns the rows that pass expression, in the order of a search.
func (m *filterModel) listMatches(expression string) (matches []modelRow) {
	compiled, err := filter.Compile(expression)
	require.NoError(m.t, err)
	for _, row := range m.rows {
		isMatch, err := compiled.Match([]byte(row.key), row.encoded)
		if require.NoError(m.t, err); isMatch {
			matches = append(matches, row)
		}
	}
	slices.SortFunc(matches, func(left, right modelRow) int {
		return cmp.Or(cmp.Compare(left.distance, right.distance), strings.Compare(left.key, right.key))
	})
	return matches
}

// checkSearch compares a search with matches, and returns its cost.
func (m *filterModel) checkSearch(request *querypb.SearchRequest, matches []modelRow) *querypb.SearchCost {
	var expected, actual []string
	groupSizes := map[int]uint32{}
	for _, row := range matches {
		isInRange := request.MaxDistance == nil || row.distance <= *request.MaxDistance
		if groupSizes[row.owner]++; isInRange && len(expected) < int(request.TopK) && (request.GroupBy == "" || groupSizes[row.owner] <= request.GroupSize) {
			expected = append(expected, fmt.Sprint(row.key, " ", row.distance))
		}
	}
	request.Selection, request.Vector = m.selectHeads(testTimeout), makeVector(0)
	response, err := m.node.Search(m.t.Context(), request)
	require.NoError(m.t, err)
	for _, hit := range response.Hits {
		actual = append(actual, fmt.Sprint(hit.Key, " ", hit.Distance))
	}
	require.Equal(m.t, expected, actual, "%s with top_k %d and group_by %q, by %s", request.Filter, request.TopK, request.GroupBy, response.Cost.Method)
	return response.Cost
}

func (m *filterModel) checkCount(expression string, matches []modelRow) {
	response, err := m.node.Count(m.t.Context(), &querypb.CountRequest{Selection: m.selectHeads(testTimeout), Filter: expression})
	require.NoError(m.t, err)
	require.EqualValues(m.t, len(matches), response.RowCount, expression)
}

func (m *filterModel) checkScan(expression string, matches []modelRow) {
	var expected, actual []string
	for _, row := range matches {
		expected = append(expected, row.key)
	}
	for cursor := (&querypb.ScanCursor{}); cursor.Shard < testShardCount; {
		selection := m.selectHeads(testTimeout)
		selection.Shards, selection.MinimumPositions = selection.Shards[cursor.Shard:][:1], selection.MinimumPositions[cursor.Shard:][:1]
		response, err := m.node.Scan(m.t.Context(), &querypb.ScanRequest{Selection: selection, Start: cursor, Filter: expression, Limit: uint32(1 + len(matches)/5)})
		require.NoError(m.t, err)
		for _, row := range response.Pages[0].Rows {
			actual = append(actual, row.Key)
		}
		cursor = response.Pages[0].Next
	}
	slices.Sort(expected)
	slices.Sort(actual)
	require.Equal(m.t, expected, actual, expression)
}

func (m *filterModel) waitForTerms(expression string) {
	compiled, err := filter.Compile(expression)
	require.NoError(m.t, err)
	// The count starts the build.
	m.checkCount(expression, m.listMatches(expression))
	require.NoError(m.t, m.node.getAssignment()[m.schema.Id].indexes.terms.WaitForBuild(m.t.Context(), compiled.GetSelector()))
}

func (m *filterModel) drawExpression() string {
	drawTest := func() string {
		return []string{
			fmt.Sprint("attributes.owner == ", m.random.IntN(50)),
			fmt.Sprint("attributes.owner != ", m.random.IntN(3)),
			fmt.Sprintf("attributes.owner in [%d, %d]", m.random.IntN(50), m.random.IntN(50)),
			fmt.Sprint("attributes.price < ", m.random.IntN(1+m.random.IntN(10_000))),
			fmt.Sprintf(`"t%d" in attributes.tags`, m.random.IntN(1+m.random.IntN(2)*500)),
			"!has(attributes.tags)",
			fmt.Sprintf(`key.startsWith("key-%d")`, m.random.IntN(30)),
			fmt.Sprintf(`attributes.title.endsWith("%d")`, m.random.IntN(100)),
			fmt.Sprintf(`attributes.title.matches("%d$")`, m.random.IntN(10)),
		}[m.random.IntN(9)]
	}
	expression := drawTest()
	for range m.random.IntN(3) {
		expression = "(" + expression + []string{") && ", ") && ", ") || "}[m.random.IntN(3)] + drawTest()
	}
	return expression
}

func TestFilteredReadsEqualAPlainEvaluation(t *testing.T) {
	const keyCount = 6000
	m, methods := startFilterModel(t), map[querypb.SearchMethod]int{}
	for step := range 24 {
		m.writeRows(1+m.random.IntN(keyCount/4), 0.2, func(int) int { return m.random.IntN(keyCount) })
		if shardIndex := uint32(m.random.IntN(testShardCount)); step%3 > 0 {
			if m.sealShard(shardIndex); step%3 == 2 {
				m.compactShard(shardIndex)
			}
		}
		if step%8 == 7 {
			m.stopNode()
			m.startNode()
		}
		for range 8 {
			expression := m.drawExpression()
			matches := m.listMatches(expression)
			request := &querypb.SearchRequest{Filter: expression, TopK: []uint32{1, 10, 300}[m.random.IntN(3)]}
			if m.random.IntN(3) == 0 {
				request.GroupBy, request.GroupSize = "owner", 1+m.random.Uint32N(3)
			}
			if m.random.IntN(4) == 0 {
				request.MaxDistance = new(float32(200 * 200))
			}
			methods[m.checkSearch(request, matches).Method]++
			m.checkCount(expression, matches)
			m.checkScan(expression, matches)
		}
	}
	require.Positive(t, methods[methodMatches])
	require.Positive(t, methods[methodScan])
}

func TestPlannerChoosesByTheNumberOfMatches(t *testing.T) {
	const rowCount = minFullPassRowCount * 5 / 4
	m := startFilterModel(t)
	m.writeRows(rowCount, 0, func(index int) int { return index })
	m.sealShard(0)
	m.waitForHandoff(0)
	m.waitForTerms(`attributes.price < 20 && attributes.owner == 1`)
	for expression, expectedMethod := range map[string]querypb.SearchMethod{
		`attributes.price < 20`:                                     methodMatches,
		`attributes.price < 5000`:                                   methodScan,
		`attributes.price < 200 && attributes.title.endsWith("7")`:  methodMatches,
		`attributes.title.endsWith("7")`:                            methodScan,
		`attributes.title.endsWith("7777")`:                         methodFullPass,
		`attributes.title.matches("7777$")`:                         methodFullPass,
		`attributes.price >= 1 && attributes.title.endsWith("777")`: methodFullPass,
	} {
		matches, previousPassCount := m.listMatches(expression), testutil.ToFloat64(m.node.metrics.fullPasses)
		for _, request := range []*querypb.SearchRequest{{Filter: expression, TopK: 50}, {Filter: expression, TopK: 50, GroupBy: "owner", GroupSize: 2}} {
			cost := m.checkSearch(request, matches)
			if require.Equal(t, expectedMethod, cost.Method, expression); expectedMethod == methodMatches {
				require.Less(t, cost.VectorCount, uint64(rowCount/scanCostRatio), expression)
			}
		}
		require.Equal(t, expectedMethod == methodFullPass, testutil.ToFloat64(m.node.metrics.fullPasses) > previousPassCount, expression)
		m.checkCount(expression, matches)
	}
}

func TestFullPassesWaitForTheirTurnAndDelayNoOtherRead(t *testing.T) {
	const unserved, served = `attributes.title.endsWith("7777")`, `attributes.price < 5000`
	f := newFixture(t)
	f.config.MaxPendingReads = 2 * fullPassCoreRatio
	m := &filterModel{fixture: f.startNode(), random: rand.New(rand.NewPCG(1, 2)), rows: map[string]modelRow{}}
	m.writeRows(minFullPassRowCount+1, 0, func(index int) int { return index })
	m.waitForTerms(served)
	slot := m.node.getAssignment()[m.schema.Id].indexes.fullPassSlot
	slot <- struct{}{}
	countRows := func(ctx context.Context) error {
		_, err := m.node.Count(ctx, &querypb.CountRequest{Selection: m.selectHeads(testTimeout), Filter: unserved})
		return err
	}
	canceledContext, cancel := context.WithCancel(t.Context())
	defer cancel()
	results := make(chan error, 2)
	go func() { results <- countRows(t.Context()) }()
	go func() { results <- countRows(canceledContext) }()
	m.waitUntil("both counts wait", func() bool { return m.node.fullPasses.waiterCount.Load() == 2 })
	require.Equal(t, codes.ResourceExhausted, status.Code(countRows(t.Context())))
	m.checkCount(served, m.listMatches(served))
	m.checkSearch(&querypb.SearchRequest{Filter: served, TopK: 10}, m.listMatches(served))

	cancel()
	require.Equal(t, codes.Canceled, status.Code(<-results))
	<-slot
	require.NoError(t, <-results)
	require.Empty(t, slot)
}
