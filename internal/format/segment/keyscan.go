package segment

import (
	"fmt"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

// maxConcurrentKeyReads hides the latency of an object store. The keys of a full shard of 768
// dimensions lie in 6,000 separate ranges.
const maxConcurrentKeyReads = 32

// tailReadSize covers the index and the Arrow footer of a segment of about 1 GB.
const tailReadSize = 16 << 10

// KeyReader scans the keys of a segment, from the segment or from its key file.
type KeyReader struct {
	index
	read   ReadFunc
	buffer []byte
	// tail is the end of the file, which includes the index.
	tail     []byte
	fileSize int64
	// isKeyFile is set if read does not read the segment itself.
	isKeyFile bool
}

// readTail returns a range near the end of the file. One request usually covers all that readIndex needs,
// and the whole of a small segment.
func (r *KeyReader) readTail(offset, size int64) ([]byte, error) {
	if r.fileSize-offset > int64(len(r.tail)) {
		tail := make([]byte, min(r.fileSize, r.fileSize-offset+tailReadSize))
		if err := r.read(tail[:len(tail)-len(r.tail)], r.fileSize-int64(len(tail))); err != nil {
			return nil, err
		}
		copy(tail[len(tail)-len(r.tail):], r.tail)
		r.tail = tail
	}
	return r.tail[int64(len(r.tail))-(r.fileSize-offset):][:size], nil
}

// readRange fills buffer from the tail if it can.
func (r *KeyReader) readRange(buffer []byte, offset int64) error {
	if tailOffset := offset - (r.fileSize - int64(len(r.tail))); tailOffset >= 0 {
		if offset+int64(len(buffer)) > r.fileSize {
			return fmt.Errorf("%w: %d bytes at offset %d are outside the file of %d bytes", ErrCorrupt, len(buffer), offset, r.fileSize)
		}
		copy(buffer, r.tail[tailOffset:])
		return nil
	}
	return r.read(buffer, offset)
}

func (r *KeyReader) reserveBuffer(size int64) []byte {
	if int64(len(r.buffer)) < size {
		r.buffer = make([]byte, size)
	}
	return r.buffer[:size]
}

// keySection holds the bytes of one batch that a key scan reads.
type keySection struct {
	entry indexEntry
	data  []byte
	// offset and attributesOffset locate data and attributeOffsets in the file.
	offset, attributesOffset int64
	// attributeOffsets is nil unless the scan reports sizes and the batch has attributes.
	attributeOffsets []int32
}

// VisitKeys calls visit for each batch, without reading vectors or attributes.
// The columns are valid only during the call.
func (r *KeyReader) VisitKeys(visit func(*KeyColumns) error) error {
	return r.scanKeys(false, func(columns *KeyColumns, _ []int32) error { return visit(columns) })
}

// VisitRowSizes is VisitKeys with the number of bytes that each row occupies. The sizes are only
// estimates, because they depend on attribute offsets that it reads without their section's checksum.
func (r *KeyReader) VisitRowSizes(visit func(columns *KeyColumns, sizes []int32) error) error {
	var sizes []int32
	return r.scanKeys(true, func(columns *KeyColumns, attributeOffsets []int32) error {
		sizes = sizes[:0]
		for row := range columns.RowCount() {
			sizes = append(sizes, int32(r.format.getFixedRowSize(r.getVectorSize(), columns.IsDeleted(row))+len(columns.GetKey(row))))
			if attributeOffsets != nil {
				sizes[row] += min(max(attributeOffsets[row+1]-attributeOffsets[row], 0), record.MaxFieldSize)
			}
		}
		return visit(columns, sizes)
	})
}

func (r *KeyReader) scanKeys(withAttributeOffsets bool, visit func(columns *KeyColumns, attributeOffsets []int32) error) error {
	lastPosition := r.Start
	return r.visitKeySections(withAttributeOffsets, func(section keySection) error {
		columns, err := decodeKeyColumns(section.data, r.getLayout(section.entry), lastPosition, r.End)
		if err != nil {
			return fmt.Errorf("batch at offset %d: %w", section.entry.BodyOffset, err)
		}
		lastPosition = columns.Positions[columns.RowCount()-1]
		return visit(&columns, section.attributeOffsets)
	})
}

func (r *KeyReader) visitKeySections(withAttributeOffsets bool, visit func(keySection) error) error {
	var keyFileOffset int64
	for entries := r.entries; len(entries) > 0; {
		sections := r.allocateKeySections(entries, withAttributeOffsets)
		for index := 0; r.isKeyFile && index < len(sections); index++ {
			section := &sections[index]
			section.offset, section.attributesOffset = keyFileOffset, keyFileOffset+int64(len(section.data))
			keyFileOffset = section.attributesOffset + section.entry.getAttributeOffsetsSize()
		}
		if err := r.readKeySections(sections); err != nil {
			return err
		}
		for _, section := range sections {
			if err := visit(section); err != nil {
				return err
			}
		}
		entries = entries[len(sections):]
	}
	return nil
}

// allocateKeySections returns unread sections for as many leading entries as fill the memory of one batch.
func (r *KeyReader) allocateKeySections(entries []indexEntry, withAttributeOffsets bool) []keySection {
	var count int
	var size int64
	for ; count < min(len(entries), maxConcurrentKeyReads) && size < TargetBatchSize; count++ {
		size += r.getLayout(entries[count]).getKeySectionSize()
	}
	sections, cursor := make([]keySection, count), bufferCursor(r.reserveBuffer(size))
	for index, entry := range entries[:count] {
		layout, offset := r.getLayout(entry), int64(entry.BodyOffset)
		sections[index] = keySection{
			entry: entry, data: cursor.takeBuffer(layout.getKeySectionSize()), offset: offset, attributesOffset: offset + layout.getAttributeColumnOffset(),
		}
		if withAttributeOffsets && entry.AttributeBytes > 0 {
			sections[index].attributeOffsets = make([]int32, entry.RowCount+1)
		}
	}
	return sections
}

// readKeySections starts no goroutine for a key file, which is local, or for a single section, which keeps simulations single-threaded.
func (r *KeyReader) readKeySections(sections []keySection) error {
	if r.isKeyFile || len(sections) == 1 {
		for _, section := range sections {
			if err := r.readKeySection(section); err != nil {
				return err
			}
		}
		return nil
	}
	var group errgroup.Group
	for _, section := range sections {
		group.Go(func() error { return r.readKeySection(section) })
	}
	return group.Wait()
}

func (r *KeyReader) readKeySection(section keySection) error {
	if err := r.readRange(section.data, section.offset); err != nil {
		return err
	}
	if section.attributeOffsets != nil {
		if err := r.readRange(arrow.GetBytes(section.attributeOffsets), section.attributesOffset); err != nil {
			return err
		}
	}
	return compareChecksum("key section", xxhash.Sum64(section.data), section.entry.KeyChecksum)
}
