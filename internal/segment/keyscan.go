package segment

import (
	"fmt"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/internal/record"
)

// maxConcurrentKeyReads hides the latency of an object store. The keys of a full shard of 768
// dimensions lie in 6,000 separate ranges.
const maxConcurrentKeyReads = 32

// keySection holds the bytes of one batch that a key scan reads.
type keySection struct {
	entry indexEntry
	data  []byte
	// attributeOffsets is nil unless the scan reports sizes and the batch has attributes.
	attributeOffsets []int32
}

// VisitKeys calls visit for each batch, without reading vectors or attributes.
// The columns are valid only during the call.
func (r *StreamReader) VisitKeys(visit func(*KeyColumns) error) error {
	return r.scanKeys(false, func(columns *KeyColumns, _ []int32) error { return visit(columns) })
}

// VisitRowSizes is VisitKeys with the number of bytes that each row occupies. The sizes are only
// estimates, because they depend on attribute offsets that it reads without their section's checksum.
func (r *StreamReader) VisitRowSizes(visit func(columns *KeyColumns, sizes []int32) error) error {
	var sizes []int32
	return r.scanKeys(true, func(columns *KeyColumns, attributeOffsets []int32) error {
		sizes = sizes[:0]
		for row := range columns.RowCount() {
			sizes = append(sizes, int32(r.format.getFixedRowSize(r.Dimension, columns.IsDeleted(row))+len(columns.GetKey(row))))
			if attributeOffsets != nil {
				sizes[row] += min(max(attributeOffsets[row+1]-attributeOffsets[row], 0), record.MaxFieldSize)
			}
		}
		return visit(columns, sizes)
	})
}

func (r *StreamReader) scanKeys(withAttributeOffsets bool, visit func(columns *KeyColumns, attributeOffsets []int32) error) error {
	lastPosition := r.Start
	for entries := r.entries; len(entries) > 0; {
		sections := r.allocateKeySections(entries, withAttributeOffsets)
		if err := r.readKeySections(sections); err != nil {
			return err
		}
		for _, section := range sections {
			columns, err := decodeKeyColumns(section.data, r.getLayout(section.entry), lastPosition, r.End)
			if err != nil {
				return fmt.Errorf("batch at offset %d: %w", section.entry.BodyOffset, err)
			}
			lastPosition = columns.Positions[columns.RowCount()-1]
			if err := visit(&columns, section.attributeOffsets); err != nil {
				return err
			}
		}
		entries = entries[len(sections):]
	}
	return nil
}

// allocateKeySections returns unread sections for as many leading entries as fill the memory of one batch.
func (r *StreamReader) allocateKeySections(entries []indexEntry, withAttributeOffsets bool) []keySection {
	var count int
	var size int64
	for ; count < min(len(entries), maxConcurrentKeyReads) && size < TargetBatchSize; count++ {
		size += r.getLayout(entries[count]).getKeySectionSize()
	}
	sections, cursor := make([]keySection, count), bufferCursor(r.reserveBuffer(size))
	for index, entry := range entries[:count] {
		sections[index] = keySection{entry: entry, data: cursor.takeBuffer(r.getLayout(entry).getKeySectionSize())}
		if withAttributeOffsets && entry.AttributeBytes > 0 {
			sections[index].attributeOffsets = make([]int32, entry.RowCount+1)
		}
	}
	return sections
}

// readKeySections starts no goroutine for a single section, which keeps simulations single-threaded.
func (r *StreamReader) readKeySections(sections []keySection) error {
	if len(sections) == 1 {
		return r.readKeySection(sections[0])
	}
	var group errgroup.Group
	for _, section := range sections {
		group.Go(func() error { return r.readKeySection(section) })
	}
	return group.Wait()
}

func (r *StreamReader) readKeySection(section keySection) error {
	bodyOffset := int64(section.entry.BodyOffset)
	if err := r.read(section.data, bodyOffset); err != nil {
		return err
	}
	if section.attributeOffsets != nil {
		offset := bodyOffset + r.getLayout(section.entry).getAttributeColumnOffset()
		if err := r.read(arrow.GetBytes(section.attributeOffsets), offset); err != nil {
			return err
		}
	}
	return compareChecksum("key section", xxhash.Sum64(section.data), section.entry.KeyChecksum)
}
