package attributes

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSelectedAttributesAreCanonical(t *testing.T) {
	type object = map[string]any
	camera := object{"make": "Leica", "lens": object{"length": 35, "name": strings.Repeat("x", 200)}}
	data, err := EncodeMap(object{"a": 1, "a.b": true, "camera": camera, "id": int64(1<<60 + 1), "tags": []string{"x"}})
	require.NoError(t, err)
	for names, expected := range map[string]object{
		"a tags":                         {"a": 1, "tags": []string{"x"}},
		"a.b id":                         {"a.b": true, "id": int64(1<<60 + 1)},
		"camera camera.make":             {"camera": camera},
		"camera.lens.length camera.make": {"camera": object{"make": "Leica", "lens": object{"length": 35}}},
		"absent camera.absent tags.x":    {},
	} {
		encoded, err := EncodeMap(expected)
		require.NoError(t, err)
		require.Equal(t, "prefix"+string(encoded), string(AppendSelected([]byte("prefix"), data, strings.Fields(names))), names)
	}
}
