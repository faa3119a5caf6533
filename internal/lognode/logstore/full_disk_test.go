package logstore

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/lognode/wal/crashfs"
)

// followOnFullDisk repeatedly appends for as long as a follower takes records, and truncates them with a snapshot of snapshotPercent of a file.
func followOnFullDisk(t *testing.T, snapshotPercent int) error {
	const fileSize, entrySize = 16 * testFileSize, 4000
	fileSystem := crashfs.New()
	store := openStore(t, Config{FileSystem: fileSystem, FileSize: fileSize})
	group, lastIndex := createGroup(t, store, 0), uint64(0)
	// No append may coincide with a tick of the store's maintenance.
	time.Sleep(time.Second + 30*time.Millisecond)
	fileSystem.SetCapacity(3*fileSize + fileSize/8)
	for round := range 10 {
		firstIndex := lastIndex
		for time.Sleep(time.Second); store.GetUsage().SpareBytes-fileSize/2 >= entrySize; time.Sleep(time.Second) {
			lastIndex++
			appendAndWait(t, group, newEntry(lastIndex, 1, strings.Repeat("x", entrySize)))
		}
		if lastIndex == firstIndex {
			return fmt.Errorf("round %d has no space for an entry: %+v", round, store.GetUsage())
		}
		if err := errors.Join(group.Truncate(lastIndex, nil, make([]byte, fileSize*snapshotPercent/100)), store.Sync()); err != nil {
			return fmt.Errorf("round %d: %w", round, err)
		}
	}
	return nil
}

// A follower keeps additional space for a larger snapshot (journal/bugs/log-large-snapshot-on-full-disk.md).
func TestHalfAFileSufficesToTruncateWithASmallSnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { require.NoError(t, followOnFullDisk(t, 30)) })
}
