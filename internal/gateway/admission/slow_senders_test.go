package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
)

// The senders offer 40% of the capacity. A stall of the log starts an overload, which must end.
func TestCreditsOfSlowSendersProlongNoOverload(t *testing.T) {
	const interval, transferDuration = serviceTime * 5 / 2, time.Second
	for _, stallDuration := range []time.Duration{0, 3 * time.Second} {
		runCreditTest(t, func(f *creditFixture) {
			f.idleTime = time.Now().Add(stallDuration)
			f.calls.Go(func() { f.offerLoad(40*time.Second, interval, func() { _ = f.sendInsert(bodySize, transferDuration) }) })
			f.offerLoad(30*time.Second, 50*time.Millisecond, f.sendFastInsert)
			f.mutex.Lock()
			earlierRefusalCount := f.refusalCount
			f.mutex.Unlock()
			f.offerLoad(10*time.Second, 50*time.Millisecond, f.sendFastInsert)
			f.calls.Wait()
			require.Equal(t, earlierRefusalCount, f.refusalCount, "refusals in the last 10 s after a stall of %s", stallDuration)
			require.Equal(t, stallDuration > 0, f.refusalCount > 0)
		})
	}
}

// Each stalled body counts for maxReceiveDuration (journal/bugs/slow-senders-fill-credits.md).
func TestFrequentStalledSendersCauseNoRefusalBesideAnIdleLog(t *testing.T) {
	const duration, stalledInterval, insertInterval = 10 * time.Second, 2 * time.Millisecond, 50 * time.Millisecond
	var refusalCount int
	runCreditTest(t, func(f *creditFixture) {
		f.calls.Go(func() {
			f.offerLoad(duration, stalledInterval, func() {
				reservation := f.pool.NewReservation()
				defer reservation.Release()
				if f.waiter.AcquireCredit(f.t.Context(), &f.gate, bodySize, &reservation) == nil {
					time.Sleep(callTimeout)
				}
			})
		})
		f.offerLoad(duration, insertInterval, f.sendFastInsert)
		f.calls.Wait()
		refusalCount = f.refusalCount
	})
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Zero(t, refusalCount, "refused inserts of fast senders") })
}
