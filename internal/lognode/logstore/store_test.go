package logstore

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/lognode/wal"
	"github.com/gunnarsen-visual/veclog/internal/lognode/wal/crashfs"
)

const testFileSize = 4 * wal.BlockSize

func openStore(t testing.TB, config Config) *Store {
	t.Helper()
	config.Directory, config.FileSize = cmp.Or(config.Directory, "/wal"), cmp.Or(config.FileSize, testFileSize)
	store, err := Open(config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	return store
}

func createGroup(t testing.TB, store *Store, index int) *Group {
	group, err := store.CreateGroup(shard.GroupID{Collection: 1, Index: uint32(index)}, 1, nil)
	require.NoError(t, err)
	return group
}

func newEntry(index, term uint64, data string) *pb.Entry {
	return &pb.Entry{Index: &index, Term: &term, Type: pb.EntryNormal.Enum(), Data: []byte(data)}
}

func newSnapshot(index, term uint64, data string) *pb.Snapshot {
	return &pb.Snapshot{Data: []byte(data), Metadata: &pb.SnapshotMetadata{Index: &index, Term: &term, ConfState: &pb.ConfState{Voters: []uint64{1, 2, 3}}}}
}

func appendAndWait(t *testing.T, group *Group, entries ...*pb.Entry) {
	group.store.Append([]Update{{Group: group, Entries: entries}}, nil)
	require.NoError(t, group.store.Sync())
}

func TestStorageContract(t *testing.T) {
	store := openStore(t, Config{FileSystem: crashfs.New()})
	group, err := store.CreateGroup(shard.GroupID{}, 9, newSnapshot(10, 2, "state"))
	require.NoError(t, err)
	hardState, confState, err := group.InitialState()
	require.NoError(t, err)
	require.Equal(t, []uint64{2, 10}, []uint64{hardState.GetTerm(), hardState.GetCommit()})
	require.Equal(t, []uint64{1, 2, 3}, confState.GetVoters())

	written := []*pb.Entry{newEntry(11, 3, "a"), newEntry(12, 3, "b"), newEntry(13, 4, strings.Repeat("c", 500))}
	written[1].Type = pb.EntryConfChangeV2.Enum()
	appendAndWait(t, group, written...)
	for maxSize, expectedCount := range map[uint64]int{0: 1, 400: 2, math.MaxUint64: 3} {
		entries, err := group.Entries(11, 14, maxSize)
		require.NoError(t, err)
		require.Len(t, entries, expectedCount)
		for offset, entry := range entries {
			require.True(t, proto.Equal(written[offset], entry))
		}
	}
	_, err = group.Entries(10, 12, math.MaxUint64)
	require.Same(t, raft.ErrCompacted, err, "raft compares errors by identity")
	_, err = group.Entries(11, 15, math.MaxUint64)
	require.Same(t, raft.ErrUnavailable, err)
	_, err = group.Term(9)
	require.Same(t, raft.ErrCompacted, err)
	require.ErrorIs(t, group.Truncate(14, nil, nil), raft.ErrUnavailable)

	store.DeleteGroup(group)
	require.NoError(t, store.Sync())
	_, err = group.Entries(13, 14, math.MaxUint64)
	require.Same(t, raft.ErrCompacted, err)
	require.Zero(t, store.GetUsage().LiveBytes)
	require.Zero(t, store.GetUsage().EntryCount)
}

func TestCommitIndexIsWrittenWithTheNextEntry(t *testing.T) {
	fileSystem := crashfs.New()
	store := openStore(t, Config{FileSystem: fileSystem})
	group := createGroup(t, store, 0)
	store.Append([]Update{{Group: group, Entries: []*pb.Entry{newEntry(1, 1, "a")}, HardState: HardState{Term: 1}}}, nil)
	store.Append([]Update{{Group: group, HardState: HardState{Term: 1, Commit: 1}}}, nil)
	require.NoError(t, store.Sync())
	hardState, _, err := group.InitialState()
	require.NoError(t, err)
	require.Zero(t, hardState.GetCommit())

	appendAndWait(t, group, newEntry(2, 1, "b"))
	require.NoError(t, store.Close())
	hardState, _, err = openStore(t, Config{FileSystem: fileSystem}).ListGroups()[0].InitialState()
	require.NoError(t, err)
	require.EqualValues(t, 1, hardState.GetCommit())
}

func TestEntryLargerThanFileAndCache(t *testing.T) {
	config := Config{Directory: t.TempDir(), FileSize: 1 << 20, CacheBytes: 8 << 20}
	store, entry := openStore(t, config), newEntry(1, 1, strings.Repeat("0123456789", 10<<20))
	appendAndWait(t, createGroup(t, store, 0), entry, newEntry(2, 1, "small"))
	require.LessOrEqual(t, store.GetUsage().CacheBytes, config.CacheBytes)
	require.NoError(t, store.Close())
	entries, err := openStore(t, config).ListGroups()[0].Entries(1, 3, math.MaxUint64)
	require.NoError(t, err)
	require.True(t, bytes.Equal(entry.GetData(), entries[0].GetData()))
	require.Equal(t, "small", string(entries[1].GetData()))
}

func formatData(index uint64) string { return strings.Repeat(fmt.Sprint(index, " "), 50) }

// verifyEntries reads the whole log of a group whose entries hold formatData.
func verifyEntries(group *Group) error {
	firstIndex, _ := group.FirstIndex()
	lastIndex, _ := group.LastIndex()
	entries, err := group.Entries(firstIndex, lastIndex+1, math.MaxUint64)
	for _, entry := range entries {
		if string(entry.GetData()) != formatData(entry.GetIndex()) {
			return fmt.Errorf("entry %d holds %q", entry.GetIndex(), entry.GetData())
		}
	}
	return err
}

// The real file system makes buffered reads race with direct writes into recycled files.
func TestIdleGroupsPinNoFileAndStayReadable(t *testing.T) {
	store := openStore(t, Config{Directory: t.TempDir(), CacheBytes: 1})
	busy := createGroup(t, store, 0)
	for index := range 100 {
		appendAndWait(t, createGroup(t, store, 1+index), newEntry(1, 1, formatData(1)))
	}
	var isFinished atomic.Bool
	var reader errgroup.Group
	reader.Go(func() error {
		for !isFinished.Load() {
			for _, group := range store.ListGroups() {
				if err := verifyEntries(group); err != nil && (group != busy || !errors.Is(err, raft.ErrCompacted)) {
					return err
				}
			}
		}
		return nil
	})
	for index := uint64(1); index <= 1000; index++ {
		appendAndWait(t, busy, newEntry(index, 1, formatData(index)))
		if index%10 == 0 {
			require.NoError(t, busy.Truncate(index-2, nil, nil))
			require.NoError(t, store.reclaimSpace(0))
		}
	}
	require.Eventually(t, func() bool { return store.GetUsage().DiskBytes <= 12*testFileSize }, 30*time.Second, time.Millisecond)
	isFinished.Store(true)
	require.NoError(t, reader.Wait())
	require.NoError(t, store.Sync())
	require.Greater(t, store.GetUsage().FirstFile, uint32(200))
	require.EqualValues(t, 102, store.GetUsage().EntryCount)
}

func TestMetadataIsWrittenWithOtherRecordsAndCopiedForward(t *testing.T) {
	config := Config{FileSystem: crashfs.New()}
	store := openStore(t, config)
	require.Empty(t, store.GetMetadata())
	store.SetMetadata([]byte("synced"))
	require.NoError(t, store.Sync())
	store.SetMetadata([]byte("lost"))
	store.Append(nil, nil)
	require.NoError(t, store.Close())

	store = openStore(t, config)
	require.Equal(t, "synced", string(store.GetMetadata()))
	require.Empty(t, store.ListGroups())
	store.SetMetadata([]byte("appended"))
	group := createGroup(t, store, 0)
	store.Append([]Update{{Group: group, HardState: HardState{Term: 1}}}, nil)
	require.NoError(t, store.Close())

	store = openStore(t, config)
	for index := range uint64(30) {
		appendAndWait(t, store.ListGroups()[0], newEntry(index+1, 1, ""))
	}
	require.NoError(t, store.reclaimSpace(0))
	require.Greater(t, store.GetUsage().FirstFile, uint32(3))
	require.NoError(t, store.Close())
	require.Equal(t, "appended", string(openStore(t, config).GetMetadata()))
}

func TestBacklogIsNotCopiedForward(t *testing.T) {
	store := openStore(t, Config{FileSystem: crashfs.New()})
	group := createGroup(t, store, 0)
	for index := range uint64(200) {
		appendAndWait(t, group, newEntry(index+1, 1, strings.Repeat("x", 3000)))
	}
	require.NoError(t, store.reclaimSpace(0))
	require.Zero(t, store.GetUsage().CopiedBytes)
}

func FuzzDecodeRecords(f *testing.F) {
	f.Add(appendEntryRecord(nil, 1, newEntry(2, 3, "data")))
	f.Add(appendSnapshotRecords(nil, kindReset, &Group{key: 1}, 2, 3, []byte("state"), HardState{4, 5, 6}))
	f.Add(appendRecordHeader(nil, kindEntry, 1, 2, 3, math.MaxUint64, 0, 0, 0, 0))
	f.Fuzz(func(t *testing.T, payload []byte) {
		for decoder := (recordDecoder{payload: payload}); decoder.hasNext(); {
			record, err := decoder.decodeRecord()
			if err != nil {
				require.ErrorIs(t, err, ErrCorrupt)
				return
			}
			require.LessOrEqual(t, int(record.body.Offset)+int(record.body.Size), len(payload))
		}
	})
}
