package segment

import (
	"fmt"
	"io"

	"github.com/apache/arrow-go/v18/arrow"
)

// A key file is a temporary copy of the bytes of a segment that a key scan reads: for each batch the key section
// and any attribute offsets, then the end of the segment, from its index on. The index verifies the key sections.

// getAttributeOffsetsSize returns the bytes of attribute offsets that a key scan reads.
func (e indexEntry) getAttributeOffsetsSize() int64 {
	if e.AttributeBytes == 0 {
		return 0
	}
	return 4 * (int64(e.RowCount) + 1)
}

// SetKeyOutput makes the writer also write the segment's key file. It must precede Append. The writer ignores the
// errors of output, which must therefore remember them, as a bufio.Writer does.
func (w *Writer) SetKeyOutput(output io.Writer) { w.keyOutput = output }

func (w *Writer) writeKeySection(entry indexEntry) {
	writeBuffers(w.keyOutput, w.batch.getKeyBuffers()...)
	_, _ = w.keyOutput.Write(arrow.GetBytes(w.batch.attributes.offsets)[:entry.getAttributeOffsetsSize()])
}

// GetKeyFileSize returns the number of bytes that WriteKeyFile writes.
func (r *StreamReader) GetKeyFileSize() int64 {
	size := r.Size - r.indexOffset
	for _, entry := range r.entries {
		size += r.getLayout(entry).getKeySectionSize() + entry.getAttributeOffsetsSize()
	}
	return size
}

// WriteKeyFile writes the segment's key file.
func (r *StreamReader) WriteKeyFile(output io.Writer) error {
	err := r.visitKeySections(true, func(section keySection) error {
		if _, err := output.Write(section.data); err != nil {
			return err
		}
		_, err := output.Write(arrow.GetBytes(section.attributeOffsets))
		return err
	})
	if err != nil {
		return err
	}
	// This is the copy of the index that has been verified.
	_, err = output.Write(r.tail[int64(len(r.tail))-(r.Size-r.indexOffset):])
	return err
}

// NewKeyFileReader reads the index in a key file of fileSize bytes, whose segment has segmentSize bytes.
func NewKeyFileReader(read ReadFunc, fileSize, segmentSize int64) (*KeyReader, error) {
	r := &KeyReader{read: read, fileSize: fileSize, isKeyFile: true}
	var err error
	r.index, err = readIndex(func(offset, size int64) ([]byte, error) {
		if segmentSize-offset > fileSize {
			return nil, fmt.Errorf("%w: key file of %d bytes lacks the last %d bytes of its segment", ErrCorrupt, fileSize, segmentSize-offset)
		}
		return r.readTail(fileSize-(segmentSize-offset), size)
	}, segmentSize)
	if err != nil {
		return nil, err
	}
	return r, nil
}
