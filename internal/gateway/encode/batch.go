package encode

import (
	"bufio"
	"bytes"
	"io"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

var resultsField = new(veclogv1.BatchSearchResponse).ProtoReflect().Descriptor().Fields().ByName("results")

// Batch is a BatchSearchResponse whose results are Rows.
type Batch struct {
	envelope         *veclogv1.BatchSearchResponse
	results          []*Rows
	size, memorySize int
}

// NewBatch takes the encoded SearchResponse of each search.
func NewBatch(results []*Rows, position string) *Batch {
	batch := &Batch{envelope: &veclogv1.BatchSearchResponse{Position: position}, results: results}
	batch.size = batch.envelope.SizeVT()
	for _, result := range results {
		batch.size += protowire.SizeTag(resultsField.Number()) + protowire.SizeBytes(result.size)
		batch.memorySize += result.memorySize
	}
	return batch
}

// GetMemorySize implements RowResponse.
func (b *Batch) GetMemorySize() int { return b.memorySize }

// SizeVT implements transfer.Marshaler.
func (b *Batch) SizeVT() int { return b.size }

// MarshalVT implements transfer.Marshaler.
func (b *Batch) MarshalVT() ([]byte, error) {
	output := bytes.NewBuffer(make([]byte, 0, b.size))
	err := b.WriteProtobuf(output)
	return output.Bytes(), err
}

// WriteProtobuf implements transfer.Encoder.
func (b *Batch) WriteProtobuf(output io.Writer) error {
	// After a failed write, all later calls of buffered return its error.
	buffered := bufio.NewWriterSize(output, min(b.size, encodingBufferSize))
	_, _ = buffered.Write(appendProtobuf(nil, b.envelope))
	for _, result := range b.results {
		_, _ = buffered.Write(protowire.AppendVarint(protowire.AppendTag(nil, resultsField.Number(), protowire.BytesType), uint64(result.size)))
		if err := result.WriteProtobuf(buffered); err != nil {
			return err
		}
	}
	return buffered.Flush()
}

func (b *Batch) writeJSON(output *jsonWriter) error {
	output.data = append(output.data, `{"results":[`...)
	for index, result := range b.results {
		if err := output.flushIfFull(); err != nil {
			return err
		}
		output.data = appendSeparator(output.data, index)
		if err := result.writeJSON(output); err != nil {
			return err
		}
	}
	return output.finishObject(b.envelope, resultsField.Name())
}
