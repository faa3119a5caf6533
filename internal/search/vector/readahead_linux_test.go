package vector

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/gunnarsen-visual/veclog/internal/base/pagecache"
)

type acceptingVerifier struct{ Verifier }

func (acceptingVerifier) VerifyVectors([]int) {}

func TestScanThatPreservesThePageCacheEvictsWhatItHasRead(t *testing.T) {
	const rowCount = 8192
	space := Space{Dimension: 256, Metric: L2, OmitsCodes: true}
	vectors := generateVectors(rand.New(rand.NewPCG(1, 0)), space, distributions["gaussian"], nil, rowCount)
	file, err := os.Create(filepath.Join(t.TempDir(), "vectors"))
	require.NoError(t, err)
	defer file.Close()
	size, err := file.Write(AsBytes(vectors))
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	data, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(data)) }()
	require.NoError(t, unix.Madvise(data, unix.MADV_RANDOM))
	block := NewBlock(space, data, nil)
	block.Extend(rowCount)
	require.NoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
	if unix.Getpagesize() > 4096 || len(pagecache.Prefetch(nil, data[:size/8])) == 0 {
		t.Skip("the file system of the temporary directory keeps every page in memory")
	}

	rows := &testRows{keys: make([][]byte, rowCount), hidden: make([]bool, rowCount)}
	sources, query := []Source{{Block: block, End: rowCount, Rows: rows, Verifier: acceptingVerifier{}}}, Query{Vector: vectors[:space.Dimension], TopK: 1}
	scanner := NewScanner(1)
	scanner.PreservesPageCache = true
	hits, err := scanner.Search(t.Context(), space, []Query{query}, sources)
	require.NoError(t, err)
	require.Equal(t, [][]Hit{{{}}}, hits)
	missingSize := 0
	for _, pages := range pagecache.Prefetch(nil, data) {
		missingSize += len(pages)
	}
	require.Greater(t, missingSize, size/2)
}
