package metastore_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore/metatest"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

func TestSnapshotsWithLargeSchemasExpire(t *testing.T) {
	t.Parallel()
	snapshotStore, schema := metastore.SnapshotStore{Catalog: metatest.Start(t).Catalog}, &metapb.Collection{Name: "photos", ShardCount: 1}
	for index := range 256 {
		schema.AttributeDeclarations = append(schema.AttributeDeclarations, &metapb.AttributeDeclaration{Name: fmt.Sprintf("a%0255d", index), Type: "string"})
	}
	created, err := snapshotStore.CreateCollection(t.Context(), schema, nil)
	require.NoError(t, err)
	for index := range 26 {
		beginSnapshot(t, snapshotStore, created.Id, fmt.Sprint(index))
	}
	expireAfter(t, snapshotStore, time.Hour)
	require.Empty(t, snapshotStore.GetState().CollectionSnapshots)
}
