package filter

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
)

func TestConditionReadsStoredAndNewAttributes(t *testing.T) {
	stored, err := attributes.EncodeMap(map[string]any{"revision": int64(1<<60 + 1), "count": 2, "at": "2026-01-01T12:00:00+02:00"})
	require.NoError(t, err)
	written, err := attributes.EncodeMap(map[string]any{"revision": int64(1<<60 + 2), "count": 3, "at": "2026-01-01T11:00:00Z", "camera": map[string]any{"make": "x"}})
	require.NoError(t, err)
	for expression, expected := range map[string]bool{
		"attributes.revision < new.revision":              true,
		"attributes.revision >= new.revision":             false,
		"attributes.at < new.at":                          true,
		"new.count == attributes.count + 1.0":             true,
		"attributes.count == 2 && key == 'k'":             true,
		"has(new.camera.make) && !has(attributes.camera)": true,
		"new.missing == null":                             true,
		"attributes.missing < new.count":                  false,
		"!(attributes.count < new.missing)":               false,
	} {
		condition, err := CompileCondition(expression)
		require.NoError(t, err, expression)
		actual, err := condition.MatchWrite([]byte("k"), stored, written)
		require.NoError(t, err, expression)
		require.Equal(t, expected, actual, expression)
	}
	_, err = Compile("attributes.revision < new.revision")
	require.ErrorContains(t, err, "undeclared reference to 'new'", "the cache separates conditions from filters")
	_, err = CompileCondition("new.count - 1 == attributes.count")
	require.ErrorContains(t, err, "write 2.0 for 2")
}
