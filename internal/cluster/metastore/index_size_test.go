package metastore_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore/metatest"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

func TestLongSignatureNamesBlockNoUpdateOfAnIndex(t *testing.T) {
	t.Parallel()
	server := metatest.Start(t)
	id := createCollection(t, server, "photos").Id
	require.NoError(t, server.Catalog.CreateIndex(t.Context(), id, 0.9))
	require.NoError(t, server.Store.UpdateIndex(t.Context(), id, func(index *metapb.Index) bool {
		index.ObsoleteSignatureKeys = [][]byte{bytes.Repeat([]byte("a"), 3<<19)}
		index.TrainingRequest = &metapb.TrainingRequest{LiveRowCount: 5}
		return true
	}))
	index := readIndexes(t, server)[id]
	require.EqualValues(t, 5, index.TrainingRequest.GetLiveRowCount())
	require.Empty(t, index.ObsoleteSignatureKeys)
}
