package termindex

import (
	"cmp"
	"math"
	"slices"
)

const (
	// The sample of a word's postings grows until it has minLivePostingCount live rows, or is complete. A word with fewer live rows
	// is therefore counted exactly, however many superseded rows have it.
	minLivePostingCount = 4096
	// The sample of the row lengths has at most maxRowsPerLiveLength rows for each live row that it should have.
	maxRowsPerLiveLength = 32
	// A sample takes about rowsPerSampledBlock rows from each of at least minSampledBlockCount blocks of a source.
	// A block has about rowsPerBlock rows.
	rowsPerSampledBlock, minSampledBlockCount, rowsPerBlock = 8, 16, 48
	// The liveness of about testedBatchSize rows is tested at once.
	testedBatchSize = 4096
	unlimitedCost   = 1e20
)

// TextStatistics describes the live rows of some shards.
type TextStatistics struct {
	WordCount uint64
	// MatchCounts[i] rows have the query's Terms[i].
	MatchCounts []uint64
}

// DeadRowRemover returns the live ones of rows, which ascend. It may overwrite rows.
type DeadRowRemover func(rows []RowID) ([]RowID, error)

// ComputeStatistics returns exact sums where few live rows contribute, and otherwise estimates from samples. The views have
// liveRowCount rows outside the uncovered ranges. WordCount follows from the lengths of about lengthCount live rows, and is 0 if that is.
// The error is ErrCorrupt, or that of removeDeadRows.
// The query must not require all terms, and FindNextRows must not have been called.
func (r *Ranking) ComputeStatistics(liveRowCount int64, lengthCount int, removeDeadRows DeadRowRemover) (TextStatistics, error) {
	s := &rowSampler{ranking: r, sources: r.sources, removeDeadRows: removeDeadRows, liveRowCount: float64(liveRowCount)}
	for index := range s.sources {
		s.indexedRowCount += s.sources[index].listAllRows().rowCount
	}
	var statistics TextStatistics
	if lengthCount > 0 {
		statistics.WordCount = uint64(math.Round(s.countLiveWords(float64(lengthCount))))
	}
	for termIndex := range r.query.Terms {
		statistics.MatchCounts = append(statistics.MatchCounts, uint64(math.Round(s.countLivePostings(termIndex))))
	}
	return statistics, s.err
}

// sampledList is the postings of one word in a source, or all indexed rows of the source.
type sampledList struct {
	source *textSource
	// postings is nil for all rows. Only then is wordCount set.
	postings            wordList
	rowCount, wordCount float64
}

func (s *textSource) listAllRows() sampledList {
	if s.segment != nil {
		return sampledList{source: s, rowCount: float64(s.segment.GetIndexedRowCount()), wordCount: float64(s.segment.GetWordCount())}
	}
	return sampledList{source: s, rowCount: float64(len(s.rows.rowIDs)), wordCount: float64(s.rows.wordCount)}
}

// appendBlock appends the rows of the block that has the row number start, and returns the start of the next block.
func (l *sampledList) appendBlock(b *scoredBatch, start uint32) (next uint32) {
	if l.postings != nil {
		b.rows, b.frequencies, next = l.postings.AppendPostings(b.rows, b.frequencies[:0], start, start+1, unlimitedCost, len(b.rows)+1)
		return next
	}
	if next = min(start+rowsPerBlock, l.source.getRowCount()); l.source.segment != nil {
		b.rows = l.source.segment.AppendIndexedRows(b.rows, start, next)
		return next
	}
	for row := start; row < next; row++ {
		b.rows = append(b.rows, row)
	}
	return next
}

// rowSample sums the sampled rows of one list. Rows of the shards that the views omit count as dead.
type rowSample struct{ rowCount, liveRowCount, wordCount, liveWordCount float64 }

// rowSampler tests samples of the rows of a ranking for their liveness.
type rowSampler struct {
	ranking                       *Ranking
	sources                       []textSource
	removeDeadRows                DeadRowRemover
	liveRowCount, indexedRowCount float64
	ids                           []RowID
	// err ends all further samples.
	err error
}

func (s *rowSampler) getLiveShare() float64 { return s.liveRowCount / max(s.indexedRowCount, 1) }

// countLiveWords scales the exact words of each source by the live share of the words in its sample. The result thus has no error
// from the lengths of the rows as long as few are dead.
func (s *rowSampler) countLiveWords(lengthCount float64) float64 {
	var lists []sampledList
	var wordCount float64
	for index := range s.sources {
		lists = append(lists, s.sources[index].listAllRows())
		wordCount += lists[index].wordCount
	}
	if liveShare := s.getLiveShare(); liveShare == 0 || liveShare == 1 {
		return wordCount * liveShare
	}
	share := lengthCount / max(s.liveRowCount, s.indexedRowCount/maxRowsPerLiveLength)
	var liveRowCount, liveWordCount float64
	for _, list := range lists {
		sample := s.sampleList(&list, share)
		liveRowCount += list.rowCount * sample.liveRowCount / max(sample.rowCount, 1)
		liveWordCount += list.wordCount * sample.liveWordCount / max(sample.wordCount, 1)
	}
	if liveRowCount == 0 {
		return wordCount * s.getLiveShare()
	}
	return liveWordCount * s.liveRowCount / liveRowCount
}

// countLivePostings returns the number of live rows with a term. An estimate is the term's postings times the live share of all rows,
// which changes least between two reads, as far as the error of the sample permits.
func (s *rowSampler) countLivePostings(termIndex int) float64 {
	var lists []sampledList
	var postingCount float64
	for index := range s.sources {
		if postings := s.sources[index].terms[termIndex].list; postings != nil {
			lists = append(lists, sampledList{source: &s.sources[index], postings: postings, rowCount: float64(postings.GetCount())})
			postingCount += float64(postings.GetCount())
		}
	}
	scaledCount := postingCount * s.getLiveShare()
	if scaledCount == 0 || scaledCount == postingCount {
		return scaledCount
	}
	const plannedCount = 1.25 * minLivePostingCount
	for share := plannedCount / scaledCount; s.err == nil; {
		var estimate, sampledCount float64
		for _, list := range lists {
			sample := s.sampleList(&list, share)
			estimate, sampledCount = estimate+list.rowCount*sample.liveRowCount/max(sample.rowCount, 1), sampledCount+sample.liveRowCount
		}
		if share >= 1 {
			return estimate
		} else if sampledCount >= minLivePostingCount {
			// This is four standard errors of independent rows, because the rows of a block tend to be superseded together.
			margin := 4 * estimate * math.Sqrt(max(1-estimate/postingCount, 0)/sampledCount)
			return min(max(scaledCount, estimate-margin), estimate+margin)
		}
		share *= max(plannedCount/max(sampledCount, 1), 2)
	}
	return 0
}

// sampleList tests about share of the rows of list, or all of them if share is at least 1.
func (s *rowSampler) sampleList(list *sampledList, share float64) rowSample {
	// The blocks of a sample can miss the postings of a word that only consecutive rows have.
	for share = max(share, minSampledBlockCount/max(list.rowCount, 1)); ; share *= 4 {
		if sample := s.sampleBlocks(list, share); share >= 1 || sample.rowCount >= share*list.rowCount/4 || s.err != nil {
			return sample
		}
	}
}

// computeFraction spreads any arithmetic sequence of numbers evenly over [0, 1), and is the same for each read.
func computeFraction(number uint32) float64 { return float64(number*0x9e3779b9) / (1 << 32) }

// sampleBlocks divides the row numbers into equal intervals, and reads one block of each. The block's offset in its interval varies,
// because the runs of a file are about equally long, and their first rows are superseded first.
func (s *rowSampler) sampleBlocks(list *sampledList, share float64) (sample rowSample) {
	b, endRow := &s.ranking.batch, list.source.getRowCount()
	intervalSize, keptShare := 0.0, share
	if blockCount := max(share*list.rowCount/rowsPerSampledBlock, minSampledBlockCount); blockCount*rowsPerBlock < list.rowCount {
		intervalSize, keptShare = float64(endRow)/blockCount, share*list.rowCount/(blockCount*rowsPerBlock)
	}
	for interval, next := uint32(0), uint32(0); next < endRow && s.err == nil; {
		s.err = guardReads(s.ranking.layout.iterateSegments, func() error {
			for b.rows = b.rows[:0]; next < endRow && len(b.rows) < testedBatchSize; interval++ {
				if next = max(next, uint32((float64(interval)+computeFraction(interval))*intervalSize)); next < endRow {
					next = list.appendBlock(b, next)
				}
			}
			b.rows = slices.DeleteFunc(b.rows, func(row uint32) bool { return computeFraction(row) >= keptShare })
			s.convertBatch(list, &sample)
			return nil
		})
		// This reads the files of rows, whose page faults guardReads does not accept.
		if s.err == nil {
			s.err = s.addLiveRows(&sample)
		}
	}
	return sample
}

// convertBatch adds the rows of the ranking's batch to sample. It leaves those of the views in scoredRows, with their lengths as scores.
func (s *rowSampler) convertBatch(list *sampledList, sample *rowSample) {
	r, b := s.ranking, &s.ranking.batch
	r.scoredRows, b.lengths = r.scoredRows[:0], resizeZeroed(b.lengths, len(b.rows))
	if list.postings == nil && len(b.rows) > 0 {
		list.source.readLengths(b.rows, b.lengths)
	}
	for index, row := range b.rows {
		sample.rowCount, sample.wordCount = sample.rowCount+1, sample.wordCount+float64(b.lengths[index])
		if id, isRead := list.source.getRowID(row, r.applied); isRead {
			r.scoredRows = append(r.scoredRows, ScoredRow{id, float32(b.lengths[index])})
		}
	}
	if list.source.segment == nil {
		slices.SortFunc(r.scoredRows, func(left, right ScoredRow) int { return cmp.Compare(left.ID, right.ID) })
	}
}

// addLiveRows follows convertBatch.
func (s *rowSampler) addLiveRows(sample *rowSample) error {
	s.ids = s.ids[:0]
	for _, row := range s.ranking.scoredRows {
		s.ids = append(s.ids, row.ID)
	}
	liveIDs, err := s.removeDeadRows(s.ids)
	for _, row := range s.ranking.scoredRows {
		if len(liveIDs) > 0 && liveIDs[0] == row.ID {
			sample.liveRowCount, sample.liveWordCount, liveIDs = sample.liveRowCount+1, sample.liveWordCount+float64(row.Score), liveIDs[1:]
		}
	}
	return err
}
