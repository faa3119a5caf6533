package pagecache

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestPrefetchReturnsOnlyThePagesThatWereNotCached(t *testing.T) {
	const halfSize = 4 << 20
	content := bytes.Repeat([]byte("0123456789abcdef"), 2*halfSize/16)
	file, err := os.Create(filepath.Join(t.TempDir(), "rows"))
	require.NoError(t, err)
	defer file.Close()
	_, err = file.Write(content)
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	require.NoError(t, unix.Fadvise(int(file.Fd()), halfSize, halfSize, unix.FADV_DONTNEED))
	data, err := unix.Mmap(int(file.Fd()), 0, len(content), unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(data)) }()
	// The lock keeps the first page cached under any memory pressure.
	require.NoError(t, unix.Mlock(data[:1]))

	missingPages := Prefetch(nil, data)
	if len(missingPages) == 0 {
		t.Skip("the file system of the temporary directory keeps every page in memory")
	}
	require.NotSame(t, &data[0], &missingPages[0][0])
	require.GreaterOrEqual(t, len(slices.Concat(missingPages...)), halfSize/2)
	Evict(missingPages)
	require.NotEmpty(t, Prefetch(nil, data), "the pages that the pass has read are still cached")
	require.True(t, bytes.Equal(content, data))
}
