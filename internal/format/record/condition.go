package record

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// The extension of a write holds its Condition and its Parent.
const (
	// extensionFlag is set in the row count of a write that has an extension.
	extensionFlag       = 1 << 31
	extensionHeaderSize = 17
	reserveKeysFlag     = 1
	parentFlag          = 2
	noConditionFlag     = 4
	// The next two bits hold Condition.Dependency.
	dependencyShift, dependencyMask = 3, 3
	knownFlags                      = 1<<5 - 1
	parentSize                      = 24
)

type extension struct {
	condition *Condition
	parent    *WriteID
}

// Dependency is what a conditional write has used of the stored rows, and so decides which later writes conflict with it.
type Dependency uint8

const (
	// DependsOnRows conflicts with every write of one of its keys.
	DependsOnRows Dependency = iota
	// ExceedsVersions conflicts only with a write that gave one of its keys the version of its own row, or a higher one.
	ExceedsVersions
	// KeepsVersions conflicts only with a write that gave one of its keys a higher version than that of its own row.
	KeepsVersions
)

// Condition marks a write whose rows were computed from stored rows. The log leader accepts the write
// only if none of its keys, written or skipped, has had a conflicting write after ReadPosition.
type Condition struct {
	ReadPosition uint64
	Dependency   Dependency
	// ReserveKeys asks a leader that rejects the write to defer other writes of its keys until the next attempt.
	ReserveKeys bool
	// SkippedRows holds the indexes, among the request's rows of the shard, of those that the write omits.
	SkippedRows RowSet
	// SkippedKeyHashes holds HashKey of each skipped row.
	SkippedKeyHashes []uint64
}

// SkipRows returns the condition of a write that also omits the rows at the ascending rowIndexes. Those count
// only the written rows, whose keys have keyHashes.
func (c Condition) SkipRows(rowIndexes []int, keyHashes []uint64) *Condition {
	previous := c.SkippedRows
	c.SkippedRows, c.SkippedKeyHashes = slices.Clone(previous), slices.Clip(c.SkippedKeyHashes)
	for requestIndex, rowIndex := 0, 0; len(rowIndexes) > 0; requestIndex++ {
		if previous.Contains(requestIndex) {
			continue
		}
		if rowIndex == rowIndexes[0] {
			c.SkippedRows.Add(requestIndex)
			c.SkippedKeyHashes, rowIndexes = append(c.SkippedKeyHashes, keyHashes[rowIndex]), rowIndexes[1:]
		}
		rowIndex++
	}
	return &c
}

// RowSkip holds the first argument and the result of Condition.SkipRows.
type RowSkip struct {
	RowIndexes []int
	Condition  *Condition
}

// RemoveIndexes removes the elements at the ascending indexes, in place.
func RemoveIndexes[Element any](elements []Element, indexes []int) []Element {
	remaining := elements[:0]
	for index, element := range elements {
		if len(indexes) > 0 && indexes[0] == index {
			indexes = indexes[1:]
		} else {
			remaining = append(remaining, element)
		}
	}
	return remaining
}

// WriteID identifies one call of a producer.
type WriteID struct {
	Producer ProducerID
	Sequence uint64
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
	if r.extensions == nil {
		return nil
	}
	return r.extensions[index].condition
}

// GetParent returns the parent of the write at index, or nil if it has none.
func (r Record) GetParent(index int) *WriteID {
	if r.extensions == nil {
		return nil
	}
	return r.extensions[index].parent
}

// HasConditions reports whether some write has a condition.
func (r Record) HasConditions() bool {
	return slices.ContainsFunc(r.extensions, func(e extension) bool { return e.condition != nil })
}

func (w *Write) hasExtension() bool { return w.Condition != nil || w.Parent != nil }

func (w *Write) getExtensionSize() (size int) {
	if w.hasExtension() {
		size = extensionHeaderSize
	}
	if w.Condition != nil {
		size += len(w.Condition.SkippedRows) + 8*len(w.Condition.SkippedKeyHashes)
	}
	if w.Parent != nil {
		size += parentSize
	}
	return size
}

func appendExtension(buffer []byte, w *Write) []byte {
	if !w.hasExtension() {
		return buffer
	}
	c, flags := w.Condition, byte(0)
	if c == nil {
		c, flags = &Condition{}, noConditionFlag
	}
	flags |= byte(c.Dependency) << dependencyShift
	if c.ReserveKeys {
		flags |= reserveKeysFlag
	}
	if w.Parent != nil {
		flags |= parentFlag
	}
	buffer = binary.LittleEndian.AppendUint64(buffer, c.ReadPosition)
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(c.SkippedRows)))
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(c.SkippedKeyHashes)))
	buffer = append(append(buffer, flags), c.SkippedRows...)
	for _, hash := range c.SkippedKeyHashes {
		buffer = binary.LittleEndian.AppendUint64(buffer, hash)
	}
	if w.Parent != nil {
		buffer = binary.LittleEndian.AppendUint64(append(buffer, w.Parent.Producer[:]...), w.Parent.Sequence)
	}
	return buffer
}

// decodeExtensions decodes the section from offset to the end of a record in which some write has extensionFlag.
func (r *Record) decodeExtensions(offset int) error {
	r.extensions = make([]extension, r.WriteCount())
	for index := range r.extensions {
		if r.getRowCountField(index)&extensionFlag == 0 {
			continue
		}
		if offset+extensionHeaderSize > len(r.data) {
			return fmt.Errorf("%w: the extension of write %d is truncated", ErrMalformed, index)
		}
		header, body := r.data[offset:], r.data[offset+extensionHeaderSize:]
		setSize, hashCount, flags := int(binary.LittleEndian.Uint32(header[8:])), int(binary.LittleEndian.Uint32(header[12:])), header[16]
		parentStart, hasParent := setSize+8*hashCount, flags&parentFlag != 0
		dependency := Dependency(flags >> dependencyShift & dependencyMask)
		if parentStart > len(body) || hasParent && parentStart+parentSize > len(body) || flags > knownFlags || dependency > KeepsVersions {
			return fmt.Errorf("%w: the extension of write %d has flags %#x, and %d bitmap bytes and %d hashes in %d bytes",
				ErrMalformed, index, flags, setSize, hashCount, len(body))
		}
		// Feature version 4 stored the parent of a sequence fence without noConditionFlag.
		if writeHeader, _ := r.GetWrite(index); flags&noConditionFlag == 0 && writeHeader.Kind != SequenceFence {
			c := &Condition{ReadPosition: binary.LittleEndian.Uint64(header), Dependency: dependency, ReserveKeys: flags&reserveKeysFlag != 0, SkippedRows: body[:setSize:setSize]}
			for hashIndex := range hashCount {
				c.SkippedKeyHashes = append(c.SkippedKeyHashes, binary.LittleEndian.Uint64(body[setSize+8*hashIndex:]))
			}
			r.extensions[index].condition = c
		}
		if offset += extensionHeaderSize + parentStart; hasParent {
			r.extensions[index].parent = &WriteID{ProducerID(body[parentStart:]), binary.LittleEndian.Uint64(body[parentStart+len(ProducerID{}):])}
			offset += parentSize
		}
	}
	if offset != len(r.data) {
		return fmt.Errorf("%w: size is %d bytes, expected %d", ErrMalformed, len(r.data), offset)
	}
	return nil
}
