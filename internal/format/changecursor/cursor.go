// Package changecursor encodes the cursor of a change feed. docs/formats/change-cursor.md specifies the layout.
//
// A view holds each live row and each stored tombstone under its log position, so a consumer's state is one position for each
// shard. That is not sufficient once compaction drops tombstones:
//
//  1. A consumer receives the row of key k, at position 5, and stops at position 50.
//  2. k is deleted at position 80. After the retention, compaction drops that tombstone.
//  3. The consumer continues after position 50, and keeps k forever.
//
// Invariant: a cursor is refused if a tombstone after both its position and its first head may have been dropped. A tombstone at
// or before the first head cannot be missed, because every view that the consumer has read already lacked the deleted row.
package changecursor

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
)

const (
	// formatVersion differs from that of a scan cursor, so that neither is taken for the other.
	formatVersion = 0xc1
	// branchFormatVersion adds the branch IDs.
	branchFormatVersion = 0xc2
	headerSize          = 9
)

// OtherHistoryReason is the reason of the google.rpc.ErrorInfo with which a gateway refuses a cursor that no log continues.
const OtherHistoryReason = "CURSOR_HISTORY_CHANGED"

// ErrMalformed is the only error of Decode.
var ErrMalformed = errors.New("expected the next_cursor of an earlier page of changes")

// Cursor is the state of a consumer of one part of a collection. Index i of its slices belongs to the shard Part + i*PartCount.
type Cursor struct {
	CollectionID    uint64
	Part, PartCount uint32
	// NextIndex selects the shard that the next page reads first.
	NextIndex uint32
	// The consumer has received the changes through Positions.
	Positions []uint64
	// FirstHeads are the applied positions of the views of the first page.
	FirstHeads []uint64
	// SupersedingHeads are those of the latest views in which a write was omitted as superseded. An earlier view may lack the
	// superseding write, so its end would be taken for a complete state. Encode raises both kinds of heads to Positions.
	SupersedingHeads []uint64
	// BranchIDs identify the history of each log through GetMinimumPosition. An unknown one is 0, as are all below feature version 6.
	BranchIDs []uint32
}

// New returns the cursor before the first page. part must be below both partCount and shardCount.
func New(collectionID uint64, part, partCount, shardCount uint32) *Cursor {
	count := (shardCount - part + partCount - 1) / partCount
	c := &Cursor{CollectionID: collectionID, Part: part, PartCount: partCount}
	c.allocateShards(count)
	return c
}

func (c *Cursor) allocateShards(count uint32) {
	c.Positions, c.FirstHeads, c.SupersedingHeads = make([]uint64, count), make([]uint64, count), make([]uint64, count)
	c.BranchIDs = make([]uint32, count)
}

// Clone returns a copy that shares no slice.
func (c *Cursor) Clone() *Cursor {
	clone := *c
	clone.Positions, clone.FirstHeads, clone.SupersedingHeads = slices.Clone(c.Positions), slices.Clone(c.FirstHeads), slices.Clone(c.SupersedingHeads)
	clone.BranchIDs = slices.Clone(c.BranchIDs)
	return &clone
}

// GetShard returns the shard that index belongs to.
func (c *Cursor) GetShard(index int) uint32 { return c.Part + uint32(index)*c.PartCount }

// GetIndex is the inverse of GetShard.
func (c *Cursor) GetIndex(shardIndex uint32) int { return int(shardIndex / c.PartCount) }

// GetMinimumPosition returns the position that a view must have applied.
func (c *Cursor) GetMinimumPosition(index int) uint64 {
	return max(c.Positions[index], c.FirstHeads[index], c.SupersedingHeads[index])
}

// HasExpired reports whether a view that has dropped tombstones through droppedPosition may lack one that the consumer needs.
func (c *Cursor) HasExpired(index int, droppedPosition uint64) bool {
	return droppedPosition > max(c.Positions[index], c.FirstHeads[index])
}

// IsContinued reports whether a log may be the one that the consumer has read, given its head and its branch ID at GetMinimumPosition.
func (c *Cursor) IsContinued(index int, head uint64, branchID uint32) bool {
	return head >= c.GetMinimumPosition(index) && (branchID == c.BranchIDs[index] || branchID == 0 || c.BranchIDs[index] == 0)
}

// Advance records that the writes through end have yielded changeCount changes, in a view at the position applied.
func (c *Cursor) Advance(index int, end uint64, changeCount int, applied uint64) {
	if end-c.Positions[index] > uint64(changeCount) {
		c.SupersedingHeads[index] = applied
	}
	c.Positions[index] = end
}

// Encode returns the opaque text of the cursor.
func (c *Cursor) Encode() string {
	data := binary.LittleEndian.AppendUint64(append(make([]byte, 0, 32+4*len(c.Positions)), formatVersion), c.CollectionID)
	for _, value := range []uint32{c.Part, c.PartCount, c.NextIndex, uint32(len(c.Positions))} {
		data = binary.AppendUvarint(data, uint64(value))
	}
	data = appendDifferences(data, c.Positions)
	distances := make([]uint64, len(c.Positions))
	for _, heads := range [][]uint64{c.FirstHeads, c.SupersedingHeads} {
		for index, position := range c.Positions {
			distances[index] = max(heads[index], position) - position
		}
		if slices.Max(distances) == 0 {
			data = append(data, 0)
		} else {
			data = appendDifferences(append(data, 1), distances)
		}
	}
	if slices.ContainsFunc(c.BranchIDs, func(id uint32) bool { return id != 0 }) {
		data[0] = branchFormatVersion
		data = appendBranchIDs(data, c.BranchIDs)
	}
	return base64.RawURLEncoding.EncodeToString(binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data)))
}

// appendDifferences is compact because keys are hashed, which gives all shards similar positions.
func appendDifferences(data []byte, values []uint64) []byte {
	var previous uint64
	for _, value := range values {
		data, previous = binary.AppendVarint(data, int64(value-previous)), value
	}
	return data
}

// appendBranchIDs stores each distinct ID once, because the shards of a collection have few leaders.
func appendBranchIDs(data []byte, ids []uint32) []byte {
	var distinct []uint32
	for _, id := range ids {
		if rank := slices.Index(distinct, id); rank >= 0 {
			data = binary.AppendUvarint(data, uint64(rank))
		} else {
			data = binary.LittleEndian.AppendUint32(binary.AppendUvarint(data, uint64(len(distinct))), id)
			distinct = append(distinct, id)
		}
	}
	return data
}

func readBranchIDs(data []byte, ids []uint32) (rest []byte, _ error) {
	var distinct []uint32
	for index := range ids {
		rank, size := binary.Uvarint(data)
		if size <= 0 {
			return nil, ErrMalformed
		}
		if data = data[size:]; rank == uint64(len(distinct)) && len(data) >= 4 {
			distinct, data = append(distinct, binary.LittleEndian.Uint32(data)), data[4:]
		}
		if rank >= uint64(len(distinct)) {
			return nil, ErrMalformed
		}
		ids[index] = distinct[rank]
	}
	return data, nil
}

// Decode parses the result of Encode.
func Decode(text string) (*Cursor, error) {
	data, err := base64.RawURLEncoding.DecodeString(text)
	size := len(data) - crc32.Size
	if err != nil || size < headerSize || data[0] != formatVersion && data[0] != branchFormatVersion ||
		binary.LittleEndian.Uint32(data[size:]) != crc32.ChecksumIEEE(data[:size]) {
		return nil, ErrMalformed
	}
	c, body := &Cursor{CollectionID: binary.LittleEndian.Uint64(data[1:])}, data[headerSize:size]
	var count uint32
	for _, field := range []*uint32{&c.Part, &c.PartCount, &c.NextIndex, &count} {
		value, valueSize := binary.Uvarint(body)
		if valueSize <= 0 || value > limits.MaxShardCount {
			return nil, ErrMalformed
		}
		*field, body = uint32(value), body[valueSize:]
	}
	if c.Part >= c.PartCount || c.NextIndex >= count {
		return nil, ErrMalformed
	}
	c.allocateShards(count)
	body, err = readDifferences(body, c.Positions)
	for _, heads := range [][]uint64{c.FirstHeads, c.SupersedingHeads} {
		if err != nil || len(body) == 0 || body[0] > 1 {
			return nil, ErrMalformed
		}
		isPresent := body[0] == 1
		if body = body[1:]; isPresent {
			body, err = readDifferences(body, heads)
		}
		for index, position := range c.Positions {
			heads[index] += position
		}
	}
	if err == nil && data[0] == branchFormatVersion {
		body, err = readBranchIDs(body, c.BranchIDs)
	}
	if err != nil || len(body) > 0 {
		return nil, ErrMalformed
	}
	return c, nil
}

func readDifferences(data []byte, values []uint64) (rest []byte, _ error) {
	var previous uint64
	for index := range values {
		difference, size := binary.Varint(data)
		if size <= 0 {
			return nil, ErrMalformed
		}
		previous += uint64(difference)
		values[index], data = previous, data[size:]
	}
	return data, nil
}
