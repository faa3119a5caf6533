package filter

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/format/attributeschema"
)

func newRankedRow(t testing.TB, fields map[string]any) *RankedRow {
	encoded, err := attributes.EncodeMap(fields)
	require.NoError(t, err)
	return &RankedRow{Key: []byte("photo"), Attributes: encoded, Distance: 0.25, TextScore: 3}
}

func TestRankingScores(t *testing.T) {
	row := newRankedRow(t, map[string]any{"lens.size": 50, "sales": 9, "id": int64(1<<60 + 1), "title": "sea", "tags": []string{"a", "b"}, "created": "1970-01-02", "camera": map[string]any{"year": 2}})
	for expression, expected := range map[string]float64{
		"text_score - distance": 2.75,
		"sqrt(attributes.sales) + pow(attributes.camera.year, 3) + log(1) + exp(0u)": 12,
		"size(attributes.tags)": 2,
		"size(attributes)":      7,
		`double(int(attributes.lens.size)) + double(size(attributes.camera))`: 51,
		`has(attributes.lens.size) && distance < 1.0 ? 1 : 0`:                 1,
		`attributes[distance < 1.0 ? "sales" : "id"] + attributes.sales`:      18,
		"attributes.id": 1 << 60,
		"double(int(timestamp(attributes.created)))":       86400,
		`has(attributes.absent) ? attributes.absent : 0.5`: 0.5,
		`distance < 0.5 && key == "photo" ? 1 : 0`:         1,
		"1.0 / (distance - 0.25)":                          math.MaxFloat64,
		"log(0.0)":                                         -math.MaxFloat64,
		"sqrt(-1.0)":                                       FailedScore,
		"pow(attributes.absent, 0)":                        FailedScore,
		"attributes.title":                                 FailedScore,
		"log(attributes.title)":                            FailedScore,
	} {
		compiled, err := CompileContext(t.Context(), expression, Options{IsRanking: true})
		require.NoError(t, err)
		actual, err := compiled.ComputeScore(row)
		require.NoError(t, err)
		require.Equal(t, expected, actual, expression)
	}
}

func TestInvalidRankings(t *testing.T) {
	schema, err := attributeschema.New(map[string]string{"sales": "integer", "title": "string", "created": "timestamp"})
	require.NoError(t, err)
	for expression, expectedError := range map[string]string{
		"log(attributes.sales + 1.0) * text_score - distance": "",
		"attributes.sales": "",
		`(attributes.created - timestamp("2026-01-01")).getHours()`: "",
		"distance < 1.0":        "result type is bool, expected a number",
		"attributes.title":      "is used as a number",
		"log(attributes.title)": "attribute \"title\"",
		"attributes.sale":       `the nearest declared name is "sales"`,
		"attributes.sales * 2":  "write 2.0 for 2",
		"pow(distance)":         "no matching overload",
		"score":                 "undeclared reference",
	} {
		if _, err := CompileContext(t.Context(), expression, Options{IsRanking: true, Schema: schema}); expectedError == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, expectedError, expression)
		}
	}
	for _, expression := range []string{"distance < 1.0", "log(attributes.sales) > 1.0"} {
		_, err = Compile(expression)
		require.ErrorContains(t, err, "undeclared reference", "a filter has none of the names of a ranking")
	}

	compiled, err := CompileContext(t.Context(), "size(attributes.a.filter(x, attributes.a.exists(y, y > x)))", Options{IsRanking: true})
	require.NoError(t, err)
	_, err = compiled.ComputeScore(newRankedRow(t, map[string]any{"a": make([]int, 1000)}))
	require.ErrorIs(t, err, errCostLimit)
}

func TestRankingRefusesAnIntegerDefaultInArithmetic(t *testing.T) {
	for expression, isRefused := range map[string]bool{
		"text_score + (has(attributes.a) ? attributes.a : 0)":                                  true,
		"log(1.0 + (!has(attributes.a) ? 0u : attributes.a))":                                  true,
		"(has(attributes.a) ? attributes.a : has(attributes.b) ? attributes.b : 1) * distance": true,
		"-(has(attributes.a) ? attributes.a : size(key)) + distance":                           true,
		"text_score + (has(attributes.a) ? attributes.a : 0.0)":                                false,
		"text_score + log(has(attributes.a) ? attributes.a : 1)":                               false,
		"(has(attributes.a) ? int(attributes.a) : 0) + 1":                                      false,
		"has(attributes.a) ? attributes.a : 0":                                                 false,
	} {
		compiled, err := CompileContext(t.Context(), expression, Options{IsRanking: true})
		if isRefused {
			require.ErrorContains(t, err, "write 0.0 for 0", expression)
			continue
		}
		require.NoError(t, err, expression)
		score, err := compiled.ComputeScore(newRankedRow(t, nil))
		require.NoError(t, err)
		require.NotEqual(t, FailedScore, score, expression)
	}
}

func TestFormulaEqualsTheInterpreter(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawFrom := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	var drawNumber func(depth int) string
	drawNumber = func(depth int) string {
		switch kind := random.IntN(5); {
		case depth == 0 || kind == 0:
			return drawFrom("distance", "text_score", "0.0", "-2.5", "1e308", "attributes.a", "attributes.b", "attributes.c.d", `attributes["a"]`)
		case kind == 1:
			return fmt.Sprintf(drawFrom("log(%s)", "exp(%s)", "sqrt(%s)", "-(%s)", "pow(%s, 2)"), drawNumber(depth-1))
		case kind == 2:
			condition := drawFrom("has(attributes.a)", "attributes.b", "attributes.a > 1 || attributes.b == 'x'", "distance < 1.0 && !has(attributes.c.d)")
			return fmt.Sprintf("(%s ? %s : %s)", condition, drawNumber(depth-1), drawNumber(depth-1))
		default:
			return fmt.Sprintf(drawFrom("(%s + %s)", "(%s - %s)", "(%s * %s)", "(%s / %s)", "pow(%s, %s)"), drawNumber(depth-1), drawNumber(depth-1))
		}
	}
	values, decidedCount := []any{nil, 0, 2, -0.5, 7, 1e18, int64(1<<60 + 1), true, false, "x", []int{1}}, 0
	for range 1000 {
		expression := drawNumber(3)
		compiled, err := CompileContext(t.Context(), expression, Options{IsRanking: true})
		require.NoError(t, err)
		interpreted := &Filter{formula: leaveUndecided, program: compiled.program}
		for range 10 {
			drawValue := func() any { return values[random.IntN(len(values))] }
			fields := map[string]any{"a": drawValue(), "b": drawValue(), "c": map[string]any{"d": drawValue()}}
			row := newRankedRow(t, fields)
			expected, err := interpreted.ComputeScore(row)
			require.NoError(t, err)
			actual, err := compiled.ComputeScore(row)
			require.NoError(t, err)
			require.Equal(t, expected, actual, "%s of %v", expression, fields)
			if _, result := compiled.formula(row); result == outcomeTrue {
				decidedCount++
			}
		}
	}
	require.Greater(t, decidedCount, 3000)
}

func BenchmarkRanking(b *testing.B) {
	compiled, err := CompileContext(b.Context(), "text_score - distance + 0.1 * log(1.0 + attributes.sales)", Options{IsRanking: true})
	require.NoError(b, err)
	keywords := make([]string, 40)
	for index := range keywords {
		keywords[index] = fmt.Sprint("keyword", index)
	}
	row := newRankedRow(b, map[string]any{"keywords": keywords, "sales": 9})
	for name, ranking := range map[string]*Filter{
		"formula": compiled, "interpreter": {formula: leaveUndecided, program: compiled.program},
		"interpreter with selection": {formula: leaveUndecided, program: compiled.program, readNames: compiled.readNames},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, _ = ranking.ComputeScore(row)
			}
		})
	}
}

func FuzzCompileRanking(f *testing.F) {
	for _, expression := range []string{
		"text_score - distance", "sqrt(attributes.sales) + pow(attributes.camera.year, 3) + log(1)", "has(attributes.absent) ? attributes.absent : 0.5",
		"double(int(timestamp(attributes.created))) / 0.0", `size(attributes.tags.filter(tag, tag == "a"))`,
	} {
		f.Add(expression)
	}
	row := newRankedRow(f, map[string]any{"sales": 9, "tags": []string{"a", "b"}, "created": "1970-01-02", "camera": map[string]any{"year": 2}})
	f.Fuzz(func(t *testing.T, expression string) {
		compiled, err := CompileContext(t.Context(), expression, Options{IsRanking: true})
		if err != nil {
			return
		}
		if score, err := compiled.ComputeScore(row); err == nil {
			require.True(t, score == FailedScore || math.Abs(score) <= math.MaxFloat64, "score %v", score)
		}
	})
}
