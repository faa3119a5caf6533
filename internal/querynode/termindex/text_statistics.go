package termindex

// maxSummedRowCount bounds the rows whose liveness one sum of TextStatistics tests. A larger sum is scaled from the index's totals.
const maxSummedRowCount = 4096

// TextStatistics describes the live rows of some shards.
type TextStatistics struct {
	WordCount uint64
	// MatchCounts[i] rows have the query's Terms[i].
	MatchCounts []uint64
}

// ComputeStatistics returns exact sums where few rows contribute, which is where a superseded row could change a ranking. The views
// have liveRowCount rows, which isLive recognizes. The query must not require all terms, and FindNextRows must not have been called.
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
		statistics.WordCount = r.sumLiveRows(isLive, r.listRowLengths)
	}
	for termIndex := range r.query.Terms {
		var count uint64
		for _, source := range r.sources {
			if list := source.terms[termIndex].list; list != nil {
				count += uint64(list.GetCount())
			}
		}
		if count > maxSummedRowCount {
			count = uint64(float64(count) * liveShare)
		} else {
			count = r.sumLiveRows(isLive, func(source *textSource) { r.listPostings(source.terms[termIndex].list, source) })
		}
		statistics.MatchCounts = append(statistics.MatchCounts, count)
	}
	return statistics
}

// sumLiveRows sums the lengths of the live rows that fillBatch puts in r.batch for each source.
func (r *Ranking) sumLiveRows(isLive func(RowID) bool, fillBatch func(*textSource)) (sum uint64) {
	r.scoredRows = r.scoredRows[:0]
	r.guardReads(func() {
		for sourceIndex := range r.sources {
			source := &r.sources[sourceIndex]
			fillBatch(source)
			r.batch.scores = r.batch.scores[:0]
			for _, length := range r.batch.lengths {
				r.batch.scores = append(r.batch.scores, float32(length))
			}
			r.appendBatch(source, 0)
		}
	})
	// isLive reads the files of rows, whose page faults guardReads does not accept.
	for _, row := range r.scoredRows {
		if isLive(row.ID) {
			sum += uint64(row.Score)
		}
	}
	return sum
}

func (r *Ranking) listRowLengths(source *textSource) {
	b := &r.batch
	if b.rows = b.rows[:0]; source.segment != nil {
		b.rows = source.segment.AppendIndexedRows(b.rows, 0, source.getRowCount())
	} else {
		for row := range source.getRowCount() {
			b.rows = append(b.rows, row)
		}
	}
	if b.lengths = resizeKeeping(b.lengths, len(b.rows)); len(b.rows) > 0 {
		source.readLengths(b.rows, b.lengths)
	}
}

// listPostings gives each row of list, which may be nil, the length 1.
func (r *Ranking) listPostings(list wordList, source *textSource) {
	const unlimitedCost = 1e20
	b := &r.batch
	if b.rows, b.lengths = b.rows[:0], b.lengths[:0]; list != nil {
		b.rows, b.frequencies, _ = list.AppendPostings(b.rows, b.frequencies[:0], 0, source.getRowCount(), unlimitedCost, maxSummedRowCount+1)
	}
	for range b.rows {
		b.lengths = append(b.lengths, 1)
	}
}
