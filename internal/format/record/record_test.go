package record

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
)

func drawFormat(t *rapid.T) Format {
	return Format{Dimension: rapid.IntRange(1, 9).Draw(t, "dimension"), VectorType: vectortype.Type(rapid.IntRange(0, 2).Draw(t, "vector_type"))}
}

func drawWrites(t *rapid.T, format Format) []Write {
	rowGenerator := rapid.Custom(func(t *rapid.T) Row {
		row := Row{Key: rapid.SliceOfN(rapid.Byte(), 1, 512).Draw(t, "key"), Deleted: rapid.Bool().Draw(t, "deleted"), Attributes: []byte{}}
		if !row.Deleted {
			row.Attributes = rapid.SliceOf(rapid.Byte()).Draw(t, "attributes")
			row.Vector = rapid.SliceOfN(rapid.Byte(), format.getVectorSize(), format.getVectorSize()).Draw(t, "vector")
		}
		return row
	})
	return rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Write {
		return Write{rapid.Make[WriteHeader]().Draw(t, "header"), rapid.SliceOfN(rowGenerator, 1, 5).Draw(t, "rows"), drawCondition(t)}
	}), 1, 5).Draw(t, "writes")
}

func drawCondition(t *rapid.T) *Condition {
	return rapid.Ptr(rapid.Custom(func(t *rapid.T) Condition {
		return Condition{
			ReadPosition: rapid.Uint64().Draw(t, "read_position"), ReserveKeys: rapid.Bool().Draw(t, "reserve_keys"),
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
		require.Equal(t, format, encoded.Format())
		require.Equal(t, writes, encoded.decodeWrites())

		index := rapid.IntRange(0, len(writes)-1).Draw(t, "index")
		selected := encoded.SelectWrites([]int{index})
		require.Equal(t, writes[index:index+1], selected.decodeWrites())
		require.Len(t, selected.Bytes(), writes[index].EncodedSize())
	})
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
	f.Add(Format{Dimension: 1}.Append(nil, []Write{{Rows: []Row{
		{Key: []byte("a"), Attributes: []byte{1}, Vector: make([]byte, 4)},
		{Key: []byte("b"), Deleted: true},
	}}, {Condition: &Condition{SkippedRows: RowSet{1}, SkippedKeyHashes: []uint64{2}}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := Decode(data)
		if err != nil {
			require.ErrorIs(t, err, ErrMalformed)
			return
		}
		require.True(t, bytes.Equal(data, decoded.Format().Append(nil, decoded.decodeWrites())))
	})
}
