package bucket

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

var testSnapshotKey = SnapshotKey{CollectionName: "a-1", Name: "2_b", CreateUnixMillis: 3, ID: 1 << 63}

func storeSnapshot(t testing.TB) objectstore.Store {
	store, pinned := objectstore.NewMemory(), manifest.Manifest{}.AppendSeal(manifest.Segment{SegmentID: manifest.SegmentID{End: 1}, Size: 9})
	settings := &metapb.CollectionSettings{Schema: &metapb.Collection{Id: 7, ShardCount: 2}}
	require.NoError(t, WriteSnapshot(t.Context(), store, testSnapshotKey, Snapshot{settings, []manifest.Manifest{{}, pinned}}))
	return store
}

func TestSnapshotIsListedAndRead(t *testing.T) {
	store := storeSnapshot(t)
	for _, foreignKey := range []string{"snapshots/notes.json", "snapshots/a.b.3.7.json", testSnapshotKey.String() + ".old"} {
		require.NoError(t, objectstore.CreateFromBytes(t.Context(), store, foreignKey, nil))
	}
	keys, err := ListSnapshots(t.Context(), store)
	require.NoError(t, err)
	require.Equal(t, []SnapshotKey{testSnapshotKey}, keys)
	snapshot, err := ReadSnapshot(t.Context(), store, testSnapshotKey)
	require.NoError(t, err)
	require.EqualValues(t, 9, snapshot.GetSize())
}

// Garbage collection and restore index the manifests by shard.
func FuzzReadSnapshot(f *testing.F) {
	intact, err := objectstore.ReadAll(f.Context(), storeSnapshot(f), testSnapshotKey.String())
	require.NoError(f, err)
	f.Add(intact)
	f.Add([]byte(`{"format_version": 2, "key": "` + testSnapshotKey.String() + `", "settings": "CgIoAg==", "manifests": []}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		store := objectstore.NewMemory()
		require.NoError(t, objectstore.CreateFromBytes(t.Context(), store, testSnapshotKey.String(), data))
		if snapshot, err := ReadSnapshot(t.Context(), store, testSnapshotKey); err == nil {
			require.Len(t, snapshot.Manifests, int(snapshot.Settings.Schema.ShardCount))
		}
	})
}
