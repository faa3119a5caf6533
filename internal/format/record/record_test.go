package record

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
)

func drawFormat(t *rapid.T) Format {
	return Format{
		Dimension: rapid.SampledFrom([]int{1, 2, 9, 70}).Draw(t, "dimension"), IsPacked: rapid.Bool().Draw(t, "is_packed"),
		VectorType: rapid.SampledFrom([]vectortype.Type{vectortype.Float32, vectortype.Float32, vectortype.Float16, vectortype.BFloat16, vectortype.Int8}).Draw(t, "vector_type"),
	}
}

func drawVector(t *rapid.T, format Format) []byte {
	if rapid.Bool().Draw(t, "has_arbitrary_bits") {
		return rapid.SliceOfN(rapid.Byte(), format.getVectorSize(), format.getVectorSize()).Draw(t, "vector")
	}
	values := rapid.SliceOfN(rapid.Float32Range(0.001, 1), format.Dimension, format.Dimension).Draw(t, "values")
	vectortype.Type(rapid.IntRange(0, 2).Draw(t, "precision")).Round(values)
	return format.VectorType.AppendEncoded(nil, values)
}

func drawWrites(t *rapid.T, format Format) []Write {
	rowGenerator := rapid.Custom(func(t *rapid.T) Row {
		row := Row{Key: rapid.SliceOfN(rapid.Byte(), 1, 512).Draw(t, "key"), Deleted: rapid.Bool().Draw(t, "deleted"), Attributes: []byte{}}
		row.Version = rapid.OneOf(rapid.Just[uint64](0), rapid.Uint64()).Draw(t, "version")
		if !row.Deleted {
			row.Attributes = rapid.SliceOf(rapid.Byte()).Draw(t, "attributes")
			row.Vector = drawVector(t, format)
		}
		return row
	})
	return rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Write {
		header := rapid.Make[WriteHeader]().Draw(t, "header")
		header.Kind, header.RenewedPosition = RowWrite, 0
		return Write{header, rapid.SliceOfN(rowGenerator, 1, 5).Draw(t, "rows"), drawCondition(t), rapid.Make[*WriteID]().Draw(t, "parent")}
	}), 1, 5).Draw(t, "writes")
}

func drawCondition(t *rapid.T) *Condition {
	return rapid.Ptr(rapid.Custom(func(t *rapid.T) Condition {
		return Condition{
			ReadPosition: rapid.Uint64().Draw(t, "read_position"), ReserveKeys: rapid.Bool().Draw(t, "reserve_keys"),
			Dependency:       Dependency(rapid.IntRange(0, int(KeepsVersions)).Draw(t, "dependency")),
			SkippedRows:      rapid.SliceOfN(rapid.Byte(), 1, 3).Draw(t, "skipped_rows"),
			SkippedKeyHashes: rapid.SliceOfN(rapid.Uint64(), 1, 3).Draw(t, "skipped_key_hashes"),
		}
	}), true).Draw(t, "condition")
}

func TestRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		format := drawFormat(t)
		writes := drawWrites(t, format)
		encoded := format.Build(writes)
		require.NoError(t, encoded.CheckVectors(format.Dimension, format.VectorType))
		require.Equal(t, writes, encoded.decodeWrites())
		require.True(t, format.IsPacked || !encoded.Format().IsPacked)
		checkUnpacking(t, encoded)

		index := rapid.IntRange(0, len(writes)-1).Draw(t, "index")
		selected := encoded.SelectWrites([]int{index}, nil)
		require.Equal(t, writes[index:index+1], selected.decodeWrites())
		require.LessOrEqual(t, len(selected.Bytes()), writes[index].EncodedSize())
		require.Len(t, selected.Unpack(new([]byte)).Bytes(), writes[index].EncodedSize())
	})
}

// checkUnpacking requires the unpacked record to be the one that an encoder without packing writes.
func checkUnpacking(t require.TestingT, r Record) {
	format, writes := r.Format(), r.decodeWrites()
	format.IsPacked = false
	expected, actual := format.Build(writes), r.Unpack(new([]byte))
	require.Equal(t, expected, actual)
	var keys, expectedKeys [][]byte
	for _, row := range r.RowsWithoutVectors() {
		keys = append(keys, row.Key)
	}
	for _, row := range expected.Rows() {
		expectedKeys = append(expectedKeys, row.Key)
	}
	require.Equal(t, expectedKeys, keys)
}

func TestOnlyNewEncodingsHaveVersion2(t *testing.T) {
	for _, test := range []struct {
		format   Format
		vector   []byte
		expected []byte
	}{
		{Format{Dimension: 1}, []byte{0, 0, 0x80, 0x3f}, []byte{1, 0}},
		{Format{Dimension: 1, IsPacked: true}, []byte{1, 0, 0x80, 0x3f}, []byte{1, 0}},
		{Format{Dimension: 1, IsPacked: true}, []byte{0, 0, 0x80, 0x3f}, []byte{2, 0x80}},
		{Format{Dimension: 1, VectorType: vectortype.Float16, IsPacked: true}, []byte{0, 0x3c}, []byte{2, 1}},
		{Format{Dimension: 1, VectorType: vectortype.BFloat16}, []byte{0x80, 0x3f}, []byte{2, 2}},
		{Format{Dimension: 1, VectorType: vectortype.Int8, IsPacked: true}, []byte{0, 0, 0x80, 0x3f, 127}, []byte{2, 3}},
	} {
		require.Equal(t, test.expected, test.format.Append([]byte{9}, []Write{{Rows: []Row{{Vector: test.vector}}}})[1:3], "%+v", test)
	}
}

func TestDecodeRejectsWrongSize(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		format := drawFormat(t)
		data := format.Append(nil, drawWrites(t, format))
		_, err := Decode(data[:rapid.IntRange(0, len(data)-1).Draw(t, "size")])
		require.ErrorIs(t, err, ErrMalformed)
		_, err = Decode(append(data, 0))
		require.ErrorIs(t, err, ErrMalformed)
	})
}

func FuzzDecode(f *testing.F) {
	for _, format := range []Format{
		{Dimension: 1}, {Dimension: 1, IsPacked: true}, {Dimension: 64, IsPacked: true}, {Dimension: 2, VectorType: vectortype.Float16}, {Dimension: 3, VectorType: vectortype.Int8},
	} {
		f.Add(format.Append(nil, []Write{{Rows: []Row{
			{Key: []byte("a"), Attributes: []byte{1}, Vector: make([]byte, format.getVectorSize())},
			{Key: []byte("c"), Vector: bytes.Repeat([]byte{0x3f}, format.getVectorSize())},
			{Key: []byte("b"), Deleted: true},
		}}, {Condition: &Condition{SkippedRows: RowSet{1}, SkippedKeyHashes: []uint64{2}}}}))
		f.Add(format.Append(nil, []Write{{Rows: []Row{{Key: []byte("a"), Vector: make([]byte, format.getVectorSize()), Version: 3}, {Key: []byte("b"), Deleted: true, Version: 4}}}}))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := Decode(data)
		if err != nil {
			require.ErrorIs(t, err, ErrMalformed)
			return
		}
		// The input need not be what an encoder writes: an unknown tag reads as a DeleteBinding, for example.
		writes, unpacked := decoded.decodeWrites(), decoded.Unpack(new([]byte))
		require.False(t, unpacked.Format().IsPacked)
		require.Equal(t, writes, unpacked.decodeWrites())
		checkUnpacking(t, decoded.Format().Build(writes))
	})
}
