package querynode

import (
	"cmp"
	"context"
	"sync"
	"unsafe"

	"golang.org/x/sync/semaphore"

	"github.com/gunnarsen-visual/veclog/internal/base/pagecache"
	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/scheduler"
	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
)

const (
	// candidateBatchSize selected rows are listed with one call of the term index.
	candidateBatchSize = 4096
	// A further worker pays off for candidatesPerWorker rows, which take a few milliseconds.
	candidatesPerWorker = 16384
	// workerByteCount is about the stack of a worker, and batchByteCount the buffers of a candidateBatch.
	workerByteCount = 16 << 10
	batchByteCount  = candidateBatchSize * int64(unsafe.Sizeof(replica.StoredRow{})+unsafe.Sizeof(termindex.RowID(0)))
)

// candidateBatch is live candidates of a lookup, and the buffers of one worker.
type candidateBatch struct {
	core *scheduler.Core
	rows []replica.StoredRow
	// isSelected is set for rows that the index has selected, whose fields are not verified. The others are uncovered and verified.
	isSelected bool
	verifier   fieldVerifier
	// selected has the IDs of rows among others if isSelected is set. With termLookup.omitsSelectedRows it has only live rows, and rows is empty.
	selected []termindex.RowID

	missingPages [][]byte
}

var candidateBatchPool = sync.Pool{New: func() any { return new(candidateBatch) }}

func (b *candidateBatch) release() {
	clear(b.rows)
	b.core, b.rows, b.verifier = nil, b.rows[:0], fieldVerifier{}
	candidateBatchPool.Put(b)
}

// candidateReader passes each live candidate of a lookup to one call of visit.
type candidateReader struct {
	lookup *termLookup
	// visit is called concurrently, with a core. It may reorder and overwrite the rows.
	visit func(*candidateBatch) error

	// mutex guards the work that remains: the selected rows after lastRow, and runs.
	mutex        sync.Mutex
	lastRow      termindex.RowID
	hasListedAll bool
	runs         []replica.RowRun
}

func newCandidateReader(lookup *termLookup, visit func(*candidateBatch) error) *candidateReader {
	r := &candidateReader{lookup: lookup, visit: visit, hasListedAll: lookup.matches == nil}
	for _, positions := range lookup.uncovered {
		r.runs = lookup.views[positions.ShardIndex].AppendRuns(r.runs, positions.Start, positions.End)
	}
	return r
}

// readInParallel uses up to maxWorkerCount cores of job. sharedCores is nil, or has a unit for each core that the reads which use it may hold.
func (r *candidateReader) readInParallel(ctx context.Context, job *scheduler.Job, maxWorkerCount int, sharedCores *semaphore.Weighted) error {
	memory := getReadMemory(ctx)
	readBatch := func() (isDone bool, _ error) {
		if sharedCores != nil {
			if err := sharedCores.Acquire(ctx, 1); err != nil {
				return false, err
			}
			defer sharedCores.Release(1)
		}
		core, err := job.AcquireCore(ctx)
		if err != nil {
			return false, err
		}
		defer core.Release()
		// A worker that waits for a core between two batches holds no buffers.
		if !memory.charge(batchByteCount) {
			return false, errReadMemoryExhausted
		}
		defer memory.release(batchByteCount)
		batch := candidateBatchPool.Get().(*candidateBatch)
		defer batch.release()
		batch.core = core
		return r.readBatch(ctx, batch)
	}
	workerCount := min(maxWorkerCount, 1+int(r.lookup.estimateCandidateCount()/candidatesPerWorker))
	stacks := memoryCharge{memory: memory}
	defer stacks.release()
	if !stacks.growTo(int64(workerCount) * workerByteCount) {
		return errReadMemoryExhausted
	}
	return replica.GuardReads(r.lookup.iterateViews(), func() error {
		return parallel.Workers{Count: workerCount}.RunEach(ctx, workerCount, func(int) error {
			defer r.discardWork()
			for {
				if isDone, err := readBatch(); isDone || err != nil {
					return err
				}
			}
		})
	})
}

func (r *candidateReader) readBatch(ctx context.Context, batch *candidateBatch) (isDone bool, err error) {
	if err := ctx.Err(); err != nil {
		return false, err
	}
	runs, isDone := r.takeWork(batch)
	batch.isSelected, batch.verifier = len(runs) == 0, newFieldVerifier(batch.core, len(runs) > 0)
	if batch.isSelected && r.lookup.omitsSelectedRows {
		batch.rows, batch.selected = batch.rows[:0], r.lookup.removeDeadRows(batch.selected)
		return isDone, r.visit(batch)
	} else if batch.isSelected {
		batch.rows = r.lookup.appendLiveRows(batch.rows[:0], batch.selected)
		return isDone, r.visit(batch)
	}
	batch.missingPages = runs[0].Prefetch(batch.missingPages[:0])
	defer pagecache.Evict(batch.missingPages)
	if batch.rows, err = runs[0].AppendLiveRows(batch.rows[:0]); err != nil {
		return false, err
	}
	return isDone, r.visit(batch)
}

// discardWork stops the other workers if one has failed.
func (r *candidateReader) discardWork() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.hasListedAll, r.runs = true, nil
}

// takeWork returns one run, or none after it has set batch.selected.
func (r *candidateReader) takeWork(batch *candidateBatch) (runs []replica.RowRun, isLast bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if batch.selected = batch.selected[:0]; r.hasListedAll {
		runs = r.runs[:min(1, len(r.runs))]
		r.runs = r.runs[len(runs):]
	} else if batch.selected = r.lookup.matches.AppendRows(batch.selected, r.lastRow, termindex.MaxRowID, candidateBatchSize); len(batch.selected) < candidateBatchSize {
		r.hasListedAll = true
	} else {
		r.lastRow = batch.selected[candidateBatchSize-1]
	}
	return runs, r.hasListedAll && len(r.runs) == 0
}

// selectMatches returns those of rows, which belong to the batch, that pass filter. It overwrites rows.
func (b *candidateBatch) selectMatches(ctx context.Context, filter *rowFilter, rows []replica.StoredRow) ([]replica.StoredRow, error) {
	matches := rows[:0]
	for index, row := range rows {
		if b.isSelected && index%replica.PrefetchRowCount == 0 {
			replica.PrefetchFields(rows[index:min(index+replica.PrefetchRowCount, len(rows))])
		}
		if isMatch, err := b.verifier.matchRow(ctx, filter, row); err != nil {
			return nil, err
		} else if isMatch {
			matches = append(matches, row)
		}
	}
	// A filter rejects every row once ctx has ended.
	return matches, cmp.Or(filter.getError(), ctx.Err())
}

// findMatches returns the rows of the batch that pass filter, in their order. isDecided is termLookup.decidesFilter.
func (b *candidateBatch) findMatches(ctx context.Context, filter *rowFilter, isDecided bool) ([]replica.StoredRow, error) {
	if b.isSelected && isDecided {
		return b.rows, nil
	}
	return b.selectMatches(ctx, filter, b.rows)
}

// prepareRows yields the core, and then verifies the fields of up to replica.PrefetchRowCount rows of the batch for immediate use.
func (b *candidateBatch) prepareRows(rows []replica.StoredRow) error {
	if b.core.Yield(); b.isSelected {
		return new(replica.RowVerifier).VerifyRowFields(rows)
	}
	for _, row := range rows {
		if err := b.verifier.verifyFields(row); err != nil {
			return err
		}
	}
	return nil
}
