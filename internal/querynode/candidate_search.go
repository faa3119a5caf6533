package querynode

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/liveindex"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/scheduler"
	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
)

// scoredGroupSize vectors are still in the CPU cache when their checksums are computed.
const scoredGroupSize = 64

var infinity = float32(math.Inf(1))

// candidateScorer is an exact search of the candidates of a lookup. It is safe for concurrent use.
type candidateScorer struct {
	// index need not have lists. It decides how vectors are read from the disk.
	index       *liveindex.Collection
	query       *searchQuery
	best        groupedTopK[replica.Hit]
	vectorCount atomic.Int64
}

// scoringBuffers belong to one worker.
type scoringBuffers struct {
	vectors   [scoredGroupSize][]byte
	distances [scoredGroupSize]float32
	rows      [scoredGroupSize]replica.StoredRow
	hits      [scoredGroupSize]replica.Hit
}

var scoringBufferPool = sync.Pool{New: func() any { return new(scoringBuffers) }}

func newCandidateScorer(index *liveindex.Collection, query *searchQuery) *candidateScorer {
	// Corruption could move a row into a full group, or make it lose a tie. View.GetCorruption returns these errors.
	verifyFields := func(hit replica.Hit) { _ = new(replica.RowVerifier).VerifyFields(hit.StoredRow) }
	return &candidateScorer{index: index, query: query, best: groupedTopK[replica.Hit]{
		grouping: query.grouping, topK: query.TopK, getDistance: func(hit replica.Hit) float32 { return hit.Distance },
		getAttributes: func(hit replica.Hit) []byte {
			verifyFields(hit)
			return hit.GetAttributes()
		},
		compare: func(left, right replica.Hit) int {
			if left.Distance == right.Distance {
				verifyFields(left)
				verifyFields(right)
			}
			return compareHits(left, right)
		},
	}}
}

// scoreBatch evaluates the filter either on all rows before it reads their vectors, or only on the rows that would become hits.
// The second is cheaper if most rows pass, as selected ones do, or if the filter costs more than a distance.
func (s *candidateScorer) scoreBatch(ctx context.Context, batch *candidateBatch) (err error) {
	buffers := scoringBufferPool.Get().(*scoringBuffers)
	defer func() {
		*buffers = scoringBuffers{}
		scoringBufferPool.Put(buffers)
	}()
	rows, filter, bound := batch.rows, s.query.filter, s.limitDistance(s.best.collectHits(nil))
	filtersFirst := !batch.isSelected && (!filter.isExpensive() || bound == infinity)
	if filtersFirst {
		if rows, err = batch.selectMatches(ctx, filter, rows); err != nil {
			return err
		}
	}
	s.vectorCount.Add(int64(len(rows)))
	for group := range slices.Chunk(rows, scoredGroupSize) {
		if batch.core.Yield(); ctx.Err() != nil {
			return ctx.Err()
		}
		hits := s.scoreRows(buffers, batch, group, bound)
		if !filtersFirst {
			if hits, err = s.selectHits(ctx, buffers, batch, hits); err != nil {
				return err
			}
		}
		if len(hits) > 0 {
			bound = s.limitDistance(s.best.collectHits(hits))
		}
	}
	return nil
}

// scoreSelectedRows is scoreBatch for rows that lookup selects, on a core that the caller holds.
func (s *candidateScorer) scoreSelectedRows(ctx context.Context, core *scheduler.Core, lookup *termLookup, selected []termindex.RowID) error {
	batch := candidateBatchPool.Get().(*candidateBatch)
	defer batch.release()
	batch.core, batch.isSelected, batch.verifier = core, true, newFieldVerifier(core, false)
	batch.rows = lookup.appendLiveRows(batch.rows, selected)
	return s.scoreBatch(ctx, batch)
}

func (s *candidateScorer) limitDistance(bound float32) float32 {
	if s.query.MaxDistance != nil {
		return min(bound, *s.query.MaxDistance)
	}
	return bound
}

// scoreRows returns those of rows whose distance is at most bound.
func (s *candidateScorer) scoreRows(buffers *scoringBuffers, batch *candidateBatch, rows []replica.StoredRow, bound float32) []replica.Hit {
	for index, row := range rows {
		buffers.vectors[index] = row.GetStoredVector()
	}
	s.index.ComputeDistances(s.query.Vector, buffers.vectors[:len(rows)], buffers.distances[:len(rows)], batch.core.RunBlocking)
	new(replica.RowVerifier).VerifyVectors(rows)
	hits := buffers.hits[:0]
	for index, row := range rows {
		if distance := buffers.distances[index]; distance <= bound {
			hits = append(hits, replica.Hit{StoredRow: row, Distance: distance})
		}
	}
	return hits
}

// selectHits returns those of hits that pass the filter, but without grouping only the nearest TopK and their ties.
func (s *candidateScorer) selectHits(ctx context.Context, buffers *scoringBuffers, batch *candidateBatch, hits []replica.Hit) ([]replica.Hit, error) {
	slices.SortFunc(hits, func(left, right replica.Hit) int { return cmp.Compare(left.Distance, right.Distance) })
	matches, topK := hits[:0], s.query.TopK
	for group := range slices.Chunk(hits, topK) {
		if s.query.grouping == nil && len(matches) >= topK && group[0].Distance > matches[topK-1].Distance {
			break
		}
		for index, hit := range group {
			buffers.rows[index] = hit.StoredRow
		}
		rows, err := batch.selectMatches(ctx, s.query.filter, buffers.rows[:len(group)])
		if err != nil {
			return nil, err
		}
		for _, hit := range group {
			if len(rows) > 0 && rows[0] == hit.StoredRow {
				matches, rows = append(matches, hit), rows[1:]
			}
		}
	}
	return matches, nil
}

// searchCandidates is the attempt of methodMatches or methodFullPass.
func (n *queryNode) searchCandidates(ctx context.Context, indexes *collectionIndexSet, shards []*servedShard, query *searchQuery, attempt plannedAttempt) attemptOutcome {
	read, startTime := admittedRead{node: n}, time.Now()
	if attempt.method == methodFullPass {
		var err error
		if read, err = n.beginAdmittedRead(ctx, indexes, shards, query.filter, query.isRefusable); err != nil {
			return newFailure(err)
		}
	} else {
		read.filteredRead = beginFilteredRead(indexes, shards, query.filter)
	}
	defer read.end()
	admissionTime := time.Since(startTime)
	switch waitCost := (searchCost{queueTime: admissionTime}); {
	case read.isFullPass() || !read.prefersScan():
	case attempt.method == methodMatches:
		return attemptOutcome{kind: outcomeTooManyMatches, cost: waitCost}
	case read.uncoveredRowCount == 0 && read.decidesFilter(query.filter):
		// The term index has been built since the previous attempt.
		return attemptOutcome{kind: outcomeIndexChanged, cost: waitCost}
	}
	job := n.cores.StartJob(ctx, query.getClass(shards))
	defer job.Finish()
	scorer := newCandidateScorer(indexes.vectors, query)
	err := read.readCandidates(ctx, job, n.getWorkerCount(query), func(batch *candidateBatch) error { return scorer.scoreBatch(ctx, batch) })
	usage := job.Finish()
	if ctx.Err() != nil {
		return newFailure(status.FromContextError(ctx.Err()).Err())
	}
	var outcome attemptOutcome
	if guardErr := replica.GuardReads(read.iterateViews(), func() error {
		outcome = scorer.buildOutcome(err, read.termLookup, read.coverage, read.read.views)
		return nil
	}); guardErr != nil {
		return newFailure(convertCorruption(guardErr))
	}
	if outcome.kind == outcomeAnswered {
		outcome.response.QueueWaitNs, read.coverage.LagMs, read.coverage.LacksLists = uint64(usage.WaitTime), n.lagMs.Load(), lacksLists(attempt.scanMethod)
	}
	outcome.cost = searchCost{queueTime: admissionTime + usage.WaitTime, cpuTime: usage.RunTime, vectorCount: int(scorer.vectorCount.Load())}
	return outcome
}

// buildOutcome takes the error of the read of the candidates of lookup.
func (s *candidateScorer) buildOutcome(err error, lookup *termLookup, coverage *querypb.Coverage, views []*replica.View) attemptOutcome {
	outcome := s.query.buildOutcome(s.best.appendResult(nil), err, lookup, coverage, views)
	if outcome.method = methodMatches; lookup.uncoveredRowCount > 0 {
		outcome.method = methodFullPass
	}
	return outcome
}
