package diskcache

import (
	"container/list"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/storage/disk"
)

func trackNewFile(t *testing.T, files *dirtyFiles, kind fileKind, unmap func()) (release func()) {
	file, err := disk.CreateUnlinkedFile(t.TempDir())
	require.NoError(t, err)
	defer file.Close()
	_, err = file.Write(make([]byte, 4096))
	require.NoError(t, err)
	return files.trackFile(file, kind, unmap)
}

func TestFilesAreWrittenBackOnlyNearAKernelLimit(t *testing.T) {
	files := &dirtyFiles{limit: 100}
	state := disk.WritebackState{DirtyPageCount: 10, MaxDirtyPageCount: 100, MaxDirtyAge: time.Hour}
	for range 2 {
		defer trackNewFile(t, files, segmentFile, func() {})()
	}
	newest := files.files.Back()
	require.False(t, files.writeBackDueFile(time.Now(), state))
	require.True(t, files.writeBackDueFile(time.Now().Add(50*time.Minute), state))
	require.Same(t, newest, files.files.Front())

	state.DirtyPageCount = 80
	require.True(t, files.writeBackDueFile(time.Now(), state))
	require.False(t, files.writeBackDueFile(time.Now(), state))
}

func TestSegmentsAndThenNewestSpillsAreWrittenBackFirst(t *testing.T) {
	files := &dirtyFiles{limit: 100}
	var elements []*list.Element
	for _, kind := range []fileKind{spillFile, segmentFile, spillFile, segmentFile} {
		defer trackNewFile(t, files, kind, func() {})()
		elements = append(elements, files.files.Back())
	}
	state := disk.WritebackState{DirtyPageCount: 80, MaxDirtyPageCount: 100, MaxDirtyAge: time.Hour}
	for _, index := range []int{1, 3, 2, 0} {
		require.Same(t, elements[index], files.findDueFile(time.Now(), state))
		require.True(t, files.writeBackDueFile(time.Now(), state))
	}
}

func TestDirtyFileDescriptorsAreLimitedAndReleased(t *testing.T) {
	files := &dirtyFiles{limit: 4}
	unmapCount := 0
	var releases []func()
	for range 6 {
		releases = append(releases, trackNewFile(t, files, segmentFile, func() { unmapCount++ }))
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

func TestSomeFilesAreWrittenBackWhileTheMachineWritesNothingElse(t *testing.T) {
	files := &dirtyFiles{limit: 100}
	defer trackNewFile(t, files, spillFile, func() {})()
	start := time.Now()
	for _, step := range []struct {
		seconds, dirtyPageCount, writtenPageCount int64
		isDue                                     bool
	}{
		{0, 50, 0, false},
		{1, 50, 0, false},
		{2, 5, 0, false},
		{2, 50, minWrittenPageCount - 1, true},
		{2, 50, minWrittenPageCount, false},
		{4, 50, minWrittenPageCount, true},
	} {
		state := disk.WritebackState{DirtyPageCount: step.dirtyPageCount, MaxDirtyPageCount: 100, MaxDirtyAge: time.Hour, WrittenPageCount: step.writtenPageCount}
		require.Equal(t, step.isDue, files.findDueFile(start.Add(time.Duration(step.seconds)*time.Second), state) != nil, "%+v", step)
	}
}
