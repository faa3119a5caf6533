package client

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
)

func TestInsertHasTheVectorTypeOfItsCollection(t *testing.T) {
	var cache vectorTypeCache
	cache.recordCollection(&veclogv1.Collection{Name: "a", Id: "1", VectorType: "float16"})
	encoder, rows := new(insertEncoder), []Row{{Key: "k", Vector: []float32{1, -2}}}
	request, failure := encoder.encodeRequest("a", rows)
	require.Nil(t, failure)
	encoder.packVectors(request, rows, cache.getType("1"))
	require.Equal(t, "float16", request.PackedVectorType)
	require.Equal(t, []byte{0, 0x3c, 0, 0xc0}, request.PackedVectors)
	require.Empty(t, request.Rows[0].Vector)

	// A successor of the collection must not receive rounded values.
	require.Equal(t, vectortype.Float32, cache.getType("2"))
	encoder.packVectors(request, rows, vectortype.Float32)
	require.Empty(t, request.PackedVectorType)
	require.Empty(t, request.PackedVectors)
	require.Equal(t, rows[0].Vector, request.Rows[0].Vector)
}

func TestInsertThroughAliasHasTheVectorTypeOfItsTarget(t *testing.T) {
	packedTypes := make(chan string, 1)
	c := connectToFakeGateway(t, func(_ context.Context, request any) (any, error) {
		if insert, isInsert := request.(*veclogv1.InsertRequest); isInsert {
			packedTypes <- insert.PackedVectorType
			return &veclogv1.WriteResponse{}, nil
		}
		return &veclogv1.Collection{Name: "target", Id: cachedCollectionID, VectorType: "float16"}, nil
	})
	_, err := c.DescribeCollection(t.Context(), "alias")
	require.NoError(t, err)
	_, err = c.Insert(t.Context(), "alias", []Row{{Key: "k", Vector: []float32{1, -2}}})
	require.NoError(t, err)
	require.Equal(t, "float16", <-packedTypes)
}
