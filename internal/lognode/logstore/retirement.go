package logstore

import (
	"math/rand/v2"
	"time"
)

// The files that exist at the start of a retirementInterval are removed after its end, at the latest. That
// erases truncated entries from a log that is too idle to overwrite them (journal/erasure-of-replaced-rows.md).
const retirementInterval = 6 * time.Hour

// fileRemovalDelay allows the WAL to remove the released files.
const fileRemovalDelay = time.Minute

// maxReleaseDelay is the time within which the overdue files are released if the disk has space for their live records.
const maxReleaseDelay = 5 * time.Minute

// startTruncationDelay is the time after a start within which the groups truncate the entries that were sealed before it.
const startTruncationDelay = 3 * time.Minute

// retirementSchedule decides when the files of the WAL are retired, and when the retired ones are overdue.
type retirementSchedule struct {
	onErased func(time.Time)
	// The next retirement is at nextTime, and its files are overdue nextInterval later.
	nextTime     time.Time
	nextInterval time.Duration
	// Files that are retired before truncationTime can have such entries copied forward, so another retirement follows then.
	truncationTime time.Time
	// releaseTime is when an overdue file was last in use.
	releaseTime      time.Time
	retired, overdue retirement
}

// retirement covers the files below end, which existed at its time.
type retirement struct {
	end  uint32
	time time.Time
}

func newRetirementSchedule(config Config) *retirementSchedule {
	interval := retirementInterval
	if !config.ErasureTime.IsZero() {
		// A restart postpones no erasure. An early one is harmless, so a wall clock suffices.
		interval = min(interval, max(reclaimInterval, interval-time.Since(config.ErasureTime)/2))
	}
	// Replicas that start together must not replace their files together, which would delay a quorum.
	return &retirementSchedule{
		onErased: config.OnErased, nextTime: time.Now().Add(interval/2 + rand.N(interval/2)), nextInterval: interval,
		truncationTime: time.Now().Add(startTruncationDelay + rand.N(startTruncationDelay/3)),
	}
}

// advance retires the files of s if that is due, and returns the first file that is not overdue.
func (r *retirementSchedule) advance(s *Store) (overdueEnd uint32) {
	if s.GetUsage().FirstFile < r.overdue.end {
		r.releaseTime = time.Now()
		s.overdueSince.CompareAndSwap(nil, new(r.releaseTime))
	} else if s.overdueSince.Store(nil); r.onErased != nil && !r.overdue.time.Before(r.truncationTime) && time.Since(r.releaseTime) > fileRemovalDelay {
		r.onErased(r.overdue.time)
		r.overdue = retirement{}
	}
	if now := time.Now(); !now.Before(r.nextTime) {
		r.overdue, r.retired = r.retired, retirement{s.log.RetireFiles(), now}
		r.nextTime = now.Add(r.nextInterval)
		if !now.Before(r.truncationTime) {
			r.nextInterval = retirementInterval
		} else if r.overdue.end > 0 {
			r.nextTime = r.truncationTime
		}
	}
	return r.overdue.end
}

// GetErasureDelay returns for how long the WAL has kept an overdue file, or 0 unless that exceeds maxReleaseDelay.
func (s *Store) GetErasureDelay() time.Duration {
	if since := s.overdueSince.Load(); since != nil && time.Since(*since) > maxReleaseDelay {
		return time.Since(*since)
	}
	return 0
}
