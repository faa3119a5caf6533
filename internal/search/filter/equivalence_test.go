package filter

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/format/attributeschema"
)

// checkOutcomes evaluates each expression and its negation on row. schema may be nil.
func checkOutcomes(t *testing.T, schema *attributeschema.Schema, row map[string]any, outcomes map[string]outcome) {
	data := encodeMap(t, row)
	for expression, expected := range outcomes {
		t.Run(expression, func(t *testing.T) {
			for form, isMatch := range map[string]bool{expression: expected == outcomeTrue, "!(" + expression + ")": expected == outcomeFalse} {
				compiled, err := CompileCondition(form)
				require.NoError(t, err)
				bound, err := compiled.BindDeclarations(schema)
				require.NoError(t, err)
				actual, err := bound.MatchWrite(photoKey, data, data)
				require.NoError(t, err)
				require.Equal(t, isMatch, actual, bound.GetExpression())
			}
		})
	}
}

func newTimeSchema(t *testing.T) *attributeschema.Schema {
	schema, err := attributeschema.New(map[string]string{
		"t": "timestamp", "a.t": "timestamp", "b.t": "timestamp", "dates": "list<timestamp>", "text": "string", "day": "string", "days": "list<string>", "extra": "object",
	})
	require.NoError(t, err)
	return schema
}

func TestEqualityWithDeclaredTimestampIsSymmetric(t *testing.T) {
	const instant = "2027-02-01T01:00:00+01:00"
	outcomes := map[string]outcome{
		`attributes.days == attributes.dates`:                     outcomeTrue,
		`(key == "" ? attributes.a : new.a).t == "2027-02-01"`:    outcomeTrue,
		`["2027-02-01"].exists(d, attributes.t == d)`:             outcomeTrue,
		`[attributes.t, attributes.text].all(d, d != "20200101")`: outcomeTrue,
		`[attributes.text, attributes.t].all(d, d == new.t)`:      outcomeFalse,
	}
	for operand, expected := range map[string]outcome{"attributes.text": outcomeFalse, "attributes.extra.n": outcomeFalse, "key": outcomeFalse, "attributes.day": outcomeTrue} {
		for _, test := range []string{" == attributes.t", " in attributes.dates", " in [attributes.t]", " == attributes.dates[0]"} {
			outcomes[operand+test] = expected
		}
		outcomes["attributes.t == "+operand], outcomes["attributes.dates == ["+operand+"]"] = expected, expected
		outcomes[operand+" in [attributes.t, "+operand+"]"] = outcomeTrue
	}
	checkOutcomes(t, newTimeSchema(t), map[string]any{
		"t": instant, "a": map[string]any{"t": instant}, "dates": []string{instant},
		"text": "unknown", "day": "2027-02-01", "days": []string{"2027-02-01"}, "extra": map[string]any{"n": 1},
	}, outcomes)
}

func TestAmbiguousTimeEqualityIsRefused(t *testing.T) {
	for _, expression := range []string{
		`attributes[key] == "2027-02-01"`, `"2027-02-01" in attributes[key]`, `attributes[key].t != "2027-02-01"`, `attributes[key][0] in ["2027-02-01"]`,
		`(key == "" ? attributes.a : attributes.b).t == "2027-02-01"`,
	} {
		compiled, err := Compile(expression)
		require.NoError(t, err)
		_, err = compiled.BindDeclarations(newTimeSchema(t))
		assert.ErrorContains(t, err, "inside timestamp() or string()", expression)
	}
}

func TestOperatorsApplyToEveryStoredValue(t *testing.T) {
	checkOutcomes(t, nil, map[string]any{
		"lowest": math.MinInt64, "hash": uint64(math.MaxUint64), "hashes": []any{uint64(1 << 63)}, "large": 1<<53 + 1, "id": 1234567, "price": 1234567.5, "empty": "",
	}, map[string]outcome{
		`-attributes.lowest == 9223372036854775808.0`:       outcomeTrue,
		`-attributes.hash == 0.0 - attributes.hash`:         outcomeTrue,
		`attributes.hashes.map(h, -h)[0] < 0`:               outcomeTrue,
		`-attributes.large == -9007199254740993`:            outcomeTrue,
		`-attributes.empty == 0`:                            outcomeError,
		`-int(attributes.lowest) == 0`:                      outcomeError,
		`string(attributes.id) == "1234567"`:                outcomeTrue,
		`string(attributes.price) == "1234567.5"`:           outcomeTrue,
		`string(attributes.hash) == "18446744073709551615"`: outcomeTrue,
		`.matches(key, "^photo")`:                           outcomeTrue,
		`attributes.empty.all(t, t == "de")`:                outcomeError,
		`attributes.empty.exists(t, size(t) > 1)`:           outcomeError,
		`attributes.empty.map(t, t) == []`:                  outcomeError,
	})
}

func TestIntegerArithmeticOnDerivedAttributeIsRefused(t *testing.T) {
	for _, expression := range []string{
		`attributes.a * attributes.b / 2 > 1`, `-attributes.a + 1 > 0`, `attributes.sizes[0] * 2 > 1`, `attributes.faces.exists(f, f.age + 1 > 18)`,
		`attributes.exif["iso"] * 2 > 1`, `attributes.exif["faces"].exists(f, f["age"] + 1 > 18)`, `attributes.exif["sizes"]["all"][0] % 2 == 1`,
		`(attributes.sizes + [0]).exists(s, s + 1 > 1)`, `(attributes.sizes + [0])[0] * 2 > 1`,
		`(has(attributes.x) ? attributes.x : 0) + 1 == 2`, `attributes.x + 1u == 2u`, `attributes.l.filter(v, v > 0)[0] + 1 == 4`, `attributes.l.map(v, v).exists(v, v % 2 == 0)`,
		`attributes.l[0] % attributes.l[1] == 3`, `[attributes.x, 1].exists(v, 1 - v > 0)`, `{"a": attributes.x}.a * 2 > 1`, `dyn(attributes.x) / size(key) > 1`,
		`dyn(attributes.width) * attributes.price + 1 > 2`, `attributes.width % attributes.width == 0`, `attributes.sizes.exists(s, -dyn(s) + 1 == 2)`,
	} {
		_, err := Compile(expression)
		assert.ErrorContains(t, err, "write 2.0 for 2", expression)
	}
	for _, expression := range []string{`attributes.tags.exists(t, size(t) + 1 > 2)`, `attributes.sizes.exists(s, [1].exists(s, s + 1 > 1))`,
		`int(has(attributes.x) ? attributes.x : 0) + 1 == 2`, `(attributes.safe ? 1 : 0) + 1 == 2`, `{"a": 1}[attributes.name] + 1 == 2`, `uint(attributes.x) % 2u == 0u`,
		`attributes.tags.map(t, size(t))[0] + 1 > 2`, `[1, "a"][0] + 1 == 2`, `attributes.a * attributes.b + 1.0 > 2`,
		`[{"low": 1, "kind": "a"}].exists(r, r.kind == attributes.kind && attributes.x > r.low + 1)`, `attributes.x > {"a": {"max": 1}}[attributes.kind]["max"] + 1`,
		`[[1, 2]][int(attributes.i)][int(attributes.j)] % 2 == 0`, `attributes.sizes.map(v, int(v))[size(attributes.sizes) - 1] + 1 > 4`, `dyn(int(attributes.x)) + 1 == 2`,
		`(attributes.safe ? dyn(1) : 0) + 1 == 2`, `[1, "a"].filter(v, v == attributes.x)[0] + 1 == 2`,
	} {
		_, err := Compile(expression)
		assert.NoError(t, err, expression)
	}
}

func TestLoopOverTimestampsAndTimeTextIsAccepted(t *testing.T) {
	checkOutcomes(t, newTimeSchema(t), map[string]any{"t": "2024-03-01T01:00:00+01:00", "dates": []string{"2024-03-01T00:00:00Z"}, "text": "unknown", "day": "2024-061"}, map[string]outcome{
		`[timestamp("2024-03-01"), "20240301"].all(z, z in attributes.dates)`:                                                    outcomeTrue,
		`[timestamp("2024-03-01"), "20240301", "2024-061", timestamp("20240301"), attributes.day].all(z, z in attributes.dates)`: outcomeTrue,
		`["20240301", timestamp("2024-03-01")].all(z, attributes.t == z)`:                                                        outcomeTrue,
		`["20240302", timestamp("2024-03-02")].exists(z, z in attributes.dates)`:                                                 outcomeFalse,
		`[timestamp("2024-03-01"), attributes.day].all(z, z in attributes.dates)`:                                                outcomeTrue,
		`[timestamp("2024-03-01"), attributes.text].all(z, z in attributes.dates)`:                                               outcomeFalse,
		`[timestamp("2024-03-01"), attributes.t].all(z, z in attributes.dates)`:                                                  outcomeTrue,
		`[timestamp("2024-03-01"), attributes.t].all(z, z == "20240301")`:                                                        outcomeTrue,
		`[attributes.t, timestamp("2024-03-01")].all(z, z.getFullYear() == 2024)`:                                                outcomeTrue,
	})
	compiled, err := Compile(`[timestamp("2024-03-01"), "2024"].all(z, z in attributes.dates)`)
	require.NoError(t, err)
	_, err = compiled.BindDeclarations(newTimeSchema(t))
	require.ErrorContains(t, err, "is no ISO 8601 date or time")
}

// The type checker must infer no static type for a stored value, however an expression selects it.
func TestResultDoesNotDependOnHowAValueIsSelected(t *testing.T) {
	values := []any{7, -3, 2.5, 1<<53 + 1, uint64(1<<63 + 5), "7", "2024-03-01", "1h", true, []any{1, 2}, map[string]any{"k": 1}}
	forms := [][3]string{
		{`attributes.o["x"]`, `attributes["o"]["y"]`, `%s`},
		{`attributes.o["l"][0]`, `attributes.l[1u]`, `%s`},
		{`v["x"]`, `v["y"]`, `[attributes.o].exists(v, %s)`},
		{`v["x"]`, `v["y"]`, `attributes.objects.exists(v, %s)`},
		{`(key != "" ? attributes.o["x"] : 0)`, `(key == "" ? "" : new.o["y"])`, `%s`},
		{`(attributes.l + [0])[0]`, `([""] + [""] + attributes.l)[3]`, `%s`},
		{`v`, `attributes.y`, `(attributes.xs + [0].filter(z, false)).exists(v, %s)`},
		{`v`, `attributes.y`, `[[0]].exists(list, (list.filter(z, false) + attributes.o["xs"]).exists(v, %s))`},
	}
	for _, test := range []string{
		`int(X) == 7`, `uint(X) > 2u`, `double(X) > 2.0`, `string(X) == "7"`, `bytes(X) == b"7"`, `bool(X)`, `size(X) == 1`, `-X < 0.0`, `X + Y > 3.0`, `X - Y == 0.0`,
		`X * Y > 5.0`, `int(X / Y) == 1`, `X < Y`, `X == Y`, `X in Y`, `X.startsWith(Y)`, `duration(X) > duration("1m")`, `timestamp(X) + duration(Y) > timestamp("2024-03-01")`,
		`X + Y == [1, 2, 1, 2]`, `int(X["k"]) == 1`, `int(X[0]) == 1`,
	} {
		reference, err := CompileCondition(strings.NewReplacer("X", "attributes.x", "Y", "attributes.y").Replace(test))
		require.NoError(t, err, test)
		for _, form := range forms {
			expression := fmt.Sprintf(form[2], strings.NewReplacer("X", form[0], "Y", form[1]).Replace(test))
			compiled, err := CompileCondition(expression)
			// As in standard CEL, the checker may refuse a use that does not suit the elements of a concatenated literal.
			if err != nil && strings.Contains(form[0]+form[2], " + ") && strings.Contains(err.Error(), "no matching overload") || !assert.NoError(t, err) {
				continue
			}
			mismatchCount := 0
			for _, x := range values {
				for _, y := range values {
					object := map[string]any{"x": x, "y": y, "l": []any{x, y}, "xs": []any{x}}
					data := encodeMap(t, map[string]any{"x": x, "y": y, "l": []any{x, y}, "xs": []any{x}, "o": object, "objects": []any{object}})
					expected, expectedErr := reference.MatchWrite(photoKey, data, data)
					if actual, err := compiled.MatchWrite(photoKey, data, data); actual != expected || errors.Join(expectedErr, err) != nil {
						mismatchCount++
					}
				}
			}
			assert.Zero(t, mismatchCount, expression)
		}
	}
}

func TestInterpreterReadsRowsOfEveryDepth(t *testing.T) {
	var nested any = 1
	for range attributes.MaxDepth - 1 {
		nested = map[string]any{"a": nested}
	}
	checkOutcomes(t, nil, map[string]any{"exif": map[string]any{"iso": 200}, "deep": nested, "x.y.z": nested}, map[string]outcome{
		`int(attributes.exif.iso) == 200`:              outcomeTrue,
		`size([[attributes.deep], [attributes]]) == 2`: outcomeTrue,
		`size(attributes.x.y.z) == 1`:                  outcomeTrue,
	})
}

func TestNestedLoopsOverSumsCompileQuickly(t *testing.T) {
	expression := "v60 * 2 > 1"
	for depth := 60; depth > 0; depth-- {
		expression = fmt.Sprintf("(v%d + v%[1]d).all(v%d, %s)", depth-1, depth, expression)
	}
	_, err := Compile("attributes.l.all(v0, " + expression + ")")
	require.ErrorContains(t, err, "write 2.0 for 2")
}
