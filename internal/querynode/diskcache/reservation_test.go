package diskcache

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
	"github.com/gunnarsen-visual/veclog/internal/storage/disk"
)

func TestMoveIsRefusedUnlessItFitsBesideOtherLoads(t *testing.T) {
	directory := t.TempDir()
	volume, err := disk.GetSpace(directory)
	require.NoError(t, err)
	cache, segmentID := New(directory, nil, nil, 0), manifest.SegmentID{End: 1}
	reserveSpace := func(shardIndex uint32, size int64, kind LoadKind) error {
		m := manifest.Manifest{Segments: []manifest.Segment{{SegmentID: segmentID, Size: size, RowCount: 1}}}
		return cache.ReserveSpace(t.Context(), shard.ID{Index: shardIndex}, vector.Space{Dimension: 8, Metric: vector.L2}, m, kind)
	}
	// Other processes change the free space, so the sizes are far from it.
	const smallSize = 1 << 20
	largeSize := 100 * volume.FreeBytes
	require.ErrorIs(t, reserveSpace(0, largeSize, MoveLoad), ErrLacksSpace)
	require.NoError(t, reserveSpace(1, smallSize, MoveLoad), "a refused move reserves nothing")

	require.NoError(t, reserveSpace(0, largeSize, OwnLoad), "the node's own shard is always tried")
	require.ErrorIs(t, reserveSpace(1, smallSize, MoveLoad), ErrLacksSpace)
	cache.reservations.releaseSegment(shard.ID{}, segmentID)
	require.NoError(t, reserveSpace(1, smallSize, MoveLoad))

	require.NoError(t, reserveSpace(1, smallSize, EmergencyLoad))
	require.ErrorIs(t, reserveSpace(0, largeSize, EmergencyLoad), ErrLacksSpace)
	cache.maxMemoryBytes = 2 * largeSize
	require.ErrorIs(t, reserveSpace(0, largeSize, MoveLoad), ErrLacksSpace)
	require.NoError(t, reserveSpace(0, largeSize, EmergencyLoad), "the segments fit the memory")
	cache.ReleaseSpace(shard.ID{})
	cache.ReleaseSpace(shard.ID{Index: 1})
	require.Zero(t, cache.reservations.totalBytes)
}
