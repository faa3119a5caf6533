package logstore

import (
	"bytes"
	"math"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
	"github.com/gunnarsen-visual/veclog/internal/lognode/wal"
	"github.com/gunnarsen-visual/veclog/internal/lognode/wal/crashfs"
)

func isTextOnDisk(t *testing.T, fileSystem *crashfs.FileSystem, text string) bool {
	synctest.Wait()
	names, err := fileSystem.ListDirectory("/wal")
	require.NoError(t, err)
	for _, name := range names {
		file, err := fileSystem.OpenFile("/wal/" + name)
		require.NoError(t, err)
		content := make([]byte, testFileSize)
		_, _ = file.ReadAt(content, 0) // The identity file is shorter.
		require.NoError(t, file.Close())
		if bytes.Contains(content, []byte(text)) {
			return true
		}
	}
	return false
}

func TestTruncatedEntriesLeaveAnIdleDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := crashfs.New()
		store := openStore(t, Config{FileSystem: fileSystem})
		group := createGroup(t, store, 0)
		// The entries end up in the active file and in recycled ones.
		for index := range uint64(20) {
			appendAndWait(t, group, newEntry(index+1, 1, strings.Repeat("erased", 500)))
		}
		appendAndWait(t, group, newEntry(21, 1, "erased"), newEntry(22, 1, "retained"))
		require.NoError(t, group.Truncate(21, nil, nil))
		time.Sleep(time.Minute)
		require.True(t, isTextOnDisk(t, fileSystem, "erased"))

		time.Sleep(2 * retirementInterval)
		require.False(t, isTextOnDisk(t, fileSystem, "erased"))
		require.NoError(t, store.Close())
		reopened := openStore(t, Config{FileSystem: fileSystem})
		entries, err := reopened.ListGroups()[0].Entries(22, 23, math.MaxUint64)
		require.NoError(t, err)
		require.Equal(t, "retained", string(entries[0].Data))
	})
}

func TestRestartsPostponeNoErasure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem, start := crashfs.New(), time.Now()
		config := Config{FileSystem: fileSystem, ErasureTime: start}
		config.OnErased = func(erasureTime time.Time) { config.ErasureTime = erasureTime }
		store := openStore(t, config)
		group := createGroup(t, store, 0)
		appendAndWait(t, group, newEntry(1, 1, "erased"), newEntry(2, 1, "retained"))
		require.NoError(t, group.Truncate(1, nil, nil))
		for index := uint64(3); time.Since(start) <= 2*retirementInterval; index++ {
			time.Sleep(time.Hour)
			require.NoError(t, store.Close())
			store = openStore(t, config)
			appendAndWait(t, store.ListGroups()[0], newEntry(index, 1, "later"))
		}
		require.False(t, isTextOnDisk(t, fileSystem, "erased"))
		require.True(t, isTextOnDisk(t, fileSystem, "retained"))
		require.True(t, config.ErasureTime.After(start))
	})
}

func TestEntryThatIsTruncatedSoonAfterALateStartIsErased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := crashfs.New()
		var erasureCount atomic.Int64
		config := Config{FileSystem: fileSystem, ErasureTime: time.Now(), OnErased: func(time.Time) { erasureCount.Add(1) }}
		store := openStore(t, config)
		appendAndWait(t, createGroup(t, store, 0), newEntry(1, 1, "erased first"), newEntry(2, 1, "erased second"), newEntry(3, 1, "retained"))
		require.NoError(t, store.ListGroups()[0].Truncate(1, nil, nil))
		require.NoError(t, store.Sync())
		require.NoError(t, store.Close())
		time.Sleep(48 * time.Hour)

		store = openStore(t, config)
		store.AllowReclamation()
		time.Sleep(2 * time.Minute)
		require.False(t, isTextOnDisk(t, fileSystem, "erased first"))
		require.Zero(t, erasureCount.Load(), "another restart must repeat the erasure")
		require.NoError(t, store.ListGroups()[0].Truncate(2, nil, nil))
		time.Sleep(4 * time.Minute)
		require.False(t, isTextOnDisk(t, fileSystem, "erased second"))
		require.True(t, isTextOnDisk(t, fileSystem, "retained"))
		require.EqualValues(t, 1, erasureCount.Load())
	})
}

// fillDisk returns a group with a truncated entry and liveEntryCount entries of one block each, on a disk without free space.
func fillDisk(t *testing.T, liveEntryCount uint64) (*crashfs.FileSystem, *Group) {
	fileSystem := crashfs.New()
	store := openStore(t, Config{FileSystem: fileSystem})
	group := createGroup(t, store, 0)
	appendAndWait(t, group, newEntry(1, 1, "erased"))
	require.NoError(t, group.Truncate(1, nil, nil))
	synctest.Wait()
	fileSystem.SetCapacity(store.GetUsage().DiskBytes + testFileSize/2)
	for index := range liveEntryCount {
		appendAndWait(t, group, newEntry(index+2, 1, strings.Repeat("retained", 490)))
	}
	return fileSystem, group
}

func TestTruncatedEntryLeavesAFullDiskThroughTheSpareFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem, _ := fillDisk(t, 1)
		time.Sleep(2 * retirementInterval)
		require.False(t, isTextOnDisk(t, fileSystem, "erased"))
		require.True(t, isTextOnDisk(t, fileSystem, "retained"))
	})
}

// The live entries have no safe place to go, so the file that also holds the truncated entry stays, and the store reports that.
func TestTruncatedEntryLeavesADiskThatIsFullOfUnsealedEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const liveEntryCount = 6
		fileSystem, group := fillDisk(t, liveEntryCount)
		require.Zero(t, group.store.GetErasureDelay())
		time.Sleep(2*retirementInterval + 2*maxReleaseDelay)
		isOnDisk := isTextOnDisk(t, fileSystem, "erased")
		knownbug.ExpectFailure(t, func(t require.TestingT) { require.False(t, isOnDisk, "the truncated entry outlasts its deadline") })
		require.Greater(t, group.store.GetErasureDelay(), maxReleaseDelay)

		require.NoError(t, group.Truncate(liveEntryCount, nil, nil))
		time.Sleep(time.Minute)
		require.False(t, isTextOnDisk(t, fileSystem, "erased"), "the overdue erasure follows the seal")
		fileSystem.SetCapacity(100 * testFileSize)
		time.Sleep(time.Minute)
		require.Zero(t, group.store.GetErasureDelay())
	})
}

func TestIdleStoreReportsNoErasureDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := openStore(t, Config{FileSystem: crashfs.New()})
		appendAndWait(t, createGroup(t, store, 0), newEntry(1, 1, "retained"))
		for start := time.Now(); time.Since(start) < 3*retirementInterval; time.Sleep(time.Minute) {
			require.Zero(t, store.GetErasureDelay())
		}
	})
}

// Another process may take the space of a released file, which the WAL then cannot replace.
func TestErasureOnAFullDiskKeepsASpareFile(t *testing.T) {
	usage := Usage{Usage: wal.Usage{FileSize: 100, SpareBytes: 100, ActiveFreeBytes: 90, ActiveFile: 1}}
	require.True(t, shouldCopyOverdueFile(usage, 0, 4, 45))
	require.False(t, shouldCopyOverdueFile(usage, 0, 4, 46))
}
