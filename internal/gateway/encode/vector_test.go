package encode

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
)

func TestOnlyAClientThatAcceptsThemGets16BitVectors(t *testing.T) {
	stored := []byte{0, 0x40, 0, 0xc0}
	accepting := metadata.NewIncomingContext(t.Context(), metadata.Pairs(veclogv1.Accept16BitVectorsKey, "true"))
	for storedType, expected := range map[vectortype.Type]*veclogv1.Row{vectortype.Float16: {Float16Vector: stored}, vectortype.BFloat16: {Bfloat16Vector: stored}} {
		var plain, packed veclogv1.Row
		new(newVectorWriter(t.Context(), storedType)).setVector(&plain, &querypb.Row{PackedVector: stored})
		new(newVectorWriter(accepting, storedType)).setVector(&packed, &querypb.Row{PackedVector: stored})
		require.True(t, proto.Equal(&veclogv1.Row{Vector: []float32{2, -2}}, &plain))
		require.True(t, proto.Equal(expected, &packed))
	}
}
