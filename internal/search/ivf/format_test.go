package ivf

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

func TestDecodeRejectsEveryCorruptByteAndTruncation(t *testing.T) {
	book := trainCodebook(t, vector.Cosine, generateRows(5, 0, 200), 30)
	data := book.Encode()
	for index := range data {
		corrupted := slices.Clone(data)
		corrupted[index] ^= 1 << (index % 8)
		_, err := DecodeCodebook(corrupted)
		require.Error(t, err, "byte %d", index)
		_, err = DecodeCodebook(data[:index])
		require.Error(t, err, "size %d", index)
	}
}

func trimChecksum(data []byte) []byte { return data[:len(data)-checksumSize] }

func appendChecksum(data []byte) []byte {
	return binary.LittleEndian.AppendUint32(slices.Clip(data), crc32.Checksum(data, checksumTable))
}

// FuzzDecodeCodebook appends a valid checksum. Any codebook that is accepted must keep the promises of a trained one.
func FuzzDecodeCodebook(f *testing.F) {
	for _, metric := range metrics {
		book := trainCodebook(f, metric, generateRows(2, 0, 10), 3)
		f.Add(trimChecksum(book.Encode()))
		f.Add(trimChecksum(book.WithSecondEntries().Encode()))
	}
	f.Add(trimChecksum(trainCodebook(f, vector.Dot, generateRows(384, 0, 3000), 3).Encode()))
	f.Fuzz(func(t *testing.T, data []byte) {
		data = appendChecksum(data)
		book, err := DecodeCodebook(data)
		if err != nil {
			return
		}
		require.Equal(t, data, book.Encode())
		requireInvariants(t, book, getExtremeVectors(book.Space()))
	})
}

// generateHashedRows returns rows that are the same on every architecture.
func generateHashedRows(dimension int) [][]float32 {
	generator, rows := rand.NewPCG(1, 2), make([][]float32, 40)
	for index := range rows {
		for range dimension {
			rows[index] = append(rows[index], float32(int16(generator.Uint64()))/float32(int64(1)<<index))
		}
	}
	return rows
}

// hashResults covers every output for generateHashedRows.
func hashResults(book *Codebook) uint32 {
	rows := generateHashedRows(book.Space().Dimension)
	index, hash := buildIndex(book, rows), crc32.NewIEEE()
	for _, row := range rows {
		results := computeResults(index, book, row, 0)
		values := []any{results.list, results.entry, results.probes}
		for _, estimate := range results.estimates {
			values = append(values, estimate.distance)
		}
		for _, value := range values {
			_ = binary.Write(hash, binary.LittleEndian, value)
		}
	}
	return hash.Sum32()
}

// Stored entries are valid only while EncodeRow gives the same bits, so a change of these hashes needs a new format version.
func TestStoredCodebooksGiveTheSameResults(t *testing.T) {
	for name, expected := range map[string]uint32{
		"l2-5": 0x168e9a44, "cosine-40": 0xf78e6231, "dot-40": 0x354cee8, "dot-260": 0x40e2c647, "cosine-384": 0xfa65e205, "dot-384": 0xe15a429c,
	} {
		data, err := os.ReadFile("testdata/" + name + ".codebook")
		require.NoError(t, err)
		book, err := DecodeCodebook(data)
		require.NoError(t, err)
		for _, kernel := range supportedKernels {
			require.Equal(t, expected, hashResults(decodeWithKernel(t, book, kernel)), "%s on the %s kernel", name, kernel.name)
		}
	}
}

func TestStoredExtensionsGiveTheSameResults(t *testing.T) {
	for name, space := range map[string]vector.Space{
		"l2-8-extended":             {Dimension: 8, Metric: vector.L2},
		"dot-40-second-entries":     {Dimension: 40, Metric: vector.Dot},
		"cosine-384-second-entries": {Dimension: 384, Metric: vector.Cosine},
	} {
		pathPrefix := "testdata/" + name
		readFixture := func(suffix string) []byte {
			data, err := os.ReadFile(pathPrefix + suffix)
			require.NoError(t, err)
			return data
		}
		base, err := DecodeCodebook(readFixture(".codebook"))
		require.NoError(t, err)
		extended, err := base.DecodeExtension(readFixture(".extension"))
		require.NoError(t, err)
		rowsByList := buildIndex(extended, generateHashedRows(space.Dimension)).rows
		require.NotEmpty(t, slices.Concat(rowsByList[:base.ListCount()]...), "the hash of %s must cover both layers", name)
		require.NotEmpty(t, slices.Concat(rowsByList[base.ListCount():]...), "the hash of %s must cover both layers", name)
		for _, kernel := range supportedKernels {
			require.Equal(t, string(readFixture(".hash")), fmt.Sprintln(hashResults(decodeWithKernel(t, extended, kernel))), "%s on the %s kernel", name, kernel.name)
		}
	}
}
