package segment

import (
	"bytes"
	"fmt"
	"io"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
)

func TestCopyEqualsASegmentWrittenForTheTarget(t *testing.T) {
	for _, version := range featureVersions {
		// The largest segment spans two read requests.
		for _, rowCount := range []int{0, 3, 20_000} {
			rows := make([]testRow, rowCount)
			for index := range rows {
				rows[index] = testRow{position: uint64(index + 1), key: fmt.Sprint(index), vector: fmt.Sprintf("%0256d", index)}
			}
			header := Header{Shard: shard.ID{Collection: 1, Index: 2}, Dimension: 64, End: 20_000}
			source, _ := encodeRows(t, header, version, 1<<20, rows)
			header.Shard.Collection = 7
			expected, entry := encodeRows(t, header, version, 1<<20, rows)

			reader, err := openStream(source, new(atomic.Int64))
			require.NoError(t, err)
			var actual bytes.Buffer
			checksum, err := reader.CopyTo(&actual, 7)
			require.NoError(t, err)
			require.Equal(t, entry.Checksum, checksum)
			require.True(t, bytes.Equal(expected, actual.Bytes()))
		}
	}
}

func TestCopyRefusesEveryChangedByte(t *testing.T) {
	intact, _ := encodeRows(t, Header{Dimension: 1, End: 1}, featureVersions[1], 1<<20, []testRow{{position: 1, key: "a", vector: "1234"}})
	for offset := range intact {
		corrupted := bytes.Clone(intact)
		corrupted[offset] ^= 1
		reader, err := openStream(corrupted, new(atomic.Int64))
		if err == nil {
			_, err = reader.CopyTo(io.Discard, 7)
		}
		require.ErrorIs(t, err, ErrCorrupt, "offset %d", offset)
	}
}
