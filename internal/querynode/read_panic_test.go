package querynode

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/base/panics"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/scheduler"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// Each read either panics on the goroutine of its call or answers correctly. The fixture's stop fails if one has kept a view.
func TestPanickedReadsLeaveNothingBehind(t *testing.T) {
	const keyCount = 6000
	m := startMixedModel(t)
	panicCounts, answerCounts := map[string]int{}, map[string]int{}
	for step := range 12 {
		m.writeMixedRows(keyCount/4, keyCount, 0.1)
		m.sealShard(uint32(step % testShardCount))
		m.faults.SetRules(faults.Rule{Point: scheduler.FaultReadStep, Action: faults.Panic, Probability: []float64{1, 0.1, 0.002, 1e-9}[step%4]})
		for range 5 {
			expression := m.drawExpression()
			matches := m.listMatches(expression)
			for name, read := range map[string]func(){
				"search": func() { m.checkSearch(&querypb.SearchRequest{Filter: expression, TopK: 10}, matches) },
				"grouped search": func() {
					m.checkSearch(&querypb.SearchRequest{Filter: expression, TopK: 10, GroupBy: "owner", GroupSize: 1}, matches)
				},
				"count":        func() { m.checkCount(expression, matches) },
				"scan":         func() { m.checkScan(expression, matches) },
				"facets":       func() { m.checkFacets(expression, matches) },
				"ordered scan": func() { m.checkOrderedScan(expression, matches, &querypb.ScanOrder{Attribute: "price"}, 20, 2) },
				"ranking": func() {
					_, err := m.node.Search(t.Context(), &querypb.SearchRequest{
						Selection: m.selectHeads(testTimeout), Vector: makeVector(0), TopK: 50, Filter: expression,
						Reranking: &querypb.Reranking{RankBy: "attributes.price", HitCount: 10, RanksAllMatches: step%3 == 0},
					})
					require.NoError(t, err)
				},
			} {
				if caught := panics.Catch(read); caught != nil {
					require.Equal(t, faults.ErrInjected, caught.Value, caught.Error())
					panicCounts[name]++
				} else {
					answerCounts[name]++
				}
			}
		}
	}
	require.Len(t, panicCounts, 7)
	require.Len(t, answerCounts, 7)
	require.Zero(t, m.node.pendingReadCount.Load())
	require.Empty(t, m.node.getAssignment()[m.schema.Id].indexes.fullPassSlot)
}

func TestPanicInASharedScanFailsOnlyItsQuery(t *testing.T) {
	const panickingTopK = 2
	queue := newSearchQueue(func(_ context.Context, _ vector.Space, _ []*servedShard, queries []searchQuery) (outcomes []attemptOutcome) {
		for _, query := range queries {
			if query.TopK == panickingTopK {
				panic("bug")
			}
			outcomes = append(outcomes, attemptOutcome{kind: outcomeAnswered})
		}
		return outcomes
	}, 1)
	queries := []searchQuery{{Query: vector.Query{TopK: 1}}, {Query: vector.Query{TopK: panickingTopK}}, {Query: vector.Query{TopK: 3}}}
	outcomes := queue.scanQueries(&searchBatch{}, queries)
	require.Equal(t, []outcomeKind{outcomeAnswered, outcomeFailed, outcomeAnswered}, []outcomeKind{outcomes[0].kind, outcomes[1].kind, outcomes[2].kind})

	shards := []*servedShard{newServedShard(shard.ID{}, vector.Space{}, nil)}
	require.Equal(t, "bug", panics.Catch(func() { queue.Search(t.Context(), shards, queries[1]) }).Value)
	require.Equal(t, outcomeAnswered, queue.Search(t.Context(), shards, queries[0]).kind)
}
