package client

import (
	"context"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
)

const (
	keyBucketCount = 64
	// canceledPollInterval is short, because a call returns as soon as its goroutine sees the end of its context.
	canceledPollInterval = 100 * time.Microsecond
)

var keySeed = maphash.MakeSeed()

// runningCallTable holds the running writes of one collection that their callers can cancel. A caller may cancel one and write the
// same key at once, before the first call has recorded itself as abandoned. A context does not announce its end synchronously,
// so each write looks for such calls. The buckets keep that short while thousands of single-row writes are running.
type runningCallTable struct {
	// byKey holds the calls with one key, and others the remaining ones.
	byKey  [keyBucketCount]callBucket
	others callBucket
}

type callBucket struct {
	// count is the length of calls. It lets a search skip an empty bucket without the mutex.
	count atomic.Int64
	mutex sync.RWMutex
	calls []*runningCall
}

type runningCall struct {
	done   <-chan struct{}
	bucket *callBucket
	// index is that of the call in bucket.calls.
	index      int
	isFinished atomic.Bool
}

func getBucketIndex(key string) uint64 { return maphash.String(keySeed, key) % keyBucketCount }

// beginCall waits for the canceled calls that may have one of keys, and then registers a call. An empty list stands for every key.
// done belongs to the caller's context, from which ctx is derived. Even after an error, finishCall must follow once the call has
// recorded its outcome.
func (t *runningCallTable) beginCall(ctx context.Context, done <-chan struct{}, keys keyList) (*runningCall, *Error) {
	if canceled := t.listCanceledCalls(keys); len(canceled) > 0 {
		// The check of ctx below reports a failure.
		_ = wait.PollUntil(ctx, canceledPollInterval, func() bool {
			canceled = slices.DeleteFunc(canceled, func(other *runningCall) bool { return other.isFinished.Load() })
			return len(canceled) == 0
		})
	}
	var running *runningCall
	if done != nil {
		running = &runningCall{done: done, bucket: &t.others}
		if keys.count == 1 {
			running.bucket = &t.byKey[getBucketIndex(keys.getKey(0))]
		}
		running.bucket.addCall(running)
	}
	// A later write cannot have seen a call that was canceled before its registration, so that call must send nothing.
	if isClosed(done) {
		<-ctx.Done()
	}
	if err := ctx.Err(); err != nil {
		return running, convertError(status.FromContextError(err).Err())
	}
	return running, nil
}

func (t *runningCallTable) listCanceledCalls(keys keyList) []*runningCall {
	canceled := t.others.appendCanceledCalls(nil)
	if keys.count == 0 || keys.count >= keyBucketCount {
		for index := range t.byKey {
			canceled = t.byKey[index].appendCanceledCalls(canceled)
		}
		return canceled
	}
	for rowIndex := range keys.count {
		canceled = t.byKey[getBucketIndex(keys.getKey(rowIndex))].appendCanceledCalls(canceled)
	}
	return canceled
}

func (b *callBucket) addCall(running *runningCall) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	running.index, b.calls = len(b.calls), append(b.calls, running)
	b.count.Add(1)
}

func (b *callBucket) appendCanceledCalls(canceled []*runningCall) []*runningCall {
	if b.count.Load() == 0 {
		return canceled
	}
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	for _, running := range b.calls {
		if isClosed(running.done) {
			canceled = append(canceled, running)
		}
	}
	return canceled
}

// finishCall does nothing for nil.
func (r *runningCall) finishCall() {
	if r == nil {
		return
	}
	r.isFinished.Store(true)
	b := r.bucket
	b.mutex.Lock()
	defer b.mutex.Unlock()
	lastIndex := len(b.calls) - 1
	b.calls[r.index] = b.calls[lastIndex]
	b.calls[r.index].index = r.index
	b.calls = slices.Delete(b.calls, lastIndex, lastIndex+1)
	b.count.Add(-1)
}

func isClosed(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return false
	}
}
