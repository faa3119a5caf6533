package diskcache

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/disk"
)

func trackNewFile(t *testing.T, files *dirtyFiles, unmap func()) (release func()) {
	file, err := disk.CreateUnlinkedFile(t.TempDir())
	require.NoError(t, err)
	defer file.Close()
	_, err = file.Write(make([]byte, 4096))
	require.NoError(t, err)
	return files.trackFile(file, unmap)
}

func TestFilesAreWrittenBackOnlyNearAKernelLimit(t *testing.T) {
	files := &dirtyFiles{limit: 100}
	state := disk.WritebackState{DirtyPageCount: 10, MaxDirtyPageCount: 100, MaxDirtyAge: time.Hour}
	for range 2 {
		defer trackNewFile(t, files, func() {})()
	}
	newest := files.files.Back()
	require.False(t, files.writeBackDueFile(time.Now(), state))
	require.True(t, files.writeBackDueFile(time.Now().Add(50*time.Minute), state))
	require.Same(t, newest, files.files.Front())

	state.DirtyPageCount = 80
	require.True(t, files.writeBackDueFile(time.Now(), state))
	require.False(t, files.writeBackDueFile(time.Now(), state))
}

func TestDirtyFileDescriptorsAreLimitedAndReleased(t *testing.T) {
	files := &dirtyFiles{limit: 4}
	unmapCount := 0
	var releases []func()
	for range 6 {
		releases = append(releases, trackNewFile(t, files, func() { unmapCount++ }))
	}
	require.Equal(t, 4, files.files.Len())
	newest := files.files.Back().Value.(dirtyFile)
	require.True(t, files.writeBackDueFile(time.Now(), disk.WritebackState{MaxDirtyPageCount: 100, MaxDirtyAge: time.Hour}))

	for _, release := range releases {
		release()
	}
	require.Equal(t, 6, unmapCount)
	require.Zero(t, files.files.Len())
	require.ErrorIs(t, newest.Close(), os.ErrClosed)
}
