package segment

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/cespare/xxhash/v2"

	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

const (
	// TargetBatchSize is the body size that ends a batch. It bounds the memory of a Writer and of a StreamReader.
	TargetBatchSize = 4 << 20
	// maxBodySize is the largest batch body that the format allows.
	maxBodySize = 64 << 20
)

var batchPool = sync.Pool{New: func() any { return new(Batch) }}

// Writer streams rows into a segment. Equal headers, feature versions and rows give equal bytes.
type Writer struct {
	header         Header
	format         format
	targetBodySize int64
	output         hashingWriter
	keyOutput      io.Writer
	schema         *arrow.Schema
	arrowWriter    *ipc.FileWriter
	batch          *Batch
	entries        []indexEntry
	lastPosition   uint64
	rowCount       int64
	// err is the first error. Every later call returns it.
	err error
}

// NewWriter returns a writer of one segment, in the latest format that version allows.
// It makes several small writes per batch, so output should be buffered.
func NewWriter(output io.Writer, header Header, version feature.Version) *Writer {
	w := &Writer{header: header, format: selectFormat(version, header.VectorType), keyOutput: io.Discard, targetBodySize: TargetBatchSize, lastPosition: header.Start}
	if w.err = header.validate(); w.err != nil {
		return w
	}
	w.output = hashingWriter{destination: output, digest: xxhash.New()}
	w.batch = batchPool.Get().(*Batch)
	w.batch.reset(header.getBatchFormat(w.format))
	// Growing a new batch row by row would allocate about five times its final size.
	batchRowCount := min(header.End-header.Start, uint64(TargetBatchSize/header.getVectorSize()+1))
	w.batch.Vectors = slices.Grow(w.batch.Vectors, int(batchRowCount)*header.getVectorSize())
	w.createArrowWriter()
	return w
}

// createArrowWriter writes nothing, because Arrow's writer starts the file with the first batch.
func (w *Writer) createArrowWriter() {
	w.schema = buildArrowSchema(w.format, w.header)
	w.arrowWriter, w.err = ipc.NewFileWriter(&w.output, ipc.WithSchema(w.schema))
}

// EnableVersions adds the version column, without which Append rejects a row that has a version. It must precede Append.
// Only a cluster with feature version 5 has such rows.
func (w *Writer) EnableVersions() {
	if w.err == nil {
		w.format = formatVersioned
		w.batch.reset(w.header.getBatchFormat(w.format))
		w.createArrowWriter()
	}
}

// Append copies one row. Positions must ascend within the header's range.
func (w *Writer) Append(position uint64, row record.Row) error {
	if w.err == nil {
		w.err = w.validateRow(position, row)
	}
	if w.err != nil {
		return w.err
	}
	w.batch.appendRow(position, row)
	w.lastPosition = position
	w.rowCount++
	if w.batch.getLayout().getBodySize() >= w.targetBodySize {
		w.err = w.writeBatch()
	}
	return w.err
}

func (w *Writer) validateRow(position uint64, row record.Row) error {
	switch {
	case position <= w.lastPosition || position > w.header.End:
		return fmt.Errorf("position %d is outside (%d, %d]", position, w.lastPosition, w.header.End)
	case !row.Deleted && len(row.Vector) != w.header.getVectorSize():
		return fmt.Errorf("position %d has %d vector bytes, expected %d", position, len(row.Vector), w.header.getVectorSize())
	case row.Version != 0 && w.format != formatVersioned:
		return fmt.Errorf("position %d has the version %d, but the segment has no version column", position, row.Version)
	case max(len(row.Key), len(row.Attributes)) > record.MaxFieldSize:
		return fmt.Errorf("position %d has %d key bytes and %d attribute bytes; the limit is %d",
			position, len(row.Key), len(row.Attributes), record.MaxFieldSize)
	}
	return nil
}

func (w *Writer) writeBatch() error {
	batch, layout := w.batch, w.batch.getLayout()
	arrowBatch := buildArrowBatch(w.schema, batch)
	defer arrowBatch.Release()
	if err := w.arrowWriter.Write(arrowBatch); err != nil {
		return err
	}
	w.entries = append(w.entries, indexEntry{
		BodyOffset: uint64(w.output.size - layout.getBodySize()),
		RowCount:   uint32(layout.rowCount), KeyBytes: uint32(layout.keyBytes), AttributeBytes: uint32(layout.attributeBytes),
		OmittedVectorCount: uint32(batch.RowCount() - batch.GetVectorCount()),
		KeyChecksum:        hashBuffers(batch.getKeyBuffers()...),
		ValueChecksum:      hashBuffers(arrow.GetBytes(batch.vectorOffsets), batch.Vectors, arrow.GetBytes(batch.attributes.offsets), batch.attributes.data, arrow.GetBytes(batch.versions)),
	})
	w.writeKeySection(w.entries[len(w.entries)-1])
	batch.reset(batch.batchFormat)
	return nil
}

func hashBuffers(buffers ...[]byte) uint64 {
	digest := xxhash.New()
	writeBuffers(digest, buffers...)
	return digest.Sum64()
}

// writeBuffers writes buffers as they lie in a batch body, each padded with zeros. It ignores errors.
func writeBuffers(output io.Writer, buffers ...[]byte) {
	var padding [alignment]byte
	for _, buffer := range buffers {
		size := int64(len(buffer))
		_, _ = output.Write(buffer)
		_, _ = output.Write(padding[:padSize(size)-size])
	}
}

// Close completes the segment and returns its manifest entry as a seal. It does not close the output.
func (w *Writer) Close() (manifest.Segment, error) {
	if w.err == nil && w.batch.RowCount() > 0 {
		w.err = w.writeBatch()
	}
	if w.err != nil {
		return manifest.Segment{}, w.err
	}
	batchPool.Put(w.batch)
	w.batch, w.err = nil, io.ErrClosedPipe
	tail, checksum, err := w.encodeTail()
	if err != nil {
		return manifest.Segment{}, err
	}
	if _, err := w.output.destination.Write(tail); err != nil {
		return manifest.Segment{}, err
	}
	_, _ = w.keyOutput.Write(tail)
	return Metadata{w.header, w.rowCount, w.output.size + int64(len(tail)), checksum, w.format == formatVersioned}.Describe(), nil
}

// encodeTail returns the bytes after the last batch, with the index inserted before the Arrow footer.
func (w *Writer) encodeTail() (tail []byte, checksum uint64, err error) {
	w.output.trailerBuffer = new(bytes.Buffer)
	if err := w.arrowWriter.Close(); err != nil {
		return nil, 0, err
	}
	encodedIndex, err := encodeIndex(w.header, w.format, w.entries)
	if err != nil {
		return nil, 0, err
	}
	arrowTail := w.output.trailerBuffer.Bytes()
	suffixOffset := len(arrowTail) - arrowSuffixSize
	footerOffset := suffixOffset - int(binary.LittleEndian.Uint32(arrowTail[suffixOffset:]))
	tail = slices.Concat(arrowTail[:footerOffset], encodedIndex)
	_, _ = w.output.digest.Write(tail)
	_, _ = w.output.digest.Write(arrowTail[footerOffset:])
	checksum = w.output.digest.Sum64()
	return append(binary.LittleEndian.AppendUint64(tail, checksum), arrowTail[footerOffset:]...), checksum, nil
}

// hashingWriter counts and hashes the bytes that it passes to destination.
type hashingWriter struct {
	destination io.Writer
	digest      *xxhash.Digest
	size        int64
	// trailerBuffer, once set, receives all writes instead, uncounted.
	trailerBuffer *bytes.Buffer
}

func (w *hashingWriter) Write(data []byte) (int, error) {
	if w.trailerBuffer != nil {
		return w.trailerBuffer.Write(data)
	}
	_, _ = w.digest.Write(data)
	w.size += int64(len(data))
	return w.destination.Write(data)
}
