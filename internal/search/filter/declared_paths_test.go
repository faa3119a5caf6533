package filter

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/format/attributeschema"
)

// expandDottedNames returns an equivalent of expression that needs no declarations. It tests each stored form of each dotted name.
func expandDottedNames(expression string) string {
	expression = strings.NewReplacer(`"b.n" in attributes.a`, `attributes.a["b.n"] != null`, `attributes.a["b.t"]`, `timestamp(attributes.a["b.t"])`).Replace(expression)
	for _, use := range []struct{ object, name string }{
		{`attributes.a["b.c"]`, "d.e"}, {"attributes.a", "b.c"}, {"attributes.a", "b.n"}, {"attributes.a", "b.t"}, {"attributes.a", "b.tags"},
	} {
		if subscript := `["` + use.name + `"]`; strings.Contains(expression, subscript) {
			expression = fmt.Sprintf("%[1]s != null && (%[2]s) || %[1]s == null && (%[3]s)",
				use.object+subscript, expression, strings.ReplaceAll(expression, subscript, "."+use.name))
		}
	}
	return expression
}

func TestDeclaredNameEqualsItsExpansion(t *testing.T) {
	type object = map[string]any
	schema, err := attributeschema.New(map[string]string{"a.b.n": "integer", "a.b.t": "timestamp", "a.b.tags": "list<string>", "a.b.c.d.e": "integer"})
	require.NoError(t, err)
	const time = "2027-02-01T01:00+01:00"
	var rows encodedRows
	for _, values := range []object{
		{}, {"a": object{}}, {"a": object{"b": object{}}}, {"a": object{"b.n": 2}}, {"a.b.n": 1, "a.b": object{"t": time}},
		{"a": object{"b.n": 1, "b.t": time, "b.tags": []string{"x"}, "b.c": object{"d": object{"e": 1}}}},
		{"a": object{"b": object{"n": 1, "t": time, "tags": []string{"x", "y"}, "c": object{"d": object{"e": 1}}}}},
		{"a": object{"b.n": 2, "b.tags": []string{"y"}, "b.c": object{}, "b": object{"n": 1, "tags": []string{"x"}, "c": object{"d": object{"e": 1}}}}},
		{"a": object{"b.c": object{"d.e": 1}}},
	} {
		rows.keys, rows.attributes = append(rows.keys, nil), append(rows.attributes, encodeMap(t, values))
	}
	for _, test := range []string{
		`attributes.a["b.n"] == 1`, `attributes.a["b.n"] == 1 || attributes.a["b.n"] == 3`, `attributes["a"]["b.n"] in [2, 3]`, `attributes.a["b.n"] > 1`,
		`attributes.a["b.n"] != null`, `"b.n" in attributes.a`, `attributes.a["b.n"] + 1.0 == 2.0`, `new.a["b.n"] == attributes.a["b.n"]`,
		`attributes.a["b.t"] == "2027-02-01"`, `attributes.a["b.t"].getHours() == 0`,
		`"x" in attributes.a["b.tags"]`, `attributes.a["b.tags"].exists(tag, tag == "y")`, `attributes.a["b.tags"].all(tag, tag == "x")`, `size(attributes.a["b.tags"]) == 1`,
		`attributes.a["b.c"].d.e == 1`, `has(attributes.a["b.c"].d)`, `attributes.a["b.c"]["d.e"] == 1`,
	} {
		// The last two forms run in the interpreter.
		for _, expression := range []string{test, "!(" + test + ")", "[" + test + "][0]", "![" + test + "][0]"} {
			expanded, err := CompileContext(t.Context(), expandDottedNames(expression), Options{DeclaresNew: true})
			require.NoError(t, err, expression)
			bound, err := CompileContext(t.Context(), expression, Options{DeclaresNew: true, Schema: schema})
			require.NoError(t, err, expression)
			require.Contains(t, bound.GetExpression(), declaredNameFunction)
			for index, row := range rows.attributes {
				expected, err := expanded.MatchWrite(nil, row, row)
				require.NoError(t, err)
				actual, err := bound.MatchWrite(nil, row, row)
				require.NoError(t, err)
				require.Equal(t, expected, actual, "%s on row %d", bound.GetExpression(), index)
				require.False(t, actual && !bound.GetSelector().SelectsRow(nil, row), "the selector of %s excludes row %d", bound.GetExpression(), index)
			}
		}
	}
}

func TestDeclaredNameIsInvalidOutsideAPath(t *testing.T) {
	for _, expression := range []string{
		`attributes[_declared_name("a.b")] == 1`, `_declared_name("a.b") == "a.b"`, `attributes.a[_declared_name(key)] == 1`,
		`attributes.a[_declared_name("b.c")][_declared_name("d.e")] == 1`, `{"a": {}}.a[_declared_name("b.c")] == 1`,
	} {
		_, err := Compile(expression)
		require.ErrorContains(t, err, declaredNameFunction, expression)
	}
}
