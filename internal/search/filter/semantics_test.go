package filter

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"testing"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/types"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// grammar generates filters, and the attribute values that they distinguish.
type grammar struct {
	operands, literals, tests []string
	values                    []any
}

// standardGrammar has the values on which a filter means what it does in standard CEL.
var standardGrammar = grammar{
	operands: []string{"attributes.a", `attributes["a"]`, "attributes.b"},
	literals: []string{`""`, `"a"`, `"ab"`, `"é"`, `"2024"`, "0", "1", "-1", "1.0", "0.5", "-0.0", "1u", "9007199254740992", "true", "false", `["a"]`, `b"a"`},
	tests: []string{
		"$A $O $L", "$L $O $A", "$A in [$L, $L]", "$A in []", "$L in $A", "$S in $A", "$S in attributes", "$A", "has(attributes.a)",
		"has(attributes.a) == true", "$A.$F($S)", "$A $O $A", "size($A) $O 1", "$A.a == $L", "$A == $L || $A == $L || $A in [$L]",
		"$A != $L && $A != $L && $A != $L", "$A $X $A $O $L", "$A $X 2.0 $O $L", "$A.exists(key, key $O $L)", `$A.matches("^a.")`,
		`timestamp($A) $O timestamp("2024-03-01T10:00:00Z")`, "$A.$Q(t, t in [$L, $S])", "[$S, $L].$Q(t, t in $A)",
		"null in $A", "$A.$Q(t, t == null)", "$A[0] != null", "$A[1] $O $L", "$A.$Q(t, t $O $L)",
	},
	values: []any{
		nil, "", "a", "a\x00", "ab", "é", "2024-03-01T11:00:00+01:00", 0.0, math.Copysign(0, -1), 1.0, -1.0, 0.5, float64(1 << 53), true, false,
		[]any{}, []any{"a"}, []any{"a", "a"}, []any{"b", ""}, []any{nil}, []any{nil, "a", 1.0},
	},
}

var fullGrammar = grammar{
	operands: slices.Concat(standardGrammar.operands, []string{"attributes.a.a", `attributes.b["a"].b`, "key", "timestamp(attributes.a)", "timestamp(key)"}),
	literals: slices.Concat(standardGrammar.literals, []string{
		"null", "9007199254740993", "-9007199254740993", "9223372036854775807", "9223372036854775808u", "9223372036854775808.0",
		`"2024-03-01"`, `"2024-03-01T10:00:00Z"`, `"2024-03-01T11:00:00+01:00"`, `"2024-03-01T10"`, `"2024-03-01T10:3"`,
		`timestamp("2024-03-01T10:00:00Z")`, `timestamp("2024-03-01")`, `timestamp("2024-03-01T10:00:00.000000001")`,
	}),
	tests: slices.Concat(standardGrammar.tests, []string{
		"$A $O $L", "$A $O $T", "$T $O $A", "$A in [$T, $T, $L, $L, $L]", "$A in [$T, $T]", "$T in $A", "has(attributes.a.a)", "has(attributes.b.a.b)", "$A $O null",
	}),
	values: slices.Concat(standardGrammar.values, []any{
		1<<53 + 1, -1<<53 - 1, math.MaxInt64, uint64(1 << 63), float64(1 << 63), uint64(math.MaxUint64),
		"2024-03-01", "2024-03-01T10:00:00Z", "2024-03-01T10:00:00.000000001", "2024-03-01T09:30:00-01:00", "2024-03-01T10:00 and text",
		[]any{1, 1<<53 + 1, true}, []any{"2024-03-01T10:00:00Z", "2024-03-01T11:00:00+01:00", []any{"a"}}, map[string]any{},
		map[string]any{"a": 1, "2024-03-01": ""}, map[string]any{"a": map[string]any{"b": "a"}}, map[string]any{"a": []any{0.5, "a"}},
	}),
}

// loopGrammar has the loops that run without cel-go, and similar ones that must not.
var loopGrammar = grammar{
	operands: []string{"attributes.a", "attributes.b", "attributes.a.a"},
	literals: fullGrammar.literals,
	tests: []string{
		"$A.$Q(t, t in [$L, $S, $T])", "$A.$Q(t, !(t in [$S, $L]))", "$A.$Q(t, t in [])", "$A.$Q(t, t $O $L)", "$A.$Q(t, $T $O t)", "$A.$Q(t, t)",
		"$A.$Q(t, t == $S || t == $L)", "$A.$Q(t, t != $S && t != $L)", "$A.$Q(t, t.$F($S) && !(t $O $L))", "$A.$Q(t, t $O $L || t $O $L)",
		"$A.$Q(t, timestamp(t) $O $T)", "$A.$Q(t, t.a $O $L)", "$A.$Q(t, has(t.a))", "$A.$Q(t, $S in t)", "$A.$Q(t, t == $S || $A == $L)", "$A.$Q(t, key == $S)",
		"$A.$Q(key, key == $S)", "$A.$Q(attributes, attributes.a == $L)", "$A.$Q(attributes, $S in attributes)", "$A.$Q(t, t.$Q(t, t == $S))",
		"$A.exists_one(t, t == $S)", "[$S, $L, $T].$Q(t, t in $A)", "[].$Q(t, t in $A)", "[$S].$Q(t, key in $A)", "[$S].$Q(attributes, attributes in $A)",
	},
	values: slices.Concat(fullGrammar.values, []any{[]any{true}, []any{false, "a"}, []any{nil, "2024-03-01", map[string]any{"a": 1}}, []any{map[string]any{"a": 1}, map[string]any{"b": 1}}, []any{"a", "b", "2024-03-01"}}),
}

var (
	testKeys    = []string{"a", "ab", "2024-03-01", "2024-03-01T12:00+02"}
	placeholder = regexp.MustCompile(`\$[A-Z]`)
)

func (g grammar) drawExpression(t *rapid.T, depth int) string {
	drawText := func(choices ...string) string {
		// SampledFrom prefers the first choices.
		return choices[rapid.Uint32().Draw(t, "choice")*2654435761>>8%uint32(len(choices))]
	}
	if depth > 0 && rapid.Bool().Draw(t, "isCompound") {
		return fmt.Sprintf("%s(%s %s %s)", drawText("", "!"), g.drawExpression(t, depth-1), drawText("&&", "||"), g.drawExpression(t, depth-1))
	}
	choices := map[string][]string{
		"$A": g.operands, "$L": g.literals, "$T": g.literals[len(g.literals)-8:], "$O": {"==", "!=", "<", "<=", ">", ">="}, "$X": {"+", "-", "*", "/"}, "$Q": {"exists", "all"},
		"$F": {"startsWith", "endsWith", "contains"}, "$S": {`""`, `"a"`, `"b"`, `"2024-03-01T1"`},
	}
	return drawText("(", "!(") + placeholder.ReplaceAllStringFunc(drawText(g.tests...), func(name string) string { return drawText(choices[name]...) }) + ")"
}

// drawRows returns each value as attribute a, with a random value as attribute b.
func (g grammar) drawRows(t *rapid.T) (rows []map[string]any) {
	for index, second := range rapid.Permutation(g.values).Draw(t, "values") {
		row := map[string]any{}
		for name, value := range map[string]any{"a": g.values[index], "b": second} {
			if value != nil {
				row[name] = value
			}
		}
		rows = append(rows, row)
	}
	return rows
}

// loopRange finds the loops over an attribute. CEL defines them for lists and maps, but cel-go also accepts the empty string.
var loopRange = regexp.MustCompile(`(attributes(?:\.\w|\["a"]))\.(exists|all)\(`)

func TestMatchAgreesWithStandardCEL(t *testing.T) {
	environment, err := cel.NewEnv(cel.Variable("attributes", cel.MapType(cel.StringType, cel.DynType)), cel.CrossTypeNumericComparisons(true))
	require.NoError(t, err)
	rapid.Check(t, func(t *rapid.T) {
		rows := standardGrammar.drawRows(t)
		for range 10 {
			expression := standardGrammar.drawExpression(t, 2)
			compiled, err := Compile(expression)
			checked, issues := environment.Compile(loopRange.ReplaceAllString(expression, "(type($1) == string ? dyn(0) : $1).$2("))
			require.Equal(t, issues.Err() != nil, err != nil, "%s: %v, %v", expression, err, issues)
			if err != nil {
				continue
			}
			reference, err := environment.Program(checked)
			require.NoError(t, err)
			for _, row := range rows {
				expected, _, _ := reference.Eval(map[string]any{"attributes": row})
				actual, err := compiled.Match(nil, encodeMap(t, row))
				require.NoError(t, err)
				require.Equal(t, expected == types.True, actual, "%s on %v", expression, row)
			}
		}
	})
}

func TestDirectTestsAgreeWithInterpreter(t *testing.T) { compareWithInterpreter(t, fullGrammar) }

func TestDirectLoopsAgreeWithInterpreter(t *testing.T) { compareWithInterpreter(t, loopGrammar) }

func compareWithInterpreter(t *testing.T, g grammar) {
	rapid.Check(t, func(t *rapid.T) {
		rows := g.drawRows(t)
		for range 20 {
			expression := g.drawExpression(t, rapid.IntRange(0, 2).Draw(t, "depth"))
			compiled, err := Compile(expression)
			reference, referenceErr := compileInterpreted(expression)
			require.Equal(t, referenceErr != nil, err != nil, "%s: %v, %v", expression, err, referenceErr)
			if err != nil {
				continue
			}
			for index, row := range rows {
				key, data := []byte(testKeys[index%len(testKeys)]), encodeMap(t, row)
				expected, err := reference.evaluate(key, data, nil)
				require.NoError(t, err)
				if !compiled.ReadsKey() {
					key = nil
				}
				actual, err := compiled.Match(key, data)
				require.NoError(t, err)
				require.Equal(t, expected, actual, "%s on key %q and %v", expression, key, row)
			}
		}
	})
}

func TestValueSemantics(t *testing.T) {
	data := encodeMap(t, map[string]any{
		"embargo": "2026-01-01T07:00:00-08:00", "zoneless": "2024-03-01T10:00:00.5", "day": "2024-03-01", "forever": "9999-12-31T23:59:59.999999999Z",
		"note": "unknown", "digits": "9007199254740993", "safe": 1 << 53, "id": 1<<53 + 1, "hash": uint64(math.MaxUint64), "ratio": float32(0.7),
		"start_ns": 1800000000000000001, "end_ns": 1800000000000000004, "width": 4000, "height": 3000, "owner": nil,
		"ids": []any{4, nil, 1<<53 + 1}, "camera": map[string]any{"make": "Leica", "lens": map[string]any{"mm": 35}},
	})
	for expression, expected := range map[string]outcome{
		`attributes.embargo <= "2026-01-01T12:00:00Z"`:                                        outcomeFalse,
		`attributes.embargo <= "2026-01-01 16:00+01"`:                                         outcomeTrue,
		`attributes.embargo == "2026-01-01T15:00:00Z"`:                                        outcomeFalse,
		`attributes.embargo == timestamp("2026-01-01T15:00:00Z")`:                             outcomeTrue,
		`timestamp(attributes.embargo) == "2026-01-01T15:00"`:                                 outcomeTrue,
		`attributes.embargo.startsWith("2026-01")`:                                            outcomeTrue,
		`attributes.embargo >= "2026"`:                                                        outcomeTrue,
		`timestamp(attributes.embargo).getHours("Europe/Berlin") == 16`:                       outcomeTrue,
		`attributes.zoneless > "2024-03-01T10:00:00Z"`:                                        outcomeTrue,
		`timestamp(attributes.zoneless) >= timestamp("2024-03-01T10:00:00Z")`:                 outcomeTrue,
		`attributes.zoneless < timestamp("2024-03-01") + duration("11h")`:                     outcomeTrue,
		`attributes.day >= "2024-03-01T00:00:00Z"`:                                            outcomeTrue,
		`attributes.day < attributes.zoneless`:                                                outcomeTrue,
		`attributes.forever > timestamp("9999-12-31")`:                                        outcomeTrue,
		`attributes.note > "2024-03-01"`:                                                      outcomeTrue,
		`timestamp(attributes.forever) - timestamp("2024-03-01") > duration("24h")`:           outcomeError,
		`attributes.forever > timestamp("2024-03-01") + duration("24h")`:                      outcomeTrue,
		`attributes.note > timestamp("2024-03-01")`:                                           outcomeError,
		`attributes.note == timestamp("2024-03-01")`:                                          outcomeFalse,
		`attributes.safe == 9007199254740993`:                                                 outcomeFalse,
		`attributes.safe < 9007199254740993`:                                                  outcomeTrue,
		`attributes.safe in [9007199254740993, 1]`:                                            outcomeFalse,
		`attributes.id == 9007199254740993`:                                                   outcomeTrue,
		`attributes.id > 9007199254740992.0`:                                                  outcomeTrue,
		`attributes.id == attributes.safe`:                                                    outcomeFalse,
		`attributes.digits == 9007199254740993`:                                               outcomeFalse,
		`attributes.hash == 18446744073709551615u`:                                            outcomeTrue,
		`attributes.hash < 18446744073709551616.0`:                                            outcomeTrue,
		`int(attributes.id) % 2 == 1`:                                                         outcomeTrue,
		`attributes.end_ns - attributes.start_ns == 3`:                                        outcomeTrue,
		`attributes.start_ns / 1e9 >= 1.8e9`:                                                  outcomeTrue,
		`attributes.width / attributes.height > 1.2`:                                          outcomeTrue,
		`attributes.width * 0.0 / 0.0 >= 1`:                                                   outcomeFalse,
		`attributes.ids.exists(id, id < 0 || id * 1.0 == 2.0 || [1, 2, 3, 4, 5, 6][3] == id)`: outcomeTrue,
		`string(timestamp(attributes.embargo)) == attributes.embargo`:                         outcomeTrue,
		`attributes.ratio >= 0.7`:                                                             outcomeTrue,
		`4 in attributes.ids`:                                                                 outcomeTrue,
		`9007199254740992 in attributes.ids`:                                                  outcomeFalse,
		`attributes.ids == [4, null, 9007199254740993]`:                                       outcomeTrue,
		`attributes.ids == [4, null, 9007199254740992.0]`:                                     outcomeFalse,
		`attributes.camera.lens.mm < 50`:                                                      outcomeTrue,
		`attributes.camera.model == "M6"`:                                                     outcomeError,
		`has(attributes.scanner.make)`:                                                        outcomeFalse,
		`has(attributes.owner)`:                                                               outcomeFalse,
		`attributes.owner == null`:                                                            outcomeTrue,
		`attributes.camera.make != null`:                                                      outcomeTrue,
		`key == "photo-1"`:                                                                    outcomeTrue,
		`key.matches("(?i)^PHOTO-[0-9а-я]")`:                                                  outcomeTrue,
	} {
		for expression, isMatch := range map[string]bool{expression: expected == outcomeTrue, "!(" + expression + ")": expected == outcomeFalse} {
			compiled, err := Compile(expression)
			require.NoError(t, err)
			interpreted, err := compileInterpreted(expression)
			require.NoError(t, err)
			for _, match := range []func(key, data []byte) (bool, error){compiled.Match, func(key, data []byte) (bool, error) { return interpreted.evaluate(key, data, nil) }} {
				actual, err := match(photoKey, data)
				require.NoError(t, err)
				require.Equal(t, isMatch, actual, expression)
			}
		}
	}
}
