package filter

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/gunnarsen-visual/veclog/internal/attributeindex"
)

type encodedRows [][]byte

func (r encodedRows) GetAttributes(row int) []byte { return r[row] }

// generateRows mixes the literals of drawExpression with values that are nearly unique.
func generateRows(t *testing.T, rowCount int) (rows encodedRows) {
	random := rand.New(rand.NewPCG(1, 0))
	for range rowCount {
		fields := map[string]any{}
		for _, name := range []string{"a", "b"} {
			values := []any{
				nil, "", "a", "a\x00", "ab", "b", "é", 0.0, math.Copysign(0, -1), 1.0, -1.0, 0.5, float64(1 << 53), true, false,
				[]any{}, []any{"a"}, []any{"a", "a"}, []any{"b", ""}, random.NormFloat64(), fmt.Sprintf("%x", random.Uint32()),
			}
			if value := values[random.IntN(len(values))]; value != nil {
				fields[name] = value
			}
		}
		rows = append(rows, encodeMap(t, fields))
	}
	return rows
}

func TestSelectorAgreesWithMatch(t *testing.T) {
	rows := generateRows(t, 2500)
	index, cache := attributeindex.New(len(rows)), attributeindex.NewCache(1<<30)
	rapid.Check(t, func(t *rapid.T) {
		for range 5 {
			expression := drawExpression(t, 2)
			compiled, err := Compile(expression)
			if err != nil || compiled.GetSelector() == nil {
				continue
			}
			firstRow := 32 * rapid.IntRange(0, len(rows)/32).Draw(t, "firstMask")
			endRow := min(firstRow+512, len(rows))
			masks := slices.Repeat([]uint32{math.MaxUint32}, (endRow-firstRow+31)/32)
			index.FilterMasks(cache, compiled.GetSelector(), rows, len(rows), firstRow, masks)

			isIndexed := !strings.Contains(expression, "endsWith") && !strings.Contains(expression, "contains")
			for row := firstRow; row < endRow; row++ {
				isSelected := masks[(row-firstRow)/32]>>(row%32)&1 == 1
				isMatch, err := compiled.Match(nil, rows[row])
				require.NoError(t, err)
				if isMatch != isSelected && (isMatch || isIndexed && compiled.direct(rows[row]) != outcomeUndecided) {
					t.Fatalf("%s on row %q: selected is %t, expected %t", expression, rows[row], isSelected, isMatch)
				}
			}
		}
	})
}

func TestDirectFiltersHaveSelectors(t *testing.T) {
	for name, expression := range directExpressions {
		compiled, err := Compile(expression)
		require.NoError(t, err)
		require.Equal(t, name != "before_cel", compiled.GetSelector() != nil, expression)
	}
	var tests []string
	for index := range 33 {
		tests = append(tests, fmt.Sprintf("attributes.a%d", index))
	}
	compiled, err := Compile(strings.Join(tests, " || "))
	require.NoError(t, err)
	require.Nil(t, compiled.GetSelector(), "more attributes than a stripe holds would rebuild columns in every search")
}
