package segment

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
)

var featureVersions = []feature.Version{feature.Version1, feature.Version2}

// testRow is a comparable copy of a row.
type testRow struct {
	position, version       uint64
	deleted                 bool
	key, attributes, vector string
}

func encodeRows(t require.TestingT, header Header, version feature.Version, bodySize int64, rows []testRow) ([]byte, manifest.Segment) {
	var buffer bytes.Buffer
	writer := NewWriter(&buffer, header, version)
	writer.targetBodySize = bodySize
	if slices.ContainsFunc(rows, func(row testRow) bool { return row.version != 0 }) {
		writer.EnableVersions()
	}
	for _, row := range rows {
		require.NoError(t, writer.Append(row.position,
			record.Row{Key: []byte(row.key), Deleted: row.deleted, Attributes: []byte(row.attributes), Vector: []byte(row.vector), Version: row.version}))
	}
	entry, err := writer.Close()
	require.NoError(t, err)
	return buffer.Bytes(), entry
}

func appendBatchRows(rows []testRow, batch *Batch) []testRow {
	for index, position := range batch.Positions {
		row := batch.GetRow(index)
		rows = append(rows, testRow{position, row.Version, row.Deleted, string(row.Key), string(row.Attributes), string(row.Vector)})
	}
	return rows
}

func decodeRows(data []byte) (rows []testRow, err error) {
	file, err := Decode(data)
	if err != nil {
		return nil, err
	}
	for index := range file.Batches {
		rows = appendBatchRows(rows, &file.Batches[index])
	}
	return rows, nil
}

func openStream(data []byte, readBytes *atomic.Int64) (*StreamReader, error) {
	return NewStreamReader(func(buffer []byte, offset int64) error {
		readBytes.Add(int64(copy(buffer, data[offset:offset+int64(len(buffer)):len(data)])))
		return nil
	}, int64(len(data)))
}

func streamRows(data []byte) (rows []testRow, err error) {
	reader, err := openStream(data, new(atomic.Int64))
	if err != nil {
		return nil, err
	}
	err = reader.VisitBatches(func(batch *Batch) error {
		rows = appendBatchRows(rows, batch)
		return nil
	})
	return rows, err
}

func scanKeyRows(data []byte) (rows []testRow, err error) {
	reader, err := openStream(data, new(atomic.Int64))
	if err != nil {
		return nil, err
	}
	err = reader.VisitRowSizes(func(columns *KeyColumns, _ []int32) error {
		for index, position := range columns.Positions {
			rows = append(rows, testRow{position: position, deleted: columns.IsDeleted(index), key: string(columns.GetKey(index))})
		}
		return nil
	})
	return rows, err
}

func readRowsWithArrow(data []byte) (rows []testRow, err error) {
	reader, err := ipc.NewFileReader(bytes.NewReader(data))
	if err != nil {
		return nil, err
	}
	for batchIndex := range reader.NumRecords() {
		batch, err := reader.RecordBatch(batchIndex)
		if err != nil {
			return nil, err
		}
		vectors := batch.Column(3).(array.ListLike)
		for index := range int(batch.NumRows()) {
			row := testRow{
				key:        batch.Column(0).(*array.String).Value(index),
				position:   batch.Column(1).(*array.Uint64).Value(index),
				deleted:    batch.Column(2).(*array.Boolean).Value(index),
				attributes: string(batch.Column(4).(*array.Binary).Value(index)),
			}
			if batch.NumCols() > 5 {
				row.version = batch.Column(5).(*array.Uint64).Value(index)
			}
			if start, end := vectors.ValueOffsets(index); !row.deleted {
				components := vectors.ListValues()
				size := int64(components.DataType().(arrow.FixedWidthDataType).Bytes())
				row.vector = string(components.Data().Buffers()[1].Bytes()[start*size : end*size])
			}
			rows = append(rows, row)
		}
	}
	return rows, nil
}

func TestAllReadersReturnTheWrittenRows(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		start := rapid.Uint64Max(1<<40).Draw(t, "start")
		header := Header{shard.ID{Collection: 7, Index: 3}, rapid.IntRange(1, 9).Draw(t, "dimension"), vectortype.Type(rapid.IntRange(0, int(vectortype.Int8)).Draw(t, "vector_type")), start, start + 1}
		var expected []testRow
		versions := rapid.SampledFrom([]*rapid.Generator[uint64]{rapid.Just[uint64](0), rapid.Uint64()}).Draw(t, "versions")
		for range rapid.IntRange(0, 150).Draw(t, "row_count") {
			row := testRow{position: header.End, version: versions.Draw(t, "version"), key: rapid.String().Draw(t, "key"), deleted: rapid.Bool().Draw(t, "deleted")}
			if !row.deleted {
				row.attributes = string(rapid.SliceOf(rapid.Byte()).Draw(t, "attributes"))
				row.vector = string(rapid.SliceOfN(rapid.Byte(), header.getVectorSize(), header.getVectorSize()).Draw(t, "vector"))
			}
			expected = append(expected, row)
			header.End += rapid.Uint64Range(1, 3).Draw(t, "gap")
		}
		data, entry := encodeRows(t, header, rapid.SampledFrom(featureVersions).Draw(t, "feature_version"), rapid.Int64Range(1, 1<<14).Draw(t, "body_size"), expected)
		misaligned := append([]byte{0}, data...)[1:]
		for _, read := range []func([]byte) ([]testRow, error){decodeRows, streamRows, readRowsWithArrow} {
			actual, err := read(misaligned)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
		file, err := Decode(data)
		require.NoError(t, err)
		require.NoError(t, file.Verify(header.Shard, header.Dimension, header.VectorType, entry))
		require.ErrorIs(t, file.Verify(shard.ID{Collection: 7, Index: 4}, header.Dimension, header.VectorType, entry), ErrCorrupt)
		require.ErrorIs(t, file.Verify(header.Shard, header.Dimension, (header.VectorType+1)%(vectortype.Int8+1), entry), ErrCorrupt)
		entry.Checksum++
		require.ErrorIs(t, file.Verify(header.Shard, header.Dimension, header.VectorType, entry), ErrCorrupt)
	})
}

func TestWriterWithoutVersionColumnRejectsVersion(t *testing.T) {
	writer := NewWriter(io.Discard, Header{Dimension: 1, End: 1}, feature.Latest)
	require.ErrorContains(t, writer.Append(1, record.Row{Key: []byte("key"), Deleted: true, Version: 7}), "no version column")
}

func encodeSample(t require.TestingT, version feature.Version, dimension, rowCount int, bodySize int64) []byte {
	rows := make([]testRow, rowCount)
	for index := range rows {
		rows[index] = testRow{position: uint64(index + 1), key: fmt.Sprint("key-", index), deleted: index%3 == 2}
		if !rows[index].deleted {
			rows[index].attributes, rows[index].vector = "abc", string(bytes.Repeat([]byte{byte(index)}, 4*dimension))
		}
	}
	data, _ := encodeRows(t, Header{shard.ID{Collection: 1}, dimension, vectortype.Float32, 0, uint64(rowCount + 1)}, version, bodySize, rows)
	return data
}

func TestDecodeDetectsEveryBitFlipAndTruncation(t *testing.T) {
	versioned, _ := encodeRows(t, Header{Dimension: 1, End: 2}, feature.Latest, 100,
		[]testRow{{position: 1, version: 7, key: "live", vector: "1234"}, {position: 2, version: 8, key: "deleted", deleted: true}})
	checkBitFlipsAndTruncations(t, versioned)
	for _, version := range featureVersions {
		checkBitFlipsAndTruncations(t, encodeSample(t, version, 2, 5, 100))
	}
}

func checkBitFlipsAndTruncations(t *testing.T, data []byte) {
	expected, err := decodeRows(data)
	require.NoError(t, err)
	expectedKeys, err := scanKeyRows(data)
	require.NoError(t, err)
	for bit := range 8 * len(data) {
		data[bit/8] ^= 1 << (bit % 8)
		_, err := Decode(data)
		require.ErrorIs(t, err, ErrCorrupt, "bit %d", bit)
		// A StreamReader skips the Arrow metadata, so a flip there leaves its rows intact.
		if actual, err := scanKeyRows(data); err == nil {
			require.Equal(t, expectedKeys, actual, "bit %d", bit)
		}
		if actual, err := streamRows(data); err == nil {
			require.Equal(t, expected, actual, "bit %d", bit)
			reader, err := openStream(data, new(atomic.Int64))
			require.NoError(t, err)
			require.ErrorIs(t, reader.VerifyFile(), ErrCorrupt, "bit %d", bit)
		}
		data[bit/8] ^= 1 << (bit % 8)
	}
	for size := range len(data) {
		_, err := Decode(data[:size])
		require.ErrorIs(t, err, ErrCorrupt, "size %d", size)
	}
}

// Nodes of the first release read the segments that are written at feature version 1.
func TestFeatureVersion1KeepsItsBytes(t *testing.T) {
	require.EqualValues(t, uint64(0xd7fb7545a3bcc452), xxhash.Sum64(encodeSample(t, feature.Version1, 3, 50, 300)))
}

func TestDecodeAliasesBoundedBatches(t *testing.T) {
	data := encodeSample(t, feature.Latest, 768, 6000, TargetBatchSize)
	file, err := Decode(data)
	require.NoError(t, err)
	require.Len(t, file.Batches, 3)
	require.NotZero(t, file.Batches[0].Vectors[4*768])
	clear(data)
	require.Zero(t, file.Batches[0].Vectors[4*768])
}

func TestKeyWithCorruptOffsetIsNil(t *testing.T) {
	file, err := Decode(encodeSample(t, feature.Latest, 2, 5, TargetBatchSize))
	require.NoError(t, err)
	batch := &file.Batches[0]
	for _, offset := range []int32{-1, 1 << 20} {
		batch.keys.offsets[1] = offset
		require.Nil(t, batch.GetKey(0))
		require.Nil(t, batch.GetKey(1))
	}
}

func TestKeyScanSkipsVectors(t *testing.T) {
	data := encodeSample(t, feature.Latest, 768, 4000, 300_000)
	var readBytes atomic.Int64
	var rowCount int
	reader, err := openStream(data, &readBytes)
	require.NoError(t, err)
	require.NoError(t, reader.VisitRowSizes(func(columns *KeyColumns, sizes []int32) error {
		for index := range columns.RowCount() {
			require.Equal(t, fmt.Sprint("key-", rowCount), string(columns.GetKey(index)))
			require.EqualValues(t, 20+len(columns.GetKey(index))+[]int{4*768 + 3, 4*768 + 3, 0}[rowCount%3], sizes[index])
			rowCount++
		}
		return nil
	}))
	require.Equal(t, 4000, rowCount)
	require.Less(t, int(readBytes.Load()), rowCount*4*768/100, "1% of a vector for each row")
}

func TestWriterRejectsInvalidRows(t *testing.T) {
	for message, test := range map[string]struct {
		position uint64
		row      record.Row
	}{
		"position 5 is outside (5, 9]":  {5, record.Row{Deleted: true}},
		"position 10 is outside (5, 9]": {10, record.Row{Deleted: true}},
		"3 vector bytes, expected 4":    {6, record.Row{Vector: make([]byte, 3)}},
		"65536 key bytes":               {6, record.Row{Key: make([]byte, 1<<16), Deleted: true}},
	} {
		writer := NewWriter(io.Discard, Header{Dimension: 1, Start: 5, End: 9}, feature.Latest)
		require.ErrorContains(t, writer.Append(test.position, test.row), message)
		_, err := writer.Close()
		require.ErrorContains(t, err, message)
	}
}

// repairChecksums makes the index and file checksums match, so that mutations reach the structural checks.
func repairChecksums(data []byte) {
	slice := func(offset, size int64) ([]byte, error) { return data[offset:][:size], nil }
	footerOffset, err := findFooter(slice, int64(len(data)))
	if err != nil {
		return
	}
	stored, _ := readTrailer(slice, footerOffset-trailerSize)
	indexOffset := max(0, footerOffset-trailerSize-int64(stored.BatchCount)*indexEntrySize)
	binary.LittleEndian.PutUint64(data[footerOffset-16:], xxhash.Sum64(data[indexOffset:footerOffset-16]))
	binary.LittleEndian.PutUint64(data[footerOffset-8:], xxhash.Sum64(append(bytes.Clone(data[:footerOffset-8]), data[footerOffset:]...)))
}

func checkHostileSegment(t *testing.T, data []byte) {
	data = bytes.Clone(data)
	repairChecksums(data)
	for _, read := range []func([]byte) ([]testRow, error){decodeRows, streamRows, scanKeyRows} {
		rows, err := read(data)
		if err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
		}
		for index := 1; index < len(rows); index++ {
			require.Less(t, rows[index-1].position, rows[index].position)
		}
	}
}

func TestReadersValidateStructureBehindValidChecksums(t *testing.T) {
	for _, version := range featureVersions {
		data := encodeSample(t, version, 2, 5, 100)
		for bit := range 8 * len(data) {
			data[bit/8] ^= 1 << (bit % 8)
			checkHostileSegment(t, data)
			data[bit/8] ^= 1 << (bit % 8)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, version := range featureVersions {
		f.Add(encodeSample(f, version, 1, 0, 100))
		f.Add(encodeSample(f, version, 2, 5, 100))
	}
	for vectorType, vector := range map[vectortype.Type]string{vectortype.Float16: "123456", vectortype.Int8: "1234567"} {
		data, _ := encodeRows(f, Header{Dimension: 3, VectorType: vectorType, End: 2}, feature.Latest, 100, []testRow{{position: 1, vector: vector}, {position: 2, deleted: true}})
		f.Add(data)
		data, _ = encodeRows(f, Header{Dimension: 3, VectorType: vectorType, End: 1}, feature.Latest, 100, []testRow{{position: 1, version: 7, vector: vector}})
		f.Add(data)
	}
	f.Fuzz(checkHostileSegment)
}
