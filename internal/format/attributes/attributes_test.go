package attributes

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"math/big"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/structpb"
	"pgregory.net/rapid"
)

// generateValue returns values of the types that ToMap returns.
func generateValue(depth int) *rapid.Generator[any] {
	choices := []*rapid.Generator[any]{
		rapid.String().AsAny(), rapid.Float64().AsAny(), rapid.Bool().AsAny(), rapid.SliceOfN(rapid.String(), 0, 3).AsAny(),
		rapid.Int64Min(MaxSafeInteger + 1).AsAny(), rapid.Int64Max(-MaxSafeInteger - 1).AsAny(), rapid.Uint64Min(1 << 63).AsAny(),
	}
	if depth > 0 {
		nested := generateValue(depth - 1)
		list := rapid.Map(rapid.SliceOfN(rapid.OneOf(nested, rapid.Just[any](nil)), 0, 3), func(elements []any) any { return append(elements, true) })
		choices = append(choices, list, rapid.MapOfN(rapid.String(), nested, 0, 3).AsAny())
	}
	return rapid.OneOf(choices...)
}

func TestRoundTripIsCanonical(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fields := rapid.MapOfN(rapid.String(), generateValue(3), 1, 10).Draw(t, "fields")
		data, err := EncodeMap(fields)
		require.NoError(t, err)
		decoded, err := Decode(data)
		require.NoError(t, err)
		require.Equal(t, fields, ToMap(decoded))
		dataAgain, err := Append([]byte("prefix"), decoded)
		require.NoError(t, err)
		require.Equal(t, "prefix"+string(data), string(dataAgain))
		for name, expected := range fields {
			value, exists := Lookup(data, name)
			require.True(t, exists)
			require.Equal(t, expected, buildGoValue(decodeValue(value)))
		}
		_, exists := Lookup(data, "\xff")
		require.False(t, exists)
	})
}

// requireEqualValues allows a double to be an integer of the same value.
func requireEqualValues(t require.TestingT, expected, actual Value) {
	if expected.IsNumber() && actual.IsNumber() {
		require.Equal(t, expected.Number(), actual.Number())
		return
	}
	require.Equal(t, expected.Kind, actual.Kind)
	expectedChildren, actualChildren := listChildren(expected), listChildren(actual)
	require.Len(t, actualChildren, len(expectedChildren))
	for index := range expectedChildren {
		requireEqualValues(t, expectedChildren[index], actualChildren[index])
	}
	if len(expectedChildren) == 0 {
		require.Equal(t, expected, actual)
	}
}

func listChildren(value Value) (children []Value) {
	if value.IsContainer() && value.Kind != KindObject {
		for element := range value.Members() {
			children = append(children, element)
		}
	} else if value.Kind == KindObject {
		for name, field := range value.Fields() {
			children = append(children, Value{KindString, name}, field)
		}
	}
	return children
}

func TestJSONPreservesEveryValue(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		object, err := FromMap(rapid.MapOfN(rapid.String(), generateValue(3), 1, 10).Draw(t, "fields"))
		require.NoError(t, err)
		expected, err := Encode(object)
		require.NoError(t, err)
		text, err := AppendJSON(nil, expected)
		require.NoError(t, err)
		var parsed map[string]any
		decoder := json.NewDecoder(bytes.NewReader(text))
		decoder.UseNumber()
		require.NoError(t, decoder.Decode(&parsed))
		actual, err := EncodeMap(parsed)
		require.NoError(t, err)
		requireEqualValues(t, GetRoot(expected), GetRoot(actual))
	})
}

func TestEncodingIsStable(t *testing.T) {
	for expected, fields := range map[string]map[string]any{
		"": {"a": nil},
		"\x01\x01a\x04x\x01b\x09\x3f\xf8\x01c\x06\x01\x01d\x0f\x01y\x00": {"a": "x", "b": 1.5, "c": true, "d": []any{"y", ""}, "e": nil},
		"\x02\x01d\x1a\x06\x04y\x06\x08\x00":                             {"d": []any{"y", nil, ""}},
		"\x02\x01a\x0a\x04\x10\x01b\x0a\x05\x80":                         {"a": 1 << 60, "b": uint64(1 << 63)},
		"\x02\x01a\x16\x06\x05\x40\x04x\x01b\x12\x07\x01c\x02":           {"a": []any{2, "x"}, "b": map[string]bool{"c": false}},
	} {
		actual, err := EncodeMap(fields)
		require.NoError(t, err)
		require.Equal(t, expected, string(actual))
		require.Equal(t, strings.HasPrefix(expected, "\x02"), isExtended(actual))
	}
}

func TestGoValues(t *testing.T) {
	type licence string
	for _, test := range []struct{ value, expected any }{
		{float32(0.7), 0.7},
		{int8(-3), -3.0},
		{1 << 53, float64(1 << 53)},
		{uint(1<<53 + 1), int64(1<<53 + 1)},
		{json.Number("-9007199254740992"), float64(-1 << 53)},
		{json.Number("-9007199254740993"), int64(-1<<53 - 1)},
		{json.Number("18446744073709551615"), uint64(math.MaxUint64)},
		{json.Number("100000000000000000000"), 1e20},
		{"9007199254740993", "9007199254740993"},
		{licence("editorial"), "editorial"},
		{time.Date(2026, 1, 1, 7, 0, 0, 5e8, time.FixedZone("", -8*3600)), "2026-01-01T15:00:00.500000000Z"},
		{1500 * time.Millisecond, 1.5},
		{[]*int{new(4), nil}, []any{4.0, nil}},
		{[]any{nil}, []any{nil}},
		{map[licence]any{"a": nil}, map[string]any{}},
		{(*string)(nil), nil},
	} {
		data, err := EncodeMap(map[string]any{"field": test.value})
		require.NoError(t, err)
		actual, err := DecodeMap(data)
		require.NoError(t, err)
		require.Equal(t, test.expected, actual["field"])
	}
}

func TestInvalidValuesAreNamed(t *testing.T) {
	cycle := map[string]any{}
	cycle["a"] = cycle
	for expected, value := range map[string]any{
		`: NaN is not a finite`:                  math.NaN(),
		`["a"][1]: +Inf is not a finite`:         map[string]any{"a": []float64{1, math.Inf(1)}},
		`: "\xff" is not valid UTF`:              "\xff",
		`[0]: "\xff" is not valid UTF`:           []string{"\xff"},
		`: name "\xff" is not valid UTF`:         map[string]any{"\xff": 1},
		`: integer 18446744073709551617 exceeds`: json.Number("18446744073709551617"),
		`: time 10000-01-01`:                     time.Date(10_000, 1, 1, 0, 0, 0, 0, time.UTC),
		`: value has type map[int]int`:           map[int]int{},

		strings.Repeat(`["a"]`, MaxDepth) + ": nesting exceeds": cycle,
	} {
		_, err := EncodeMap(map[string]any{"field": value})
		require.ErrorContains(t, err, `attributes["field"]`+expected)
	}
}

func TestExactIntegersMustMatchValues(t *testing.T) {
	parseStruct := func(text string) *structpb.Struct {
		object := &structpb.Struct{}
		require.NoError(t, protojson.Unmarshal([]byte(text), object))
		return object
	}
	values := parseStruct(`{"id": 9007199254740992, "ids": [null, 0, 9007199254740992], "text": "1", "absent": null}`)
	data, err := Encode(Object{values, parseStruct(`{"id": "9007199254740993", "ids": [null, "0", "9007199254740993"], "text": null}`)})
	require.NoError(t, err)
	actual, err := DecodeMap(data)
	require.NoError(t, err)
	require.Equal(t, map[string]any{"id": int64(1<<53 + 1), "ids": []any{nil, 0.0, int64(1<<53 + 1)}, "text": "1"}, actual)

	for _, exactIntegers := range []string{
		`{"id": "9007199254740995"}`, `{"id": 9007199254740993}`, `{"id": "x"}`, `{"id": ""}`, `{"id": {}}`, `{"text": "1"}`, `{"absent": "0"}`,
		`{"other": "0"}`, `{"ids": ["0"]}`, `{"ids": [null, null, null, "1"]}`, `{"ids": "0"}`,
	} {
		_, err := Encode(Object{values, parseStruct(exactIntegers)})
		require.ErrorContains(t, err, "but exact_integers has", exactIntegers)
	}
}

func TestLimits(t *testing.T) {
	data, err := EncodeMap(map[string]any{"a": strings.Repeat("x", MaxSize-6)})
	require.NoError(t, err)
	require.Len(t, data, MaxSize)
	for _, value := range []any{strings.Repeat("x", MaxSize-5), make([]int, MaxSize), map[string]any{"b": make([]string, MaxSize)}} {
		_, err = EncodeMap(map[string]any{"a": value})
		require.ErrorIs(t, err, ErrTooLarge)
	}

	nested := map[string]any{"a": true}
	for range MaxDepth - 1 {
		nested = map[string]any{"a": nested}
	}
	data, err = EncodeMap(nested)
	require.NoError(t, err)
	decoded, err := Decode(data)
	require.NoError(t, err)
	require.Equal(t, nested, ToMap(decoded))
	_, err = Encode(Object{Values: &structpb.Struct{Fields: map[string]*structpb.Value{"a": structpb.NewStructValue(decoded.Values)}}})
	require.ErrorIs(t, err, ErrTooDeep)
}

func TestNumbersCompareExactly(t *testing.T) {
	drawNumber := func(t *rapid.T, center uint64) (Number, *big.Float) {
		switch bits := center + uint64(rapid.IntRange(-2100, 2100).Draw(t, "offset")); rapid.IntRange(0, 3).Draw(t, "type") {
		case 0:
			return NewUint64(bits), new(big.Float).SetUint64(bits)
		case 1:
			return NewInt64(int64(bits)), new(big.Float).SetInt64(int64(bits))
		case 2:
			return Number{Rounded: float64(bits)}, big.NewFloat(float64(bits))
		default:
			return Number{Rounded: float64(int64(bits))}, big.NewFloat(float64(int64(bits)))
		}
	}
	rapid.Check(t, func(t *rapid.T) {
		for _, center := range []uint64{0, 1 << 53, 1 << 63, math.MaxUint64 - 1<<53, rapid.Uint64().Draw(t, "center")} {
			left, exactLeft := drawNumber(t, center)
			right, exactRight := drawNumber(t, center)
			require.Equal(t, exactLeft.Cmp(exactRight), left.Compare(right))
			require.Equal(t, exactLeft.Cmp(exactRight) == 0, left == right)
		}
	})
}

func TestLookupDoesNotAllocate(t *testing.T) {
	data, err := EncodeMap(map[string]any{"licence": "editorial", "size": map[string]any{"width": 4000}})
	require.NoError(t, err)
	var value Value
	require.Zero(t, testing.AllocsPerRun(100, func() { value, _ = Lookup(data, "size", "width") }))
	require.Equal(t, Number{Rounded: 4000}, value.Number())
}

func FuzzDecode(f *testing.F) {
	data, err := EncodeMap(map[string]any{"a": "text", "b": 1.5, "c": map[string]any{"e": []any{true, 1 << 60}}, "d": []any{"x", "y"}})
	require.NoError(f, err)
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		Lookup(data, "c", "e")
		_, exists := Lookup(data, "d")
		decoded, err := Decode(data)
		if err != nil {
			require.ErrorIs(t, err, ErrMalformed)
			return
		}
		require.Equal(t, decoded.Values.Fields["d"] != nil, exists)
	})
}

// hexID is a byte array with a text form, like a UUID.
type hexID [2]byte

func (id hexID) MarshalText() ([]byte, error) { return fmt.Appendf(nil, "%x", id[:]), nil }

func TestNamedByteTypesAreNotStoredAsLists(t *testing.T) {
	encoded, err := EncodeMap(map[string]any{
		"id": &hexID{1, 2}, "address": net.IPv4(127, 0, 0, 1), "raw": json.RawMessage(`{"n": 9007199254740993}`), "absent": json.RawMessage(nil),
	})
	require.NoError(t, err)
	decoded, err := DecodeMap(encoded)
	require.NoError(t, err)
	require.Equal(t, map[string]any{"id": "0102", "address": "127.0.0.1", "raw": map[string]any{"n": int64(9007199254740993)}}, decoded)
	for _, invalid := range []string{"1 2", "\"\xff\"", "{\"\xff\": 1}", `"\ud800"`, `{"a": 1, "a": 2}`} {
		_, err = EncodeMap(map[string]any{"raw": json.RawMessage(invalid)})
		require.ErrorContains(t, err, "expected one JSON value", "%q", invalid)
	}
}

type pointerHexID [2]byte

func (id *pointerHexID) MarshalText() ([]byte, error) { return hexID(*id).MarshalText() }

func TestByteTypeWithAPointerReceiverIsTextAndANilOneIsAbsent(t *testing.T) {
	encoded, err := EncodeMap(map[string]any{
		"pointer": &pointerHexID{1, 2}, "value": pointerHexID{3, 4}, "list": []pointerHexID{{5, 6}}, "address": net.IP(nil), "id": (*pointerHexID)(nil),
	})
	require.NoError(t, err)
	decoded, err := DecodeMap(encoded)
	require.NoError(t, err)
	require.Equal(t, map[string]any{"pointer": "0102", "value": "0304", "list": []string{"0506"}}, decoded)
}

func TestDurationIsTheDoubleNearestToItsSeconds(t *testing.T) {
	for duration, seconds := range map[time.Duration]float64{
		1118 * time.Millisecond: 1.118, -1118 * time.Millisecond: -1.118, time.Nanosecond: 1e-9,
		9_000_000_001*time.Second + 118*time.Millisecond: 9_000_000_001.118,
	} {
		actual, err := EncodeMap(map[string]any{"length": duration})
		require.NoError(t, err)
		expected, err := EncodeMap(map[string]any{"length": seconds})
		require.NoError(t, err)
		require.Equal(t, expected, actual, "duration %v", duration)
	}
}
