package record

import (
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"
)

const (
	// conditionFlag is set in the row count of a write that has a Condition.
	conditionFlag       = 1 << 31
	conditionHeaderSize = 17
	reserveKeysFlag     = 1
	parentFlag          = 2
	unconditionalFlag   = 4
	parentSize          = 24
)

// Condition marks a write whose rows were computed from stored rows. It needs feature version 2. The log leader
// accepts the write only if none of its keys, written or skipped, has been written after ReadPosition.
type Condition struct {
	ReadPosition uint64
	// ReserveKeys asks a leader that rejects the write to defer other writes of its keys until the next attempt.
	ReserveKeys bool
	// SkippedRows holds the indexes, among the request's rows of the shard, of those that the write omits.
	SkippedRows RowSet
	// SkippedKeyHashes holds HashKey of each skipped row.
	SkippedKeyHashes []uint64
	// Parent, if set, is the call of which the write is one step. The leader rejects the write if it would reject
	// that sequence of that producer. It needs feature version 4, and is the only field that a sequence fence uses.
	Parent *WriteID
	// IsUnconditional marks a plain write, which uses only Parent. It needs feature version 4.
	IsUnconditional bool
}

// WriteID identifies one call of a producer.
type WriteID struct {
	Producer ProducerID
	Sequence uint64
}

// GetParent returns nil if c is nil.
func (c *Condition) GetParent() *WriteID {
	if c == nil {
		return nil
	}
	return c.Parent
}

// HashKey identifies a key in conflict checks. A collision causes a needless retry.
func HashKey(key []byte) uint64 { return xxhash.Sum64(key) }

// RowSet is a bitmap of row indexes, with index 0 in the lowest bit of the first byte. The zero value is empty.
type RowSet []byte

// Add inserts index.
func (s *RowSet) Add(index int) {
	for len(*s) <= index/8 {
		*s = append(*s, 0)
	}
	(*s)[index/8] |= 1 << (index % 8)
}

// Contains reports whether index was added.
func (s RowSet) Contains(index int) bool { return index/8 < len(s) && s[index/8]&(1<<(index%8)) != 0 }

// GetCondition returns the condition of the write at index, or nil if it has none.
func (r Record) GetCondition(index int) *Condition {
	if r.conditions == nil {
		return nil
	}
	return r.conditions[index]
}

// HasConditions reports whether some write has a condition.
func (r Record) HasConditions() bool { return r.conditions != nil }

func (c *Condition) getEncodedSize() int {
	if c == nil {
		return 0
	}
	size := conditionHeaderSize + len(c.SkippedRows) + 8*len(c.SkippedKeyHashes)
	if c.Parent != nil {
		size += parentSize
	}
	return size
}

func appendCondition(buffer []byte, c *Condition) []byte {
	if c == nil {
		return buffer
	}
	buffer = binary.LittleEndian.AppendUint64(buffer, c.ReadPosition)
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(c.SkippedRows)))
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(c.SkippedKeyHashes)))
	var flags byte
	if c.ReserveKeys {
		flags = reserveKeysFlag
	}
	if c.Parent != nil {
		flags |= parentFlag
	}
	if c.IsUnconditional {
		flags |= unconditionalFlag
	}
	buffer = append(append(buffer, flags), c.SkippedRows...)
	for _, hash := range c.SkippedKeyHashes {
		buffer = binary.LittleEndian.AppendUint64(buffer, hash)
	}
	if c.Parent != nil {
		buffer = binary.LittleEndian.AppendUint64(append(buffer, c.Parent.Producer[:]...), c.Parent.Sequence)
	}
	return buffer
}

// decodeConditions decodes the section from offset to the end of a record in which some write has conditionFlag.
func (r *Record) decodeConditions(offset int) error {
	r.conditions = make([]*Condition, r.WriteCount())
	for index := range r.conditions {
		if r.getRowCountField(index)&conditionFlag == 0 {
			continue
		}
		if offset+conditionHeaderSize > len(r.data) {
			return fmt.Errorf("%w: the condition of write %d is truncated", ErrMalformed, index)
		}
		header, body := r.data[offset:], r.data[offset+conditionHeaderSize:]
		setSize, hashCount, flags := int(binary.LittleEndian.Uint32(header[8:])), int(binary.LittleEndian.Uint32(header[12:])), header[16]
		parentStart, hasParent := setSize+8*hashCount, flags&parentFlag != 0
		if parentStart > len(body) || hasParent && parentStart+parentSize > len(body) || flags > reserveKeysFlag|parentFlag|unconditionalFlag {
			return fmt.Errorf("%w: the condition of write %d has flags %#x, and %d bitmap bytes and %d hashes in %d bytes",
				ErrMalformed, index, flags, setSize, hashCount, len(body))
		}
		c := &Condition{ReadPosition: binary.LittleEndian.Uint64(header), ReserveKeys: flags&reserveKeysFlag != 0, SkippedRows: body[:setSize:setSize]}
		c.IsUnconditional = flags&unconditionalFlag != 0
		for hashIndex := range hashCount {
			c.SkippedKeyHashes = append(c.SkippedKeyHashes, binary.LittleEndian.Uint64(body[setSize+8*hashIndex:]))
		}
		if hasParent {
			c.Parent = &WriteID{ProducerID(body[parentStart:]), binary.LittleEndian.Uint64(body[parentStart+len(ProducerID{}):])}
		}
		r.conditions[index], offset = c, offset+c.getEncodedSize()
	}
	if offset != len(r.data) {
		return fmt.Errorf("%w: size is %d bytes, expected %d", ErrMalformed, len(r.data), offset)
	}
	return nil
}
