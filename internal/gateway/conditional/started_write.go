package conditional

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/gunnarsen-visual/veclog/internal/base/clock"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/gateway/admission"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
)

// startedWrite is one call of Start. Its usual steps, a shared read and one append, run in their callbacks, because a
// goroutine that waits for each doubles the cost of a single-row write (journal/row-versions.md). After a failed
// read or a stale append, it continues on a goroutine, as Run would.
type startedWrite struct {
	execution
	parts  []*part
	memory *admission.Reservation
	onDone func(Outcome, error)

	mutex sync.Mutex
	// isReading is cleared by the first of finishRead and abort, which then owns the write.
	isReading bool
	// abortCause is nil before abort. stepAborts ends the steps that have started since the read.
	abortCause error
	stepAborts []func(cause error)
}

// Start is Run without blocking, for an Insert or a Delete of at most MaxBatchedRowCount rows that has no condition. The result of
// such a request is never invalid. Start calls onDone once, possibly before it returns, and at the latest soon after abort. onDone must not block.
func (e *Executor) Start(target *backend.Collection, request *Request, header record.WriteHeader, ageTime clock.Instant,
	memory *admission.Reservation, onDone func(Outcome, error),
) (abort func(cause error)) {
	s := &startedWrite{
		execution: execution{Executor: e, target: target, request: request, header: header, ageTime: ageTime},
		parts:     splitRows(request.Rows, target.Schema.ShardCount), memory: memory, onDone: onDone, isReading: true,
	}
	if _, err := e.batcher.joinBatch(s.getQueueID(), s.listKeys(s.parts), s); err != nil {
		s.abort(err)
	}
	return s.abort
}

func (s *startedWrite) abort(cause error) {
	s.mutex.Lock()
	wasReading, stepAborts := s.isReading, s.stepAborts
	s.isReading, s.abortCause = false, cause
	s.mutex.Unlock()
	if wasReading {
		s.onDone(Outcome{}, cause)
	}
	for _, abortStep := range stepAborts {
		abortStep(cause)
	}
}

// addStep makes abort call abortStep, or calls it at once after an abort.
func (s *startedWrite) addStep(abortStep func(cause error)) {
	s.mutex.Lock()
	cause := s.abortCause
	s.stepAborts = append(s.stepAborts, abortStep)
	s.mutex.Unlock()
	if cause != nil {
		abortStep(cause)
	}
}

// finishRead receives nil if the shared read has failed.
func (s *startedWrite) finishRead(stored *storedRows) {
	s.mutex.Lock()
	wasReading := s.isReading
	s.isReading = false
	s.mutex.Unlock()
	if !wasReading {
		return
	}
	if stored == nil {
		s.readsAlone = true
		go s.finishBlocking(func(ctx context.Context) (Outcome, error) { return s.writeParts(ctx, s.parts, s.memory.GetSize()) })
		return
	}
	s.computeParts(context.Background(), s.parts, stored)
	permit, err := s.admitFirstWrites(s.parts)
	if err != nil {
		s.onDone(Outcome{}, err)
		return
	}
	s.addStep(s.reader.Log.StartAppend(s.target.Schema, s.buildWrites(s.parts, false), func(results []logclient.AppendResult) {
		recordResults(s.parts, results)
		if s.releasePermit(permit, s.parts); slices.ContainsFunc(s.parts, func(p *part) bool { return !p.isDone }) {
			go s.finishBlocking(func(ctx context.Context) (Outcome, error) { return s.retryStaleWrites(ctx, s.parts), nil })
		} else {
			s.onDone(buildOutcome(s.parts), nil)
		}
	}))
}

func (s *startedWrite) finishBlocking(finish func(context.Context) (Outcome, error)) {
	ctx, cancel := context.WithCancelCause(s.memory.Attach(context.Background()))
	defer cancel(nil)
	s.addStep(cancel)
	outcome, err := finish(ctx)
	if err != nil {
		// The end of ctx is reported as a cancellation, even if its cause is the write's deadline.
		err = cmp.Or(context.Cause(ctx), err)
	}
	s.onDone(outcome, err)
}
