package parallel

import "sync/atomic"

// StoreMaximum raises target to value, and reports whether target was lower.
func StoreMaximum(target *atomic.Uint64, value uint64) (isRaised bool) {
	for current := target.Load(); current < value; current = target.Load() {
		if target.CompareAndSwap(current, value) {
			return true
		}
	}
	return false
}
