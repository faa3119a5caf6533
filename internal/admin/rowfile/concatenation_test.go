package rowfile

import (
	"encoding/binary"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
)

func TestConcatenatedTablesAreAnError(t *testing.T) {
	for _, name := range []string{"rows.parquet", "rows.arrow"} {
		path := filepath.Join(t.TempDir(), name)
		encodeFile := func(keyPrefix string, rowCount int) string {
			var rows []client.Row
			for index := range rowCount {
				rows = append(rows, client.Row{Key: fmt.Sprint(keyPrefix, index), Vector: []float32{float32(index)}})
			}
			return encodeRows(t, path, 1, rows)
		}
		rowCounts := []int{0, 1, 2, 300}
		for _, firstRowCount := range rowCounts {
			for _, lastRowCount := range rowCounts {
				first, last := encodeFile("a", firstRowCount), encodeFile("b", lastRowCount)
				for _, content := range []string{first + last, first + last + last} {
					rows, err := readContent(t, path, content, ReadOptions{})
					require.ErrorContains(t, err, fmt.Sprintf("the second starts at byte %d;", len(first)), "%s of %d and %d rows", name, firstRowCount, lastRowCount)
					require.Empty(t, rows)
				}
			}
		}
	}
}

func TestPaddingAndMagicStringsInValuesAreNoConcatenation(t *testing.T) {
	const key = "textPAR1PAR1 textARROW1ARROW1"
	for name, magic := range map[string]string{"rows.parquet": parquetMagic, "rows.arrow": "ARROW1"} {
		path := filepath.Join(t.TempDir(), name)
		content := encodeRows(t, path, 1, []client.Row{{Key: key, Vector: []float32{1}}})
		footerEnd := len(content) - len(magic) - footerLengthSize
		footerStart := footerEnd - int(binary.LittleEndian.Uint32([]byte(content[footerEnd:])))
		rows, err := readContent(t, path, content[:footerStart]+strings.Repeat("\x00", 4096)+content[footerStart:], ReadOptions{})
		require.NoError(t, err, name)
		require.Equal(t, key, rows[0].Key)
	}
}

func TestFileBoundaryIsFoundAcrossBlocks(t *testing.T) {
	for firstSize := boundaryBlockSize - 16; firstSize < boundaryBlockSize+16; firstSize++ {
		content := strings.Repeat("x", firstSize-8) + "\x09\x00\x00\x00PAR1PAR1"
		err := rejectConcatenation(strings.NewReader(content), parquetMagic, int64(firstSize))
		require.ErrorContains(t, err, fmt.Sprintf("byte %d;", firstSize))
	}
}
