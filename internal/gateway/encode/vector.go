package encode

import (
	"context"

	"google.golang.org/grpc/metadata"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
)

// vectorWriter copies stored vectors to the rows of a response.
type vectorWriter struct {
	storedType vectortype.Type
	// keepsStoredType is set if the client can read 16-bit vectors. Otherwise they are decoded into values.
	keepsStoredType bool
	values          []float32
}

func newVectorWriter(ctx context.Context, storedType vectortype.Type) vectorWriter {
	return vectorWriter{
		storedType:      storedType,
		keepsStoredType: storedType != vectortype.Float32 && len(metadata.ValueFromIncomingContext(ctx, veclogv1.Accept16BitVectorsKey)) > 0,
	}
}

func (w *vectorWriter) setVector(message *veclogv1.Row, stored *querypb.Row) {
	switch {
	case !w.keepsStoredType:
		message.Vector = DecodeVector(stored, w.storedType, &w.values)
	case w.storedType == vectortype.Float16:
		message.Float16Vector = stored.PackedVector
	default:
		message.Bfloat16Vector = stored.PackedVector
	}
}

// DecodeVector returns the vector of a query node's row. The result aliases either row or *buffer.
func DecodeVector(row *querypb.Row, storedType vectortype.Type, buffer *[]float32) []float32 {
	if storedType == vectortype.Float32 {
		return row.Vector
	}
	return storedType.Decode(row.PackedVector, buffer)
}
