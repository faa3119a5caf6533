package wal_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/lognode/wal/crashfs"
)

func TestReleasedFilesAreRemovedSlowlyUnlessSpaceIsLow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fileCount = 40
		fileSystem := crashfs.New()
		log := openLog(t, newConfig(fileSystem))
		log.SetRemovalRate(time.Second)
		for log.GetUsage().ActiveFile < fileCount {
			require.NoError(t, log.appendAndWait([]byte("a")))
		}
		synctest.Wait()
		initialBytes := log.GetUsage().DiskBytes

		require.NoError(t, log.ReleaseFiles(fileCount))
		time.Sleep(2500 * time.Millisecond)
		require.Equal(t, initialBytes-3*fileSize, log.GetUsage().DiskBytes)

		fileSystem.SetCapacity(initialBytes)
		time.Sleep(300 * time.Millisecond)
		require.LessOrEqual(t, log.GetUsage().DiskBytes, initialBytes/3)
	})
}
