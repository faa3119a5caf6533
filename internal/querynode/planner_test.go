package querynode

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

func TestScanAppliesOnlyACheapAndSelectiveFilterFirst(t *testing.T) {
	f := newFixture(t).startNode()
	indexes := f.node.getAssignment()[f.schema.Id].indexes
	for expression, isCheap := range map[string]bool{`attributes.title.contains("x")`: true, `attributes.title.matches("x")`: false} {
		filter, err := compileRowFilter(t.Context(), expression)
		require.NoError(t, err)
		planner := searchPlanner{indexes, &searchQuery{filter: filter}}
		require.Equal(t, plannedAttempt{method: methodScan, appliesFilterFirst: isCheap}, planner.planNextAttempt(outcomeFilterTooSelective))
		require.Equal(t, plannedAttempt{method: methodScan}, planner.planNextAttempt(outcomeTooCostly))
	}
}

func TestSelectionOfAcceptedRowsEvaluatesOnlyCandidates(t *testing.T) {
	var evaluatedRows []int
	query := vector.Query{
		Select: func(_, _ int, masks []uint32) { masks[0] &^= 0b1 },
		Accept: func(_, row int) bool {
			evaluatedRows = append(evaluatedRows, row)
			return row%2 == 0
		},
	}
	selectAcceptedRows(&query)
	masks := []uint32{0b111, 1<<31 | 0b100}
	query.Select(0, 64, masks)
	require.Equal(t, []int{65, 66, 98, 127}, evaluatedRows)
	require.Equal(t, []uint32{0b100, 0b100}, masks)
}
