package token

import (
	"encoding/binary"
	"hash/crc32"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
)

func drawPositions(t *rapid.T, shardCount int) []uint64 {
	position := rapid.OneOf(rapid.Just[uint64](0), rapid.Uint64())
	return rapid.SliceOfN(position, shardCount, shardCount).Draw(t, "positions")
}

func TestRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		original := FromPositions(rapid.Uint64().Draw(t, "id"), drawPositions(t, rapid.IntRange(0, 300).Draw(t, "shardCount")))
		require.Regexp(t, `^[A-Za-z0-9_-]+$`, original.Encode())
		decoded, err := Decode(original.Encode())
		require.NoError(t, err)
		require.Equal(t, original, decoded)
	})
}

func TestMergeKeepsHigherPositions(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		left, right, expected := drawPositions(t, 12), drawPositions(t, 12), make([]uint64, 12)
		for index := range expected {
			expected[index] = max(left[index], right[index])
		}
		merged, err := Merge(FromPositions(1, left), FromPositions(1, right))
		require.NoError(t, err)
		require.Equal(t, FromPositions(1, expected), merged)
	})
	_, err := Merge(Token{CollectionID: 1}, Token{CollectionID: 2})
	require.Error(t, err)
}

func TestLongestTokenDecodes(t *testing.T) {
	positions := make([]uint64, limits.MaxShardCount)
	for index := range positions {
		positions[index] = 1 + uint64(index%2)<<63
	}
	decoded, err := Decode(FromPositions(1, positions).Encode())
	require.NoError(t, err)
	require.Len(t, decoded.Entries, limits.MaxShardCount)
}

func TestTruncatedTokenIsRejected(t *testing.T) {
	text := FromPositions(7, []uint64{5, 0, 9, 0, 1 << 40}).Encode()
	for length := range len(text) {
		_, err := Decode(text[:length])
		require.ErrorIs(t, err, ErrMalformed)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte{formatVersion, 1, 0, 0, 0, 0, 0, 0, 0, 3, 2, 10, 1})
	f.Fuzz(func(t *testing.T, data []byte) {
		data = binary.LittleEndian.AppendUint32(data[:len(data):len(data)], crc32.Checksum(data, checksumTable))
		decoded, err := Decode(textEncoding.EncodeToString(data))
		if err != nil {
			require.ErrorIs(t, err, ErrMalformed)
			return
		}
		decodedAgain, err := Decode(decoded.Encode())
		require.NoError(t, err)
		require.Equal(t, decoded, decodedAgain)
	})
}
