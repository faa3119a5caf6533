package filter

import (
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/gunnarsen-visual/veclog/internal/search/attributeindex"
)

type encodedRows struct{ keys, attributes [][]byte }

func (r encodedRows) GetKey(row int) []byte        { return r.keys[row] }
func (r encodedRows) GetAttributes(row int) []byte { return r.attributes[row] }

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

func computeRowSignatures(filter *attributeindex.SignatureFilter, rows encodedRows) (columns [][]uint64) {
	for _, key := range filter.Keys() {
		column := make([]uint64, len(rows.keys))
		for row := range column {
			column[row] = key.Encode(rows.keys[row], rows.attributes[row])
		}
		columns = append(columns, column)
	}
	return columns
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
	index, cache := attributeindex.New(rowCount), attributeindex.NewCache(1<<30)
	checkSelectors(t, func(t *rapid.T, expression string, compiled *Filter) {
		firstRow := 32 * rapid.IntRange(0, rowCount/32).Draw(t, "firstMask")
		endRow := min(firstRow+256, rowCount)
		masks := slices.Repeat([]uint32{math.MaxUint32}, (endRow-firstRow+31)/32)
		index.FilterMasks(cache, compiled.GetSelector(), rows, rowCount, firstRow, masks)

		isExact := !compiled.NeedsInterpreter() && !inexactlySelected.MatchString(expression)
		for row := firstRow; row < endRow; row++ {
			isSelected := masks[(row-firstRow)/32]>>(row%32)&1 == 1
			isMatch, err := compiled.Match(rows.keys[row], rows.attributes[row])
			if err != nil || isMatch != isSelected && (isMatch || isExact) {
				t.Fatalf("%s on row %q: selected is %t, expected %t; error %v", expression, rows.attributes[row], isSelected, isMatch, err)
			}
		}
	})
}

func TestSignaturesKeepMatchingAndUnknownRows(t *testing.T) {
	const rowCount, unknownRow = 300, 70
	rows := generateRows(t, rowCount)
	checkSelectors(t, func(t *rapid.T, expression string, compiled *Filter) {
		filter := compiled.GetSelector().NewSignatureFilter()
		columns, masks := computeRowSignatures(filter, rows), slices.Repeat([]uint64{math.MaxUint64}, rowCount/64+2)
		for index, column := range columns {
			require.NotContains(t, column, uint64(0))
			if column[unknownRow] = 0; rapid.IntRange(0, 9).Draw(t, "isUnknown") == 9 {
				columns[index] = nil
			}
		}
		filter.FilterRows(columns, rowCount, masks)
		require.Zero(t, masks[rowCount/64]>>(rowCount%64)|masks[rowCount/64+1])
		for row := range rowCount {
			isMatch, err := compiled.Match(rows.keys[row], rows.attributes[row])
			if err != nil || (isMatch || row == unknownRow) && masks[row/64]>>(row%64)&1 == 0 {
				t.Fatalf("%s excludes row %d, %q; error %v", expression, row, rows.attributes[row], err)
			}
		}
	})
}

// signatureExpressions each match a tenth of generateTenthRows.
var signatureExpressions = map[string]string{
	"equality":   `attributes.owner == "a long owner name 3"`,
	"set":        `attributes.rank in [3, 10, 11, 12, 13]`,
	"not in":     `!(attributes.rank in [0, 1, 2, 4, 5, 6, 7, 8, 9])`,
	"not":        `!attributes.safe`,
	"range":      `attributes.rank < 1`,
	"open range": `attributes.rank > 2 && attributes.rank < 4`,
	"time":       `!(attributes.taken <= "2024-03-01T09:00:08+01:00")`,
	"timestamp":  `attributes.taken == timestamp("2024-03-01T08:00:03")`,
	"prefix":     `key.startsWith("3/")`,
	"element":    `3 in attributes.categories`,
	"exists":     `attributes.categories.exists(c, c in [3, 21])`,
	"presence":   `has(attributes.camera.make3)`,
}

func generateTenthRows(t require.TestingT, rowCount int) (rows encodedRows) {
	for row := range rowCount {
		rank := row % 10
		rows.keys = append(rows.keys, fmt.Appendf(nil, "%d/%d", rank, row))
		rows.attributes = append(rows.attributes, encodeMap(t, map[string]any{
			"rank": rank, "owner": fmt.Sprint("a long owner name ", rank), "safe": rank != 3, "categories": []int{rank, 20},
			"taken": time.Date(2024, 3, 1, 8, 0, rank, 0, time.UTC), "camera": map[string]any{fmt.Sprint("make", rank): true},
		}))
	}
	return rows
}

func TestSignaturesExcludeRowsWithoutAllocating(t *testing.T) {
	const rowCount = 500
	rows, masks := generateTenthRows(t, rowCount), make([]uint64, 8)
	for _, expression := range signatureExpressions {
		compiled, err := Compile(expression)
		require.NoError(t, err)
		filter := compiled.GetSelector().NewSignatureFilter()
		columns := computeRowSignatures(filter, rows)
		require.Zero(t, testing.AllocsPerRun(10, func() {
			columns[0][0] = filter.Keys()[0].Encode(rows.keys[0], rows.attributes[0])
			filter.FilterRows(columns, rowCount, masks)
		}), expression)
		selectedCount := 0
		for _, mask := range masks {
			selectedCount += bits.OnesCount64(mask)
		}
		require.Equal(t, rowCount/10, selectedCount, expression)
	}
}

func BenchmarkSignatureFilter(b *testing.B) {
	const rowCount = 500
	rows, masks := generateTenthRows(b, rowCount), make([]uint64, 8)
	for name, expression := range signatureExpressions {
		compiled, err := Compile(expression)
		require.NoError(b, err)
		filter := compiled.GetSelector().NewSignatureFilter()
		columns := computeRowSignatures(filter, rows)
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				filter.FilterRows(columns, rowCount, masks)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*rowCount), "ns/row")
		})
	}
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
