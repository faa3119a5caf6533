package admission

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
)

const (
	bodySize = 300_000
	// serviceTime gives the simulated log a capacity of 500 inserts of bodySize per second.
	serviceTime   = 2 * time.Millisecond
	commitLatency = 5 * time.Millisecond
	callTimeout   = 2 * time.Second
)

// creditFixture runs unary inserts through a gate into a first-in, first-out log. It needs a synctest bubble.
type creditFixture struct {
	t      *testing.T
	gate   InsertGate
	pool   *Pool
	waiter InsertWaiter
	calls  sync.WaitGroup

	mutex sync.Mutex
	// idleTime is when the log will have served its queue.
	idleTime                                  time.Time
	successCount, refusalCount, receivedCount int
	maxLatency                                time.Duration
}

func runCreditTest(t *testing.T, run func(*creditFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &creditFixture{t: t, pool: NewPool(promauto.With(nil), "insert", 512<<20), waiter: InsertWaiter{NewPool(promauto.With(nil), "waiting_insert", 2<<30)}}
		run(f)
		f.calls.Wait()
		time.Sleep(2 * creditTickInterval)
		q := &f.gate.queue
		require.False(t, f.gate.isTickScheduled.Load())
		require.Equal(t, make([]int64, 6), []int64{
			int64(q.pendingCount), q.pendingBytes, q.waitingBytes, int64(q.waiting.Len() + q.receiving.Len()), q.inFlightBytes, f.waiter.Pool.GetUsedBytes(),
		})
	})
}

// sendInsert makes one call, whose body takes transferDuration.
func (f *creditFixture) sendInsert(size int, transferDuration time.Duration) (err error) {
	startTime := time.Now()
	ctx, cancel := context.WithTimeout(f.t.Context(), callTimeout)
	defer cancel()
	reservation := f.pool.NewReservation()
	defer reservation.Release()
	if err = f.waiter.AcquireCredit(ctx, &f.gate, int64(size), &reservation); err == nil {
		time.Sleep(transferDuration)
		reservation.Credit.markReceived(time.Now())
		err = f.appendToLog(size, reservation.Credit)
		f.waiter.DelayRefusal(ctx, &reservation, err)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.maxLatency = max(f.maxLatency, time.Since(startTime)); reservation.Credit != nil {
		f.receivedCount++
	}
	if err == nil {
		f.successCount++
	} else {
		assert.Equal(f.t, codes.ResourceExhausted, apierror.Convert(err).Code)
		f.refusalCount++
	}
	return err
}

func (f *creditFixture) appendToLog(size int, credit *Credit) error {
	permit, err := f.gate.Admit(time.Now(), size, slices.Values([]uint32{0}), credit)
	if err != nil {
		return err
	}
	f.mutex.Lock()
	f.idleTime = time.Now().Add(max(time.Until(f.idleTime), 0) + serviceTime*time.Duration(size)/bodySize)
	latency := time.Until(f.idleTime) + commitLatency
	f.mutex.Unlock()
	time.Sleep(latency)
	f.gate.Release(permit, time.Now(), true)
	return nil
}

// offerLoad starts call at every interval for duration.
func (f *creditFixture) offerLoad(duration, interval time.Duration, call func()) {
	for range duration / interval {
		f.calls.Go(call)
		time.Sleep(interval)
	}
}

func (f *creditFixture) sendFastInsert() { _ = f.sendInsert(bodySize, time.Millisecond) }

// startCallers starts callerCount callers that ignore the retry delay.
func (f *creditFixture) startCallers(callerCount int, duration, transferDuration time.Duration) {
	endTime := time.Now().Add(duration)
	for range callerCount {
		f.calls.Go(func() {
			for time.Now().Before(endTime) {
				_ = f.sendInsert(bodySize, transferDuration)
			}
		})
	}
}

func (f *creditFixture) requireGoodput(duration time.Duration, percent int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	require.Greater(f.t, f.successCount, int(duration/serviceTime)*percent/100)
}

func TestCreditsWasteNoBodyOfCallersThatIgnoreTheRetryDelay(t *testing.T) {
	const callerCount, duration = 2000, 10 * time.Second
	for _, transferDuration := range []time.Duration{time.Millisecond, 100 * time.Millisecond} {
		runCreditTest(t, func(f *creditFixture) {
			f.startCallers(callerCount, duration, transferDuration)
			time.Sleep(duration)
			f.requireGoodput(duration, 85)
			f.calls.Wait()
			require.Equal(f.t, f.successCount, f.receivedCount)
			require.Less(f.t, f.refusalCount, callerCount*int(duration/MaxCreditWait)*3/2)
			require.Less(f.t, f.maxLatency, callTimeout)
		})
	}
}

func TestCreditsRefuseQuicklyAndOnlyDuringAModerateOverload(t *testing.T) {
	const duration = 10 * time.Second
	runCreditTest(t, func(f *creditFixture) {
		f.offerLoad(duration, serviceTime/2, f.sendFastInsert)
		f.requireGoodput(duration, 95)
		f.offerLoad(2*time.Second, serviceTime/2, func() {
			if startTime := time.Now(); f.sendInsert(bodySize, time.Millisecond) != nil {
				assert.Less(f.t, time.Since(startTime), 50*time.Millisecond)
			}
		})
		f.offerLoad(time.Second, 2*serviceTime, f.sendFastInsert)
		f.offerLoad(5*time.Second, serviceTime*5/4, func() { assert.NoError(f.t, f.sendInsert(bodySize, time.Millisecond)) })
	})
}

func TestCreditsAbsorbABurstAndAFailover(t *testing.T) {
	runCreditTest(t, func(f *creditFixture) {
		for range 250 {
			f.calls.Go(f.sendFastInsert)
		}
		f.calls.Wait()
		f.offerLoad(5*time.Second, serviceTime*3/2, f.sendFastInsert)
		f.mutex.Lock()
		f.idleTime = time.Now().Add(800 * time.Millisecond)
		f.mutex.Unlock()
		f.offerLoad(5*time.Second, serviceTime*3/2, f.sendFastInsert)
		f.calls.Wait()
		require.Zero(f.t, f.refusalCount)
	})
}

func TestCreditsOfStalledSendersCauseNoRefusal(t *testing.T) {
	runCreditTest(t, func(f *creditFixture) {
		f.calls.Go(func() {
			f.offerLoad(10*time.Second, 50*time.Millisecond, func() {
				reservation := f.pool.NewReservation()
				defer reservation.Release()
				assert.NoError(f.t, f.waiter.AcquireCredit(f.t.Context(), &f.gate, 60<<20, &reservation))
				time.Sleep(20 * time.Second)
			})
		})
		f.offerLoad(10*time.Second, serviceTime*5/4, f.sendFastInsert)
		f.calls.Wait()
		require.Zero(f.t, f.refusalCount)
		require.Less(f.t, f.maxLatency, 100*time.Millisecond)
	})
}

func TestCreditsDoNotExcludeWritesThatCannotWait(t *testing.T) {
	runCreditTest(t, func(f *creditFixture) {
		var refusalCount atomic.Int64
		f.startCallers(2000, 5*time.Second, time.Millisecond)
		time.Sleep(time.Second)
		f.offerLoad(3*time.Second, 10*time.Millisecond, func() {
			if f.appendToLog(RequestOverheadBytes, nil) != nil {
				refusalCount.Add(1)
			}
		})
		require.Zero(f.t, refusalCount.Load())
	})
}

func TestCreditsLimitTheRateOfRefusalsForAHotShard(t *testing.T) {
	const duration = 400 * time.Millisecond
	runCreditTest(t, func(f *creditFixture) {
		f.gate.RecordRefusal(time.Now(), 0, "hot shard", maxBackoff)
		f.startCallers(10, duration, 10*time.Microsecond)
		f.calls.Wait()
		require.Zero(f.t, f.successCount)
		require.Less(f.t, f.receivedCount*bodySize, int(2*duration/refusalInterval)*UnreadBodySize)
	})
}

func TestCreditsLimitTheMemoryOfWaitingInserts(t *testing.T) {
	const limit = 1 << 20
	runCreditTest(t, func(f *creditFixture) {
		f.waiter.Pool = NewPool(promauto.With(nil), "waiting_insert", limit)
		for range 100 {
			f.calls.Go(f.sendFastInsert)
		}
		synctest.Wait()
		require.Positive(f.t, f.refusalCount)
		require.InDelta(f.t, limit, f.waiter.Pool.GetUsedBytes(), 2*UnreadBodySize)
	})
}

func TestCreditsOfAnotherCollectionDoNotOpenAFullGate(t *testing.T) {
	runCreditTest(t, func(f *creditFixture) {
		f.offerLoad(2*time.Second, serviceTime/3, func() { _ = f.appendToLog(bodySize, nil) })
		for f.gate.CheckOpen(time.Now()) == nil {
			f.calls.Go(func() { _ = f.appendToLog(bodySize, nil) })
			synctest.Wait()
		}
		reservation := f.pool.NewReservation()
		defer reservation.Release()
		require.NoError(f.t, f.waiter.AcquireCredit(f.t.Context(), new(InsertGate), bodySize, &reservation))
		require.Error(f.t, f.appendToLog(bodySize, reservation.Credit))
	})
}
