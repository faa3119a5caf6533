package diskcache

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
)

func TestTermFilesLeaveMappingsToSegments(t *testing.T) {
	objects, entries := uploadSeals(t, 1)
	cache := New(t.TempDir(), objects, nil, 0)
	cache.maxMappingCount = 16
	loadSegment := func() error {
		loaded, err := cache.LoadSegment(t.Context(), testShardID, testSpace, entries[0])
		if err == nil {
			loaded.Release()
		}
		return err
	}
	termFile, err := os.Create(filepath.Join(t.TempDir(), "terms"))
	require.NoError(t, err)
	defer termFile.Close()
	var unmapFunctions []func()
	for {
		_, unmap, err := cache.MapFile(termFile, 1)
		if err != nil {
			require.ErrorIs(t, err, errMappingLimit)
			break
		}
		unmapFunctions = append(unmapFunctions, unmap)
	}
	err = loadSegment()
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })

	for _, unmap := range unmapFunctions {
		unmap()
	}
	require.Eventually(t, func() bool { return cache.GetMappingCount() == 0 }, time.Minute, time.Millisecond)
	require.NoError(t, loadSegment())
}
