package indexfile

import (
	"bytes"
	"encoding/hex"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

type testRow struct {
	position uint64
	list     uint32
	entry    string
}

var testHeader = Header{
	Layout:  Layout{CodebookID: 0xc0de, ListCount: 100, EntrySize: 5},
	Shard:   shard.ID{Collection: 7, Index: 3},
	Segment: manifest.Segment{SegmentID: manifest.SegmentID{Start: 10, End: 100_000}, Checksum: 99},
}

func generateRows(rowCount int) (rows []testRow) {
	random, position := rand.New(rand.NewPCG(1, uint64(rowCount))), testHeader.Segment.Start
	for range rowCount {
		position += 1 + random.Uint64N(4)
		entry := make([]byte, testHeader.EntrySize)
		for index := range entry {
			entry[index] = byte(random.Uint32())
		}
		rows = append(rows, testRow{position, random.Uint32N(testHeader.ListCount), string(entry)})
	}
	return rows
}

func appendRows(writer *Writer, rows []testRow) error {
	for _, row := range rows {
		if err := writer.Append(row.position, row.list, []byte(row.entry), false); err != nil {
			return err
		}
	}
	return nil
}

func encodeRows(t testing.TB, rows []testRow) []byte {
	var output bytes.Buffer
	writer := NewWriter(&output, testHeader)
	require.NoError(t, appendRows(writer, rows))
	require.NoError(t, writer.Close())
	return output.Bytes()
}

func appendBlock(rows []testRow, block *Block) []testRow {
	for row, position := range block.Positions {
		rows = append(rows, testRow{position, block.Lists[row], string(block.GetEntry(row))})
	}
	return rows
}

// decodeRows also returns the rows before an error.
func decodeRows(data []byte, header Header) (rows []testRow, err error) {
	reader, err := NewReader(bytes.NewReader(data), header)
	for err == nil {
		var block *Block
		if block, err = reader.ReadBlock(); err == nil {
			rows = appendBlock(rows, block)
		}
	}
	if errors.Is(err, io.EOF) {
		return rows, nil
	}
	return rows, err
}

func TestRowsSurviveARoundTrip(t *testing.T) {
	for _, rowCount := range []int{0, 1, 3, maxBlockRowCount - 1, maxBlockRowCount, 2*maxBlockRowCount + 1} {
		expected := generateRows(rowCount)
		actual, err := decodeRows(encodeRows(t, expected), testHeader)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestBlockHasUnitRowsOnlyIfAllItsRowsDo(t *testing.T) {
	var output bytes.Buffer
	writer := NewWriter(&output, testHeader)
	for index, row := range generateRows(3*maxBlockRowCount + 1) {
		require.NoError(t, writer.Append(row.position, row.list, []byte(row.entry), index != maxBlockRowCount && index != 3*maxBlockRowCount-1))
	}
	require.NoError(t, writer.Close())
	reader, err := NewReader(&output, testHeader)
	require.NoError(t, err)
	for _, expected := range []bool{true, false, false, true} {
		block, err := reader.ReadBlock()
		require.NoError(t, err)
		require.Equal(t, expected, block.HasUnitRows)
	}
}

func TestEncodingIsStable(t *testing.T) {
	require.Equal(t, "5645434c4f474958010000000300000064000000050000000700000000000000dec00000000000000a00000000000000a0860100000000006300000000000000"+
		"01000000000000000b000000000000000200000061626364658f038fff05f71ac900000000000000006bdef1c117d077f9", hex.EncodeToString(encodeRows(t, []testRow{{11, 2, "abcde"}})))
}

func TestCorruptionYieldsOnlyACorrectPrefix(t *testing.T) {
	expected := generateRows(2*maxBlockRowCount + 5)
	intact := encodeRows(t, expected)
	blockSize := rowCountSize + maxBlockRowCount*(12+testHeader.EntrySize) + checksumSize
	first := len(testHeader.encode())
	second, third := first+blockSize, first+2*blockSize
	corruptFiles := [][]byte{
		slices.Concat(intact[:first], intact[second:]),
		slices.Concat(intact[:second], intact[third:]),
		slices.Concat(intact[:third], intact[len(intact)-rowCountSize-checksumSize:]),
	}
	for offset := range intact {
		if offset < first+16 || offset >= third-16 || offset%997 == 0 {
			flipped := bytes.Clone(intact)
			flipped[offset] ^= 1 << (offset % 8)
			corruptFiles = append(corruptFiles, flipped, intact[:offset])
		}
	}
	for _, data := range corruptFiles {
		actual, err := decodeRows(data, testHeader)
		require.ErrorIs(t, err, ErrCorrupt)
		require.True(t, slices.Equal(expected[:len(actual)], actual))
	}
}

func TestBrokenConnectionIsNotCorruption(t *testing.T) {
	_, err := NewReader(io.MultiReader(bytes.NewReader(testHeader.encode()[:20]), iotest.ErrReader(io.ErrUnexpectedEOF)), testHeader)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.False(t, IsLost(err))
}

func TestReaderRefusesAFileOfAnotherOrigin(t *testing.T) {
	data := encodeRows(t, generateRows(3))
	for _, change := range []func(*Header){
		func(h *Header) { h.CodebookID++ }, func(h *Header) { h.ListCount++ }, func(h *Header) { h.EntrySize++ },
		func(h *Header) { h.Shard.Collection++ }, func(h *Header) { h.Shard.Index++ },
		func(h *Header) { h.Segment.Start-- }, func(h *Header) { h.Segment.End++ }, func(h *Header) { h.Segment.Checksum++ },
	} {
		header := testHeader
		change(&header)
		rows, err := decodeRows(data, header)
		require.ErrorIs(t, err, ErrCorrupt)
		require.Empty(t, rows)
	}
}

func TestInvalidRowsAreRefused(t *testing.T) {
	for _, rows := range [][]testRow{{{10, 0, "abcde"}}, {{100_001, 0, "abcde"}}, {{11, 100, "abcde"}}, {{12, 0, "abcde"}, {12, 0, "abcde"}}} {
		require.Error(t, appendRows(NewWriter(io.Discard, testHeader), rows))

		var output bytes.Buffer
		unchecked := NewWriter(&output, testHeader)
		for _, row := range rows {
			b := &unchecked.block
			b.Positions, b.Lists, b.Entries = append(b.Positions, row.position), append(b.Lists, row.list), append(b.Entries, row.entry...)
		}
		require.NoError(t, unchecked.Close())
		decoded, err := decodeRows(output.Bytes(), testHeader)
		require.ErrorIs(t, err, ErrCorrupt)
		require.Empty(t, decoded)
	}
	require.ErrorContains(t, appendRows(NewWriter(io.Discard, testHeader), []testRow{{11, 0, "abc"}}), "entry of 3 bytes")
}

func FuzzReader(f *testing.F) {
	f.Add(encodeRows(f, nil))
	f.Add(encodeRows(f, generateRows(9)))
	f.Fuzz(func(t *testing.T, data []byte) {
		rows, err := decodeRows(data, testHeader)
		if err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
		}
		require.NoError(t, appendRows(NewWriter(io.Discard, testHeader), rows))
	})
}

func TestCorruptFileIsDeletedWhenFound(t *testing.T) {
	ctx, segment, expected := t.Context(), testHeader.Segment, generateRows(20)
	files := Shard{objectstore.NewMemory(), testHeader.Shard, testHeader.Layout}
	var actual []testRow
	collectRows := func(block *Block) error { actual = appendBlock(actual, block); return nil }
	require.True(t, IsLost(files.VisitBlocks(ctx, segment, collectRows)))
	require.NoError(t, files.CreateFile(ctx, segment, func(writer *Writer) error { return appendRows(writer, expected) }))
	require.NoError(t, files.VisitBlocks(ctx, segment, collectRows))
	require.Equal(t, expected, actual)
	listed, err := files.ListFiles(ctx)
	require.NoError(t, err)
	require.Equal(t, []manifest.SegmentID{segment.SegmentID}, listed)

	segment.Checksum++
	require.ErrorIs(t, files.VisitBlocks(ctx, segment, collectRows), ErrCorrupt)
	listed, err = files.ListFiles(ctx)
	require.NoError(t, err)
	require.Empty(t, listed)
}

func TestCodebookIsVerified(t *testing.T) {
	ctx, store := t.Context(), objectstore.NewMemory()
	codebook, err := StoreCodebook(ctx, store, 7, []byte("centroids"))
	require.NoError(t, err)
	data, err := LoadCodebook(ctx, store, 7, codebook)
	require.NoError(t, err)
	require.Equal(t, "centroids", string(data))
	key := GetCodebookKey(7, codebook.Id)
	for _, corrupted := range []string{"centroidz", "centroid", "centroids!"} {
		require.NoError(t, store.Delete(ctx, key))
		require.NoError(t, objectstore.CreateFromBytes(ctx, store, key, []byte(corrupted)))
		_, err = LoadCodebook(ctx, store, 7, codebook)
		require.ErrorIs(t, err, ErrCorrupt)
	}
}

func TestSegmentListingsIgnoreIndexObjects(t *testing.T) {
	ctx, store := t.Context(), objectstore.NewMemory()
	codebook, err := StoreCodebook(ctx, store, 7, []byte("centroids"))
	require.NoError(t, err)
	files := Shard{store, testHeader.Shard, testHeader.Layout}
	require.NoError(t, files.CreateFile(ctx, testHeader.Segment, func(*Writer) error { return nil }))
	require.NoError(t, objectstore.CreateFromBytes(ctx, store, GetPrefix(7)+"notes.txt", nil))

	listing, err := bucket.Shard{Store: store, ID: testHeader.Shard}.ListObjects(ctx)
	require.NoError(t, err)
	require.Zero(t, listing)
	require.Zero(t, manifest.ParseListing([]string{files.GetKey(testHeader.Segment.SegmentID)}))
	storedIDs, idsWithFiles, err := ListCodebooks(ctx, store, 7)
	require.NoError(t, err)
	require.Equal(t, [][]uint64{{codebook.Id}, {testHeader.CodebookID}}, [][]uint64{storedIDs, idsWithFiles})
}
