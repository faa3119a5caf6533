package manifest

import (
	"fmt"
	"time"
)

// Tombstones records which tombstones a shard may have dropped, and which have outlived their retention. The zero value is safe for
// any segments: every tombstone may be missing, and none has an age.
type Tombstones struct {
	// CompleteSpan is the number of positions before the checkpoint among which no tombstone was dropped.
	CompleteSpan uint64
	// Ages ascend by position. They are empty without a tombstone retention. Copies share them.
	Ages []PositionAge
	// PurgedPosition is the position through which tombstones had expired when the latest purge started.
	PurgedPosition uint64
}

// PositionAge states that the writes through Position were at least Age old when the manifest was committed.
type PositionAge struct {
	Position uint64
	Age      time.Duration
}

// FindExpiredPosition returns the position through which all writes are known to be at least retention old, or 0.
func FindExpiredPosition(ages []PositionAge, retention time.Duration) (position uint64) {
	for _, entry := range ages {
		if entry.Age >= retention {
			position = entry.Position
		}
	}
	return position
}

// GetDroppedTombstonePosition returns the highest position of a tombstone that the segments may lack although it was the last
// write of its key. It is 0 if they lack none.
func (m Manifest) GetDroppedTombstonePosition() uint64 {
	return m.Checkpoint - m.Tombstones.CompleteSpan
}

func (t Tombstones) validate(checkpoint uint64) error {
	if t.CompleteSpan > checkpoint {
		return fmt.Errorf("%w: complete_tombstone_span is %d, expected at most the checkpoint %d", ErrMalformed, t.CompleteSpan, checkpoint)
	}
	var previous uint64
	for index, entry := range t.Ages {
		if entry.Position <= previous || entry.Position > checkpoint || entry.Age < 0 {
			return fmt.Errorf("%w: position_ages[%d] has position %d and age %v, expected a position in (%d, %d] and no negative age",
				ErrMalformed, index, entry.Position, entry.Age, previous, checkpoint)
		}
		previous = entry.Position
	}
	return nil
}
