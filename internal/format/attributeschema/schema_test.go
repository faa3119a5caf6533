package attributeschema

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
)

type object = map[string]any

var photoTypes = map[string]Type{
	"licence": String, "width": Integer, "price": Number, "safe": Boolean, "taken": Timestamp, "tags": "list<string>",
	"faces": "list<object>", "camera.make": String, "camera.lens.length": Number, "extra": Object,
}

func checkRow(schema *Schema, encodedAttributes []byte) error {
	_, err := schema.BindRow(encodedAttributes)
	return err
}

func TestRowsAreChecked(t *testing.T) {
	schema, err := New(photoTypes)
	require.NoError(t, err)
	encodeRow := func(row object) []byte {
		encoded, err := attributes.EncodeMap(row)
		require.NoError(t, err)
		return encoded
	}
	valid := encodeRow(object{
		"licence": "2026-01-31", "width": uint64(1<<63 + 1), "price": 3, "safe": false, "taken": "2026-01-31", "tags": []any{}, "absent": nil,
		"faces": []any{nil, object{"x": 1}}, "camera": object{"lens": object{"length": 3.5}}, "extra": object{"any": []int{1}},
	})
	require.NoError(t, checkRow(schema, valid))
	require.NoError(t, checkRow(schema, nil))
	require.Zero(t, testing.AllocsPerRun(10, func() { _ = checkRow(schema, valid) }))
	nested, err := schema.BindRow(encodeRow(object{"camera.lens.length": 3.5, "camera": object{"make": "a"}, "extra.a.b": 1}))
	require.NoError(t, err)
	require.Equal(t, encodeRow(object{"camera": object{"make": "a", "lens": object{"length": 3.5}}, "extra": object{"a": object{"b": 1}}}), nested)
	require.ErrorContains(t, checkRow(schema, encodeRow(object{"camera": object{"lens.length": 1}})), `the name "lens.length" has a dot`)
	require.ErrorContains(t, checkRow(schema, encodeRow(object{"camera": object{"make": "a"}, "camera.make": "b"})), "occurs twice")
	for message, row := range map[string]object{
		`attribute "camera.make": value is 1, expected type string`:                            {"camera.make": 1},
		`attribute "license" is not declared; the nearest declared name is "licence"`:          {"license": "a"},
		`attribute "TAGS" is not declared; the nearest declared name is "tags"`:                {"TAGS": "a"},
		`attribute "camera.maker" is not declared; the nearest declared name is "camera.make"`: {"camera": object{"maker": "a"}},
		`attribute "width": value is "7", expected type integer`:                               {"width": "7"},
		`attribute "width": value is 7.5, expected type integer`:                               {"width": 7.5},
		`attribute "price": value is true, expected type number`:                               {"price": true},
		`attribute "safe": value is 1, expected type boolean`:                                  {"safe": 1},
		`attribute "licence": value is a list, expected type string`:                           {"licence": []string{"a"}},
		`attribute "taken": value is "2026-02-30", expected type timestamp`:                    {"taken": "2026-02-30"},
		`attribute "tags": value is an object, expected type list<string>`:                     {"tags": object{"a": 1}},
		`attribute "tags": element 2 is 9007199254740993, expected type list<string>`:          {"tags": []any{"a", nil, 1<<53 + 1}},
		`attribute "camera": value is "Leica", expected type object`:                           {"camera": "Leica"},
	} {
		require.EqualError(t, checkRow(schema, encodeRow(row)), message)
		require.NoError(t, checkRow(nil, encodeRow(row)))
	}
}

func TestInvalidDeclarations(t *testing.T) {
	for message, types := range map[string]map[string]Type{
		`type of "a" is "int"`:                       {"a": "int"},
		`type of "a" is ""`:                          {"a": ""},
		`type of "a" is "list<list<string>>"`:        {"a": "list<list<string>>"},
		`type of "a" is "list<>"`:                    {"a": "list<>"},
		`type of "a" is "string", expected "object"`: {"a": String, "a.b": String},
		`name is "a."`:                               {"a.": String},
		`name is "\xff"`:                             {"\xff": String},
		`in at most 256 bytes`:                       {strings.Repeat("a", 257): String},
	} {
		_, err := New(types)
		require.ErrorContains(t, err, message)
	}
}
