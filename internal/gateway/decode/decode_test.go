package decode

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/structpb"
	"pgregory.net/rapid"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
)

func drawInsertRequest(t *rapid.T) *veclogv1.InsertRequest {
	value := rapid.OneOf(rapid.String().AsAny(), rapid.Float64Range(-1e15, 1e15).AsAny(), rapid.Bool().AsAny(), rapid.SliceOfN(rapid.String().AsAny(), 0, 3).AsAny())
	row := rapid.Custom(func(t *rapid.T) *veclogv1.Row {
		object, err := structpb.NewStruct(rapid.MapOfN(rapid.String(), value, 0, 4).Draw(t, "attributes"))
		require.NoError(t, err)
		return &veclogv1.Row{Key: rapid.String().Draw(t, "key"), Vector: rapid.SliceOf(rapid.Float32()).Draw(t, "vector"), Attributes: object}
	})
	return &veclogv1.InsertRequest{
		Rows:          rapid.SliceOfN(row, 0, 4).Draw(t, "rows"),
		Producer:      &veclogv1.Producer{Sequence: rapid.Uint64().Draw(t, "sequence"), RetryAgeMs: rapid.Uint32().Draw(t, "age")},
		PackedVectors: rapid.SliceOf(rapid.Byte()).Draw(t, "packedVectors"),
	}
}

func TestDecodersInvertStandardEncoders(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected, fromJSON, fromWire := drawInsertRequest(t), &veclogv1.InsertRequest{}, &veclogv1.InsertRequest{}
		text, err := protojson.MarshalOptions{UseProtoNames: true, Multiline: rapid.Bool().Draw(t, "multiline")}.Marshal(expected)
		require.NoError(t, err)
		require.NoError(t, UnmarshalJSON(text, fromJSON))
		require.True(t, proto.Equal(expected, fromJSON), "%s", text)
		data, err := proto.Marshal(expected)
		require.NoError(t, err)
		require.NoError(t, UnmarshalProtobuf(data, fromWire))
		require.True(t, proto.Equal(expected, fromWire))
	})
}

func TestJSONErrorsNameRowFieldAndValue(t *testing.T) {
	for row, expected := range map[string]string{
		`{"vector":[1,"NaN"]}`:                       `^rows\[1\].vector\[1\]: value is "NaN"`,
		`{"vector":[1,NaN]}`:                         `^rows\[1\].vector\[1\]: .*NaN`,
		`{"vector":[1, -Infinity]}`:                  `^rows\[1\].vector\[1\]: .*-Infinity`,
		`{"vector":[1e39]}`:                          `^rows\[1\].vector\[0\]: value is 1e39`,
		`{"vector":[1,2,null]}`:                      `^rows\[1\].vector\[2\]: value is null`,
		`{"vector":["1"]}`:                           `^rows\[1\].vector\[0\]: value is "1"`,
		`{"vector":[[1]]}`:                           `^rows\[1\].vector\[0\]: value is \[1\]`,
		`{"vector":3}`:                               `^rows\[1\].vector: value is 3, expected an array`,
		`{"key":17}`:                                 `^rows\[1\].key: value is 17`,
		"{\"key\":\"a\xff\"}":                        `^rows\[1\].key: .*a\\xff.*UTF-8`,
		`{"key":"\ud800"}`:                           `^rows\[1\].key: .*surrogate`,
		`{"key":"a","key":"b"}`:                      `^rows\[1\]: .*duplicate`,
		`{"vectors":[]}`:                             `^rows\[1\]: unknown field "vectors"`,
		`null`:                                       `^rows\[1\]: value is null`,
		`{"attributes":{"a":1e999}}`:                 `^rows\[1\].attributes\["a"\]: value is 1e999`,
		`{"attributes":{"a":{"b":[1,NaN]}}}`:         `^rows\[1\].attributes\["a"\]\["b"\]\[1\]: .*NaN`,
		`{"attributes":{"id":18446744073709551617}}`: `^rows\[1\].attributes\["id"\]: integer 18446744073709551617 exceeds 64 bits`,
		`{"exact_integers":{}}`:                      `^rows\[1\]: unknown field "exact_integers"`,

		`{"attributes":{"a":` + strings.Repeat("[", 100):                  `^rows\[1\].attributes.*: nesting exceeds`,
		`{"vector":[` + strings.Repeat("0,", limits.MaxDimension) + `0]}`: `^rows\[1\].vector: 4097 elements`,
		`{"attributes":{"a":[` + strings.Repeat(`"",`, 20_000) + `""]}}`:  `^rows\[1\].attributes.*16384`,
		strings.Repeat("{},", limits.MaxRowCount-1) + "{}":                `^rows: 10001 elements`,
	} {
		err := UnmarshalJSON([]byte(`{"rows":[{},`+row+`]}`), &veclogv1.InsertRequest{})
		require.Error(t, err, expected)
		require.Regexp(t, expected, err.Error())
	}
}

func TestJSONBodyFraming(t *testing.T) {
	for _, body := range []string{"", " \n", "\ufeff{}", `{"rows":null} `, `{"rows":[{"attributes":{"a":9007199254740992,"b":1e300}}]}`} {
		require.NoError(t, UnmarshalJSON([]byte(body), &veclogv1.InsertRequest{}), body)
	}
	for _, body := range []string{"[]", "null", "{", `{"rows":[`, "{}{}", "{}x", `{"requestId":"a"}`, `{"collection":"a"}`, `{"rows":[{},]}`} {
		require.Error(t, UnmarshalJSON([]byte(body), &veclogv1.InsertRequest{}), body)
	}
}

func encodeField(number protowire.Number, payload []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), payload)
}

func TestWireErrors(t *testing.T) {
	emptyRow := encodeField(2, nil)
	for expected, data := range map[string][]byte{
		"unknown field number 99 in InsertRequest": encodeField(99, nil),
		"rows[1]: unknown field number 9 in Row":   append(emptyRow, encodeField(2, encodeField(9, nil))...),
		"rows: 10001 elements":                     bytes.Repeat(emptyRow, limits.MaxRowCount+1),
		"rows[0].vector: 4097 elements":            encodeField(2, encodeField(2, make([]byte, 4*(limits.MaxDimension+1)))),
		"rows[0].vector: malformed protobuf":       encodeField(2, encodeField(2, make([]byte, 5))),
		"rows[0].attributes: 262145 bytes":         encodeField(2, encodeField(3, make([]byte, maxStructWireSize+1))),
		"malformed protobuf: unexpected EOF":       {0x12, 0x05},
	} {
		require.ErrorContains(t, UnmarshalProtobuf(data, &veclogv1.InsertRequest{}), expected)
	}
}

// encodeOverlappingEntries returns a Struct in which the value of each entry exceeds the entry, and spans all later ones.
// The generated decoder reads those once for each subset of the earlier entries.
func encodeOverlappingEntries(entryCount int) (data []byte) {
	for range entryCount {
		fields := encodeField(2, encodeField(5, data))
		data = append(encodeField(1, fields[:len(fields)-len(data)]), data...)
	}
	return data
}

func TestMalformedMapsAreRejected(t *testing.T) {
	key, varintValue := encodeField(1, []byte("a")), []byte{2 << 3, 0}
	encodeEntry := func(fields ...[]byte) []byte { return encodeField(1, slices.Concat(fields...)) }
	for name, object := range map[string][]byte{
		"overlapping entries":      encodeOverlappingEntries(10),
		"in a list in an object":   encodeEntry(key, encodeField(2, encodeField(6, encodeField(1, encodeField(5, encodeOverlappingEntries(10)))))),
		"value with wire type 0":   encodeEntry(key, varintValue),
		"two values":               encodeEntry(key, encodeField(2, nil), encodeField(2, nil)),
		"unknown field of a Value": encodeEntry(key, encodeField(2, encodeField(7, nil))),
	} {
		t.Run(name, func(t *testing.T) {
			data := encodeField(2, encodeField(3, object))
			require.ErrorContains(t, UnmarshalProtobuf(data, new(Insert)), "rows[0].attributes: ")
		})
	}
	data := encodeField(13, slices.Concat(key, varintValue))
	require.ErrorContains(t, UnmarshalProtobuf(data, new(veclogv1.CreateCollectionRequest)), "attribute_types: malformed protobuf")
}

// FuzzJSON checks that whatever the decoder accepts, protojson reads identically.
func FuzzJSON(f *testing.F) {
	f.Add(`{"key":"a","vector":[1, -2.5e-3,0.12345678901234567],"attributes":{"a":["x"],"b":1,"c":true}}`)
	f.Fuzz(func(t *testing.T, row string) {
		body, actual, expected := []byte(`{"rows":[`+row+`]}`), &veclogv1.InsertRequest{}, &veclogv1.InsertRequest{}
		if UnmarshalJSON(body, actual) == nil && actual.Producer == nil {
			require.NoError(t, protojson.Unmarshal(body, expected))
			for index, row := range actual.Rows {
				// protojson keeps nulls and rounds large integers.
				expectedData, _ := attributes.Encode(attributes.Object{Values: expected.Rows[index].Attributes})
				actualData, _ := attributes.Encode(attributes.Object{Values: row.Attributes})
				require.Equal(t, expectedData, actualData)
				row.Attributes, row.ExactIntegers = expected.Rows[index].Attributes, nil
			}
			require.True(t, proto.Equal(expected, actual))
		}
	})
}

func FuzzWire(f *testing.F) {
	f.Add(encodeField(2, encodeField(2, make([]byte, 8))))
	f.Fuzz(func(t *testing.T, data []byte) {
		request := &veclogv1.InsertRequest{}
		if UnmarshalProtobuf(data, request) == nil {
			require.Empty(t, request.ProtoReflect().GetUnknown())
		}
	})
}

// FuzzEveryRequest decodes its input as the request of each call. The protobuf library must accept whatever our decoders accept.
func FuzzEveryRequest(f *testing.F) {
	var requestTypes []protoreflect.MessageType
	methods := new(veclogv1.InsertRequest).ProtoReflect().Descriptor().ParentFile().Services().Get(0).Methods()
	for index := range methods.Len() {
		requestType, err := protoregistry.GlobalTypes.FindMessageByName(methods.Get(index).Input().FullName())
		require.NoError(f, err)
		requestTypes = append(requestTypes, requestType)
		for _, body := range []string{
			`{}`,
			`{"rows": [{"key": "a", "set": {"id": 9007199254740993, "camera": {"make": null}}, "remove": ["b"]}], "condition": "true"}`,
			`{"searches": [{"vector": [1, 2], "top_k": 3, "output_attributes": []}, {"key": "a", "target_recall": 0.9}], "positions": ["x"]}`,
			`{"name": "a", "dimension": 2, "seal_interval": "1s", "attribute_types": {"a.b": "string"}}`,
			`{"schedule": {"interval": "60s", "retention": "120s"}}`,
			`{"text": "red car", "text_operator": "and", "rank_by": "text_score - distance", "vector": [1, 2]}`,
			`{"rows": [{"key": "a", "vector": [1], "version": "18446744073709551615"}]}`, `{"keys": ["a"], "versions": [2]}`,
			`{"order_by": "price", "descending": true}`, `{"cursor": "x", "wait": "1s", "part": 1, "part_count": 2}`,
		} {
			if request := requestType.New().Interface(); UnmarshalJSON([]byte(body), request) == nil {
				encoded, err := proto.Marshal(request)
				require.NoError(f, err)
				f.Add(uint8(index), []byte(body))
				f.Add(uint8(index), encoded)
			}
		}
	}
	f.Fuzz(func(t *testing.T, typeIndex uint8, data []byte) {
		requestType := requestTypes[int(typeIndex)%len(requestTypes)]
		if request := requestType.New().Interface(); UnmarshalJSON(data, request) == nil {
			_, err := proto.Marshal(request)
			require.NoError(t, err)
		}
		if actual, expected := requestType.New().Interface(), requestType.New().Interface(); UnmarshalProtobuf(data, actual.(Request)) == nil {
			if err := proto.Unmarshal(data, expected); err != nil {
				require.ErrorContains(t, err, "invalid UTF-8", "only that check is left to the service")
				return
			}
			require.True(t, proto.Equal(expected, actual), "decoded %v, expected %v", actual, expected)
		}
	})
}
