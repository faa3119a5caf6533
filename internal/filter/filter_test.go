package filter

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/types"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/structpb"
	"pgregory.net/rapid"

	"github.com/gunnarsen-visual/veclog/internal/attributes"
)

var (
	photo = map[string]any{"licence": "editorial", "safe": true, "territories": []any{"de", "fr", "us"}, "height": 3000, "width": 4000}

	directExpressions = map[string]string{
		"equality":   `attributes.licence == "editorial"`,
		"range":      `attributes.width >= 4000`,
		"set":        `attributes.licence in ["creative", "editorial"]`,
		"list":       `"us" in attributes.territories`,
		"prefix":     `attributes["licence"].startsWith("edit")`,
		"compound":   `attributes.licence == "editorial" && 4000 <= attributes.width && attributes.safe`,
		"absence":    `!has(attributes.owner) && !("owner" in attributes)`,
		"error":      `attributes.missing > 1 || attributes.width != -1.5`,
		"before_cel": `size(attributes.territories) > 5 || attributes.safe`,
	}
)

func encodeMap(t require.TestingT, fields map[string]any) []byte {
	object, err := structpb.NewStruct(fields)
	require.NoError(t, err)
	data, err := attributes.Encode(attributes.Object{Values: object})
	require.NoError(t, err)
	return data
}

func drawExpression(t *rapid.T, depth int) string {
	drawText := func(choices ...string) string { return rapid.SampledFrom(choices).Draw(t, "choice") }
	if depth > 0 && rapid.Bool().Draw(t, "isCompound") {
		return fmt.Sprintf("%s(%s %s %s)", drawText("", "!"), drawExpression(t, depth-1), drawText("&&", "||"), drawExpression(t, depth-1))
	}
	drawLiteral := func() string {
		return drawText(`""`, `"a"`, `"ab"`, `"é"`, "0", "1", "-1", "1.0", "0.5", "-0.0", "1u", "9007199254740992", "9007199254740993",
			"true", "false", "null", `["a"]`, `b"a"`)
	}
	return strings.NewReplacer(
		"$A", drawText("attributes.a", `attributes["a"]`, "attributes.b"), "$L", drawLiteral(), "$M", drawLiteral(),
		"$O", drawText("==", "!=", "<", "<=", ">", ">="), "$F", drawText("startsWith", "endsWith", "contains"), "$S", drawText(`""`, `"a"`, `"b"`),
	).Replace(drawText("(", "!(") + drawText("$A $O $L", "$L $O $A", "$A in [$L, $M]", "$A in []", "$L in $A", "$S in $A", "$S in attributes",
		"$A", "has(attributes.a)", "has(attributes.a) == true", "$A.$F($S)", "$A $O attributes.b", "size($A) $O 1", "$A.a == $L") + ")")
}

func TestMatchAgreesWithCEL(t *testing.T) {
	environment, err := cel.NewEnv(cel.Variable("attributes", cel.MapType(cel.StringType, cel.DynType)))
	require.NoError(t, err)
	values := []any{nil, "", "a", "ab", "é", 0.0, math.Copysign(0, -1), 1.0, -1.0, 0.5, float64(1 << 53), true, false, []any{}, []any{"a"}, []any{"b", ""}}
	var rows []map[string]any
	for _, first := range values {
		for _, second := range values {
			row := map[string]any{}
			for name, value := range map[string]any{"a": first, "b": second} {
				if value != nil {
					row[name] = value
				}
			}
			rows = append(rows, row)
		}
	}
	rapid.Check(t, func(t *rapid.T) {
		expression := drawExpression(t, 2)
		compiled, err := Compile(expression)
		checked, issues := environment.Compile(expression)
		if issues.Err() != nil {
			require.Error(t, err)
			return
		}
		require.NoError(t, err)
		reference, err := environment.Program(checked)
		require.NoError(t, err)
		for _, row := range rows {
			expected, _, _ := reference.Eval(map[string]any{"attributes": row})
			actual, err := compiled.Match(nil, encodeMap(t, row))
			require.NoError(t, err)
			require.Equal(t, expected == types.True, actual, "%s on %v", expression, row)
		}
	})
}

func TestDirectFiltersDoNotAllocate(t *testing.T) {
	data := encodeMap(t, photo)
	for _, expression := range directExpressions {
		compiled, err := Compile(expression)
		require.NoError(t, err)
		var isMatch bool
		require.Zero(t, testing.AllocsPerRun(100, func() { isMatch, _ = compiled.Match(nil, data) }), expression)
		require.True(t, isMatch, expression)
		cached, _ := Compile(expression)
		require.Same(t, compiled, cached)
	}
}

func TestInvalidExpressions(t *testing.T) {
	for expression, expected := range map[string]string{
		`attributes.a ==`:           "Syntax error",
		`licence == "editorial"`:    "undeclared reference to 'licence'",
		`1 + 2`:                     "result type is int",
		`attributes.a.matches("(")`: "invalid matches argument",
		`attributes.a * 2 > 5`:      "write 2.0 for 2",
		"attributes.a == '\xff'":    "UTF-8",

		strings.Repeat(" ", MaxSize) + "true":                          "exceeds the limit",
		strings.Repeat("[", 5000) + "true" + strings.Repeat("]", 5000): "recursion",

		"[1]" + strings.Repeat(".map(x, {x: x})", 30) + " == []":          "computed key",
		"[1]" + strings.Repeat(".map(x, [[[[x]]]])", 30) + " == []":       "exceed the limit of 64",
		`attributes.a.matches("` + strings.Repeat("a{1000}", 2000) + `")`: "regular expressions expand",
		`attributes.a.matches(attributes.b)`:                              "not a string literal",
		`attributes.a.matches()`:                                          "no matching overload",
	} {
		_, err := Compile(expression)
		require.ErrorContains(t, err, expected)
	}
}

func TestExpensiveEvaluationIsAnError(t *testing.T) {
	data := encodeMap(t, map[string]any{"tags": slices.Repeat([]any{""}, 16_000), "text": "abcdefgh"})
	for expression, expected := range map[string]error{
		`attributes.tags.exists(a, a == "x")`:                                                nil,
		`attributes.tags.all(a, attributes.tags.all(b, a == b))`:                             errTooExpensive,
		`[attributes.text]` + strings.Repeat(".map(x, x + x)", 28) + `[0] == ""`:             errTooExpensive,
		`"x" in [attributes.tags]` + strings.Repeat(".map(x, x + x)", 12) + `[0]`:            errTooExpensive,
		`[attributes.text]` + strings.Repeat(".map(x, dyn([x, x]))", 26) + `.all(x, x == x)`: errTooExpensive,
	} {
		t.Run(expression, func(t *testing.T) {
			compiled, err := Compile(expression)
			require.NoError(t, err)
			_, err = compiled.Match(nil, data)
			require.Equal(t, expected, err)
		})
	}
}

func BenchmarkMatch(b *testing.B) {
	data := encodeMap(b, photo)
	for _, name := range []string{"equality", "range", "set", "list", "compound"} {
		compiled, err := Compile(directExpressions[name])
		require.NoError(b, err)
		b.Run(name+"/direct", func(b *testing.B) {
			for b.Loop() {
				_, _ = compiled.Match(nil, data)
			}
		})
		b.Run(name+"/cel", func(b *testing.B) {
			for b.Loop() {
				_, _ = evaluateProgram(compiled.program, data)
			}
		})
	}
}
