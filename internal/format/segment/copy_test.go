package segment

import (
	"bytes"
	"fmt"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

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

func TestCopyOverlapsItsReadsAndReturnsTheirFailure(t *testing.T) {
	rows := make([]testRow, 5000)
	for index := range rows {
		rows[index] = testRow{position: uint64(index + 1), key: fmt.Sprint(index), vector: fmt.Sprintf("%04096d", index)}
	}
	source, _ := encodeRows(t, Header{Shard: shard.ID{Collection: 1}, Dimension: 1024, End: 5000}, featureVersions[1], 1<<20, rows)
	synctest.Test(t, func(t *testing.T) {
		var startedCount atomic.Int64
		failingOffset := int64(-1)
		reader, err := NewStreamReader(func(buffer []byte, offset int64) error {
			startedCount.Add(1)
			if time.Sleep(time.Second); offset == failingOffset {
				return io.ErrClosedPipe
			}
			copy(buffer, source[offset:])
			return nil
		}, int64(len(source)))
		require.NoError(t, err)
		startedCount.Store(0)
		var actual bytes.Buffer
		result := make(chan error)
		go func() {
			_, err := reader.CopyTo(&actual, 1)
			result <- err
		}()
		synctest.Wait()
		require.EqualValues(t, copyReadCount, startedCount.Load())
		require.NoError(t, <-result)
		require.True(t, bytes.Equal(source, actual.Bytes()))

		failingOffset = TargetBatchSize
		_, err = reader.CopyTo(io.Discard, 1)
		require.ErrorIs(t, err, io.ErrClosedPipe)
	})
}
