package termindex

import "math"

const (
	// maxSummedRowCount bounds the rows whose liveness one sum of TextStatistics tests. A larger sum is estimated.
	maxSummedRowCount = 4096
	// An estimate tests about sampleSize postings, from at most maxSampledBlockCount blocks of each source.
	sampleSize, maxSampledBlockCount = 1024, 256
	unlimitedCost                    = 1e20
)

// TextStatistics describes the live rows of some shards.
type TextStatistics struct {
	WordCount uint64
	// MatchCounts[i] rows have the query's Terms[i].
	MatchCounts []uint64
}

// ComputeStatistics returns exact sums where few rows contribute, which is where a superseded row could change a ranking. The views
// have liveRowCount rows outside the uncovered ranges, which isLive recognizes.
// The query must not require all terms, and FindNextRows must not have been called.
func (r *Ranking) ComputeStatistics(liveRowCount int64, isLive func(RowID) bool) TextStatistics {
	var indexedRowCount, wordCount int64
	for _, source := range r.sources {
		if source.segment != nil {
			indexedRowCount, wordCount = indexedRowCount+source.segment.GetIndexedRowCount(), wordCount+source.segment.GetWordCount()
		} else {
			indexedRowCount, wordCount = indexedRowCount+int64(len(source.rows.rowIDs)), wordCount+source.rows.wordCount
		}
	}
	// Keys are hashed, so the live rows of the read shards are a sample of the indexed ones.
	liveShare := float64(liveRowCount) / float64(max(indexedRowCount, 1))
	statistics := TextStatistics{WordCount: uint64(float64(wordCount) * liveShare)}
	if indexedRowCount <= 4*maxSummedRowCount {
		statistics.WordCount = uint64(r.sumLiveRows(isLive, r.listRowLengths))
	}
	for termIndex := range r.query.Terms {
		var count uint64
		for _, source := range r.sources {
			if list := source.terms[termIndex].list; list != nil {
				count += uint64(list.GetCount())
			}
		}
		statistics.MatchCounts = append(statistics.MatchCounts, r.countLivePostings(termIndex, count, liveShare, isLive))
	}
	return statistics
}

// countLivePostings is exact if postingCount, that of the term in all sources, is at most maxSummedRowCount.
//
// Otherwise it scales postingCount by liveShare, which changes least between two reads, as far as a sample of the postings permits.
// liveShare alone would keep a word frequent after an update has removed it from nearly all rows.
func (r *Ranking) countLivePostings(termIndex int, postingCount uint64, liveShare float64, isLive func(RowID) bool) uint64 {
	total, sampledShare := float64(postingCount), 1.0
	if postingCount > maxSummedRowCount {
		sampledShare = sampleSize / total
	}
	liveCount := r.sumLiveRows(isLive, func(source *textSource) { r.samplePostings(source.terms[termIndex].list, source, sampledShare) })
	if postingCount > maxSummedRowCount {
		// This is two standard errors of the sample.
		margin := 2 * math.Sqrt(liveCount*max(total-liveCount, 0)/sampleSize)
		liveCount = min(max(total*liveShare, liveCount-margin, 0), liveCount+margin)
	}
	return uint64(math.Round(liveCount))
}

// sumLiveRows sums the scores of the live rows that fillBatch puts in r.batch for each source.
func (r *Ranking) sumLiveRows(isLive func(RowID) bool, fillBatch func(*textSource)) (sum float64) {
	r.scoredRows = r.scoredRows[:0]
	r.guardReads(func() {
		for sourceIndex := range r.sources {
			r.batch.rows, r.batch.scores = r.batch.rows[:0], r.batch.scores[:0]
			fillBatch(&r.sources[sourceIndex])
			r.appendBatch(&r.sources[sourceIndex], 0)
		}
	})
	// isLive reads the files of rows, whose page faults guardReads does not accept.
	for _, row := range r.scoredRows {
		if isLive(row.ID) {
			sum += float64(row.Score)
		}
	}
	return sum
}

// listRowLengths scores each row of source with its length.
func (r *Ranking) listRowLengths(source *textSource) {
	b := &r.batch
	if source.segment != nil {
		b.rows = source.segment.AppendIndexedRows(b.rows, 0, source.getRowCount())
	} else {
		for row := range source.getRowCount() {
			b.rows = append(b.rows, row)
		}
	}
	if b.lengths = resizeKeeping(b.lengths, len(b.rows)); len(b.rows) > 0 {
		source.readLengths(b.rows, b.lengths)
	}
	for _, length := range b.lengths {
		b.scores = append(b.scores, float32(length))
	}
}

// samplePostings selects about share of the rows of list, which may be nil, and scores each with the postings that it represents.
func (r *Ranking) samplePostings(list wordList, source *textSource, share float64) {
	if list == nil {
		return
	}
	b, rowCount, skippedRowCount := &r.batch, source.getRowCount(), uint64(0)
	if share < 1 {
		skippedRowCount = uint64(rowCount / maxSampledBlockCount)
	}
	b.frequencies = b.frequencies[:0]
	for start := uint64(0); start < uint64(rowCount); {
		var next uint32
		b.rows, b.frequencies, next = list.AppendPostings(b.rows, b.frequencies, uint32(start), rowCount, unlimitedCost, len(b.rows)+1)
		start = uint64(next) + skippedRowCount
	}
	count := min(int(math.Ceil(share*float64(list.GetCount()))), len(b.rows))
	for index := range count {
		b.rows[index] = b.rows[(2*index+1)*len(b.rows)/(2*count)]
		b.scores = append(b.scores, float32(list.GetCount())/float32(count))
	}
	b.rows = b.rows[:count]
}
