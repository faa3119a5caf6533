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
		index.SignatureKeys = []*metapb.SignatureKey{{ColumnName: bytes.Repeat([]byte("a"), 3<<19)}, {ColumnName: []byte("rank")}}
		index.TrainingRequest = &metapb.TrainingRequest{LiveRowCount: 5}
		return true
	}))
	index := readIndexes(t, server)[id]
	require.EqualValues(t, 5, index.TrainingRequest.GetLiveRowCount())
	require.Len(t, index.SignatureKeys, 1)
	require.Equal(t, "rank", string(index.SignatureKeys[0].ColumnName))
}
