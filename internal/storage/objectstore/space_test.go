package objectstore

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/storage/disk"
)

func TestBulkObjectsLeaveSpaceForMetadata(t *testing.T) {
	store, space := newDirectoryStore(t.TempDir(), osFileSystem{}), disk.Space{FreeBytes: 100, CapacityBytes: 100 * reserveDivisor}
	store.reserve = spaceReserve{func(key string) bool { return key != "catalog" }, func() (disk.Space, error) { return space, nil }}
	require.NoError(t, CreateFromBytes(t.Context(), store, "first", nil))
	for range 2 {
		require.True(t, IsFull(store.Create(t.Context(), "second", func(io.Writer) error {
			space.FreeBytes--
			return nil
		})))
		require.EqualValues(t, 99, space.FreeBytes, "the repeated upload writes nothing")
	}
	require.NoError(t, CreateFromBytes(t.Context(), store, "catalog", nil))
	requireListing(t, store, "", "catalog", "first")
}
