package restore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/manifest"
	"github.com/gunnarsen-visual/veclog/internal/objectstore"
	"github.com/gunnarsen-visual/veclog/internal/shard"
)

func TestCollectionWithoutSchemaIsReported(t *testing.T) {
	source := objectstore.NewMemory()
	require.NoError(t, objectstore.CreateFromBytes(t.Context(), source, "cluster.json", []byte(`{"format_version": 1}`)))
	require.NoError(t, objectstore.CreateFromBytes(t.Context(), source, manifest.GetCopyKey(shard.ID{Collection: 7}, 1), nil))
	var skippedIDs []uint64
	results, err := Run(t.Context(), Config{Source: source, OnMissingSchema: func(id uint64) { skippedIDs = append(skippedIDs, id) }})
	require.NoError(t, err)
	require.Empty(t, results)
	require.Equal(t, []uint64{7}, skippedIDs)
}
