package conflict

import (
	"maps"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

// maxTimerCount is the limit per shard. Further writes get reservationTimeout.
const maxTimerCount = 1024

// writeID is the same in all attempts of a write.
type writeID struct {
	producer record.ProducerID
	sequence uint64
}

func (w Write) getID() writeID { return writeID{w.Header.Producer, w.Header.Sequence} }

// attemptTimer measures the time from a write's reservation to its next attempt. It outlives the reservation.
type attemptTimer struct {
	// duration is 0 until that attempt arrives.
	startTime, duration time.Duration
}

type attemptTimers map[writeID]attemptTimer

// recordAttempt ignores the resends of a blocked attempt, so the wait for one reservation lengthens no other.
func (t attemptTimers) recordAttempt(write Write, now time.Duration) {
	if timer, exists := t[write.getID()]; exists && timer.duration == 0 {
		t[write.getID()] = attemptTimer{timer.startTime, now - timer.startTime}
	}
}

// restartTimer returns the timeout of a reservation that starts now: twice what the write's last attempt took.
func (t attemptTimers) restartTimer(write Write, now time.Duration) (timeout time.Duration) {
	previous, exists := t[write.getID()]
	if exists || len(t) < maxTimerCount {
		t[write.getID()] = attemptTimer{startTime: now}
	}
	return min(max(2*previous.duration, reservationTimeout), maxReservationTimeout)
}

func (t attemptTimers) expireTimers(now time.Duration) {
	maps.DeleteFunc(t, func(_ writeID, timer attemptTimer) bool { return now-timer.startTime >= 2*maxReservationTimeout })
}
