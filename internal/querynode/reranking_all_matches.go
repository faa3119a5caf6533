package querynode

import (
	"context"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
)

// rankAllMatches returns the top_k rows by rank_by. With a vector, a row need not match the text.
func (r *reranker) rankAllMatches(ctx context.Context) (response *querypb.SearchResponse, _ error) {
	filter, startTime := r.query.filter, time.Now()
	if !r.hasVector() {
		filter = r.query.text.restrictFilter(filter)
	}
	read, err := r.node.beginAdmittedRead(ctx, r.indexes, r.shards, filter, r.query.isRefusable)
	if err != nil {
		return nil, err
	}
	defer read.end()
	admissionTime, job := time.Since(startTime), r.node.cores.StartJob(ctx, r.getClass())
	defer job.Finish()
	// Corruption could move a row into a full group, or make it lose a tie. View.GetCorruption returns these errors.
	verifyFields := func(row *rankedRow) { _ = new(replica.RowVerifier).VerifyFields(row.StoredRow) }
	best := groupedTopK[*rankedRow]{
		grouping: r.query.grouping, topK: r.query.TopK, getDistance: getNegatedScore,
		getAttributes: func(row *rankedRow) []byte {
			verifyFields(row)
			return row.GetAttributes()
		},
		compare: func(left, right *rankedRow) int {
			if left.score == right.score {
				verifyFields(left)
				verifyFields(right)
			}
			return compareScores(left, right)
		},
	}
	isDecided, shardIndexes := read.decidesFilter(filter), mapViewsToShards(read.coverage, read.read.views)
	err = read.readCandidates(ctx, job, r.node.cores.GetCoreCount(), func(batch *candidateBatch) error {
		matches, err := batch.findMatches(ctx, filter, isDecided || filter == nil)
		if err != nil {
			return err
		}
		return r.rankMatches(ctx, batch, read.termLookup, matches, shardIndexes, &best)
	})
	if err == nil {
		err = replica.GuardReads(read.iterateViews(), func() error {
			core, err := job.AcquireCore(ctx)
			if err != nil {
				return err
			}
			defer core.Release()
			rows := best.appendResult(nil)
			if r.hasVector() {
				r.computeDistances(core, rows)
			}
			if response, err = r.buildResponse(read.coverage, rows, nil); err == nil {
				response.IsQueryVectorOutdated = r.query.row.isOutdated(read.coverage, func(index int) *replica.View { return read.read.views[index] })
			}
			return err
		})
	}
	usage := job.Finish()
	if err := read.checkResult(ctx, filter, err); err != nil {
		return nil, err
	}
	cost, method := searchCost{queueTime: admissionTime + usage.WaitTime, cpuTime: usage.RunTime}, methodMatches
	if read.uncoveredRowCount > 0 {
		method = methodFullPass
	}
	response.QueueWaitNs, response.Cost, read.coverage.LagMs = uint64(usage.WaitTime), cost.encode(method), r.node.lagMs.Load()
	return response, nil
}

// getNegatedScore never orders two rows in the opposite order of compareScores, although it rounds.
func getNegatedScore(row *rankedRow) float32 { return float32(-row.score) }

// rankMatches scores matches, which are rows of batch in their order, and offers them to best.
func (r *reranker) rankMatches(
	ctx context.Context, batch *candidateBatch, lookup *termLookup, matches []replica.StoredRow, shardIndexes viewShards, best *groupedTopK[*rankedRow],
) error {
	storage, rows := make([]rankedRow, len(matches)), make([]*rankedRow, len(matches))
	for index, stored := range matches {
		storage[index], rows[index] = shardIndexes.newRankedRow(stored), &storage[index]
	}
	if err := r.scoreRows(ctx, batch.core, batch.verifier.verifyFields, lookup, rows); err != nil {
		return err
	}
	bound := best.collectHits(nil)
	var hits []*rankedRow
	for group := range slices.Chunk(rows, scoredGroupSize) {
		batch.core.Yield()
		hits = hits[:0]
		for _, row := range group {
			// The copy keeps the result from retaining storage.
			if r.isInRange(row) && getNegatedScore(row) <= bound {
				hits = append(hits, new(*row))
			}
		}
		if len(hits) > 0 {
			bound = best.collectHits(hits)
		}
	}
	return nil
}
