// Package logentry encodes the data of a Raft entry: a log time and records with their positions.
package logentry

import (
	"encoding/binary"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

// docs/formats/log-entry.md specifies the layout.
const (
	formatVersion    = 1
	headerSize       = 9
	recordHeaderSize = 16
	// branchFormatVersion stores a branch ID above the logTimeBits of the log time, which last for 139 years.
	branchFormatVersion = 2
	logTimeBits         = 42
	// MaxBranchID is the highest branch ID that an entry can hold.
	MaxBranchID = 1<<(64-logTimeBits) - 1
)

// Record is a record with the positions that the leader assigned to it.
type Record struct {
	record.Record
	ShardIndex    uint32
	FirstPosition uint64
	// EntryTerm and EntryIndex name the Raft entry. They are set only for the delivery to subscribers.
	EntryTerm, EntryIndex uint64
}

// GetLastPosition returns the position of the last row.
func (r *Record) GetLastPosition() uint64 {
	return r.FirstPosition + uint64(r.RowCount()) - 1
}

// HoldsRecords distinguishes data entries from configuration changes and a new leader's empty entry.
func HoldsRecords(entry *raftpb.Entry) bool {
	return entry.GetType() == raftpb.EntryNormal && len(entry.Data) > 0
}

// Append encodes the data of one Raft entry at the end of buffer. branchID must be 0 below feature version 6.
func Append(buffer []byte, logTime time.Duration, branchID uint32, records []Record) []byte {
	version := byte(formatVersion)
	if branchID != 0 {
		version = branchFormatVersion
	}
	buffer = binary.LittleEndian.AppendUint64(append(buffer, version), uint64(branchID)<<logTimeBits|uint64(logTime.Milliseconds()))
	for index := range records {
		r := &records[index]
		buffer = binary.LittleEndian.AppendUint32(buffer, r.ShardIndex)
		buffer = binary.LittleEndian.AppendUint64(buffer, r.FirstPosition)
		buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(r.Bytes())))
		buffer = append(buffer, r.Bytes()...)
	}
	return buffer
}

// GetBranchID returns that of an entry that Decode has accepted, or 0 if it has none.
func GetBranchID(data []byte) uint32 {
	return uint32(binary.LittleEndian.Uint64(data[1:]) >> logTimeBits)
}

// Decode appends the entry's records, which alias data, to records.
func Decode(data []byte, records []Record) (time.Duration, []Record, error) {
	if len(data) < headerSize {
		return 0, nil, fmt.Errorf("log entry of %d bytes is shorter than its header", len(data))
	}
	if data[0] != formatVersion && data[0] != branchFormatVersion {
		return 0, nil, fmt.Errorf("log entry has unsupported format version %d", data[0])
	}
	logTime := time.Duration(binary.LittleEndian.Uint64(data[1:])&(1<<logTimeBits-1)) * time.Millisecond
	for data = data[headerSize:]; len(data) > 0; {
		if len(data) < recordHeaderSize {
			return 0, nil, fmt.Errorf("log entry ends with a partial record header of %d bytes", len(data))
		}
		header, body := data[:recordHeaderSize], data[recordHeaderSize:]
		size := int(binary.LittleEndian.Uint32(header[12:]))
		if size > len(body) {
			return 0, nil, fmt.Errorf("log entry has %d bytes left for a record of %d bytes", len(body), size)
		}
		decoded, err := record.Decode(body[:size:size])
		if err != nil {
			return 0, nil, fmt.Errorf("log entry: %w", err)
		}
		records = append(records, Record{
			Record:        decoded,
			ShardIndex:    binary.LittleEndian.Uint32(header),
			FirstPosition: binary.LittleEndian.Uint64(header[4:]),
		})
		data = body[size:]
	}
	return logTime, records, nil
}
