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
	// keepsStoredType is set if the vectors have 16 bits and the client can read those. Otherwise they are decoded into values.
	keepsStoredType bool
	values          []float32
}

func newVectorWriter(ctx context.Context, storedType vectortype.Type) vectorWriter {
	return vectorWriter{
		storedType:      storedType,
		keepsStoredType: storedType.GetComponentSize() == 2 && len(metadata.ValueFromIncomingContext(ctx, veclogv1.Accept16BitVectorsKey)) > 0,
	}
}

func (w *vectorWriter) setVector(message *veclogv1.Row, stored *querypb.Row) {
	if w.storedType == vectortype.Float32 {
		message.Vector = stored.Vector
	} else {
		message.Vector, message.Float16Vector, message.Bfloat16Vector = w.convertVector(stored.PackedVector)
	}
}

// convertVector returns the three vector fields of a row or a hit, of which it sets at most one.
func (w *vectorWriter) convertVector(stored []byte) (values []float32, float16, bfloat16 []byte) {
	switch {
	case len(stored) == 0:
		return nil, nil, nil
	case !w.keepsStoredType:
		return w.storedType.Decode(stored, &w.values), nil, nil
	case w.storedType == vectortype.Float16:
		return nil, stored, nil
	default:
		return nil, nil, stored
	}
}

// DecodeVector returns the vector of a query node's row. The result aliases either row or *buffer.
func DecodeVector(row *querypb.Row, storedType vectortype.Type, buffer *[]float32) []float32 {
	if storedType == vectortype.Float32 {
		return row.Vector
	}
	return storedType.Decode(row.PackedVector, buffer)
}
