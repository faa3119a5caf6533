package service

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
)

// The fuzz inputs lack the checksum of a cursor or token, which would stop nearly every input before the parser.
func encodeWithChecksum(data []byte) string {
	return base64.RawURLEncoding.EncodeToString(binary.LittleEndian.AppendUint32(slices.Clip(data), crc32.ChecksumIEEE(data)))
}

func addSeedWithoutChecksum(f *testing.F, text string) {
	data, err := base64.RawURLEncoding.DecodeString(text)
	require.NoError(f, err)
	f.Add(data[:len(data)-crc32.Size])
}

func FuzzDecodeCursor(f *testing.F) {
	addSeedWithoutChecksum(f, scanCursor{collectionID: 7, next: &querypb.ScanCursor{Shard: 1, Order: 1 << 35, Key: "photo"}, hasRequirement: true}.encode())
	addSeedWithoutChecksum(f, scanCursor{collectionID: 7, next: &querypb.ScanCursor{Key: "photo"}, orderHash: 9, value: []byte("value")}.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, text := range []string{string(data), encodeWithChecksum(data)} {
			if cursor, err := decodeCursor(text); err == nil {
				decoded, err := decodeCursor(cursor.encode())
				require.NoError(t, err)
				require.Equal(t, cursor.encode(), decoded.encode())
			}
		}
	})
}

func FuzzParsePageToken(f *testing.F) {
	for _, version := range []feature.Version{feature.Version4, feature.Version5} {
		addSeedWithoutChecksum(f, pageToken{collectionID: 7, queryHash: 8, nextOffset: 2, hits: []hitHashes{{1, 2}, {3, 0}}}.encode(version))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, text := range []string{string(data), encodeWithChecksum(data)} {
			if token, decoded := (pageToken{}), (pageToken{}); token.parse(text) {
				require.True(t, decoded.parse(token.encode(feature.Latest)))
				require.Equal(t, token, decoded)
			}
		}
	})
}
