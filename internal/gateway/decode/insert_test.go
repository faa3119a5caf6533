package decode

import (
	"fmt"
	"math"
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

// FuzzInsert compares the decoder that aliases vectors and transcodes attributes with the generated one.
func FuzzInsert(f *testing.F) {
	packed, unpacked := encodeField(vectorFieldNumber, []byte("12345678")), []byte("\x15abcd")
	encodeRow := func(values map[string]any) []byte {
		object, err := attributes.FromMap(values)
		require.NoError(f, err)
		row, err := proto.Marshal(&veclogv1.Row{Attributes: object.Values, ExactIntegers: object.ExactIntegers})
		require.NoError(f, err)
		return row
	}
	for _, row := range [][]byte{
		encodeRow(map[string]any{"b": []any{"x", 1.5, nil}, "a": map[string]any{"c": true, "d": []string{"y"}}}),
		encodeRow(map[string]any{"id": int64(1<<60 + 1)}), encodeRow(map[string]any{"a": math.Inf(1)}),
		encodeField(attributesFieldNumber, encodeField(1, []byte("\x0a\x05a"))),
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
		if err != nil {
			return
		}
		require.Len(t, actual.Rows, len(expected.Rows))
		for index, row := range expected.Rows {
			expectedAttributes, expectedErr := attributes.Encode(attributes.FromMessage(row))
			actualAttributes, err := actual.EncodeAttributes(new([]byte), index)
			require.Equal(t, fmt.Sprint(expectedErr), fmt.Sprint(err))
			require.Equal(t, string(expectedAttributes), string(actualAttributes))
			row.Attributes, actual.Rows[index].Attributes = nil, nil
		}
		require.True(t, proto.Equal(expected, &actual.InsertRequest))
	})
}

// encodeMarketplaceInsert returns a request whose rows have 40 keywords and six other attributes.
func encodeMarketplaceInsert(t testing.TB, rowCount int) []byte {
	keywords := make([]string, 40)
	for index := range keywords {
		keywords[index] = fmt.Sprint("word", index*index*index)
	}
	object, err := attributes.FromMap(map[string]any{
		"keywords": keywords, "contributor": "contributor-512", "date": "2021-03-04T05:00:00Z", "rank": 77, "category": "travel", "subject": "subject-3", "is_public": true,
	})
	require.NoError(t, err)
	row := &veclogv1.Row{Key: "key-0123456789", Float16Vector: make([]byte, 1536), Attributes: object.Values}
	data, err := proto.Marshal(&veclogv1.InsertRequest{Rows: slices.Repeat([]*veclogv1.Row{row}, rowCount)})
	require.NoError(t, err)
	return data
}

func decodeAttributes(t testing.TB, data []byte) {
	var request Insert
	var buffer []byte
	err := UnmarshalProtobuf(data, &request)
	for index := 0; index < len(request.Rows) && err == nil; index++ {
		_, err = request.EncodeAttributes(&buffer, index)
	}
	require.NoError(t, err)
}

func TestInsertDoesNotAllocateForEachValue(t *testing.T) {
	const rowCount = 50
	data := encodeMarketplaceInsert(t, rowCount)
	require.Less(t, testing.AllocsPerRun(5, func() { decodeAttributes(t, data) })/rowCount, 10.0)
}

func BenchmarkDecodeInsert(b *testing.B) {
	const rowCount = 100
	data := encodeMarketplaceInsert(b, rowCount)
	b.ReportAllocs()
	for b.Loop() {
		decodeAttributes(b, data)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*rowCount), "ns/row")
}
