package attributes

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"
	"pgregory.net/rapid"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

func TestAppendProtobufAgreesWithDecode(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		data, err := EncodeMap(rapid.MapOfN(rapid.String(), generateValue(3), 0, 10).Draw(t, "fields"))
		require.NoError(t, err)
		expected, err := Decode(data)
		require.NoError(t, err)
		keyField, err := proto.Marshal(&veclogv1.Row{Key: "key"})
		require.NoError(t, err)
		encoded, err := AppendProtobuf(keyField, data, 3, 4)
		require.NoError(t, err)
		actual := &veclogv1.Row{}
		require.NoError(t, proto.Unmarshal(encoded, actual))
		require.True(t, proto.Equal(&veclogv1.Row{Key: "key", Attributes: expected.Values, ExactIntegers: expected.ExactIntegers}, actual), actual)
	})
}

func FuzzConvertersRejectWhatDecodeRejects(f *testing.F) {
	data, err := EncodeMap(map[string]any{"a": []any{"x", int64(1) << 60, map[string]any{"b": true}}, "c": []string{"y"}})
	require.NoError(f, err)
	for size := range len(data) + 1 {
		f.Add(data[:size])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		_, expected := Decode(data)
		_, err := AppendProtobuf(nil, data, 3, 4)
		require.Equal(t, expected, err)
		if _, err = AppendJSON(nil, data); expected != nil {
			require.Equal(t, expected, err)
		}
	})
}

func TestUnmarshalMapAgreesWithToMap(t *testing.T) {
	// The sizes pass shortStringSize, and those at which a length prefix grows.
	textLists := rapid.SliceOfN(rapid.Map(rapid.IntRange(0, 140), func(size int) string { return strings.Repeat("xyz", size)[:size] }), 0, 20)
	rapid.Check(t, func(t *rapid.T) {
		fields := rapid.MapOfN(rapid.String(), generateValue(3), 0, 10).Draw(t, "fields")
		if texts := textLists.Draw(t, "texts"); len(texts) > 0 {
			fields["texts"] = texts
		}
		data, err := EncodeMap(fields)
		require.NoError(t, err)
		object, err := Decode(data)
		require.NoError(t, err)
		encoded, err := AppendProtobuf(nil, data, 1, 2)
		require.NoError(t, err)
		values, _ := protowire.ConsumeBytes(encoded[1:])
		actual, err := UnmarshalMap(values)
		require.NoError(t, err)
		require.Equal(t, ToMap(Object{Values: object.Values}), actual)
		if len(values) > 0 {
			_, err = UnmarshalMap(values[:len(values)-1])
			require.Error(t, err)
		}
	})
}

func TestUnmarshalMapAcceptsTheDeepestStoredObject(t *testing.T) {
	for _, innermost := range []any{"text", []string{"text"}, []any{true}, map[string]any{}} {
		for fields := (map[string]any{"name": innermost}); ; fields = (map[string]any{"name": fields}) {
			data, err := EncodeMap(fields)
			if err != nil {
				require.ErrorIs(t, err, ErrTooDeep)
				break
			}
			encoded, err := AppendProtobuf(nil, data, 1, 2)
			require.NoError(t, err)
			values, _ := protowire.ConsumeBytes(encoded[1:])
			actual, err := UnmarshalMap(values)
			require.NoError(t, err)
			require.Equal(t, fields, actual)
		}
	}
}

// FuzzUnmarshalMap passes any bytes, and compares the result for the library's encoding of those that the library accepts.
func FuzzUnmarshalMap(f *testing.F) {
	object, err := FromMap(map[string]any{"b": []any{"x", 1.5, nil}, "a": map[string]any{"c": true, "d": []string{"y", ""}}})
	require.NoError(f, err)
	data, err := proto.Marshal(object.Values)
	require.NoError(f, err)
	f.Add(data)
	f.Add(data[:len(data)-1])
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = UnmarshalMap(data)
		values := new(structpb.Struct)
		if (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(data, values) != nil {
			return
		}
		// A response has only values that can be stored.
		stored, err := Encode(Object{Values: values})
		if err != nil {
			return
		}
		decoded, err := Decode(stored)
		require.NoError(t, err)
		data, err = proto.Marshal(decoded.Values)
		require.NoError(t, err)
		actual, err := UnmarshalMap(data)
		require.NoError(t, err)
		require.Equal(t, ToMap(decoded), actual)
	})
}
