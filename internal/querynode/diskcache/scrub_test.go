package diskcache

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
)

func TestScrubChecksSpillFiles(t *testing.T) {
	cache, shardID := New(t.TempDir(), nil, nil, 0), shard.ID{Collection: 1, Index: 2}
	_, freeCopy, err := cache.SpillBuffer(t.Context(), shardID, make([]byte, 2*scrubStepSize+1))
	require.NoError(t, err)
	defer freeCopy()
	findCorruption := func() (shardIDs []shard.ID) {
		cache.ScrubMappings(t.Context(), 1<<40, func(id shard.ID, _ error) { shardIDs = append(shardIDs, id) })
		return shardIDs
	}
	require.Empty(t, findCorruption())
	// The file has no name by which to change it.
	for target := range cache.scrubTargets.Range {
		target.(*scrubTarget).ranges[0].checksum ^= 1
	}
	require.Equal(t, []shard.ID{shardID}, findCorruption())
}
