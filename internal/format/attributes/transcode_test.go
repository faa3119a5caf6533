package attributes

import (
	"math"
	"slices"
	"strings"
	"testing"

	vtstructpb "github.com/planetscale/vtprotobuf/types/known/structpb"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"
	"pgregory.net/rapid"
)

// requireSameEncoding fails unless TranscodeStruct and Encode accept the same objects, and encode them alike.
func requireSameEncoding(t require.TestingT, values *structpb.Struct) {
	data, err := (*vtstructpb.Struct)(values).MarshalVT()
	require.NoError(t, err)
	expected, err := Encode(Object{Values: values})
	actual, isAccepted := TranscodeStruct(data)
	require.Equal(t, err == nil, isAccepted, "the error of Encode is %v", err)
	require.Equal(t, string(expected), string(actual))
}

func TestTranscodeStructAgreesWithEncode(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		object, err := FromMap(rapid.MapOf(rapid.String(), generateValue(3)).Draw(t, "values"))
		require.NoError(t, err)
		requireSameEncoding(t, object.Values)
	})
}

func TestTranscodeStructKeepsTheLimits(t *testing.T) {
	wrapInList := func(value *structpb.Value) *structpb.Value {
		return structpb.NewListValue(&structpb.ListValue{Values: []*structpb.Value{value}})
	}
	wrapInObject := func(value *structpb.Value) *structpb.Value {
		return structpb.NewStructValue(&structpb.Struct{Fields: map[string]*structpb.Value{"a": value}})
	}
	values := []*structpb.Value{
		structpb.NewNumberValue(math.NaN()), structpb.NewNumberValue(math.Inf(-1)), structpb.NewNumberValue(math.MaxFloat64), structpb.NewNullValue(),
		structpb.NewStringValue("\xff"), wrapInList(structpb.NewStringValue("\xff")), wrapInList(structpb.NewStringValue(strings.Repeat("x", 200))),
	}
	// The halves of a character are invalid in adjacent strings, and the sizes lie around the largest of one byte.
	for size := 122; size <= 130; size++ {
		for _, texts := range [][]string{{"é", "b"}, {"\xc3", "\xa9"}, {"a", "b\xc3"}} {
			list := &structpb.ListValue{}
			for _, text := range slices.Concat(texts, []string{strings.Repeat("x", size), ""}) {
				list.Values = append(list.Values, structpb.NewStringValue(text))
			}
			values = append(values, structpb.NewListValue(list))
		}
	}
	for size := MaxSize - 10; size <= MaxSize; size++ {
		values = append(values, structpb.NewStringValue(strings.Repeat("x", size)))
	}
	list, object := structpb.NewStringValue("x"), structpb.NewBoolValue(true)
	for range MaxDepth + 1 {
		list, object = wrapInList(list), wrapInObject(object)
		values = append(values, list, object)
	}
	for _, value := range values {
		requireSameEncoding(t, wrapInObject(value).GetStructValue())
	}
}

// FuzzTranscodeStruct checks that any data that it accepts has the meaning that the reference decoder gives it.
func FuzzTranscodeStruct(f *testing.F) {
	object, err := FromMap(map[string]any{"b": []any{"x", 1.5, nil}, "a": map[string]any{"c": true, "d": []string{"y", ""}}})
	require.NoError(f, err)
	data, err := proto.Marshal(object.Values)
	require.NoError(f, err)
	// The last two seeds have repeated names, and a string size with a redundant byte.
	for _, seed := range [][]byte{data, data[:len(data)-1], slices.Concat(data, data), []byte("\x0a\x0d\x0a\x01a\x12\x08\x32\x06\x0a\x04\x1a\x81\x00x")} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if actual, isAccepted := TranscodeStruct(data); isAccepted {
			values := new(structpb.Struct)
			require.NoError(t, proto.Unmarshal(data, values))
			expected, err := Encode(Object{Values: values})
			require.NoError(t, err)
			require.Equal(t, string(expected), string(actual))
		}
	})
}
