package termindex

import (
	"math"
	"slices"
	"sync"

	"github.com/gunnarsen-visual/veclog/internal/format/termfile"
	"github.com/gunnarsen-visual/veclog/internal/search/textquery"
)

const (
	// A step of a ranking decodes about postingsPerStep postings. A small step raises the caller's minimum score sooner.
	postingsPerStep = 192
	// roundingMargin covers the rounding errors of a bound on the sum of the terms of a query.
	roundingMargin = 1 - 1e-4
)

// Ranking finds the rows with the highest BM25 scores. It includes superseded rows, so the views decide which are live. It is not
// safe for concurrent use.
//
// It takes the terms in the query's order, the rarest first, and scores each row under the first term that the row has. Such a row
// can gain only the scores of later terms. The first term usually finds rows that no row without it can pass, and the lists of the
// frequent terms are then only probed. journal/text-index.md compares the alternatives.
type Ranking struct {
	query   *textquery.Query
	applied []uint64
	// column is nil if the text index has been dropped. layout is retained.
	column    *column
	layout    *layout
	uncovered []Range
	// sources has the segments of layout in its order, and then the memtables.
	sources []textSource
	// The next step reads the postings of a term in a source, from nextRow on.
	termIndex, sourceIndex int
	nextRow                uint32
	decodedCount           int
	// skippedScore is that of SkipTies. strictMaxCost is its bound for the next step, or 0 if that has not been computed.
	skippedScore, strictMaxCost float32

	rankingBuffers
}

type rankingBuffers struct {
	fileLists     []termfile.WordList
	memtableLists []memtableWordList
	memtableRows  []tableRows
	sourceTerms   []sourceTerm
	batch         scoredBatch
	scoredRows    []ScoredRow
}

// ScoredRow is a row that matches a query.
type ScoredRow struct {
	ID    RowID
	Score float32
}

var rankingPool = sync.Pool{New: func() any { return &Ranking{} }}

// resizeKeeping returns length elements, which may keep earlier content and its buffers.
func resizeKeeping[Element any](buffer []Element, length int) []Element {
	return slices.Grow(buffer[:cap(buffer)], max(length-cap(buffer), 0))[:length]
}

// StartRanking has the contract of Lookup for applied. The caller must call Release.
func (c *Collection) StartRanking(query *textquery.Query, applied []uint64) *Ranking {
	r, scratch := rankingPool.Get().(*Ranking), acquireScratch()
	defer scratch.release()
	r.query, r.applied, r.column = query, applied, c.useColumn(query.Column)
	if r.column == nil {
		r.layout, r.uncovered = newLayout(nil, len(c.shards)), newUnindexed(applied).getStatistics().uncovered
		return r
	}
	r.readColumn(scratch)
	for shardIndex, end := range applied {
		if end > 0 {
			r.uncovered = r.layout.appendGaps(r.uncovered, scratch.spans, uint32(shardIndex), end, end)
		}
	}
	if c.node.metrics.lookups.Inc(); len(r.uncovered) > 0 {
		c.node.metrics.incompleteLookups.Inc()
		r.column.builds.request()
	}
	r.guardReads(func() { r.findWords(scratch) })
	return r
}

// readColumn copies what the ranking needs of the memtables, so that it does not delay the application of records.
func (r *Ranking) readColumn(scratch *scratch) {
	c, terms := r.column, r.query.Terms
	c.lock()
	defer c.unlock()
	r.layout, scratch.spans = c.layout.retain(), c.appendRecentSpansLocked(scratch.spans[:0])
	for index := range r.layout.segments {
		r.sources = append(r.sources, textSource{segment: &r.layout.segments[index]})
	}
	r.memtableRows, r.memtableLists = resizeKeeping(r.memtableRows, len(c.memtables)), resizeKeeping(r.memtableLists, len(c.memtables)*len(terms))
	for tableIndex, table := range c.memtables {
		r.memtableRows[tableIndex] = table.tableRows
		r.sources = append(r.sources, textSource{rows: &r.memtableRows[tableIndex], firstValidRows: table.firstValidRows})
		for index, term := range terms {
			table.findWord(&r.memtableLists[tableIndex*len(terms)+index], term.Word, &r.memtableRows[tableIndex])
		}
	}
}

func (r *Ranking) findWords(scratch *scratch) {
	terms := r.query.Terms
	r.fileLists, r.sourceTerms = resizeKeeping(r.fileLists, len(r.layout.segments)*len(terms)), resizeZeroed(r.sourceTerms, len(r.sources)*(len(terms)+1))
	for sourceIndex := range r.sources {
		r.sources[sourceIndex].terms = r.sourceTerms[sourceIndex*(len(terms)+1):][:len(terms)+1]
	}
	for sourceIndex := range r.sources {
		source := &r.sources[sourceIndex]
		for index, term := range terms {
			var list wordList
			if listIndex := sourceIndex*len(terms) + index; source.segment != nil {
				source.segment.FindWord(&r.fileLists[listIndex], term.Word, r.query.MeanLength, &scratch.Scratch)
				list = &r.fileLists[listIndex]
			} else {
				r.memtableLists[listIndex-len(r.fileLists)].readLinks(r.query.MeanLength)
				list = &r.memtableLists[listIndex-len(r.fileLists)]
			}
			if list.GetCount() > 0 {
				source.terms[index].list = list
			} else if r.query.RequiresAllTerms {
				clear(source.terms)
				break
			}
		}
		source.computeBounds(r.query)
	}
}

// guardReads leaves the report of corruption to GetError, and ends the ranking.
func (r *Ranking) guardReads(read func()) {
	if guardReads(r.layout.iterateSegments, func() error { read(); return nil }) != nil {
		r.sources, r.scoredRows = r.sources[:0], r.scoredRows[:0]
	}
}

// GetError returns ErrCorrupt if any result of r may have been wrong. Call it after the last of those.
func (r *Ranking) GetError() error {
	err := guardReads(r.layout.iterateSegments, func() error { return nil })
	if err != nil {
		r.column.dropCorruptSegments()
	}
	return err
}

// Release ends the use of r and of its results.
func (r *Ranking) Release() {
	_ = r.GetError() // This drops the corrupt files.
	r.layout.release()
	for index := range r.fileLists {
		r.fileLists[index].Release()
	}
	clear(r.memtableRows)
	clear(r.sources[:cap(r.sources)])
	*r = Ranking{sources: r.sources[:0], rankingBuffers: r.rankingBuffers}
	rankingPool.Put(r)
}

// GetUncoveredRanges returns, in ascending order, the positions that r omits because the index knows nothing about them.
func (r *Ranking) GetUncoveredRanges() []Range { return r.uncovered }

// GetDecodedCount returns the number of postings that FindNextRows has read so far.
func (r *Ranking) GetDecodedCount() int { return r.decodedCount }

// countLeadingTerms returns the number of terms under which a row can be scored.
func (r *Ranking) countLeadingTerms() int {
	if r.query.RequiresAllTerms {
		return min(len(r.query.Terms), 1)
	}
	return len(r.query.Terms)
}

// CountPostings returns the most postings that FindNextRows reads.
func (r *Ranking) CountPostings() (count int64) {
	for _, source := range r.sources {
		for _, term := range source.terms[:r.countLeadingTerms()] {
			if term.list != nil {
				count += int64(term.list.GetCount())
			}
		}
	}
	return count
}

// FindNextRows does a bounded amount of work, and returns rows that are valid until the next call. Together the calls return, once each,
// at least the matching rows whose score is at least the last minScore. minScore must not decrease. The caller may reorder the rows.
func (r *Ranking) FindNextRows(minScore float32) (rows []ScoredRow, hasMore bool) {
	r.scoredRows = r.scoredRows[:0]
	r.guardReads(func() {
		for startCount := r.decodedCount; r.hasMore() && len(r.scoredRows) == 0 && r.decodedCount-startCount < 16*postingsPerStep; {
			r.runStep(&r.sources[r.sourceIndex], minScore)
		}
	})
	return r.scoredRows, r.hasMore()
}

// SkipTies lets FindNextRows omit the rows with exactly score, which must be the next minScore.
func (r *Ranking) SkipTies(score float32) {
	if score != r.skippedScore {
		r.skippedScore, r.strictMaxCost = score, 0
	}
}

func (r *Ranking) hasMore() bool { return len(r.sources) > 0 && r.termIndex < r.countLeadingTerms() }

func (r *Ranking) runStep(source *textSource, minScore float32) {
	term, weight, minBound, b := &source.terms[r.termIndex], r.query.Terms[r.termIndex].Weight, minScore*roundingMargin, &r.batch
	isFinished := term.list == nil || term.maxScoreSum < minBound || r.nextRow >= source.getRowCount()
	if !isFinished && r.skippedScore > 0 && r.strictMaxCost == 0 {
		r.strictMaxCost = source.computeStrictMaxCost(r.query, r.termIndex, r.skippedScore)
		_, minCost := term.list.GetBounds()
		isFinished = r.strictMaxCost < minCost
	}
	if isFinished {
		if r.sourceIndex, r.nextRow, r.strictMaxCost = (r.sourceIndex+1)%len(r.sources), 0, 0; r.sourceIndex == 0 {
			r.termIndex++
		}
		return
	}
	maxCost := float32(math.Inf(1))
	if minOwnScore := minBound - source.terms[r.termIndex+1].maxScoreSum; minOwnScore > 0 {
		maxCost = textquery.ComputeMaxCost(weight, minOwnScore)
	}
	if r.skippedScore > 0 {
		maxCost = min(maxCost, r.strictMaxCost)
	}
	start, end := source.findReadRows(r.nextRow, term.list.GetCount(), r.applied)
	if r.nextRow = start; start == end {
		return
	}
	b.rows, b.frequencies, r.nextRow = term.list.AppendPostings(b.rows[:0], b.frequencies[:0], start, end, maxCost, postingsPerStep)
	r.decodedCount += len(b.rows)
	if r.query.RequiresAllTerms && minScore == 0 {
		// No score can exclude a row yet, and most rows lack a term.
		for _, later := range source.terms[1:len(r.query.Terms)] {
			b.filterRows(later.list, true)
		}
		r.scoreBatch(source)
		return
	}
	b.startScores(r.query, source)
	b.addTerm(weight, &source.terms[r.termIndex+1], minBound, false)
	b.addLaterTerms(r.query, source, r.termIndex+1, minBound)
	for _, earlier := range source.terms[:r.termIndex] {
		b.filterRows(earlier.list, false)
	}
	r.appendBatch(source, minScore)
}

func (r *Ranking) appendBatch(source *textSource, minScore float32) {
	for index, row := range r.batch.rows {
		if score := r.batch.scores[index]; score >= minScore && score > 0 {
			if id, isRead := source.getRowID(row, r.applied); isRead {
				r.scoredRows = append(r.scoredRows, ScoredRow{id, score})
			}
		}
	}
}

// ScoreRows returns those of rows, which ascend, that match and are not uncovered, in any order. It costs each row a probe for each
// term. The result is valid until the next call of a method.
func (r *Ranking) ScoreRows(rows []RowID) []ScoredRow {
	r.scoredRows = r.scoredRows[:0]
	if len(r.sources) == 0 {
		return nil
	}
	r.guardReads(func() {
		var recentRows []RowID
		for routes := r.layout.getRoutes(); len(rows) > 0; {
			route := routes.findRoute(rows[0])
			if route == nil {
				recentRows, rows = append(recentRows, rows[0]), rows[1:]
				continue
			}
			source := &r.sources[route.segmentIndex]
			run, last := &source.segment.GetRuns()[route.runIndex], NewRowID(rows[0].GetShardIndex(), route.end)
			for r.batch.rows = r.batch.rows[:0]; len(rows) > 0 && rows[0] <= last; rows = rows[1:] {
				if row, isFound := source.segment.FindRow(run, rows[0].GetPosition()); isFound {
					r.batch.rows = append(r.batch.rows, row)
				}
			}
			r.scoreBatch(source)
		}
		for index := len(r.layout.segments); index < len(r.sources) && len(recentRows) > 0; index++ {
			r.batch.rows = appendTableRows(r.batch.rows[:0], r.sources[index].rows, recentRows)
			r.scoreBatch(&r.sources[index])
		}
	})
	return r.scoredRows
}

// appendTableRows appends the indexes in table of ids, which ascend. A Bloom filter of one hash spares most rows the search.
func appendTableRows(rows []uint32, table *tableRows, ids []RowID) []uint32 {
	const bitCountLog = 15
	var filter [1 << bitCountLog / 64]uint64
	computeBit := func(id RowID) uint64 { return uint64(id) * 0x9e3779b97f4a7c15 >> (64 - bitCountLog) }
	for _, id := range ids {
		filter[computeBit(id)/64] |= 1 << (computeBit(id) % 64)
	}
	for row, id := range table.rowIDs {
		if bit := computeBit(id); filter[bit/64]>>(bit%64)&1 != 0 {
			if _, isFound := slices.BinarySearch(ids, id); isFound {
				rows = append(rows, uint32(row))
			}
		}
	}
	return rows
}

func (r *Ranking) scoreBatch(source *textSource) {
	if len(r.batch.rows) > 0 && source.terms[0].weightSum > 0 {
		r.batch.startScores(r.query, source)
		r.batch.addLaterTerms(r.query, source, 0, 0)
		r.appendBatch(source, 0)
	}
}
