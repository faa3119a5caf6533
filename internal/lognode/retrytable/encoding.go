package retrytable

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

// EncodedEntrySize is the size of one write in the encoding of docs/formats/log-snapshot.md.
const EncodedEntrySize = 32

// Encode returns the table without the writes after maxPosition, which are not known to be committed.
func (t *Table) Encode(maxPosition uint64) []byte {
	buffer := make([]byte, 0, t.Len()*EncodedEntrySize+8*len(t.producers.states)+256)
	buffer = appendIntegers(buffer, min(t.lastPosition, maxPosition), uint64(len(t.requests.generations)))
	for index := range t.requests.generations {
		generation := &t.requests.generations[index]
		buffer = appendIntegers(buffer, uint64(generation.start), 0)
		entriesStart := len(buffer)
		for _, entry := range generation.entries {
			if entry.position <= maxPosition && entry.position != removedPosition {
				buffer = appendIntegers(append(buffer, entry.id[:]...), entry.payloadHash, entry.position)
			}
		}
		setEntryCount(buffer, entriesStart)
	}
	buffer = appendIntegers(buffer, uint64(len(t.producers.states)))
	for id, state := range t.producers.states {
		buffer = appendIntegers(append(buffer, id[:]...), state.lowestPending, uint64(state.lastWrite), 0)
		entriesStart := len(buffer)
		for _, entry := range t.producers.getEntries(&state) {
			if entry.position <= maxPosition {
				buffer = appendIntegers(buffer, entry.sequence, uint64(entry.inserted), entry.payloadHash, entry.position)
			}
		}
		setEntryCount(buffer, entriesStart)
	}
	// Only conditional writes add this section.
	for _, entry := range t.skips.getEntriesThrough(maxPosition) {
		buffer = appendIntegers(append(buffer, entry.producer[:]...), entry.sequence, entry.position, uint64(len(entry.rows)))
		buffer = append(buffer, entry.rows...)
	}
	return buffer
}

func appendIntegers(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.LittleEndian.AppendUint64(buffer, value)
	}
	return buffer
}

// setEntryCount stores the number of entries in buffer[entriesStart:] in the integer before them.
func setEntryCount(buffer []byte, entriesStart int) {
	binary.LittleEndian.PutUint64(buffer[entriesStart-8:], uint64((len(buffer)-entriesStart)/EncodedEntrySize))
}

// Decode is the inverse of Encode. Empty data is an empty table.
func Decode(data []byte) (*Table, error) {
	table := &Table{}
	if len(data) == 0 {
		return table, nil
	}
	d := decoder{remaining: data}
	table.lastPosition = d.readInteger()
	for range d.readCount(16) {
		start := time.Duration(d.readInteger())
		for range d.readCount(EncodedEntrySize) {
			table.requests.insert(d.readID(), d.readResult(), start)
		}
	}
	for range d.readCount(40) {
		d.readProducer(&table.producers)
	}
	for len(d.remaining) > 0 && !d.failed {
		entry := skipEntry{producer: d.readID(), sequence: d.readInteger(), position: d.readInteger()}
		size := d.readCount(1)
		entry.rows, d.remaining = d.remaining[:size], d.remaining[size:]
		table.skips.append(entry)
	}
	if d.failed {
		return nil, fmt.Errorf("malformed retry table of %d bytes", len(data))
	}
	return table, nil
}

// decoder returns zeros after its first failure.
type decoder struct {
	remaining []byte
	failed    bool
}

func (d *decoder) readInteger() uint64 {
	if d.failed = d.failed || len(d.remaining) < 8; d.failed {
		return 0
	}
	value := binary.LittleEndian.Uint64(d.remaining)
	d.remaining = d.remaining[8:]
	return value
}

// readCount reads the length of a list whose elements have at least elementSize bytes.
func (d *decoder) readCount(elementSize int) int {
	count := d.readInteger()
	if count > uint64(len(d.remaining)/elementSize) {
		d.failed = true
		return 0
	}
	return int(count)
}

func (d *decoder) readID() (id record.ProducerID) {
	appendIntegers(id[:0], d.readInteger(), d.readInteger())
	return id
}

func (d *decoder) readResult() result {
	return result{payloadHash: d.readInteger(), position: d.readInteger()}
}

func (d *decoder) readProducer(table *producerTable) {
	id := d.readID()
	state := producerState{lowestPending: d.readInteger(), lastWrite: time.Duration(d.readInteger())}
	var previousSequence uint64
	for range d.readCount(EncodedEntrySize) {
		entry := producerEntry{sequence: d.readInteger(), inserted: time.Duration(d.readInteger()), result: d.readResult()}
		if d.failed = d.failed || entry.sequence < previousSequence; d.failed {
			return
		}
		previousSequence = entry.sequence
		table.addEntry(&state, entry)
	}
	d.failed = d.failed || table.contains(id)
	table.storeState(id, state)
}
