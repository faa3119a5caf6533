package decode

import (
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
)

func measureLiveHeap() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestLargeRequestDoesNotExpandInMemory(t *testing.T) {
	object, err := structpb.NewStruct(map[string]any{"tags": slices.Repeat([]any{"x"}, 1000)})
	require.NoError(t, err)
	expected, err := attributes.Encode(attributes.Object{Values: object})
	require.NoError(t, err)
	oversized, err := structpb.NewStruct(map[string]any{"a": strings.Repeat("x", attributes.MaxSize-5)})
	require.NoError(t, err)
	rows := slices.Repeat([]*veclogv1.Row{{Key: "a", Attributes: object}}, 200)

	for name, format := range map[string]struct {
		encode func(proto.Message) ([]byte, error)
		decode func([]byte, Request) error
	}{
		"wire": {proto.Marshal, UnmarshalProtobuf},
		"JSON": {protojson.Marshal, func(data []byte, request Request) error { return UnmarshalJSON(data, request) }},
	} {
		t.Run(name, func(t *testing.T) {
			data, err := format.encode(&veclogv1.InsertRequest{Rows: rows})
			require.NoError(t, err)
			request, heapBefore := &Insert{}, measureLiveHeap()
			require.NoError(t, format.decode(data, request))
			require.Less(t, measureLiveHeap()-heapBefore, len(data))
			runtime.KeepAlive(data)
			require.Len(t, request.Rows, len(rows))
			for index := range request.Rows {
				actual, err := request.EncodeAttributes(new([]byte), index)
				require.NoError(t, err)
				require.Equal(t, expected, actual)
			}

			data, err = format.encode(&veclogv1.InsertRequest{Rows: append(rows, &veclogv1.Row{Attributes: oversized})})
			require.NoError(t, err)
			require.Regexp(t, `^rows\[200\].attributes: size exceeds`, format.decode(data, &Insert{}))
		})
	}
}

// FuzzInsert compares the decoder that aliases vectors with the generated one.
func FuzzInsert(f *testing.F) {
	packed, unpacked := encodeField(vectorFieldNumber, []byte("12345678")), []byte("\x15abcd")
	for _, row := range [][]byte{
		nil, packed, encodeField(vectorFieldNumber, []byte("12345")),
		slices.Concat(encodeField(1, []byte("key")), packed, unpacked, packed), slices.Concat(unpacked, packed, encodeField(5, []byte("12"))),
	} {
		f.Add(slices.Concat(encodeField(rowsFieldNumber, row), encodeField(collectionFieldNumber, []byte("name")), encodeField(rowsFieldNumber, row)))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		data = data[:min(len(data), largeRequestSize)]
		expected, actual, input := new(veclogv1.InsertRequest), new(Insert), slices.Clone(data)
		expectedErr, err := UnmarshalProtobuf(data, expected), UnmarshalProtobuf(input, actual)
		require.Equal(t, data, input)
		require.Equal(t, expectedErr == nil, err == nil, "the error is %v, expected %v", err, expectedErr)
		require.True(t, err != nil || proto.Equal(expected, &actual.InsertRequest))
	})
}
