package disk

import (
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWritebackStateHasTheKernelsThreshold(t *testing.T) {
	if _, err := os.Stat("/proc/sys/vm/dirty_expire_centisecs"); err != nil {
		t.Skipf("the kernel does not publish its writeback settings: %v", err)
	}
	state, err := ReadWritebackState()
	require.NoError(t, err)
	require.Positive(t, state.MaxDirtyPageCount)
}

func TestStatisticsAreMatchedByTheirWholeName(t *testing.T) {
	statistics := []byte("nr_free_pages 1\nnr_dirty_threshold 2\nnr_dirty 3\n")
	var value int64
	require.NoError(t, parseStatistic(statistics, "nr_dirty", &value))
	require.EqualValues(t, 3, value)
	require.ErrorContains(t, parseStatistic(statistics, "nr_writeback", &value), "nr_writeback")
}

func TestWriteBackRangeReportsErrors(t *testing.T) {
	file, err := CreateUnlinkedFile(t.TempDir())
	require.NoError(t, err)
	require.NoError(t, WriteBackRange(file, 0, 3*WritebackStepSize))
	require.NoError(t, file.Close())
	// More failures than slots would block if a failure kept its slot.
	for range writebackDepth + 1 {
		require.ErrorContains(t, WriteBackRange(file, 0, 1), "closed")
	}
}

func TestRunQueueDelayIsRead(t *testing.T) {
	if _, err := os.Stat("/proc/thread-self/schedstat"); err != nil {
		t.Skip(err)
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	// Every wake-up passes through a run queue.
	startDelay := readRunQueueDelay()
	for attempt := 0; attempt < 10_000 && readRunQueueDelay() == startDelay; attempt++ {
		time.Sleep(time.Millisecond)
	}
	require.Greater(t, readRunQueueDelay(), startDelay)
}
