package metastore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore/metatest"
)

func TestManifestAgeBelongsToOneVersion(t *testing.T) {
	t.Parallel()
	server := metatest.Start(t)
	var ages []metastore.ManifestAge
	for index := range uint32(200) {
		ages = append(ages, metastore.ManifestAge{ShardIndex: index, Version: 5, Age: time.Minute})
	}
	require.NoError(t, server.Store.PutManifestAges(t.Context(), 1, ages))
	for version, expected := range map[uint64]time.Duration{5: time.Minute, 6: 0} {
		age, err := server.Store.GetManifestAge(t.Context(), shard.ID{Collection: 1, Index: 199}, version)
		require.NoError(t, err)
		require.Equal(t, expected, age)
	}
}
