package logstore

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/lognode/wal/waltest"
)

func TestSalvageSkipsCorruptFrame(t *testing.T) {
	for name, test := range map[string]struct {
		lost, next *pb.Entry
		expected   []string
	}{
		"lost append":      {newEntry(3, 1, "corrupted"), newEntry(4, 1, "next"), []string{"1 committed", "2 uncommitted", "4 next"}},
		"lost replacement": {newEntry(2, 2, "corrupted"), newEntry(3, 2, "next"), []string{"1 committed", "3 next"}},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			store := openStore(t, Config{Directory: directory, FileSize: 1 << 20})
			group := createGroup(t, store, 0)
			entries := []*pb.Entry{newEntry(1, 1, "committed"), newEntry(2, 1, "uncommitted")}
			store.Append([]Update{{Group: group, Entries: entries, HardState: HardState{Term: 1, Commit: 1}}}, nil)
			require.NoError(t, store.Sync())
			appendAndWait(t, group, test.lost)
			appendAndWait(t, group, test.next)
			require.NoError(t, store.Close())
			waltest.CorruptBytes(t, directory, test.lost.Data)

			groups, err := Salvage(directory)
			require.NoError(t, err)
			var actual []string
			require.NoError(t, groups[group.ID()].VisitEntries(func(entry *pb.Entry) error {
				actual = append(actual, fmt.Sprintf("%d %s", entry.GetIndex(), entry.Data))
				return nil
			}))
			require.Equal(t, test.expected, actual)
		})
	}
}

// writeOneEntry returns the directory of a closed WAL in which a group's snapshot and its one entry are in different frames.
func writeOneEntry(t *testing.T, id shard.GroupID) (directory string) {
	directory = t.TempDir()
	store := openStore(t, Config{Directory: directory, FileSize: 1 << 20})
	group, err := store.CreateGroup(id, 1, newSnapshot(1, 1, "snapshot data"))
	require.NoError(t, err)
	require.NoError(t, store.Sync())
	appendAndWait(t, group, newEntry(2, 1, "entry data"))
	require.NoError(t, store.Close())
	return directory
}

func requireSalvagedEntry(t *testing.T, directory string, id shard.GroupID) {
	groups, err := Salvage(directory)
	require.NoError(t, err)
	require.Contains(t, groups, id)
	var actual []string
	require.NoError(t, groups[id].VisitEntries(func(entry *pb.Entry) error {
		actual = append(actual, string(entry.Data))
		return nil
	}))
	require.Equal(t, []string{"entry data"}, actual)
}

func TestSalvageWithoutTheIdentityFile(t *testing.T) {
	id := shard.GroupID{Collection: 1}
	directory := writeOneEntry(t, id)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "identity"), make([]byte, 32), 0o600))
	requireSalvagedEntry(t, directory, id)
	require.NoError(t, os.Remove(filepath.Join(directory, "identity")))
	requireSalvagedEntry(t, directory, id)
}

func TestSalvageWithoutTheSnapshotFrame(t *testing.T) {
	id := shard.GroupID{Collection: 1}
	directory := writeOneEntry(t, id)
	waltest.CorruptBytes(t, directory, []byte("snapshot data"))
	requireSalvagedEntry(t, directory, id)
}
