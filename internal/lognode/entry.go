package lognode

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

// docs/formats/log-entry.md specifies the layout.
const (
	entryFormatVersion    = 1
	entryHeaderSize       = 9
	entryRecordHeaderSize = 16
)

// positionedRecord is a record with the positions that the leader assigned to it.
type positionedRecord struct {
	record.Record
	shardIndex    uint32
	firstPosition uint64
}

func (r *positionedRecord) getLastPosition() uint64 {
	return r.firstPosition + uint64(r.RowCount()) - 1
}

// appendEntry encodes the data of one Raft entry at the end of buffer.
func appendEntry(buffer []byte, logTime time.Duration, records []positionedRecord) []byte {
	buffer = append(buffer, entryFormatVersion)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(logTime.Milliseconds()))
	for index := range records {
		r := &records[index]
		buffer = binary.LittleEndian.AppendUint32(buffer, r.shardIndex)
		buffer = binary.LittleEndian.AppendUint64(buffer, r.firstPosition)
		buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(r.Bytes())))
		buffer = append(buffer, r.Bytes()...)
	}
	return buffer
}

// decodeEntry appends the entry's records, which alias data, to records.
func decodeEntry(data []byte, records []positionedRecord) (time.Duration, []positionedRecord, error) {
	if len(data) < entryHeaderSize {
		return 0, nil, fmt.Errorf("log entry of %d bytes is shorter than its header", len(data))
	}
	if data[0] != entryFormatVersion {
		return 0, nil, fmt.Errorf("log entry has unsupported format version %d", data[0])
	}
	logTime := time.Duration(binary.LittleEndian.Uint64(data[1:])) * time.Millisecond
	for data = data[entryHeaderSize:]; len(data) > 0; {
		if len(data) < entryRecordHeaderSize {
			return 0, nil, fmt.Errorf("log entry ends with a partial record header of %d bytes", len(data))
		}
		header, body := data[:entryRecordHeaderSize], data[entryRecordHeaderSize:]
		size := int(binary.LittleEndian.Uint32(header[12:]))
		if size > len(body) {
			return 0, nil, fmt.Errorf("log entry has %d bytes left for a record of %d bytes", len(body), size)
		}
		decoded, err := record.Decode(body[:size:size])
		if err != nil {
			return 0, nil, fmt.Errorf("log entry: %w", err)
		}
		records = append(records, positionedRecord{
			Record:        decoded,
			shardIndex:    binary.LittleEndian.Uint32(header),
			firstPosition: binary.LittleEndian.Uint64(header[4:]),
		})
		data = body[size:]
	}
	return logTime, records, nil
}
