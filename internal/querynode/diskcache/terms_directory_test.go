package diskcache

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
)

func TestTermFilesAreAmongTheSegmentsWhileARollbackIsPossible(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.MkdirAll(filepath.Join(New(directory, nil, nil, 0).GetTermDirectory(1), "file"), 0o755))
	for _, step := range []struct {
		version           feature.Version
		expectedDirectory string
	}{{feature.Version4, "segments/terms"}, {feature.Version4, "segments/terms"}, {feature.Version5, "terms"}} {
		cache := New(directory, nil, nil, 0)
		require.NoError(t, cache.SelectTermsDirectory(step.version))
		require.NoError(t, cache.RetainShards([]shard.ID{{Collection: 1}}))
		require.Equal(t, filepath.Join(directory, step.expectedDirectory, shard.FormatCollectionID(1)), cache.GetTermDirectory(1))
		require.DirExists(t, filepath.Join(cache.GetTermDirectory(1), "file"))
		_, err := os.Stat(filepath.Join(directory, "terms"))
		require.Equal(t, step.version < feature.Version5, os.IsNotExist(err))
	}
}
