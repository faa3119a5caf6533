package service

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

func convertFirstRow(request *veclogv1.InsertRequest, storedType vectortype.Type) ([]byte, error) {
	converter, err := newVectorConverter(request, vector.Space{Dimension: 2, Metric: vector.L2, Type: storedType})
	if err != nil {
		return nil, err
	}
	return converter.convertRow(0)
}

func TestEveryFormOfAVectorIsStoredAlike(t *testing.T) {
	values := []float32{1, -2}
	half, brain := []byte{0, 0x3c, 0, 0xc0}, []byte{0x80, 0x3f, 0, 0xc0}
	for storedType, expected := range map[vectortype.Type][]byte{vectortype.Float32: vector.AsBytes(values), vectortype.Float16: half, vectortype.BFloat16: brain} {
		for _, request := range []*veclogv1.InsertRequest{
			{Rows: []*veclogv1.Row{{Vector: values}}},
			{Rows: []*veclogv1.Row{{Float16Vector: half}}},
			{Rows: []*veclogv1.Row{{Bfloat16Vector: brain}}},
			{Rows: []*veclogv1.Row{{}}, PackedVectors: vector.AsBytes(values)},
			{Rows: []*veclogv1.Row{{}}, PackedVectors: half, PackedVectorType: "float16"},
			{Rows: []*veclogv1.Row{{}}, PackedVectors: brain, PackedVectorType: "bfloat16"},
		} {
			actual, err := convertFirstRow(request, storedType)
			require.NoError(t, err)
			require.Equal(t, expected, actual, "%v as %v", request, storedType)
		}
	}
}

func TestInt8VectorsAreStoredInOneEncoding(t *testing.T) {
	// The scale is 2^-7 * 0x1.0204, and each request has the values 1 and -0.5.
	expected := []byte{0, 2, 1, 0x3c, 127, 0x100 - 64}
	for _, request := range []*veclogv1.InsertRequest{
		{Rows: []*veclogv1.Row{{Vector: []float32{1, -0.5}}}},
		{Rows: []*veclogv1.Row{{Float16Vector: []byte{0, 0x3c, 0, 0xb8}}}},
		{Rows: []*veclogv1.Row{{}}, PackedVectors: expected, PackedVectorType: "int8"},
		{Rows: []*veclogv1.Row{{}}, PackedVectors: append(vector.AsBytes([]float32{0.5}), 2, 0xff), PackedVectorType: "int8"},
		{Rows: []*veclogv1.Row{{}}, PackedVectors: append(vector.AsBytes([]float32{-1.0 / 128}), 0x80, 64), PackedVectorType: "int8"},
	} {
		actual, err := convertFirstRow(request, vectortype.Int8)
		require.NoError(t, err)
		require.Equal(t, expected, actual, "%v", request)
	}
}

func TestInvalidEncodedVectorsAreRejected(t *testing.T) {
	for expected, request := range map[string]*veclogv1.InsertRequest{
		`packed_vector_type: value is "half"`:             {Rows: []*veclogv1.Row{{}}, PackedVectorType: "half"},
		"imply dimension 4, expected dimension 2":         {Rows: []*veclogv1.Row{{}}, PackedVectors: make([]byte, 8), PackedVectorType: "float16"},
		"imply dimension 3, expected dimension 2 of int8": {Rows: []*veclogv1.Row{{}, {}}, PackedVectors: make([]byte, 14), PackedVectorType: "int8"},
		"imply dimension 0, expected dimension 2 of int8": {Rows: []*veclogv1.Row{{}}, PackedVectors: make([]byte, 2), PackedVectorType: "int8"},
		"component 0 is +Inf":                             {Rows: []*veclogv1.Row{{}}, PackedVectors: []byte{0, 0, 0x80, 0x7f, 1, 1}, PackedVectorType: "int8"},
		"5 bytes of float16 imply dimension 2.5":          {Rows: []*veclogv1.Row{{Float16Vector: make([]byte, 5)}}},
		"more than one of vector":                         {Rows: []*veclogv1.Row{{Float16Vector: make([]byte, 4), Vector: []float32{1, 2}}}},
		"expected none because packed_vectors":            {Rows: []*veclogv1.Row{{Float16Vector: make([]byte, 4)}}, PackedVectors: make([]byte, 8)},
		"component 1 is NaN":                              {Rows: []*veclogv1.Row{{Float16Vector: []byte{0, 0, 1, 0x7e}}}},
		"component 0 is -Inf":                             {Rows: []*veclogv1.Row{{Float16Vector: []byte{0, 0xfc, 0, 0}}}},
		"component 0 is 65536, which overflows float16":   {Rows: []*veclogv1.Row{{Bfloat16Vector: []byte{0x80, 0x47, 0, 0}}}},
	} {
		_, err := convertFirstRow(request, vectortype.Float16)
		require.ErrorContains(t, err, expected)
	}
}
