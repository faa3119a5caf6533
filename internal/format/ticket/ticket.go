// Package ticket encodes the value of a write ticket: the time of its issue on several clocks of the cluster.
// docs/formats/ticket.md specifies the layout.
package ticket

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/clock"
)

const (
	formatVersion = 1
	headerSize    = 17
	readingSize   = 16
	// maxTime keeps the difference of two times within a time.Duration.
	maxTime = 1 << 62
)

// Ticket is a decoded value.
type Ticket struct {
	// CollectionID is 0 if the ticket is for any collection.
	CollectionID uint64
	// AliasRevision is 0 unless the ticket is for an alias. It is then the catalog revision of that alias's last switch.
	AliasRevision int64
	// Readings has 1 to clock.MaxReadingCount elements.
	Readings []clock.Reading
}

// Encode returns the value of t.
func (t Ticket) Encode() []byte {
	value := binary.LittleEndian.AppendUint64([]byte{formatVersion}, t.CollectionID)
	value = binary.LittleEndian.AppendUint64(value, uint64(t.AliasRevision))
	for _, reading := range t.Readings {
		value = binary.LittleEndian.AppendUint64(value, reading.ClockID)
		value = binary.LittleEndian.AppendUint64(value, uint64(reading.Time))
	}
	return value
}

// Decode is the inverse of Encode.
func Decode(value []byte) (Ticket, error) {
	readingCount := (len(value) - headerSize) / readingSize
	if readingCount < 1 || readingCount > clock.MaxReadingCount || len(value) != headerSize+readingCount*readingSize || value[0] != formatVersion {
		return Ticket{}, fmt.Errorf("%d bytes are not a ticket of format version %d", len(value), formatVersion)
	}
	t := Ticket{binary.LittleEndian.Uint64(value[1:]), int64(binary.LittleEndian.Uint64(value[9:])), make([]clock.Reading, readingCount)}
	for index := range t.Readings {
		encoded := value[headerSize+index*readingSize:]
		nanoseconds := binary.LittleEndian.Uint64(encoded[8:])
		if nanoseconds >= maxTime {
			return Ticket{}, fmt.Errorf("reading %d of the ticket is %d ns, expected less than %d", index, nanoseconds, maxTime)
		}
		t.Readings[index] = clock.Reading{ClockID: binary.LittleEndian.Uint64(encoded), Time: time.Duration(nanoseconds)}
	}
	return t, nil
}
