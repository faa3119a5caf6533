package conflict

import (
	"maps"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
)

const (
	// reservationTimeout covers a commit, a read and an append, unless a write's attempts are measured to take longer.
	// It and maxReservationTimeout bound the delay that a failed gateway causes.
	reservationTimeout, maxReservationTimeout = 500 * time.Millisecond, 30 * time.Second
	// maxReservedKeyCount is the limit per shard. It admits two of the largest requests.
	maxReservedKeyCount = 2 * limits.MaxRowCount
)

// reservation lets a rejected write succeed at its next attempt, however often others write its keys. Between
// two writes the one with the earlier first attempt has priority, so no write waits forever.
type reservation struct {
	owner writeID
	// No key of keyHashes has been written after position.
	keyHashes                []uint64
	position                 uint64
	firstAttemptTime, expiry time.Duration
}

func (r *reservation) belongsTo(write Write) bool {
	return r.owner == write.getID()
}

func getFirstAttemptTime(write Write, now time.Duration) time.Duration {
	return now - time.Duration(write.Header.RetryAgeMillis)*time.Millisecond
}

// reservationTable maps each key hash of a reservation to it. A reservation is removed whole.
type reservationTable map[uint64]*reservation

func (t reservationTable) blocksWrite(write Write, now time.Duration) bool {
	if len(t) == 0 {
		return false
	}
	for hash := range write.visitKeys {
		if r := t[hash]; r != nil && !r.belongsTo(write) && now < r.expiry && r.firstAttemptTime <= getFirstAttemptTime(write, now) {
			return true
		}
	}
	return false
}

// protectsRead reports whether every key of write has been reserved since before its read.
func (t reservationTable) protectsRead(write Write) bool {
	for hash := range write.visitKeys {
		if r := t[hash]; r == nil || r.position > write.Condition.ReadPosition {
			return false
		}
	}
	return true
}

// releaseKeys removes every reservation that holds a key of write.
func (t reservationTable) releaseKeys(write Write) {
	if len(t) == 0 {
		return
	}
	for hash := range write.visitKeys {
		if r := t[hash]; r != nil {
			for _, reservedHash := range r.keyHashes {
				delete(t, reservedHash)
			}
		}
	}
}

// reserveKeys does nothing if the table is full.
func (t *reservationTable) reserveKeys(write Write, lastPosition uint64, now, timeout time.Duration) {
	t.releaseKeys(write)
	keyHashes := slices.Collect(write.visitKeys)
	if len(*t)+len(keyHashes) > maxReservedKeyCount {
		return
	}
	if *t == nil {
		*t = reservationTable{}
	}
	r := &reservation{write.getID(), keyHashes, lastPosition, getFirstAttemptTime(write, now), now + timeout}
	for _, hash := range keyHashes {
		(*t)[hash] = r
	}
}

func (t *reservationTable) expire(now time.Duration) {
	maps.DeleteFunc(*t, func(_ uint64, r *reservation) bool { return now >= r.expiry })
	if len(*t) == 0 {
		*t = nil
	}
}
