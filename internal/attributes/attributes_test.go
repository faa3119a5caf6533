package attributes

import (
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"
	"pgregory.net/rapid"
)

func encodeMap(t require.TestingT, fields map[string]any) ([]byte, error) {
	object, err := structpb.NewStruct(fields)
	require.NoError(t, err)
	return Encode(object)
}

func TestRoundTripIsCanonical(t *testing.T) {
	value := rapid.OneOf(rapid.String().AsAny(), rapid.Float64().AsAny(), rapid.Bool().AsAny(), rapid.SliceOfN(rapid.String().AsAny(), 0, 5).AsAny())
	rapid.Check(t, func(t *rapid.T) {
		fields := rapid.MapOfN(rapid.String(), value, 0, 20).Draw(t, "fields")
		data, err := encodeMap(t, fields)
		require.NoError(t, err)
		decoded, err := Decode(data)
		require.NoError(t, err)
		require.Equal(t, fields, decoded.AsMap())
		dataAgain, err := Encode(decoded)
		require.NoError(t, err)
		require.Equal(t, data, dataAgain)
		for name, expected := range decoded.Fields {
			actual, exists := Lookup(data, name)
			require.True(t, exists)
			require.True(t, proto.Equal(expected, actual.convertToProto()))
		}
		_, exists := Lookup(data, "\xff")
		require.False(t, exists)
	})
}

func TestInvalidValuesAreNamed(t *testing.T) {
	for expected, value := range map[string]*structpb.Value{
		"value is null":            structpb.NewNullValue(),
		"value is a nested object": structpb.NewStructValue(&structpb.Struct{}),
		"NaN is not a finite":      structpb.NewNumberValue(math.NaN()),
		`"\xff" is not valid UTF`:  structpb.NewStringValue("\xff"),
		"list element 0 is 3":      structpb.NewListValue(&structpb.ListValue{Values: []*structpb.Value{structpb.NewNumberValue(3)}}),
	} {
		_, err := Encode(&structpb.Struct{Fields: map[string]*structpb.Value{"field": value}})
		require.ErrorContains(t, err, `attributes["field"]: `+expected)
	}
}

func TestSizeLimit(t *testing.T) {
	data, err := encodeMap(t, map[string]any{"a": strings.Repeat("x", MaxSize-6)})
	require.NoError(t, err)
	require.Len(t, data, MaxSize)
	_, err = encodeMap(t, map[string]any{"a": strings.Repeat("x", MaxSize-5)})
	require.ErrorIs(t, err, ErrTooLarge)
}

func TestLookupDoesNotAllocate(t *testing.T) {
	data, err := encodeMap(t, map[string]any{"licence": "editorial", "width": 4000})
	require.NoError(t, err)
	var value Value
	require.Zero(t, testing.AllocsPerRun(100, func() { value, _ = Lookup(data, "width") }))
	require.Equal(t, 4000.0, value.Number())
}

func FuzzDecode(f *testing.F) {
	data, err := encodeMap(f, map[string]any{"a": "text", "b": 1.5, "c": true, "d": []any{"x", "y"}})
	require.NoError(f, err)
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		_, exists := Lookup(data, "d")
		decoded, err := Decode(data)
		if err != nil {
			require.ErrorIs(t, err, ErrMalformed)
			return
		}
		require.Equal(t, decoded.Fields["d"] != nil, exists)
	})
}
