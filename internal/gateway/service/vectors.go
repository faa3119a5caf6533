package service

import (
	"errors"
	"fmt"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
	"github.com/gunnarsen-visual/veclog/internal/gateway/admission"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
	"github.com/gunnarsen-visual/veclog/internal/gateway/decode"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// vectorConverter turns the vectors of an insert into stored vectors. Those do not depend on the form in which the
// request holds them, and so neither does its payload hash.
type vectorConverter struct {
	request    *veclogv1.InsertRequest
	space      vector.Space
	packedType vectortype.Type
	// values is the current row, unless that is float32. converted holds the latest rows that needed a conversion.
	values    []float32
	converted []byte
}

func newVectorConverter(request *veclogv1.InsertRequest, space vector.Space) (vectorConverter, error) {
	packedType, err := vectortype.Parse(request.PackedVectorType)
	if err != nil {
		return vectorConverter{}, apierror.NewInvalid("packed_vector_type: %v", err)
	}
	if size, rowCount := len(request.PackedVectors), len(request.Rows); size > 0 && size != rowCount*packedType.GetSize(space.Dimension) {
		return vectorConverter{}, apierror.NewInvalid("packed_vectors: %d bytes for %d rows imply dimension %g, expected dimension %d of %v",
			size, rowCount, packedType.GetDimension(float64(size)/float64(rowCount)), space.Dimension, packedType)
	}
	return vectorConverter{request: request, space: space, packedType: packedType}, nil
}

// convertRow validates the vector of the row at index. The result may alias the request.
func (c *vectorConverter) convertRow(index int) ([]byte, error) {
	data, dataType, err := c.getRequestVector(index)
	if err != nil {
		return nil, err
	}
	if dataType == c.space.Type && c.space.IsOrdinaryHalfVector(data) {
		return data, nil
	}
	values := dataType.Decode(data, &c.values)
	if err := c.space.Validate(values); err != nil || !needsConversion(dataType, c.space) {
		return data, err
	}
	// Growing the buffer instead would leave each outgrown array to the earlier rows.
	if size := c.space.GetVectorSize(); cap(c.converted)-len(c.converted) < size {
		c.converted = make([]byte, 0, min((len(c.request.Rows)-index)*size, maxPreallocatedSize))
	}
	start := len(c.converted)
	c.converted = c.space.Type.AppendEncoded(c.converted, values)
	return c.converted[start:], nil
}

// needsConversion is always true for a type with a scale, because a client may choose any scale and codes.
func needsConversion(dataType vectortype.Type, space vector.Space) bool {
	return dataType != space.Type || dataType.HasScale()
}

// countHeldBytes returns the memory of request and of the vectors that a write to target converts.
func countHeldBytes(request WriteRequest, target *backend.Collection) int {
	size := admission.RequestOverheadBytes + request.SizeVT()
	insert, isInsert := request.(*decode.Insert)
	if !isInsert {
		return size
	}
	// An invalid request converts nothing after its first error.
	converter, err := newVectorConverter(&insert.InsertRequest, target.Space)
	for index := 0; err == nil && index < len(insert.Rows); index++ {
		data, dataType, _ := converter.getRequestVector(index)
		if needsConversion(dataType, target.Space) && len(data) == dataType.GetSize(target.Space.Dimension) {
			size += target.Space.GetVectorSize()
		}
	}
	return size
}

// maxPreallocatedSize limits the memory of a request whose later rows have no vectors.
const maxPreallocatedSize = 4 << 20

func (c *vectorConverter) getRequestVector(index int) (data []byte, dataType vectortype.Type, err error) {
	row := c.request.Rows[index]
	data, dataType = vector.AsBytes(row.Vector), vectortype.Float32
	if len(row.Float16Vector) > 0 {
		data, dataType = row.Float16Vector, vectortype.Float16
	} else if len(row.Bfloat16Vector) > 0 {
		data, dataType = row.Bfloat16Vector, vectortype.BFloat16
	}
	switch componentSize := dataType.GetComponentSize(); {
	case len(data) != 4*len(row.Vector)+len(row.Float16Vector)+len(row.Bfloat16Vector):
		return nil, 0, errors.New("more than one of vector, float16_vector and bfloat16_vector is set")
	case len(c.request.PackedVectors) == 0 && dataType != vectortype.Float32 && len(data) != dataType.GetSize(c.space.Dimension):
		return nil, 0, fmt.Errorf("%d bytes of %v imply dimension %g, expected %d", len(data), dataType, float64(len(data))/float64(componentSize), c.space.Dimension)
	case len(c.request.PackedVectors) == 0:
		return data, dataType, nil
	case len(data) > 0:
		return nil, 0, fmt.Errorf("value has %d components, expected none because packed_vectors is set", len(data)/componentSize)
	default:
		size := c.packedType.GetSize(c.space.Dimension)
		return c.request.PackedVectors[index*size:][:size], c.packedType, nil
	}
}
