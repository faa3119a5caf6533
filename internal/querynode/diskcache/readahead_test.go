package diskcache

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/storage/disk"
)

func TestDisablingReadaheadCountsAgainstTheMappingLimit(t *testing.T) {
	file, err := disk.CreateUnlinkedFile(t.TempDir())
	require.NoError(t, err)
	defer file.Close()
	cache := &Cache{maxMappingCount: 4}
	data, unmap, err := cache.mapFile(file, 2*minRandomAccessSize, cache.maxMappingCount)
	require.NoError(t, err)
	defer unmap()

	cache.disableReadahead(data[:minRandomAccessSize-1])
	require.EqualValues(t, 1, cache.GetMappingCount())
	release := cache.disableReadahead(data[:minRandomAccessSize])
	require.EqualValues(t, 2, cache.GetMappingCount())
	cache.disableReadahead(data)
	require.EqualValues(t, 2, cache.GetMappingCount(), "half of maxMappingCount is reserved for files")
	release()
	require.EqualValues(t, 1, cache.GetMappingCount())
}
