package service

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
)

func TestTruncatedCursorIsInvalid(t *testing.T) {
	text := scanCursor{collectionID: 7, next: &querypb.ScanCursor{Shard: 1, Order: 1 << 35, Key: "photo"}, hasRequirement: true}.encode()
	cursor, err := decodeCursor(text)
	require.NoError(t, err)
	require.Equal(t, []any{uint64(7), uint32(1), uint64(1 << 35), "photo", true}, []any{cursor.collectionID, cursor.next.Shard, cursor.next.Order, cursor.next.Key, cursor.hasRequirement})
	for size := range len(text) {
		_, err := decodeCursor(text[:size])
		require.Error(t, err, "%d characters", size)
	}
}
