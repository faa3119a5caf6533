// Package ticket encodes the value of a write ticket: the time of its issue on several clocks of the cluster.
// docs/formats/ticket.md specifies the layout.
package ticket

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/clock"
)

// header is the format version, 1, and 16 bytes that Decode ignores. A gateway of feature version 4 reads those as the ID of
// the collection that a write without expected_id is for, and an alias revision. No collection has this ID, so such a
// gateway refuses that write too, instead of sending it to any collection of its name.
const header = "\x01" + "\xff\xff\xff\xff\xff\xff\xff\xff" + "\x00\x00\x00\x00\x00\x00\x00\x00"

const (
	readingSize = 16
	// maxTime keeps the difference of two times within a time.Duration.
	maxTime = 1 << 62
)

// Encode returns the value of a ticket with 1 to clock.MaxReadingCount readings.
func Encode(readings []clock.Reading) []byte {
	value := []byte(header)
	for _, reading := range readings {
		value = binary.LittleEndian.AppendUint64(value, reading.ClockID)
		value = binary.LittleEndian.AppendUint64(value, uint64(reading.Time))
	}
	return value
}

// Decode is the inverse of Encode.
func Decode(value []byte) ([]clock.Reading, error) {
	readingCount := (len(value) - len(header)) / readingSize
	if readingCount < 1 || readingCount > clock.MaxReadingCount || len(value) != len(header)+readingCount*readingSize || value[0] != header[0] {
		return nil, fmt.Errorf("%d bytes are not a ticket of format version %d", len(value), header[0])
	}
	readings := make([]clock.Reading, readingCount)
	for index := range readings {
		encoded := value[len(header)+index*readingSize:]
		nanoseconds := binary.LittleEndian.Uint64(encoded[8:])
		if nanoseconds >= maxTime {
			return nil, fmt.Errorf("reading %d of the ticket is %d ns, expected less than %d", index, nanoseconds, maxTime)
		}
		readings[index] = clock.Reading{ClockID: binary.LittleEndian.Uint64(encoded), Time: time.Duration(nanoseconds)}
	}
	return readings, nil
}
