package attributes

import (
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMergedEncodingEqualsEncodingOfMergedMaps(t *testing.T) {
	names := []string{"", "a", "ab", "b", "é"}
	values := []any{"", "text", 0, 1.5, true, false, []string{"x"}, uint64(1<<63 + 1), []any{1, "x"}, map[string]any{"a": 1}}
	random := rand.New(rand.NewPCG(1, 2))
	encode := func(object map[string]any) []byte {
		encoded, err := EncodeMap(object)
		require.NoError(t, err)
		return encoded
	}
	for range 2000 {
		stored, set := map[string]any{}, map[string]any{}
		var removedNames []string
		for _, name := range names {
			if random.IntN(2) == 0 {
				stored[name] = values[random.IntN(len(values))]
			}
			if choice := random.IntN(3); choice == 0 {
				set[name] = values[random.IntN(len(values))]
			} else if choice == 1 {
				removedNames = append(removedNames, name)
			}
		}
		merged, err := AppendMerged([]byte("prefix"), encode(stored), encode(set), removedNames)
		require.NoError(t, err)
		maps.Copy(stored, set)
		for _, name := range removedNames {
			delete(stored, name)
		}
		require.Equal(t, "prefix"+string(encode(stored)), string(merged))
	}
	half := strings.Repeat("x", MaxSize/2)
	_, err := AppendMerged(nil, encode(map[string]any{"a": half}), encode(map[string]any{"b": half}), nil)
	require.ErrorIs(t, err, ErrTooLarge)
	_, err = AppendMerged(nil, encode(map[string]any{"a": half})[:9], nil, nil)
	require.ErrorIs(t, err, ErrMalformed)
}
