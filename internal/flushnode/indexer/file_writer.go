package indexer

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/format/indexfile"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/segment"
)

const (
	// listingTimeout bounds a sweep, so that a hung request stops a shard's index files only for that long.
	listingTimeout       = 30 * time.Second
	trainingPollInterval = time.Second
)

// fileWriter makes the index files of one shard and one codebook follow the shard's manifest.
type fileWriter struct {
	shard    *Shard
	codebook *activeCodebook
	wakeUp   wait.Signal
	// seals is guarded by the collection's mutex.
	seals []retainedSeal

	// The fields below belong to run's goroutine.

	// files is nil until the first listing. It holds the segments that have a file, with a manifest entry if this writer has seen one.
	files    map[manifest.SegmentID]*manifest.Segment
	jobs     map[manifest.SegmentID]context.CancelFunc
	results  chan jobResult
	failures map[manifest.SegmentID]failure
	sweeps   sweepSchedule
	// missingRowCount is this writer's part of Counters.MissingRows.
	missingRowCount int64
}

type jobResult struct {
	segment manifest.Segment
	err     error
}

type failure struct {
	count     int
	retryTime time.Time
}

// sweepSchedule follows the cycle of the segments' garbage collection: take a manifest as the read state, wait for the
// grace period, then delete the files of the segments that the read state had retired.
type sweepSchedule struct {
	readState manifest.Manifest
	dueTime   time.Time
	// isIdle is set if a sweep has used readState, so that the next one only looks for late uploads and lost files.
	isIdle       bool
	failureCount int
}

func newFileWriter(shard *Shard, codebook *activeCodebook) *fileWriter {
	return &fileWriter{
		shard: shard, codebook: codebook, wakeUp: wait.NewSignal(), results: make(chan jobResult),
		jobs: map[manifest.SegmentID]context.CancelFunc{}, failures: map[manifest.SegmentID]failure{},
	}
}

func (w *fileWriter) run(ctx context.Context) {
	defer func() {
		for range len(w.jobs) {
			<-w.results
		}
		w.setMissingRowCount(0)
	}()
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-w.wakeUp:
		case <-timer.C:
		case result := <-w.results:
			w.applyResult(ctx, result)
		case <-ctx.Done():
			return
		}
		// A seal is offered before its commit, so this order finds the offer of each seal in the manifest.
		current := *w.shard.manifest.Load()
		seals := w.takeSeals()
		for _, seal := range seals {
			w.startSealJob(ctx, seal)
		}
		w.removeRetiredSegments(current)
		w.sweepIfDue(ctx, current)
		timer.Reset(time.Until(w.startMissingFiles(ctx, current, w.sweeps.dueTime)))
	}
}

func (w *fileWriter) takeSeals() (seals []retainedSeal) {
	w.shard.collection.mutex.Lock()
	defer w.shard.collection.mutex.Unlock()
	seals, w.seals = w.seals, nil
	return seals
}

// isRetired reports whether a segment, which may be a seal that awaits its commit, is in no manifest from current on.
func isRetired(current manifest.Manifest, id manifest.SegmentID) bool {
	return id.Start < current.Checkpoint && !current.Contains(id)
}

func (w *fileWriter) removeRetiredSegments(current manifest.Manifest) {
	for id, cancel := range w.jobs {
		if isRetired(current, id) {
			cancel()
		}
	}
	for id := range w.failures {
		if isRetired(current, id) {
			delete(w.failures, id)
		}
	}
}

// isOutgrown reports whether the codebook is about to be replaced. Its files would take idle cores from the training.
func (w *fileWriter) isOutgrown() bool {
	c := w.shard.collection
	return isBuilding(c.Catalog.GetState().Indexes[c.schema.Id])
}

func (w *fileWriter) startSealJob(ctx context.Context, seal retainedSeal) {
	if w.jobs[seal.segment.SegmentID] != nil || w.isOutgrown() {
		seal.release(w.shard.collection.retainedBytes, 0)
		return
	}
	w.startJob(ctx, &fileJob{segment: seal.segment, seal: &seal})
}

// startMissingFiles starts jobs for the segments without a file, newest first. It returns the earlier of deadline and
// the next retry.
func (w *fileWriter) startMissingFiles(ctx context.Context, current manifest.Manifest, deadline time.Time) time.Time {
	if w.files == nil {
		return deadline
	}
	c, now := w.shard.collection, time.Now()
	// A few shards need several jobs each to use every worker.
	maxJobCount := 1 + uploadsPerWorker*c.workerCount/int(c.schema.ShardCount)
	isOutgrown := w.isOutgrown()
	var missingRowCount int64
	for _, entry := range slices.Backward(current.Segments) {
		if _, hasFile := w.files[entry.SegmentID]; hasFile {
			w.files[entry.SegmentID] = &entry
			continue
		}
		missingRowCount += entry.RowCount
		retryTime := w.failures[entry.SegmentID].retryTime
		if isOutgrown {
			retryTime = now.Add(trainingPollInterval)
		}
		if now.Before(retryTime) {
			deadline = slices.MinFunc([]time.Time{deadline, retryTime}, time.Time.Compare)
		} else if len(w.jobs) <= maxJobCount && w.jobs[entry.SegmentID] == nil {
			w.startJob(ctx, &fileJob{segment: entry, sources: w.listSources(entry.SegmentID)})
		}
	}
	w.setMissingRowCount(missingRowCount)
	return deadline
}

func (w *fileWriter) setMissingRowCount(rowCount int64) {
	w.shard.collection.Counters.MissingRows.Add(rowCount - w.missingRowCount)
	w.missingRowCount = rowCount
}

// listSources returns the segments with a file that lie within id, ordered by start, without those that another contains.
func (w *fileWriter) listSources(id manifest.SegmentID) (sources []manifest.Segment) {
	for _, entry := range w.files {
		if entry != nil && id.Start <= entry.Start && entry.End <= id.End {
			sources = append(sources, *entry)
		}
	}
	slices.SortFunc(sources, func(left, right manifest.Segment) int {
		return cmp.Or(cmp.Compare(left.Start, right.Start), cmp.Compare(right.End, left.End))
	})
	var coveredEnd uint64
	return slices.DeleteFunc(sources, func(source manifest.Segment) bool {
		isContained := source.End <= coveredEnd
		coveredEnd = max(coveredEnd, source.End)
		return isContained
	})
}

func (w *fileWriter) startJob(ctx context.Context, job *fileJob) {
	job.shard, job.failureCount = w.shard, w.failures[job.segment.SegmentID].count
	ctx, cancel := context.WithCancel(ctx)
	w.jobs[job.segment.SegmentID] = cancel
	entry := job.segment
	go func() {
		defer cancel()
		w.results <- jobResult{entry, job.run(ctx, w.codebook)}
	}()
}

func (w *fileWriter) applyResult(ctx context.Context, result jobResult) {
	c, id := w.shard.collection, result.segment.SegmentID
	delete(w.jobs, id)
	isObsolete := isRetired(*w.shard.manifest.Load(), id)
	if isObsolete && w.sweeps.isIdle {
		// The file may have been stored after the last sweep.
		w.sweeps.isIdle, w.sweeps.dueTime = false, time.Now().Add(c.GracePeriod)
	}
	switch {
	case result.err == nil && w.files != nil:
		w.files[id] = &result.segment
	case result.err != nil && !isObsolete:
		c.ReportFailure(ctx, "write_index_file", id.GetObjectKey(w.shard.id), result.err)
		delay := retryBackoff.GetDelay(w.failures[id].count)
		if errors.Is(result.err, segment.ErrCorrupt) && delay == retryBackoff.Max {
			// Each attempt encodes the rows before the corruption again.
			delay = max(delay, c.IdleInterval)
		}
		w.failures[id] = failure{w.failures[id].count + 1, time.Now().Add(delay)}
	}
}

func (w *fileWriter) sweepIfDue(ctx context.Context, current manifest.Manifest) {
	c, s := w.shard.collection, &w.sweeps
	if !time.Now().Before(s.dueTime) {
		if err := w.sweepFiles(ctx, s.readState); err != nil {
			c.ReportFailure(ctx, "collect_index_files", w.shard.id.String(), err)
			s.isIdle, s.dueTime = false, time.Now().Add(retryBackoff.GetDelay(s.failureCount))
			s.failureCount++
			return
		}
		s.isIdle, s.dueTime, s.failureCount = true, time.Now().Add(c.IdleInterval), 0
	}
	if s.isIdle && s.readState.Version != current.Version {
		delay := c.GracePeriod
		if s.readState.Version == 0 {
			// A change of owner does not extend the deadline of the files that were retired before it.
			delay = min(delay, current.Statistics.Erasure.GetGarbageDeadline(c.GracePeriod).Sub(c.ReadErasureClock()))
		}
		s.readState, s.isIdle, s.dueTime = current, false, time.Now().Add(delay)
	}
}

// sweepFiles replaces w.files with a listing, and deletes the files of the segments that readState had retired.
func (w *fileWriter) sweepFiles(ctx context.Context, readState manifest.Manifest) error {
	ctx, cancel := context.WithTimeout(ctx, listingTimeout)
	defer cancel()
	c := w.shard.collection
	objects := indexfile.Shard{Store: c.Store, ID: w.shard.id, Layout: indexfile.Layout{CodebookID: w.codebook.reference.Id}}
	listed, err := objects.ListFiles(ctx)
	if err != nil {
		return err
	}
	previous := w.files
	w.files = make(map[manifest.SegmentID]*manifest.Segment, len(listed))
	for _, id := range listed {
		w.files[id] = previous[id]
	}
	current := *w.shard.manifest.Load()
	for _, id := range listed {
		// A compaction output that is newer than readState is not in readState either.
		if isRetired(readState, id) && !current.Contains(id) {
			if err := objects.DeleteFile(ctx, id); err != nil {
				return err
			}
			delete(w.files, id)
			c.Counters.DeletedFiles.Add(1)
		}
	}
	return nil
}
