package diskcache

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica/replicatest"
	"github.com/gunnarsen-visual/veclog/internal/storage/disk"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

func TestLocalObjectIsVerifiedAndNotCopied(t *testing.T) {
	log := replicatest.Log{ShardID: testShardID, Dimension: 1}
	const rowCount = smallSegmentSize / 500
	for range rowCount {
		log.Append(record.Row{Key: make([]byte, 500), Vector: make([]byte, 4)})
	}
	entry, data, err := log.EncodeSegment(manifest.SegmentID{End: rowCount}, nil)
	require.NoError(t, err)
	root := t.TempDir()
	objects, err := objectstore.Open("file://"+root, nil)
	require.NoError(t, err)
	require.NoError(t, objectstore.CreateFromBytes(t.Context(), objects, entry.GetObjectKey(testShardID), data))
	object, err := os.OpenFile(filepath.Join(root, entry.GetObjectKey(testShardID)), os.O_RDWR, 0)
	require.NoError(t, err)
	defer object.Close()
	require.False(t, disk.IsOnSameLocalFileSystem(object, "/proc"))
	if !disk.IsOnSameLocalFileSystem(object, root) {
		t.Skip("the temporary directory is not on a known local file system")
	}

	cache := New(t.TempDir(), objects, nil, 0)
	cache.MapsLocalObjects.Store(true)
	loaded, err := cache.LoadSegment(t.Context(), testShardID, testSpace, entry)
	require.NoError(t, err)
	cachedFiles, err := os.ReadDir(cache.getShardDirectory(testShardID))
	require.NoError(t, err)
	require.Empty(t, cachedFiles)
	loaded.Release()

	_, err = object.WriteAt([]byte("corruption"), entry.Size/2)
	require.NoError(t, err)
	_, err = cache.LoadSegment(t.Context(), testShardID, testSpace, entry)
	require.Error(t, err)
	require.NoError(t, object.Truncate(entry.Size/2))
	_, err = cache.LoadSegment(t.Context(), testShardID, testSpace, entry)
	require.Error(t, err)
	require.Eventually(t, func() bool { return cache.GetMappingCount() == 0 }, 30*time.Second, time.Millisecond)
}
