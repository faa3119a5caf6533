package client

import (
	"context"
	"sync"

	"google.golang.org/grpc/metadata"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
)

// VectorType is the format in which a collection stores vectors. Rows and queries are rounded to it,
// to nearest even, and reads return the stored values as float32.
type VectorType string

const (
	// Float32 stores vectors bit for bit.
	Float32 VectorType = "float32"
	// Float16 has 11 significant bits and magnitudes up to 65,504.
	Float16 VectorType = "float16"
	// BFloat16 has 8 significant bits and the range of a float32.
	BFloat16 VectorType = "bfloat16"
	// Int8 stores each component as a multiple, from -127 to 127, of a scale that each vector has.
	Int8 VectorType = "int8"
)

// encodeVectorType omits the default, because a gateway of the first release rejects the field.
func encodeVectorType(vectorType VectorType) string {
	if vectorType == Float32 {
		return ""
	}
	return string(vectorType)
}

// vectorTypeCache holds the vectortype.Type of each collection that the client has seen, unless that is Float32.
type vectorTypeCache struct{ typesByID sync.Map }

// recordCollection ignores nil.
func (c *vectorTypeCache) recordCollection(collection *veclogv1.Collection) {
	if vectorType, _ := vectortype.Parse(collection.GetVectorType()); vectorType != vectortype.Float32 {
		c.typesByID.Store(collection.Id, vectorType)
	}
}

// getType returns Float32, which every collection accepts, unless it knows the collection.
func (c *vectorTypeCache) getType(collectionID string) vectortype.Type {
	if vectorType, isKnown := c.typesByID.Load(collectionID); isKnown {
		return vectorType.(vectortype.Type)
	}
	return vectortype.Float32
}

// accept16BitVectors permits the responses that decodeVector reads.
func accept16BitVectors(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, veclogv1.Accept16BitVectorsKey, "true")
}

// vectorMessage is a Row or a Hit.
type vectorMessage interface {
	GetVector() []float32
	GetFloat16Vector() []byte
	GetBfloat16Vector() []byte
}

func decodeVector(row vectorMessage) []float32 {
	switch {
	case len(row.GetFloat16Vector()) > 0:
		return vectortype.Float16.AppendDecoded(nil, row.GetFloat16Vector())
	case len(row.GetBfloat16Vector()) > 0:
		return vectortype.BFloat16.AppendDecoded(nil, row.GetBfloat16Vector())
	default:
		return row.GetVector()
	}
}
