package attributes

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

const rowAttributesField = 3

func TestAppendFlatMapAgreesWithFromMap(t *testing.T) {
	text := rapid.OneOf(rapid.String(), rapid.Just(strings.Repeat("x", 200)))
	value := rapid.OneOf(
		generateValue(1), rapid.Just[any](nil), rapid.Int().AsAny(), rapid.Int64().AsAny(), rapid.SliceOf(text).AsAny(), rapid.SliceOf(text.AsAny()).AsAny(),
	)
	rapid.Check(t, func(t *rapid.T) {
		values := rapid.MapOfN(rapid.String(), value, 1, 3).Draw(t, "values")
		data, isAccepted := AppendFlatMap([]byte("\x0a\x01k"), values, rowAttributesField)
		expected, actual := &veclogv1.Row{Key: "k"}, new(veclogv1.Row)
		if isAccepted {
			object, err := FromMap(values)
			require.NoError(t, err)
			expected.Attributes, expected.ExactIntegers = object.Values, object.ExactIntegers
		}
		require.NoError(t, proto.Unmarshal(data, actual))
		require.True(t, proto.Equal(expected, actual), "the row is %v, expected %v", actual, expected)
	})
}

func TestAppendFlatMapDoesNotAllocate(t *testing.T) {
	values := map[string]any{"a": "x", "b": true, "c": 1.5, "d": 2, "e": int64(3), "f": []string{"y"}, "g": []any{"z"}, "h": nil}
	buffer := make([]byte, 0, 1000)
	var isAccepted bool
	require.Zero(t, testing.AllocsPerRun(5, func() { _, isAccepted = AppendFlatMap(buffer, values, rowAttributesField) }))
	require.True(t, isAccepted)
}
