package recallmeter

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/token"
)

// mutableIndex answers a top 10 in collection 1. Each query has its own rows, which its caller changes.
type mutableIndex struct {
	Searcher
	mutex    sync.Mutex
	random   *rand.Rand
	position uint64
	// rowsByQuery is indexed by the query's only component. The rows ascend by distance.
	rowsByQuery [][]*mutableRow
	// missFactor is the miss rate as a multiple of the allowed one.
	missFactor float64
	// change modifies a row that a search has returned. If isContinuous, it does so again before each exact search.
	change       func(row *mutableRow, position uint64)
	isContinuous bool
	// changesMissedRows applies change to the rows that the search has not returned instead.
	changesMissedRows bool
}

type mutableRow struct {
	position uint64
	// The index misses the row if rank is below its miss rate.
	rank                  float64
	isReturned, isDeleted bool
}

func (m *mutableIndex) FindExactHits(ctx context.Context, _ *metapb.Collection, queries []*querypb.SearchRequest) []ExactAnswer {
	return findEachExactAnswer(ctx, m, queries)
}

func (m *mutableIndex) FindHits(_ context.Context, _ *metapb.Collection, query *querypb.SearchRequest) (Answer, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	rows := m.rowsByQuery[int(query.Vector[0])]
	if query.Exact && m.isContinuous {
		m.changeRows(rows)
	}
	answer := Answer{HitLimit: 10, IsExact: query.Exact || query.TargetRecall == 1, Position: token.FromPositions(1, []uint64{m.position}).Encode()}
	for distance, row := range rows {
		isMissed := !answer.IsExact && row.rank < m.missFactor*(1-cmp.Or(query.TargetRecall, 0.95))
		if len(answer.Hits) < answer.HitLimit && !isMissed && !row.isDeleted && (query.MaxDistance == nil || float32(distance) <= *query.MaxDistance) {
			answer.Hits = append(answer.Hits, &querypb.Hit{Key: fmt.Sprint(distance), Distance: float32(distance), Position: row.position})
			row.isReturned = row.isReturned || !query.IsBackground
		}
	}
	if !query.IsBackground {
		m.changeRows(rows)
	}
	return answer, nil
}

func (m *mutableIndex) changeRows(rows []*mutableRow) {
	m.position++
	for _, row := range rows {
		if row.isReturned != m.changesMissedRows {
			m.change(row, m.position)
		}
	}
}

// runSearches sends one new query a second, and returns the distinct effort levels in their order.
func (m *mutableIndex) runSearches(t *testing.T, meter *Meter, count int, missFactor float64) (levels []int) {
	for range count {
		m.mutex.Lock()
		query, rows := &querypb.SearchRequest{Vector: []float32{float32(len(m.rowsByQuery))}}, make([]*mutableRow, 50)
		for index := range rows {
			rows[index] = &mutableRow{rank: m.random.Float64()}
		}
		m.rowsByQuery, m.missFactor = append(m.rowsByQuery, rows), missFactor
		m.mutex.Unlock()
		effort := meter.RaiseEffort(1, query)
		answer, err := m.FindHits(t.Context(), nil, query)
		require.NoError(t, err)
		answer.Effort, levels = effort, append(levels, effort.level)
		meter.RecordSearch(1, query, answer)
		time.Sleep(time.Second)
	}
	return slices.Compact(levels)
}

func TestEffortFollowsTheRecallOfCallersThatChangeTheirHits(t *testing.T) {
	updateRow := func(row *mutableRow, position uint64) { row.position = position }
	for name, index := range map[string]*mutableIndex{
		"update":                            {change: updateRow},
		"continuous updates":                {change: updateRow, isContinuous: true},
		"continuous updates of missed rows": {change: updateRow, isContinuous: true, changesMissedRows: true},
		"delete":                            {change: func(row *mutableRow, _ uint64) { row.isDeleted = true }},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const healthyMissFactor = 0.4
				f := newFixture(0)
				index.random, index.position = rand.New(rand.NewPCG(1, 0)), 1
				go f.Run(t.Context(), index)
				require.Equal(t, []int{0}, index.runSearches(t, f.Meter, 3000, healthyMissFactor), "a healthy index")
				require.False(t, f.describeIndex(1).RecallByKind["unfiltered"].IsBelowTarget)

				index.runSearches(t, f.Meter, 1000, 6)
				require.GreaterOrEqual(t, slices.Min(index.runSearches(t, f.Meter, 1000, 6)), 3, "a recall of 0.7 at level 0")

				index.runSearches(t, f.Meter, 1000, healthyMissFactor)
				require.Equal(t, []int{0}, index.runSearches(t, f.Meter, 1000, healthyMissFactor), "the miss is gone")
			})
		})
	}
}
