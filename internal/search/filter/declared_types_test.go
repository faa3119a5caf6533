package filter

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/format/attributeschema"
)

func TestDeclarationsAreChecked(t *testing.T) {
	schema, err := attributeschema.New(map[string]string{
		"licence": "string", "width": "integer", "price": "number", "safe": "boolean", "taken": "timestamp", "tags": "list<string>",
		"faces": "list<object>", "camera.make": "string", "extra": "object", "sizes": "list<integer>", "dates": "list<timestamp>",
	})
	require.NoError(t, err)
	const typo = `attribute "license" is not declared; the nearest declared name is "licence"`
	for expression, message := range map[string]string{
		`attributes.licence in ["a", "b"] && attributes.width >= 3.5 && attributes.price == attributes.width && !attributes.safe`: "",
		`attributes.taken >= "2024-01-01" && attributes.taken == timestamp("2024-03-01") && attributes.taken.startsWith("20")`:    "",
		`timestamp(attributes.taken) + duration("1h") > timestamp(new.taken) && attributes.width * 2.0 > size(attributes.tags)`:   "",
		`attributes.faces.exists(f, f.x > 1) && attributes.extra.a.b == 1 && "any" in attributes.extra && key in attributes.tags`: "",
		`attributes.tags.exists(attributes, attributes == "a") && attributes.tags == ["a"] && attributes.tags[0] == key`:          "",
		`attributes.licence != null && has(attributes.camera.make) && "make" in attributes.camera && attributes[key] == 1`:        "",
		`timestamp(attributes.taken) - timestamp(new.taken) < duration("1h") && attributes.licence + "x" == "ax"`:                 "",

		`attributes.license == "a"`:                                           typo,
		`!has(attributes.license)`:                                            typo,
		`"license" in attributes`:                                             typo,
		`attributes["license"] == null`:                                       typo,
		`attributes.width < 1 || size(new.license) > 1`:                       typo,
		`[{"a": attributes.license}].size() > 0`:                              typo,
		`attributes.tags.all(t, t != attributes.license)`:                     typo,
		`attributes.camera.maker == "a"`:                                      `the nearest declared name is "camera.make"`,
		`attributes.taken < "2027-2-1"`:                                       `"2027-2-1" is no ISO 8601`,
		`"2024" <= .attributes.taken`:                                         `"2024" is no ISO 8601`,
		`attributes.taken < "2027-" + "2-1"`:                                  `a computed value is no ISO 8601`,
		`attributes.taken < dyn(attributes.safe ? "2027-01-01" : "2027-2-1")`: `"2027-2-1" is no ISO 8601`,
		`["2027-01-01", "2027-2-1"].exists(d, attributes.taken < d)`:          `"2027-2-1" is no ISO 8601`,
		`["2027-2-1"].all(d, attributes.taken < timestamp(d))`:                `"2027-2-1" is no ISO 8601`,
		`(has(attributes.taken) ? attributes.taken : "") < "2027-2-1"`:        `"2027-2-1" is no ISO 8601`,
		`attributes.dates.filter(d, true).map(d, d)[0] < "2027-2-1"`:          `"2027-2-1" is no ISO 8601`,
		`attributes.dates == ["2027-2-1"]`:                                    `"2027-2-1" is no ISO 8601`,
		`attributes.dates == new.dates`:                                       `would be read as text`,
		`attributes.taken.getHours("Europe/Bern") == 1`:                       `is no time zone`,
		`double(attributes.taken) > 1.0`:                                      `"double" is not defined for attribute "taken" of type timestamp`,
		`attributes.licence.getFullYear() == 2027`:                            `"getFullYear" is not defined for attribute "licence" of type string`,
		`attributes.width + duration("1h") > new.taken`:                       `"+" is not defined for attribute "width" of type integer`,
		`timestamp(attributes.width) > new.taken`:                             `convert it with int()`,
		`attributes.licence - new.licence == ""`:                              `"-" is not defined`,
		`attributes.width == 1.5`:                                             `the value 1.5 has a fraction`,
		`type(attributes.width) == int`:                                       `its declared type integer`,
		`attributes.tags < new.tags`:                                          `has no order`,
		`attributes.tags == ["a", 1]`:                                         `the value 1 has type number`,
		`attributes.tags == attributes.sizes`:                                 `an element of attribute "sizes" has type integer`,
		`attributes.tags[key] == "a"`:                                         `is used as an index of a list`,
		`attributes.camera == {"make": 1}`:                                    `attribute "camera.make" has type string`,
		`attributes["camera.make"] == 1`:                                      `attribute "camera.make" has type string`,
		`"camera.maker" in attributes`:                                        `the nearest declared name is "camera.make"`,
		`attributes[("camera.make")] == "a"`:                                  `write attributes.camera.make`,
		`"camera.make" in (attributes)`:                                       `write attributes.camera.make`,
		`size(attributes.tags) == attributes.licence`:                         `a computed value has type number`,
		`attributes.taken > duration("1h")`:                                   `has type duration`,
		`attributes.licence == b"a"`:                                          `has type bytes`,
		`attributes.extra["a.b"] == 1 && int(attributes.width) % 2 == 0 && attributes.sizes.exists_one(s, s > 1)`:                           ``,
		`(has(attributes.width) ? attributes.width : 0) > 1 && attributes.tags + ["a"] != [] && attributes.tags.map(t, size(t))[0] + 1 > 2`: ``,
		`attributes.width == "7"`:                     `attribute "width" has type integer, but the value "7" has type string`,
		`7 < attributes.licence`:                      `the value 7 has type number, but attribute "licence" has type string`,
		`attributes.price in [1, "2"]`:                `attribute "price" has type number, but the value "2" has type string`,
		`attributes.safe == "true"`:                   `attribute "safe" has type boolean, but the value "true" has type string`,
		`attributes.tags == "a"`:                      `attribute "tags" has type list<string>, but the value "a" has type string`,
		`4 in attributes.tags`:                        `an element of attribute "tags" has type string, but the value 4 has type number`,
		`attributes.tags.exists(t, t in [4])`:         `an element of attribute "tags" has type string, but the value 4 has type number`,
		`[4, 5].exists(t, t in attributes.tags)`:      `an element of attribute "tags" has type string, but the value 4 has type number`,
		`attributes.width < new.licence`:              `attribute "width" has type integer, but attribute "licence" has type string`,
		`attributes.width * 2.0 > attributes.licence`: `a computed value has type number, but attribute "licence" has type string`,
		`attributes.taken == "2024-13-01"`:            `attribute "taken" has type timestamp, but the value "2024-13-01" is no ISO 8601 date or time`,
		`attributes.taken > 1700000000`:               `attribute "taken" has type timestamp, but the value 1700000000 has type number`,
		`attributes.width`:                            `attribute "width" has type integer, but is used as a boolean`,
		`attributes.safe && !attributes.licence`:      `attribute "licence" has type string, but is used as a boolean`,
		`attributes.tags.contains("a")`:               `attribute "tags" has type list<string>, but is used as a string`,
		`"a" in attributes.licence`:                   `attribute "licence" has type string, but is used as a list or an object`,
		`attributes.licence == ["a"]`:                 `attribute "licence" has type string, but is used as a list`,
		`attributes.licence.name == "a"`:              `attribute "licence" has type string, but is used as an object`,
		`size(attributes.price) > 1`:                  `attribute "price" has type number, but is used as a string, a list or an object`,
	} {
		compiled, err := CompileCondition(expression)
		require.NoError(t, err)
		unbound, err := compiled.BindDeclarations(nil)
		require.NoError(t, err)
		require.Same(t, compiled, unbound)
		for range 2 {
			if _, err := compiled.BindDeclarations(schema); message == "" {
				require.NoError(t, err, expression)
			} else {
				require.ErrorContains(t, err, message, expression)
			}
		}
	}
}

func TestDeclarationsAcceptEveryUseOfUndeclaredFields(t *testing.T) {
	schema, err := attributeschema.New(map[string]string{"a": "object"})
	require.NoError(t, err)
	untyped := grammar{operands: []string{"attributes.a.a", `attributes["a"].b.c`}, literals: fullGrammar.literals, tests: standardGrammar.tests[:6]}
	rapid.Check(t, func(t *rapid.T) {
		if compiled, err := Compile(untyped.drawExpression(t, 2)); err == nil {
			bound, err := compiled.BindDeclarations(schema)
			require.NoError(t, err)
			require.Same(t, compiled, bound)
		}
	})
}

func TestDeclaredTimestampIsAnInstant(t *testing.T) {
	schema, err := attributeschema.New(map[string]string{"a.t": "timestamp", "t": "timestamp", "dates": "list<timestamp>", "text": "string"})
	require.NoError(t, err)
	row, err := attributes.EncodeMap(map[string]any{
		"t": "2027-02-01T01:00:00+01:00", "a": map[string]any{"t": "20270201"}, "dates": []string{"2027-02-01T00:00Z"}, "text": "soon",
	})
	require.NoError(t, err)
	for expression, isMatch := range map[string]bool{
		`attributes.t == "2027-02-01"`:                                                                   true,
		`"2027-02-01" != attributes.t`:                                                                   false,
		`attributes.t == attributes.a.t`:                                                                 true,
		`attributes.t < attributes.text`:                                                                 false,
		`attributes.t == new.t && attributes.t != null`:                                                  true,
		`key != "é😀" &&` + "\n" + `attributes . a["t"] in ["2020-01-01", "2027-02-01"]`:                  true,
		`(attributes).t == r'2027-02-01' && (attributes.t) == """2027-02-01"""`:                          true,
		`"2027-02-01" in attributes.dates && attributes.dates == ["2027-02-01"]`:                         true,
		`attributes.dates.exists(d, d == "2027-02-01" && d.getFullYear() == 2027)`:                       true,
		`attributes.dates[0].getMonth() == 1 && attributes.t.getHours("Europe/Berlin") == 1`:             true,
		`attributes.t + duration("24h") == timestamp("2027-02-02")`:                                      true,
		`attributes.t - attributes.a.t == duration("0s") && int(attributes.t) == 1801440000`:             true,
		`attributes.text != "attributes.t == \"é\"" && attributes.t == "20270201" // attributes.t`:       true,
		`attributes.t + duration("24h") == "2027-02-02" && "2027-02-01" > attributes.t - duration("1s")`: true,
		`attributes.t + duration("24h") in ["2027-02-01", "2027-02-03"]`:                                 false,
		`attributes.t + duration("24h") in ["2027-02-01", "2027-02-02"]`:                                 true,
		`attributes.t.startsWith("2027-02") && string(attributes.a.t) == "20270201"`:                     true,
	} {
		compiled, err := CompileCondition(expression)
		require.NoError(t, err)
		bound, err := compiled.BindDeclarations(schema)
		require.NoError(t, err, expression)
		actual, err := bound.MatchWrite([]byte("key"), row, row)
		require.NoError(t, err)
		require.Equal(t, isMatch, actual, bound.GetExpression())
	}
}

func TestDeclaredTimestampInAMapLiteralIsAnInstant(t *testing.T) {
	schema, err := attributeschema.New(map[string]string{"a.t": "timestamp", "t": "timestamp", "dates": "list<timestamp>", "text": "string"})
	require.NoError(t, err)
	row, err := attributes.EncodeMap(map[string]any{
		"t": "2027-02-01T01:00:00+01:00", "a": map[string]any{"t": "20270201"}, "dates": []string{"2027-02-01T00:00Z"}, "text": "20270201",
	})
	require.NoError(t, err)
	bindExpression := func(expression string) (*Filter, error) {
		compiled, err := Compile(expression)
		require.NoError(t, err, expression)
		return compiled.BindDeclarations(schema)
	}
	for _, expression := range []string{
		`{"k": attributes.t}["k"] == "2027-02-01"`,
		`{"k": attributes.t}.k in ["2020-01-01", "2027-02-01"]`,
		`{"k": attributes.t}.k == attributes.a.t`,
		`{"k": attributes.t} == {"k": attributes.a.t} && {"k": "2027-02-01"} == {"k": attributes.t}`,
		`{"20270201": attributes.t, "other": attributes.a.t}[attributes.text] == "2027-02-01"`,
		`{1: attributes.t}[1] == "2027-02-01"`,
		`{"k": {"l": attributes.t}}.k.l == "2027-02-01"`,
		`{"k": attributes.dates}.k[0] == "2027-02-01"`,
		`{"k": attributes.a}.k.t == "2027-02-01"`,
		`[{"k": attributes.t}].exists(m, m.k == "2027-02-01" && m.k.startsWith("2027-02-01T01") && has(m.k) && !has(m.other))`,
		`{"k": attributes.t, "text": attributes.text}.text != "2027-02-01"`,
		`timestamp({"k": attributes.t}.k).getMonth() == 1`,
		`attributes.a in [{"t": "2020-01-01"}, {"t": "2027-02-01"}] && !(attributes.a in [{"t": "2027-02-02"}])`,
		`{"k": attributes.t} in [{"k": "2027-02-01"}]`,
		`{"k": "2027-02-01"} in [{"k": attributes.t}]`,
		`[attributes.a] in [[{"t": "2027-02-01"}]]`,
		`{1: attributes.t} == {1: "2027-02-01"}`,
		`[attributes.t, 1][0] == timestamp("2027-02-01") && [attributes.t, 1][0] == attributes.a.t`,
		`[attributes.t, 1.0][1] + 1.0 == 2.0 && [attributes.t, 1][0].startsWith("2027") && size([attributes.t, 1][0]) == 25`,
		`[attributes.text, 1][0] != "2027-02-01" && {"k": attributes.text} != {"k": "2027-02-01"}`,
		`!({"k": attributes.text} in [{"k": "2027-02-01"}]) && !(dyn(null) in [{"k": 1}])`,
	} {
		bound, err := bindExpression(expression)
		require.NoError(t, err, expression)
		isMatch, err := bound.Match(nil, row)
		require.NoError(t, err)
		require.True(t, isMatch, bound.GetExpression())
	}
	for _, expression := range []string{
		`{"k": attributes.t}.k.getMonth() == 1`,
		`{"k": attributes.t}.k == {"k": attributes.a.t}.k`,
		`[{"k": attributes.t}, {"k": attributes.a.t}].exists(m, m.k == "2027-02-01")`,
		`{1: attributes.t, 2: 5}[1] == "2027-02-01"`,
		`{1: attributes.t} in [{1: "2027-02-01"}]`,
		`[attributes.t, 1][0] == "2027-02-01"`,
		`[1, attributes.dates][1][0] == "2027-02-01"`,
		`{"k": [attributes.t, 1][0]} == {"k": "2027-02-01"}`,
		`(attributes.text != "" ? {"k": attributes.t} : {}).k.getDate() == 1`,
		`attributes[attributes.text] - duration("1h") < timestamp("2027-02-01")`,
	} {
		_, err := bindExpression(expression)
		require.ErrorContains(t, err, "inside timestamp()", expression)
	}
}

func TestDottedNameFindsBothStoredForms(t *testing.T) {
	type object = map[string]any
	schema, err := attributeschema.New(map[string]string{"é.text": "string", "é.b.t": "timestamp", "é.absent": "string"})
	require.NoError(t, err)
	const text, time = `attributes["é.text"]`, "2027-02-01T01:00+01:00"
	for expression, isMatch := range map[string]bool{
		`attributes["é.text"] == 'attributes["é.text"]' // attributes["é.text"]`:                  true,
		`attributes['é.text'] == "other" || attributes["é.absent"] != "other"`:                    false,
		`attributes["é.b.t"] == "2027-02-01" && attributes["é.text"].startsWith("a")`:             true,
		`new["é.b.t"].getHours() == 0 && attributes["é.absent"] == null && new["é.text"] != null`: true,
		`"é.text" in attributes && !("é.absent"in attributes)`:                                    true,
		`!("é.b.t" in attributes)`: false,
	} {
		bound, err := CompileContext(t.Context(), expression, Options{DeclaresNew: true, Schema: schema})
		require.NoError(t, err, expression)
		for _, values := range []object{
			{"é.text": text, "é.b.t": time}, {"é": object{"text": text, "b": object{"t": time}}},
			{"é.text": text, "é": object{"text": "other", "b": object{"t": time}}},
		} {
			row, err := attributes.EncodeMap(values)
			require.NoError(t, err)
			actual, err := bound.MatchWrite([]byte("key"), row, row)
			require.NoError(t, err)
			require.Equal(t, isMatch, actual, "%s on %v", bound.GetExpression(), values)
		}
	}
}

func TestPathFindsADottedName(t *testing.T) {
	type object = map[string]any
	for expression, isMatch := range map[string]bool{
		`attributes.a.b.c == "x"`: true, `attributes["a"].b.c != "x"`: false, `has(attributes.a.b.c)`: true, `attributes.a.b.d != null`: false,
	} {
		// The later forms run in the interpreter.
		for _, form := range []string{expression, "[" + expression + "][0]", strings.Replace(expression, "attributes", ".attributes", 1)} {
			compiled, err := Compile(form)
			require.NoError(t, err)
			for _, values := range []object{{"a.b.c": "x"}, {"a.b": object{"c": "x"}}, {"a.b.c": "x", "a": object{"b": object{"c": "replaced"}}}} {
				row, err := attributes.EncodeMap(values)
				require.NoError(t, err)
				actual, err := compiled.Match(nil, row)
				require.NoError(t, err)
				require.Equal(t, isMatch, actual, "%s on %v", form, values)
			}
		}
	}
}
