package filter

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

type encodedRows struct{ keys, attributes [][]byte }

// generateRows mixes the values of fullGrammar with values that are nearly unique.
func generateRows(t *testing.T, rowCount int) (rows encodedRows) {
	random := rand.New(rand.NewPCG(1, 0))
	for range rowCount {
		instant := time.Date(2024, 3, 1, 10, 0, 0, 0, time.UTC).Add(time.Duration(random.NormFloat64() * float64(time.Hour)))
		values := slices.Concat(fullGrammar.values, []any{
			random.NormFloat64(), fmt.Sprintf("%x", random.Uint32()), instant, instant.In(time.FixedZone("", -7200)).Format(time.RFC3339),
			1<<53 + random.IntN(9) - 4, -1<<53 + random.IntN(9) - 4,
		})
		rows.keys = append(rows.keys, []byte(testKeys[random.IntN(len(testKeys))]))
		rows.attributes = append(rows.attributes, encodeMap(t, map[string]any{"a": values[random.IntN(len(values))], "b": values[random.IntN(len(values))]}))
	}
	return rows
}

// checkSelectors calls check with random filters that have a selector.
func checkSelectors(t *testing.T, check func(t *rapid.T, expression string, compiled *Filter)) {
	rapid.Check(t, func(t *rapid.T) {
		for range 20 {
			expression := rapid.SampledFrom([]grammar{fullGrammar, fullGrammar, loopGrammar}).Draw(t, "grammar").drawExpression(t, rapid.IntRange(0, 2).Draw(t, "depth"))
			if compiled, err := Compile(expression); err == nil && compiled.GetSelector() != nil {
				check(t, expression, compiled)
			}
		}
	})
}

var inexactlySelected = regexp.MustCompile(`endsWith|contains|\.exists|\.all`)

func TestSelectorAgreesWithMatch(t *testing.T) {
	const rowCount = 2500
	rows := generateRows(t, rowCount)
	checkSelectors(t, func(t *rapid.T, expression string, compiled *Filter) {
		isExact := compiled.IsSelectorExact()
		require.True(t, isExact || compiled.NeedsInterpreter() || inexactlySelected.MatchString(expression), expression)
		firstRow := rapid.IntRange(0, rowCount).Draw(t, "firstRow")
		for row := firstRow; row < min(firstRow+256, rowCount); row++ {
			isSelected := compiled.GetSelector().SelectsRow(rows.keys[row], rows.attributes[row])
			isMatch, err := compiled.Match(rows.keys[row], rows.attributes[row])
			if err != nil || isMatch != isSelected && (isMatch || isExact) {
				t.Fatalf("%s on row %q: selected is %t, expected %t; error %v", expression, rows.attributes[row], isSelected, isMatch, err)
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
	require.Nil(t, compiled.GetSelector(), "one filter must not take most columns of the term index")
}
