package filter

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestDeclaredTimestampsInObjectsAndComputedNamesAreEqualAsInstants(t *testing.T) {
	type object = map[string]any
	checkOutcomes(t, newTimeSchema(t), object{
		"t": "2027-02-02", "a": object{"t": "20270201"}, "b": object{"t": "2027-02-01T01:00+01:00"}, "dates": []string{"2027-032"},
		"text": "t", "day": "2027-02-01", "days": []string{"2027-W05-1"}, "extra": object{"t": "2027-02-01T00Z", "20270201": 1},
	}, map[string]outcome{
		`attributes.a == attributes.b`:                                   outcomeTrue,
		`attributes.a != new.b // comment` + "\n":                        outcomeFalse,
		`attributes.a == attributes.extra`:                               outcomeFalse,
		`[{"t": "2027-02-01"}].exists(m, m == attributes.a)`:             outcomeTrue,
		`[{"t": "2027-02-02"}].exists(m, m == attributes.a)`:             outcomeFalse,
		`attributes.a[attributes.text] == attributes.b[attributes.text]`: outcomeTrue,
		`attributes.a[attributes.text] == attributes[attributes.text]`:   outcomeFalse,
		`attributes.a[attributes.day] == attributes.b[attributes.text]`:  outcomeError,
		`attributes.a.all(name, attributes.a[name] == new.b[name])`:      outcomeTrue,
		`attributes.a[attributes.text] in attributes.days`:               outcomeTrue,
		`attributes.a in [attributes.b] && attributes.a.t < new.t`:       outcomeTrue,
		// Text functions read the stored text, and two undeclared values compare as text.
		`[attributes.a, attributes.b].exists(o, o == new.a && o.t.startsWith("2027-") && size(o.t + "") == 22)`: outcomeTrue,
		`string(attributes.a[attributes.text]) == attributes.b[attributes.text] + ""`:                           outcomeFalse,
		`attributes.a == attributes.b && attributes.extra[attributes.a.t] == 1`:                                 outcomeTrue,
		`attributes.a == attributes.b && attributes.extra[attributes.text] == attributes.day`:                   outcomeFalse,
	})
	checkOutcomes(t, newTimeSchema(t), object{"a.t": "20270201", "b": object{"t": "2027-02-01"}, "text": "t"}, map[string]outcome{
		`attributes.b[attributes.text] == attributes["a." + attributes.text]`: outcomeTrue,
	})
}

func TestEqualityIsIndependentOfTheFormatsOfDeclaredTimestamps(t *testing.T) {
	type object = map[string]any
	const day = "2027-02-01"
	encodeRow := func(times ...string) []byte {
		return encodeMap(t, object{
			"t": times[0], "a": object{"t": times[1]}, "b": object{"t": times[2]}, "dates": times[3:],
			"text": "t", "day": day, "days": []string{day}, "extra": object{"t": day},
		})
	}
	uniform, mixed, schema := encodeRow(day, day, day, day), encodeRow("20270201", "2027-032", "2027-W05-1", "2027-02-01T01:00+01:00"), newTimeSchema(t)
	// The operands of one kind are equal.
	operandsByKind := [][]string{
		{`attributes.t`, `attributes[attributes.text]`, `new.a[attributes.text]`, `attributes.day`, `"2027-02-01"`, `attributes.extra.t`, `attributes.dates[0]`},
		{`attributes.a`, `new.b`, `attributes["" + "b"]`, `attributes.extra`, `{"t": "2027-02-01"}`, `{"t": attributes.t}`},
		{`attributes.dates`, `attributes["dat" + "es"]`, `attributes.days`, `["2027-02-01"]`, `[attributes.t]`, `(new["dat" + "es"] + [])`},
	}
	forwarders := []string{"%s", "%s", "dyn(%s)", "[%s][0]", "[%s, 1][0]", `{"k": %s}.k`, `(key == "" ? %s : new.extra.n)`, "[1].map(i, %s)[0]", "([] + [%s]).filter(v, true)[0]"}
	tests := []string{
		"%s == %s", "!(%s != %s)", "%s in [%s]", "%s in [1, dyn(%s)]", "[%s] == [%s]", `{"k": [%s]} == {"k": [%s]}`, "[%s].exists(x, [%s].all(y, x == y))", "%s in [1].map(i, %s)",
	}
	matchCount := 0
	rapid.Check(t, func(t *rapid.T) {
		operands := rapid.SampledFrom(operandsByKind).Draw(t, "kind")
		drawOperand := func() string {
			return fmt.Sprintf(rapid.SampledFrom(forwarders).Draw(t, "forwarder"), rapid.SampledFrom(operands).Draw(t, "operand"))
		}
		expression := fmt.Sprintf(rapid.SampledFrom(tests).Draw(t, "test"), drawOperand(), drawOperand())
		bound, err := CompileContext(t.Context(), expression, Options{DeclaresNew: true, Schema: schema})
		if err != nil {
			return
		}
		for _, row := range [][]byte{uniform, mixed} {
			isMatch, err := bound.MatchWrite(nil, row, row)
			require.NoError(t, err)
			require.True(t, isMatch, bound.GetExpression())
		}
		matchCount++
	})
	require.Positive(t, matchCount)
}

func TestTimestampPathsChangeNoResultIfTimesHaveOneFormat(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		// The list makes the interpreter evaluate every test.
		expression := "[" + standardGrammar.drawExpression(t, 1) + "][0]"
		plain, err := Compile(expression)
		withPaths, errWithPaths := Compile(addTimestampPaths(expression, []string{"a", "b"}))
		if require.Equal(t, err == nil, errWithPaths == nil, expression); err != nil {
			return
		}
		for _, values := range standardGrammar.drawRows(t) {
			row := encodeMap(t, values)
			expected, err := plain.Match(nil, row)
			require.NoError(t, err)
			actual, err := withPaths.Match(nil, row)
			require.NoError(t, err)
			require.Equal(t, expected, actual, "%s on %v", expression, values)
		}
	})
}

func TestTimestampPathsAreBoundOnlyWhereNeeded(t *testing.T) {
	schema := newTimeSchema(t)
	for expression, needsPaths := range map[string]bool{
		`attributes.a == attributes.b // comment`: true, `attributes.t == attributes.a.t`: false, `attributes[key] in ["a", 1]`: false,
		`attributes.extra.t == "2027-02-01"`: false, `attributes.day + "" == attributes.text`: false,
	} {
		bound, err := CompileContext(t.Context(), expression, Options{Schema: schema})
		require.NoError(t, err)
		require.Equal(t, needsPaths, strings.Contains(bound.GetExpression(), declaredTimestampsFunction), expression)
	}
	bound, err := CompileContext(t.Context(), `attributes.text == "a" && attributes.a == attributes.b`, Options{Schema: schema})
	require.NoError(t, err)
	require.NotNil(t, bound.GetSelector())
}

func TestTimestampPathsAreInvalidInOtherForms(t *testing.T) {
	for _, expression := range []string{
		`!_declared_timestamps(["a"], true)`, `_declared_timestamps([key], true)`, `_declared_timestamps("a", true)`, `_declared_timestamps(["a"])`,
	} {
		_, err := Compile(expression)
		require.ErrorContains(t, err, "undeclared reference to '"+declaredTimestampsFunction, expression)
	}
}
