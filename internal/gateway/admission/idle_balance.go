package admission

import "time"

// An overload ends once its queue has been short for minIdleDuration longer than 1/longQueueDivisor of the time for which it has been long.
// Otherwise periodic bursts would prolong it forever, because its low limit refuses a part of each.
const minIdleDuration, longQueueDivisor = 300 * time.Millisecond, 4

// idleBalance is the time of an overload with a short queue, less a share of the time with a long one. It is never negative.
type idleBalance struct {
	balance    time.Duration
	updateTime time.Time
}

// recordInterval adds the time since its last call, and reports whether the overload ends before overloadEndTime.
// It must be called before the queue changes, so that isShort describes that time.
func (b *idleBalance) recordInterval(now, overloadEndTime time.Time, isShort bool) (endsOverload bool) {
	elapsed := now.Sub(b.updateTime)
	if elapsed < 0 {
		// Concurrent callers read the clock before they lock the queue.
		return false
	}
	b.updateTime = now
	switch {
	case !now.Before(overloadEndTime):
		b.balance = 0
	case !isShort:
		b.balance = max(b.balance-elapsed/longQueueDivisor, 0)
	case elapsed < minIdleDuration-b.balance:
		b.balance += elapsed
	default:
		b.balance, endsOverload = 0, true
	}
	return endsOverload
}
