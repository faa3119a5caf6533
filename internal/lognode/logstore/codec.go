package logstore

import (
	"encoding/binary"
	"fmt"
	"math"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/lognode/wal"
)

// recordKind is the first byte of a record. docs/formats/wal.md specifies each kind.
type recordKind byte

const (
	// kindHardState replaces the HardState.
	kindHardState recordKind = 1 + iota
	// kindEntry appends an entry, after removing those at or above its index.
	kindEntry
	// kindCopiedEntry gives an existing entry a new location.
	kindCopiedEntry
	// kindTruncate replaces the snapshot and removes the entries that it covers.
	kindTruncate
	// kindReset replaces the snapshot and removes all entries.
	kindReset
	// kindDelete removes the group.
	kindDelete
	// kindGroupID names the group of a key, for a salvage that lacks the snapshot. Feature version 4.
	kindGroupID
)

// maxRecordOverhead bounds the size of a record without the entry's data or the encoded snapshot.
const maxRecordOverhead = 1 + 7*binary.MaxVarintLen64 + 4 + 1

// walRecord is one decoded change to a group. Its kind determines which fields are set.
type walRecord struct {
	kind recordKind
	// key names one incarnation of a group within this store.
	key         uint64
	hardState   HardState
	index, term uint64
	groupID     shard.GroupID
	replicaID   uint64
	// body is an entry's type and data, or an encoded pb.Snapshot.
	body wal.Span
}

func appendRecordHeader(buffer []byte, kind recordKind, fields ...uint64) []byte {
	buffer = append(buffer, byte(kind))
	for _, field := range fields {
		buffer = binary.AppendUvarint(buffer, field)
	}
	return buffer
}

// appendBody appends the size, the checksum and the concatenation of prefix and data.
func appendBody(buffer, prefix, data []byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(prefix)+len(data)))
	checksumOffset := len(buffer)
	buffer = append(append(append(buffer, 0, 0, 0, 0), prefix...), data...)
	binary.LittleEndian.PutUint32(buffer[checksumOffset:], wal.ComputeChecksum(buffer[checksumOffset+4:]))
	return buffer
}

func appendHardStateRecord(buffer []byte, key uint64, state HardState) []byte {
	return appendRecordHeader(buffer, kindHardState, key, state.Term, state.Vote, state.Commit)
}

func appendEntryRecord(buffer []byte, key uint64, entry *pb.Entry) []byte {
	buffer = appendRecordHeader(buffer, kindEntry, key, entry.GetIndex(), entry.GetTerm())
	return appendBody(buffer, []byte{byte(entry.GetType())}, entry.GetData())
}

// appendGroupIDRecord precedes entries, so that any intact frame identifies its own.
func appendGroupIDRecord(buffer []byte, group *Group) []byte {
	return appendRecordHeader(buffer, kindGroupID, group.key, group.id.Collection, uint64(group.id.Index))
}

// appendSnapshotRecords appends a kindTruncate or kindReset record and then the HardState. Thus the
// latest HardState is never in an older file than the snapshot, and needs no space accounting.
func appendSnapshotRecords(buffer []byte, kind recordKind, group *Group, index, term uint64, body []byte, state HardState) []byte {
	buffer = appendRecordHeader(buffer, kind, group.key, index, term, group.id.Collection, uint64(group.id.Index), group.replicaID)
	return appendHardStateRecord(appendBody(buffer, nil, body), group.key, state)
}

// recordDecoder reads the records of a payload that is stored at start.
type recordDecoder struct {
	payload     []byte
	start       wal.Location
	offset      int
	isMalformed bool
}

func (d *recordDecoder) hasNext() bool { return d.offset < len(d.payload) }

func (d *recordDecoder) decodeRecord() (walRecord, error) {
	location := d.start.Add(d.offset)
	record := walRecord{kind: recordKind(d.payload[d.offset])}
	d.offset++
	record.key = d.decodeInteger()
	switch record.kind {
	case kindHardState:
		record.hardState = HardState{Term: d.decodeInteger(), Vote: d.decodeInteger(), Commit: d.decodeInteger()}
	case kindEntry, kindCopiedEntry:
		record.index, record.term, record.body = d.decodeInteger(), d.decodeInteger(), d.decodeBody()
		d.isMalformed = d.isMalformed || record.index == 0 || record.body.Size == 0
	case kindTruncate, kindReset:
		record.index, record.term = d.decodeInteger(), d.decodeInteger()
		record.groupID, record.replicaID, record.body = d.decodeGroupID(), d.decodeInteger(), d.decodeBody()
	case kindGroupID:
		record.groupID = d.decodeGroupID()
	case kindDelete:
	default:
		d.isMalformed = true
	}
	if d.isMalformed {
		return walRecord{}, fmt.Errorf("%w: malformed record of kind %d at offset %d of file %d", ErrCorrupt, record.kind, location.Offset, location.File)
	}
	return record, nil
}

func (d *recordDecoder) decodeInteger() uint64 {
	value, size := binary.Uvarint(d.payload[d.offset:])
	if size <= 0 {
		d.isMalformed = true
		return 0
	}
	d.offset += size
	return value
}

func (d *recordDecoder) decodeGroupID() shard.GroupID {
	collection, index := d.decodeInteger(), d.decodeInteger()
	d.isMalformed = d.isMalformed || index > math.MaxUint32
	return shard.GroupID{Collection: collection, Index: uint32(index)}
}

func (d *recordDecoder) decodeBody() wal.Span {
	size := d.decodeInteger()
	rest := d.payload[d.offset:]
	if len(rest) < 4 || size > uint64(len(rest)-4) {
		d.isMalformed = true
		return wal.Span{}
	}
	span := wal.Span{Location: d.start.Add(d.offset + 4), Size: uint32(size), Checksum: binary.LittleEndian.Uint32(rest)}
	d.offset += 4 + int(size)
	return span
}
