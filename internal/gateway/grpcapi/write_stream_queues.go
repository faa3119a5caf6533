package grpcapi

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
)

const (
	// maxUnsentResultBytes stops a stream from accepting writes. It is also the size at which a response is cut.
	maxUnsentResultBytes  = 1 << 20
	deadlineSweepInterval = 10 * time.Millisecond
)

// resultQueue passes the results of one stream to its sender.
type resultQueue struct {
	// changed holds a value whenever takeResults has something to return.
	changed wait.Signal

	mutex       sync.Mutex
	hasCapacity sync.Cond
	results     []*veclogv1.StreamedResult
	resultBytes int
	// expectedCount is the number of started writes whose results have not been taken.
	expectedCount int
	closeCause    error
}

func newResultQueue() *resultQueue {
	q := &resultQueue{changed: wait.NewSignal()}
	q.hasCapacity.L = &q.mutex
	return q
}

// expectResults announces resultCount calls of addResult. It blocks while the queue is full, and fails once it is closed.
func (q *resultQueue) expectResults(resultCount int) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for q.resultBytes >= maxUnsentResultBytes && q.closeCause == nil {
		q.hasCapacity.Wait()
	}
	if q.closeCause == nil {
		q.expectedCount += resultCount
	}
	return q.closeCause
}

func (q *resultQueue) addResult(result *veclogv1.StreamedResult) {
	size := result.SizeVT()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.results, q.resultBytes = append(q.results, result), q.resultBytes+size
	q.notifyLocked()
}

// takeResults returns the results for one response. Once the queue is closed and none is expected, it returns the cause.
func (q *resultQueue) takeResults() ([]*veclogv1.StreamedResult, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.expectedCount == 0 {
		return nil, q.closeCause
	}
	count, size := 0, 0
	for ; count < len(q.results) && size < maxUnsentResultBytes; count++ {
		size += q.results[count].SizeVT()
	}
	taken := slices.Clone(q.results[:count])
	q.results = slices.Delete(q.results, 0, count)
	q.resultBytes -= size
	q.expectedCount -= count
	q.hasCapacity.Signal()
	q.notifyLocked()
	return taken, nil
}

// close keeps the first cause, which must not be nil.
func (q *resultQueue) close(cause error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.closeCause == nil {
		q.closeCause = cause
	}
	q.hasCapacity.Signal()
	q.notifyLocked()
}

func (q *resultQueue) notifyLocked() {
	if len(q.results) > 0 || q.expectedCount == 0 && q.closeCause != nil {
		q.changed.Notify()
	}
}

// deadlineList aborts the writes of one stream at their deadlines, with one timer for all of them.
type deadlineList struct {
	mutex sync.Mutex
	// A sweep is scheduled exactly while writes is not empty.
	writes []*streamedWrite
}

func (l *deadlineList) addWrite(write *streamedWrite) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.writes = append(l.writes, write); len(l.writes) == 1 {
		time.AfterFunc(deadlineSweepInterval, l.sweepWrites)
	}
}

// sweepWrites forgets the completed writes, and aborts those for which the next sweep would be too late.
func (l *deadlineList) sweepWrites() {
	nextSweepTime := time.Now().Add(deadlineSweepInterval)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.writes = slices.DeleteFunc(l.writes, func(write *streamedWrite) bool {
		if !write.isDone.Load() && write.deadline.Before(nextSweepTime) {
			write.abort(context.DeadlineExceeded)
		}
		return write.isDone.Load()
	})
	if len(l.writes) > 0 {
		time.AfterFunc(deadlineSweepInterval, l.sweepWrites)
	}
}
