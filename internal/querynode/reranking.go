package querynode

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/scheduler"
	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
	"github.com/gunnarsen-visual/veclog/internal/search/filter"
)

// rankedRow is a candidate of a hybrid search, or of a search with rank_by.
type rankedRow struct {
	replica.Hit
	id        termindex.RowID
	textScore float32
	// score is that of rank_by. Only divideCandidates sets fusedScore.
	score, fusedScore float64
	// vectorRank and textRank count from 1 among the node's rows. Each is 0 if that ranking lacks the row.
	vectorRank, textRank int
	hasDistance          bool
}

func compareScores(left, right *rankedRow) int {
	if left.score != right.score {
		return cmp.Compare(right.score, left.score)
	}
	return bytes.Compare(left.GetKey(), right.GetKey())
}

// reranker answers one search with a querypb.Reranking.
type reranker struct {
	node    *queryNode
	indexes *collectionIndexSet
	shards  []*servedShard
	query   *searchQuery
	// rankBy may be nil.
	rankBy *filter.Filter
	// hitCount is that of querypb.Reranking, and share the part of the collection that shards hold.
	hitCount int
	share    float64
}

// runReranking takes the shards of runSearch.
func (n *queryNode) runReranking(ctx context.Context, collection *assignedCollection, shards []*servedShard, query *searchQuery, options *querypb.Reranking) (_ *querypb.SearchResponse, err error) {
	r := &reranker{node: n, indexes: collection.indexes, shards: shards, query: query, hitCount: int(options.HitCount), share: float64(len(shards)) / float64(collection.schema.ShardCount)}
	if query.terms = collection.indexes.terms; options.RankBy != "" || options.RanksAllMatches {
		if r.rankBy, err = filter.CompileContext(ctx, options.RankBy, filter.Options{IsRanking: true}); err != nil {
			return nil, convertRequestError(ctx, fmt.Errorf("rank_by: %w", err))
		}
	}
	if options.RanksAllMatches {
		return r.rankAllMatches(ctx)
	}
	// The first stage is an ordinary search by the vector, or by the text if there is none.
	first := *query
	if first.grouping, first.handoff = nil, newCandidateHandoff(); r.hasVector() {
		first.text = nil
	}
	defer first.handoff.releaseViews()
	firstResponse, err := n.runSearch(ctx, r.indexes, shards, first)
	held, isAnswered := first.handoff.getHits(firstResponse)
	if !isAnswered {
		return firstResponse, err
	}
	job := n.cores.StartJob(ctx, r.getClass())
	defer job.Finish()
	response, err := r.completeCandidates(ctx, job, firstResponse.Coverage, held)
	usage := job.Finish()
	if err != nil {
		return nil, err
	}
	response.IsApproximate, response.IsQueryVectorOutdated = firstResponse.IsApproximate, firstResponse.IsQueryVectorOutdated
	response.QueueWaitNs, response.Cost = firstResponse.QueueWaitNs+uint64(usage.WaitTime), firstResponse.Cost
	response.Cost.QueueNs += uint64(usage.WaitTime)
	response.Cost.CpuNs += uint64(usage.RunTime)
	return response, nil
}

func (r *reranker) hasVector() bool { return len(r.query.Vector) > 0 }

func (r *reranker) getClass() scheduler.Class {
	return getReadClass(r.shards, kindRowRead|kindGrouped|uint8(methodText), r.query.filter)
}

// completeCandidates adds the text ranking to the hits of the first stage, and returns the response with all candidates.
func (r *reranker) completeCandidates(ctx context.Context, job *scheduler.Job, coverage *querypb.Coverage, held heldHits) (response *querypb.SearchResponse, _ error) {
	core, err := job.AcquireCore(ctx)
	if err != nil {
		return nil, status.FromContextError(err).Err()
	}
	defer core.Release()
	lookup := lookUpTerms(r.query.terms, nil, coverage, held.views)
	defer lookup.release()
	err = replica.GuardReads(lookup.iterateViews(), func() error {
		rows, err := r.listCandidates(ctx, core, coverage, held)
		if err != nil {
			return err
		}
		if err := r.scoreRows(ctx, core, new(replica.RowVerifier).VerifyFields, lookup, rows); err != nil {
			return err
		}
		// buildResponse verifies the keys and groups that this compares.
		withContent, withoutContent := r.divideCandidates(rows)
		if r.hasVector() {
			r.computeDistances(core, withContent)
		}
		response, err = r.buildResponse(coverage, withContent, withoutContent)
		return err
	})
	return response, cmp.Or(checkFilterResult(ctx, r.query.filter), convertCorruption(err), checkCorruption(held.views))
}

// listCandidates returns the rows of both rankings, by ascending ID.
func (r *reranker) listCandidates(ctx context.Context, core *scheduler.Core, coverage *querypb.Coverage, held heldHits) ([]*rankedRow, error) {
	var textHits []replica.Hit
	if r.hasVector() && r.query.text != nil {
		textQuery := *r.query
		textQuery.grouping = nil
		var err error
		if textHits, _, err = findTextHits(ctx, core, &textQuery, coverage, held.views); err != nil {
			return nil, err
		}
	}
	storage := make([]rankedRow, 0, len(held.hits)+len(textHits))
	shardIndexes := mapViewsToShards(coverage, held.views)
	for index, hit := range held.hits {
		row := shardIndexes.newRankedRow(hit.StoredRow)
		if r.hasVector() {
			row.Distance, row.hasDistance, row.vectorRank = hit.Distance, true, index+1
		} else {
			row.textScore, row.textRank = -hit.Distance, index+1
		}
		storage = append(storage, row)
	}
	for index, hit := range textHits {
		row := shardIndexes.newRankedRow(hit.StoredRow)
		row.textScore, row.textRank = -hit.Distance, index+1
		storage = append(storage, row)
	}
	rows := make([]*rankedRow, len(storage))
	for index := range storage {
		rows[index] = &storage[index]
	}
	slices.SortFunc(rows, func(left, right *rankedRow) int {
		return cmp.Or(cmp.Compare(left.id, right.id), left.textRank-right.textRank)
	})
	for index := 1; index < len(rows); index++ {
		if previous, row := rows[index-1], rows[index]; previous.id == row.id {
			previous.textScore, previous.textRank = row.textScore, row.textRank
		}
	}
	return slices.CompactFunc(rows, func(left, right *rankedRow) bool { return left.id == right.id }), nil
}

// viewShards holds the shard index of each view of a read.
type viewShards map[*replica.View]uint32

func (s viewShards) newRankedRow(row replica.StoredRow) rankedRow {
	return rankedRow{Hit: replica.Hit{StoredRow: row}, id: termindex.NewRowID(s[row.GetView()], row.GetPosition())}
}

func mapViewsToShards(coverage *querypb.Coverage, views []*replica.View) viewShards {
	shardIndexes := make(viewShards, len(views))
	for index, view := range views {
		shardIndexes[view] = coverage.Shards[index]
	}
	return shardIndexes
}

// scoreRows sets the score of rows, which ascend by ID, and before that the values that rank_by and max_distance need.
func (r *reranker) scoreRows(ctx context.Context, core *scheduler.Core, verifyFields func(replica.StoredRow) error, lookup *termLookup, rows []*rankedRow) error {
	if r.hasVector() && (r.query.MaxDistance != nil || r.rankBy != nil && r.rankBy.ReadsDistance()) {
		r.computeDistances(core, rows)
	}
	if r.rankBy == nil {
		return nil
	}
	if r.query.text != nil && r.rankBy.ReadsTextScore() {
		if err := r.computeTextScores(lookup, rows); err != nil {
			return err
		}
	}
	var input filter.RankedRow
	for index, row := range rows {
		if index%replica.PrefetchRowCount == 0 {
			prefetchRankedRows(rows[index:min(index+replica.PrefetchRowCount, len(rows))])
		}
		if !r.isInRange(row) {
			continue
		}
		core.Yield()
		err := cmp.Or(verifyFields(row.StoredRow), ctx.Err())
		if err != nil {
			return err
		}
		input = filter.RankedRow{Key: row.GetKey(), Attributes: row.GetAttributes(), Distance: float64(row.Distance), TextScore: float64(row.textScore)}
		if row.score, err = r.rankBy.ComputeScore(&input); err != nil {
			return status.Errorf(codes.InvalidArgument, "rank_by: %v", err)
		}
	}
	return nil
}

// prefetchRankedRows takes at most replica.PrefetchRowCount rows.
func prefetchRankedRows(rows []*rankedRow) {
	var stored [replica.PrefetchRowCount]replica.StoredRow
	for index, row := range rows {
		stored[index] = row.StoredRow
	}
	replica.PrefetchFields(stored[:len(rows)])
}

// isInRange needs the distance of row if the search has a max_distance.
func (r *reranker) isInRange(row *rankedRow) bool {
	return r.query.MaxDistance == nil || row.Distance <= *r.query.MaxDistance
}

// computeDistances sets the distance of those of rows that have none. View.GetCorruption reports a corrupt vector.
func (r *reranker) computeDistances(core *scheduler.Core, rows []*rankedRow) {
	var buffers scoringBuffers
	missing := slices.DeleteFunc(slices.Clone(rows), func(row *rankedRow) bool { return row.hasDistance })
	for group := range slices.Chunk(missing, scoredGroupSize) {
		core.Yield()
		for index, row := range group {
			buffers.rows[index], buffers.vectors[index] = row.StoredRow, row.GetStoredVector()
		}
		r.indexes.vectors.ComputeDistances(r.query.Vector, buffers.vectors[:len(group)], buffers.distances[:len(group)], core.RunBlocking)
		new(replica.RowVerifier).VerifyVectors(buffers.rows[:len(group)])
		for index, row := range group {
			row.Distance, row.hasDistance = buffers.distances[index], true
		}
	}
}

// computeTextScores sets the text score of those of rows that the text ranking lacks.
func (r *reranker) computeTextScores(lookup *termLookup, rows []*rankedRow) error {
	missing := slices.DeleteFunc(slices.Clone(rows), func(row *rankedRow) bool { return row.textRank > 0 })
	if len(missing) == 0 {
		return nil
	}
	rowIDs, scores := make([]termindex.RowID, len(missing)), make([]float32, len(missing))
	for index, row := range missing {
		rowIDs[index] = row.id
	}
	err := r.query.text.scoreRows(lookup, rowIDs, scores)
	for index, row := range missing {
		row.textScore = scores[index]
	}
	return err
}

// buildResponse puts the rows without content first, because deferred rows follow all others.
func (r *reranker) buildResponse(coverage *querypb.Coverage, withContent, withoutContent []*rankedRow) (*querypb.SearchResponse, error) {
	getHits := func(rows []*rankedRow) []replica.Hit {
		hits := make([]replica.Hit, len(rows))
		for index, row := range rows {
			hits[index] = row.Hit
		}
		return hits
	}
	keysOnly := *r.query
	keysOnly.output = outputOptions{omitsAttributes: true, responseLimit: r.query.output.responseLimit}
	keys, err := buildResponse(coverage, getHits(withoutContent), &keysOnly)
	if err != nil {
		return nil, err
	}
	response, err := buildResponse(coverage, getHits(withContent), r.query)
	if err != nil {
		return nil, err
	}
	rows := slices.Concat(withoutContent, withContent)
	vectorCount, textCount := 0, 0
	for _, row := range rows {
		vectorCount, textCount = max(vectorCount, row.vectorRank), max(textCount, row.textRank)
	}
	candidates := &querypb.Candidates{
		FirstContentIndex: uint32(len(withoutContent)),
		VectorRanking:     make([]uint32, vectorCount), TextRanking: make([]uint32, textCount), TextScores: make([]float32, textCount),
	}
	for index, row := range rows {
		if row.vectorRank > 0 {
			candidates.VectorRanking[row.vectorRank-1] = uint32(index)
		}
		if row.textRank > 0 {
			candidates.TextRanking[row.textRank-1], candidates.TextScores[row.textRank-1] = uint32(index), row.textScore
		}
		if r.rankBy != nil {
			candidates.Scores = append(candidates.Scores, row.score)
		}
	}
	response.Hits, response.Candidates = append(keys.Hits, response.Hits...), candidates
	return response, nil
}
