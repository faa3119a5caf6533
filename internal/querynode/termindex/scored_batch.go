package termindex

import "github.com/gunnarsen-visual/veclog/internal/search/textquery"

// scoredBatch holds ascending row numbers of one source while their scores are summed. All its slices have one element for each row.
type scoredBatch struct {
	rows []uint32
	// frequencies belongs to the term that was read last.
	frequencies   []uint8
	lengths       []uint16
	norms, scores []float32
}

// startScores follows the assignment of rows. It keeps frequencies.
func (b *scoredBatch) startScores(query *textquery.Query, source *textSource) {
	count := len(b.rows)
	b.frequencies, b.lengths = resizeKeeping(b.frequencies, count), resizeKeeping(b.lengths, count)
	b.norms, b.scores = resizeKeeping(b.norms, count), resizeZeroed(b.scores, count)
	source.readLengths(b.rows, b.lengths)
	for index, length := range b.lengths {
		b.norms[index] = query.ComputeNorm(length)
	}
}

func (b *scoredBatch) truncate(count int) {
	b.rows, b.frequencies, b.norms, b.scores = b.rows[:count], b.frequencies[:count], b.norms[:count], b.scores[:count]
}

// addTerm adds the term whose frequencies b has, and removes the rows that the terms from next on cannot raise to minBound.
func (b *scoredBatch) addTerm(weight float32, next *sourceTerm, minBound float32, isRequired bool) {
	rows := b.rows
	frequencies, norms, scores := b.frequencies[:len(rows)], b.norms[:len(rows)], b.scores[:len(rows)]
	minFrequency, later, keptCount := convertBool(isRequired), *next, 0
	for index, row := range rows {
		norm := norms[index]
		score := scores[index] + textquery.ScoreTerm(weight, frequencies[index], norm)
		rows[keptCount], norms[keptCount], scores[keptCount] = row, norm, score
		keptCount += int(convertBool(score+later.getMaxScore(norm) >= minBound) & convertBool(frequencies[index] >= minFrequency))
	}
	b.truncate(keptCount)
}

func (b *scoredBatch) addLaterTerms(query *textquery.Query, source *textSource, firstIndex int, minBound float32) {
	for index := firstIndex; index < len(query.Terms) && len(b.rows) > 0; index++ {
		if list := source.terms[index].list; list != nil {
			list.ReadFrequencies(b.rows, b.frequencies)
			b.addTerm(query.Terms[index].Weight, &source.terms[index+1], minBound, query.RequiresAllTerms)
		}
	}
}

// filterRows keeps the rows that list has if keepsMembers is set, and otherwise the others. It does nothing for a nil list.
// It precedes startScores or follows the last addTerm, so it need not keep the norms.
func (b *scoredBatch) filterRows(list wordList, keepsMembers bool) {
	if list == nil || len(b.rows) == 0 {
		return
	}
	list.ReadFrequencies(b.rows, b.frequencies)
	b.norms, b.scores = resizeKeeping(b.norms, len(b.rows)), resizeKeeping(b.scores, len(b.rows))
	keptCount := 0
	for index, frequency := range b.frequencies {
		b.rows[keptCount], b.scores[keptCount] = b.rows[index], b.scores[index]
		keptCount += int(convertBool((frequency != 0) == keepsMembers))
	}
	b.truncate(keptCount)
}
