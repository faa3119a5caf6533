package main

import (
	"math"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// This file encodes the three messages that the comparison needs, so that the module does not depend on Qdrant's
// client. The comments name the fields of Qdrant's points.proto.

func appendBytesField(message []byte, number protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(message, number, protowire.BytesType), value)
}

func appendVarintField(message []byte, number protowire.Number, value uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(message, number, protowire.VarintType), value)
}

// encodeUpsert returns an UpsertPoints with wait set, without which Qdrant answers before it has synced its log.
func encodeUpsert(collection string, firstRow int, vectors [][]float32) []byte {
	const maxOverheadBytes = 64
	request := make([]byte, 0, len(collection)+len(vectors)*(4*len(vectors[0])+maxOverheadBytes))
	request = appendBytesField(request, 1, []byte(collection)) // collection_name
	request = appendVarintField(request, 2, 1)                 // wait
	var denseVector, oneVector, pointVectors, point []byte
	for offset, values := range vectors {
		denseVector = appendBytesField(denseVector[:0], 1, vector.AsBytes(values))                 // DenseVector.data
		oneVector = appendBytesField(oneVector[:0], 101, denseVector)                              // Vector.dense
		pointVectors = appendBytesField(pointVectors[:0], 1, oneVector)                            // Vectors.vector
		point = appendBytesField(point[:0], 1, appendVarintField(nil, 1, uint64(firstRow+offset))) // PointStruct.id.num
		point = appendBytesField(point, 4, pointVectors)                                           // PointStruct.vectors
		request = appendBytesField(request, 3, point)                                              // points
	}
	return request
}

// encodeSearch returns a SearchPoints that asks for no payloads or vectors.
func encodeSearch(collection string, query []float32, hnswEF uint64, c qdrantConfig) []byte {
	quantization := appendVarintField(nil, 2, protowire.EncodeBool(c.oversampling > 0))                                                           // rescore
	quantization = protowire.AppendFixed64(protowire.AppendTag(quantization, 3, protowire.Fixed64Type), math.Float64bits(max(c.oversampling, 1))) // oversampling

	parameters := appendVarintField(nil, 1, hnswEF)                                      // hnsw_ef
	parameters = appendBytesField(parameters, 3, quantization)                           // quantization
	parameters = appendVarintField(parameters, 4, protowire.EncodeBool(c.isIndexedOnly)) // indexed_only

	request := appendBytesField(nil, 1, []byte(collection))    // collection_name
	request = appendVarintField(request, 4, topK)              // limit
	request = appendBytesField(request, 7, parameters)         // params
	return appendBytesField(request, 2, vector.AsBytes(query)) // vector
}

// decodeHits returns result[].id.num of a SearchResponse.
func decodeHits(response []byte) (rows []int, err error) {
	err = visitFirstFields(response, func(point []byte) error {
		point, _ = protowire.ConsumeBytes(point)
		return visitFirstFields(point, func(id []byte) error {
			id, _ = protowire.ConsumeBytes(id)
			return visitFirstFields(id, func(value []byte) error {
				row, length := protowire.ConsumeVarint(value)
				rows = append(rows, int(row))
				return protowire.ParseError(length)
			})
		})
	})
	return rows, err
}

// visitFirstFields calls visit with the encoded value of each field with the number 1.
func visitFirstFields(message []byte, visit func(value []byte) error) error {
	for len(message) > 0 {
		number, _, length := protowire.ConsumeField(message)
		if length < 0 {
			return protowire.ParseError(length)
		}
		if number == 1 {
			if err := visit(message[protowire.SizeTag(number):length]); err != nil {
				return err
			}
		}
		message = message[length:]
	}
	return nil
}
