package filter

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/gunnarsen-visual/veclog/internal/format/attributeschema"
)

func TestDeclarationsAreChecked(t *testing.T) {
	schema, err := attributeschema.New(map[string]string{
		"licence": "string", "width": "integer", "price": "number", "safe": "boolean", "taken": "timestamp", "tags": "list<string>",
		"faces": "list<object>", "camera.make": "string", "extra": "object",
	})
	require.NoError(t, err)
	const typo = `attribute "license" is not declared; the nearest declared name is "licence"`
	for expression, message := range map[string]string{
		`attributes.licence in ["a", "b"] && attributes.width >= 3.5 && attributes.price == attributes.width && !attributes.safe`: "",
		`attributes.taken >= "2024" && attributes.taken == timestamp("2024-03-01") && attributes.taken.startsWith("20")`:          "",
		`timestamp(attributes.taken) + duration("1h") > timestamp(new.taken) && attributes.width * 2.0 > size(attributes.tags)`:   "",
		`attributes.faces.exists(f, f.x > 1) && attributes.extra.a.b == 1 && "any" in attributes.extra && key in attributes.tags`: "",
		`attributes.tags.exists(attributes, attributes == "a") && attributes.tags == ["a"] && attributes.tags[0] == key`:          "",
		`attributes.licence != null && has(attributes.camera.make) && "make" in attributes.camera && attributes[key] == 1`:        "",
		`timestamp(attributes.taken) - timestamp(new.taken) < duration("1h") && attributes.licence + "x" == "ax"`:                 "",

		`attributes.license == "a"`:                       typo,
		`!has(attributes.license)`:                        typo,
		`"license" in attributes`:                         typo,
		`attributes["license"] == null`:                   typo,
		`attributes.width < 1 || size(new.license) > 1`:   typo,
		`[{"a": attributes.license}].size() > 0`:          typo,
		`attributes.tags.all(t, t != attributes.license)`: typo,
		`attributes.camera.maker == "a"`:                  `the nearest declared name is "camera.make"`,
		`attributes.width == "7"`:                         `attribute "width" has type integer, but the value "7" has type string`,
		`7 < attributes.licence`:                          `the value 7 has type number, but attribute "licence" has type string`,
		`attributes.price in [1, "2"]`:                    `attribute "price" has type number, but the value "2" has type string`,
		`attributes.safe == "true"`:                       `attribute "safe" has type boolean, but the value "true" has type string`,
		`attributes.tags == "a"`:                          `attribute "tags" has type list<string>, but the value "a" has type string`,
		`4 in attributes.tags`:                            `an element of attribute "tags" has type string, but the value 4 has type number`,
		`attributes.tags.exists(t, t in [4])`:             `an element of attribute "tags" has type string, but the value 4 has type number`,
		`[4, 5].exists(t, t in attributes.tags)`:          `an element of attribute "tags" has type string, but the variable t has type number`,
		`attributes.width < new.licence`:                  `attribute "width" has type integer, but attribute "licence" has type string`,
		`attributes.width * 2.0 > attributes.licence`:     `a computed value has type number, but attribute "licence" has type string`,
		`attributes.taken == "2024-13-01"`:                `attribute "taken" has type timestamp, but the value "2024-13-01" is no ISO 8601 date or time`,
		`attributes.taken > 1700000000`:                   `attribute "taken" has type timestamp, but the value 1700000000 has type number`,
		`attributes.width`:                                `attribute "width" has type integer, but is used as a boolean`,
		`attributes.safe && !attributes.licence`:          `attribute "licence" has type string, but is used as a boolean`,
		`attributes.tags.contains("a")`:                   `attribute "tags" has type list<string>, but is used as a string`,
		`"a" in attributes.licence`:                       `attribute "licence" has type string, but is used as a list or an object`,
		`attributes.licence == ["a"]`:                     `attribute "licence" has type string, but is used as a list`,
		`attributes.licence.name == "a"`:                  `attribute "licence" has type string, but is used as an object`,
		`size(attributes.price) > 1`:                      `attribute "price" has type number, but is used as a string, a list or an object`,
	} {
		compiled, err := CompileCondition(expression)
		require.NoError(t, err)
		require.NoError(t, compiled.CheckDeclarations(nil))
		for range 2 {
			if err := compiled.CheckDeclarations(schema); message == "" {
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
			require.NoError(t, compiled.CheckDeclarations(schema))
		}
	})
}
