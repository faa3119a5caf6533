package diskcache

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica/replicatest"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

var (
	testShardID = shard.ID{Collection: 1}
	testSpace   = vector.Space{Dimension: 1, Metric: vector.L2}
)

func uploadSeals(t *testing.T, count int) (objects objectstore.Store, entries []manifest.Segment) {
	objects, log := objectstore.NewMemory(), replicatest.Log{ShardID: testShardID, Dimension: 1}
	for start := range uint64(count) {
		log.Append(record.Row{Key: []byte("key"), Vector: make([]byte, 4)})
		entry, data, err := log.EncodeSegment(manifest.SegmentID{Start: start, End: start + 1}, nil)
		require.NoError(t, err)
		require.NoError(t, objectstore.CreateFromBytes(t.Context(), objects, entry.GetObjectKey(testShardID), data))
		entries = append(entries, entry)
	}
	return objects, entries
}

func TestMappingLimitFallsBackOnMemory(t *testing.T) {
	objects, entries := uploadSeals(t, 5)
	cache := New(t.TempDir(), objects, nil, entries[3].Size+int64(replica.GetBatchCodeSize(testSpace, 1)))
	cache.maxMappingCount = 4
	var freeFunctions []func()
	for _, entry := range entries[:4] {
		loaded, err := cache.LoadSegment(t.Context(), testShardID, testSpace, entry)
		require.NoError(t, err)
		require.Equal(t, entry.SegmentID, loaded.ID())
		freeFunctions = append(freeFunctions, loaded.Release)
	}
	require.EqualValues(t, 3, cache.GetMappingCount())
	_, err := cache.LoadSegment(t.Context(), testShardID, testSpace, entries[4])
	require.ErrorContains(t, err, "vm.max_map_count")

	buffer := []byte("rows")
	mapped, freeCopy, err := cache.SpillBuffer(t.Context(), testShardID, buffer)
	require.NoError(t, err, "small segments leave mappings for spill files")
	require.Equal(t, buffer, mapped)
	_, _, err = cache.SpillBuffer(t.Context(), testShardID, buffer)
	require.ErrorIs(t, err, errMappingLimit)

	for _, free := range append(freeFunctions, freeCopy) {
		free()
	}
	require.Zero(t, cache.GetMemoryBytes())
	require.Eventually(t, func() bool { return cache.GetMappingCount() == 0 }, 30*time.Second, time.Millisecond)
}

func TestOnlyLocalErrorsFallBackOnMemory(t *testing.T) {
	objects, entries := uploadSeals(t, 1)
	notDirectory := filepath.Join(t.TempDir(), "cache")
	require.NoError(t, os.WriteFile(notDirectory, nil, 0o600))
	cache := New(notDirectory, objects, nil, 1<<20)
	_, err := cache.LoadSegment(t.Context(), testShardID, testSpace, entries[0])
	require.NoError(t, err)
	require.Greater(t, cache.GetMemoryBytes(), entries[0].Size)

	_, err = New(t.TempDir(), objectstore.NewMemory(), nil, 0).LoadSegment(t.Context(), testShardID, testSpace, entries[0])
	require.ErrorIs(t, err, objectstore.ErrNotFound)
	require.NotContains(t, err.Error(), "in memory")
}

// Reading a mapping past the end of its file raises SIGBUS, as a disk read error does.
func TestUnreadablePageIsAnError(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "segment"))
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, file.Truncate(1<<20))
	data, unmap, err := New("", nil, nil, 0).mapFile(file, 1<<20, 1)
	require.NoError(t, err)
	defer unmap()
	require.NoError(t, file.Truncate(0))
	_, _, err = new(segmentLoad).verifySegment(data)
	require.ErrorContains(t, err, "read mapped file")
}
