package filter

import (
	"math"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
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
	} {
		_, err := Compile(expression)
		assert.ErrorContains(t, err, "write 2.0 for 2", expression)
	}
	for _, expression := range []string{`attributes.tags.exists(t, size(t) + 1 > 2)`, `attributes.sizes.exists(s, [1].exists(s, s + 1 > 1))`} {
		_, err := Compile(expression)
		assert.NoError(t, err, expression)
	}
}

func TestLoopOverTimestampsAndTimeTextIsAccepted(t *testing.T) {
	compiled, err := Compile(`[timestamp("2024-03-01"), "20240301"].all(z, z in attributes.dates)`)
	require.NoError(t, err)
	_, err = compiled.BindDeclarations(newTimeSchema(t))
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}
