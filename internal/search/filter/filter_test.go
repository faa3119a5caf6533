package filter

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
)

var (
	photoKey = []byte("photo-1")
	photo    = map[string]any{
		"licence": "editorial", "safe": true, "territories": []any{"de", "fr", "us"}, "height": 3000, "width": 4000,
		"camera": map[string]any{"make": "Leica"}, "categories": []int{4, 9}, "owner_id": 1<<60 + 1, "taken": "2024-03-01T10:00:00.5+01:00",
	}

	directExpressions = map[string]string{
		"equality":      `attributes.licence == "editorial"`,
		"range":         `attributes.width >= 4000`,
		"set":           `attributes.licence in ["creative", "editorial"]`,
		"list":          `"us" in attributes.territories`,
		"prefix":        `attributes["licence"].startsWith("edit")`,
		"compound":      `attributes.licence == "editorial" && 4000 <= attributes.width && attributes.safe`,
		"absence":       `!has(attributes.owner) && !("owner" in attributes)`,
		"error":         `attributes.missing > 1 || attributes.width != -1.5`,
		"nested":        `attributes.camera.make == "Leica" && "make" in attributes.camera && attributes.camera.model == null`,
		"number_list":   `9 in attributes.categories`,
		"integer":       `attributes.owner_id > 1152921504606846976`,
		"time":          `attributes.taken < "2024-03-01T09:00:01Z"`,
		"timestamp":     `timestamp(attributes.taken) in [timestamp("2024-03-01T09:00:00.5"), timestamp("2020-01-01")]`,
		"key":           `key.startsWith("photo") && key in ["photo-1", "photo-2"]`,
		"exists":        `attributes.territories.exists(t, t in ["jp", "us"])`,
		"all":           `attributes.territories.all(t, !(t in ["jp", "kr"]))`,
		"constant_loop": `["de", "us"].all(t, t in attributes.territories)`,
		"before_cel":    `size(attributes.territories) > 5 || attributes.safe`,
	}
)

func encodeMap(t require.TestingT, fields map[string]any) []byte {
	data, err := attributes.EncodeMap(fields)
	require.NoError(t, err)
	return data
}

func compileInterpreted(expression string) (*program, error) {
	parsed, err := parseExpression(expression)
	if err != nil {
		return nil, err
	}
	return compileProgram(parsed, Options{}, nil)
}

func TestDirectFiltersDoNotAllocate(t *testing.T) {
	data := encodeMap(t, photo)
	for _, expression := range directExpressions {
		compiled, err := Compile(expression)
		require.NoError(t, err)
		var isMatch bool
		require.Zero(t, testing.AllocsPerRun(100, func() { isMatch, _ = compiled.Match(photoKey, data) }), expression)
		require.True(t, isMatch, expression)
		cached, _ := Compile(expression)
		require.Same(t, compiled, cached)
	}
}

func TestInvalidExpressions(t *testing.T) {
	for expression, expected := range map[string]string{
		`attributes.a ==`:                        "Syntax error",
		`licence == "editorial"`:                 "undeclared reference to 'licence'",
		`1 + 2`:                                  "result type is int",
		`attributes.a.matches("(")`:              "invalid matches argument",
		`attributes.a * 2 > 5`:                   "write 2.0 for 2",
		`key == 17`:                              "no matching overload",
		`key in [17, 18]`:                        "no matching overload",
		`timestamp(attributes.a) > 5`:            "no matching overload",
		`attributes.a > timestamp("2024-02-30")`: `invalid timestamp "2024-02-30"`,
		`timestamp(attributes.a) > "2024"`:       `invalid timestamp "2024"`,
		`startsWith("a")`:                        "no matching overload",
		"attributes.a == '\xff'":                 "UTF-8",

		strings.Repeat(" ", MaxSize) + "true":                          "exceeds the limit",
		strings.Repeat("[", 5000) + "true" + strings.Repeat("]", 5000): "recursion",

		"[1]" + strings.Repeat(".map(x, {x: x})", 30) + " == []":                           "computed key",
		"[1]" + strings.Repeat(".map(x, [[[[x]]]])", 30) + " == []":                        "exceed the limit of 64",
		`attributes.a.matches("` + strings.Repeat("a{1000}", 2000) + `")`:                  "regular expressions expand",
		`attributes.a.matches("(?i)` + strings.Repeat("[B-\U0001e942]", 2000) + `")`:       "to parse, expected at most",
		`attributes.a.matches(r"(?si:` + strings.Repeat(`[B-\x{1e942}]`, 5) + `)")`:        "to parse, expected at most",
		`attributes.a.matches(r"[` + strings.Repeat(`\pL`, 200) + `]")`:                    "to parse, expected at most",
		`attributes.a.matches("` + strings.Repeat("a", 17_000) + `")`:                      "to parse, expected at most",
		"attributes.a in [" + strings.Repeat("1,", 70_000) + "]":                           "tokens exceed the limit",
		strings.Repeat("attributes.a > 1 || ", 2000) + "true":                              "tests exceed the limit",
		"size([" + strings.Repeat("1,", 10_000) + "]) > 0":                                 "operators and operands exceed the limit",
		`attributes.a.matches("` + strings.Repeat(strings.Repeat(".", 5000)+"|", 2) + `")`: "to parse, expected at most",
		"size(attributes" + strings.Repeat(".a", 30) + ") > 0":                             "a path has",
		"size('" + strings.Repeat("a", 50_000) + "') > 0":                                  "bytes of names and strings",
		`attributes.a.matches(attributes.b)`:                                               "not a string literal",
		`attributes.a.matches()`:                                                           "no matching overload",
	} {
		_, err := Compile(expression)
		require.ErrorContains(t, err, expected)
	}
}

func TestExpensiveEvaluationIsAnError(t *testing.T) {
	data := encodeMap(t, map[string]any{"tags": slices.Repeat([]any{""}, 16_000), "text": "abcdefgh"})
	for expression, expected := range map[string]error{
		`attributes.tags.exists(a, a == "x")`:                                                         nil,
		`attributes.tags.all(a, ` + strings.Repeat("true && ", 100) + `true)`:                         errCostLimit,
		`[1, 2].exists(a, a in [` + strings.Repeat("a + 1, ", 10) + `] || attributes.missing)`:        nil,
		`attributes.tags.all(a, !("x" in attributes.tags))`:                                           errCostLimit,
		`attributes.tags.all(a, [attributes.tags] == [attributes.tags])`:                              errCostLimit,
		`attributes.tags.all(a, timestamp("2024-01-01").getHours("Europe/Berlin") == 1)`:              errCostLimit,
		`[attributes.text]` + strings.Repeat(".map(x, x + x)", 12) + `[0].matches("([a-h]?){1000}x")`: errCostLimit,
		`attributes.tags.all(a, attributes.tags.all(b, a == b))`:                                      errCostLimit,
		`[attributes.text]` + strings.Repeat(".map(x, x + x)", 28) + `[0] == ""`:                      errMemoryLimit,
		`"x" in [attributes.tags]` + strings.Repeat(".map(x, x + x)", 12) + `[0]`:                     errMemoryLimit,
		`[attributes.text]` + strings.Repeat(".map(x, dyn([x, x]))", 26) + `.all(x, x == x)`:          errMemoryLimit,
	} {
		t.Run(expression, func(t *testing.T) {
			compiled, err := Compile(expression)
			require.NoError(t, err)
			_, err = compiled.Match(photoKey, data)
			require.Equal(t, expected, err)
		})
	}
}

func TestManyIDs(t *testing.T) {
	const idCount = 10_000
	var texts, integers []string
	for index := range idCount {
		texts = append(texts, fmt.Sprintf(`"00000000-0000-0000-0000-%012d"`, 2*index))
		integers = append(integers, fmt.Sprint(1<<60+2*index))
	}
	for expression, isInterpreted := range map[string]bool{
		"key in [" + strings.Join(texts, ", ") + "]":                                  false,
		"attributes.id in [" + strings.Join(integers, ", ") + "]":                     false,
		"attributes.id == " + strings.Join(integers, " || attributes.id == "):         false,
		"!(key != " + strings.Join(texts, " && key != ") + ")":                        false,
		"attributes.ids.exists(id, id in [" + strings.Join(integers, ", ") + "])":     false,
		"attributes.ids.exists_one(id, id in [" + strings.Join(integers, ", ") + "])": true,
		"key in [" + strings.Join(texts, ", ") + "] && size(attributes.ids) > 1":      true,
	} {
		compiled, err := Compile(expression)
		require.NoError(t, err)
		require.Equal(t, isInterpreted, compiled.IsExpensive())
		for _, id := range []int{0, 1, 777, 778, 2*idCount - 2, 2 * idCount} {
			data := encodeMap(t, map[string]any{"id": 1<<60 + id, "ids": append(make([]int, 100), 1<<60+id)})
			isMatch, err := compiled.Match(fmt.Appendf(nil, "00000000-0000-0000-0000-%012d", id), data)
			require.NoError(t, err)
			require.Equal(t, id%2 == 0 && id < 2*idCount, isMatch, "%.40s on ID %d", expression, id)
		}
	}
}

func TestCountTokens(t *testing.T) {
	for expression, expected := range map[string]int{
		`attributes.a_1 >= 15`: 6, `["a,b", 'c\',d']`: 5, `r"\" + bR'\' + 1`: 7, `"""a"b""" // c "d` + "\n+ e": 4, `"" + 1`: 3, `"unterminated`: 1,
	} {
		require.Equal(t, expected, countTokens(expression), expression)
	}
}

func FuzzCompile(f *testing.F) {
	for _, expression := range directExpressions {
		f.Add(expression)
	}
	data := encodeMap(f, photo)
	f.Fuzz(func(t *testing.T, expression string) {
		countTokens(expression)
		compiled, err := Compile(expression)
		if err != nil {
			return
		}
		interpreted, err := compileInterpreted(expression)
		require.NoError(t, err)
		if expected, err := interpreted.evaluate(photoKey, data, nil); err == nil {
			actual, err := compiled.Match(photoKey, data)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	})
}

func BenchmarkMatch(b *testing.B) {
	data := encodeMap(b, photo)
	for _, name := range []string{"equality", "range", "set", "list", "compound", "nested", "time", "exists"} {
		compiled, err := Compile(directExpressions[name])
		require.NoError(b, err)
		interpreted, err := compileInterpreted(directExpressions[name])
		require.NoError(b, err)
		b.Run(name+"/direct", func(b *testing.B) {
			for b.Loop() {
				_, _ = compiled.Match(photoKey, data)
			}
		})
		b.Run(name+"/cel", func(b *testing.B) {
			for b.Loop() {
				_, _ = interpreted.evaluate(photoKey, data, nil)
			}
		})
	}
}

// BenchmarkCompile changes a constant in every iteration, so the cache never hits.
func BenchmarkCompile(b *testing.B) {
	var ids strings.Builder
	for index := range 10_000 {
		fmt.Fprintf(&ids, `"00000000-0000-0000-0000-%012d", `, index)
	}
	for name, format := range map[string]string{
		"equality":    `attributes.owner == "owner-%d"`,
		"range":       `attributes.width >= %d`,
		"compound":    `attributes.licence == "editorial" && attributes.width >= %d && attributes.width < 9000`,
		"interpreted": `size(attributes.territories) > %d`,
		"ids":         `key in [` + ids.String() + `"%d"]`,
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for index := 0; b.Loop(); index++ {
				_, err := Compile(fmt.Sprintf(format, index))
				require.NoError(b, err)
			}
		})
	}
}
