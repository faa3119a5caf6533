package metarecovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
)

func TestRecoveredSnapshotIsPurgedWhateverItsName(t *testing.T) {
	settings := &metapb.CollectionSettings{Schema: &metapb.Collection{Id: 1}}
	record := newSnapshotRecord(bucket.SnapshotKey{ID: 2, Name: "backup-before-migration"}, settings)
	record.IsComplete = true
	require.True(t, (&metastore.CatalogState{FeatureVersion: feature.Version6}).MayPurgeSnapshot(record))
}
