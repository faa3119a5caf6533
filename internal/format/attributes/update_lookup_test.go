package attributes

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUpdateChangesTheNestedPathThatLookupReads(t *testing.T) {
	stored, err := EncodeMap(map[string]any{"a": map[string]any{"b": map[string]any{}, "b.x": "old"}})
	require.NoError(t, err)
	set, err := EncodeMap(map[string]any{"a.b.x": "new"})
	require.NoError(t, err)
	updated, err := ApplyUpdate(stored, set, nil, false)
	require.NoError(t, err)
	value, exists := Lookup(updated, "a", "b", "x")
	require.True(t, exists)
	require.Equal(t, "new", string(value.Bytes()))
}
