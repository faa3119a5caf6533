package termindex

import (
	"github.com/gunnarsen-visual/veclog/internal/format/termfile"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

const (
	// postingCost is about the nanoseconds in which a posting is tested against a set of rows.
	postingCost = 3
	// A frequent term has more than one in maxFrequentTermCount of a segment's postings.
	maxFrequentTermCount = 16384
)

// frequentTerm is a term of a segment, with the number of its postings.
type frequentTerm struct {
	term     termquery.Term
	rowCount uint64
}

// frequentTerms holds all scalar terms of a segment that have more than threshold postings, in ascending order.
type frequentTerms struct {
	terms     []frequentTerm
	threshold uint64
}

// listRows holds the counted rows of one segment of a column of elements. It is a facet.Source.
type listRows struct {
	attachedSegment
	reader     *sourceReader
	hasObjects bool
	rows       *termfile.RowSet
	rowCount   uint64
	// counts holds the results of CountTerm, which a lower threshold would compute again.
	counts map[termquery.Term]uint64
}

// addRow reports whether the segment has the elements of the row at position of r, which is live in a view at applied.
func (s *listRows) addRow(r *route, position, applied uint64) bool {
	if s.hasObjects || s.states[r.runIndex].MinApplied > applied {
		return false
	}
	rowNumber, isFound := s.FindRow(&s.GetRuns()[r.runIndex], position)
	if isFound {
		if s.rows == nil {
			s.rows, s.counts = s.NewRowSet(), map[termquery.Term]uint64{}
		}
		s.rows.AddRow(rowNumber)
		s.rowCount++
	}
	return isFound
}

// GetRowCount implements facet.Source.
func (s *listRows) GetRowCount() uint64 { return s.rowCount }

// EstimateCost implements facet.Source.
func (s *listRows) EstimateCost() int64 {
	return postingCost*s.GetPostingCount() + termCost*int64(s.GetTermCount())
}

// VisitTerms implements facet.Source. A term with at most threshold postings cannot have more rows, so its postings are not read.
func (s *listRows) VisitTerms(threshold uint64, visit func(term []byte, rowCount uint64)) {
	if frequent := s.getFrequentTerms(threshold); frequent != nil {
		for _, candidate := range frequent.terms {
			if candidate.rowCount <= threshold {
				continue
			} else if count := s.countTerm(candidate.term, threshold+1); count > threshold {
				visit([]byte(candidate.term), count)
			}
		}
		return
	}
	s.visitDictionary(threshold, func(cursor *termfile.Cursor) {
		if count, _ := cursor.CountRowsIn(s.rows, int(threshold+1), &s.reader.scratch.Scratch); uint64(count) > threshold {
			visit(cursor.GetTerm(), uint64(count))
		}
	})
}

// visitDictionary calls visit at each scalar's term with more than threshold postings. It reports whether it has reached the end.
func (s *listRows) visitDictionary(threshold uint64, visit func(*termfile.Cursor)) (isComplete bool) {
	cursor := &s.reader.cursor
	// The terms of containers and instants follow those of all scalars.
	for cursor.Seek(s.File, ""); cursor.IsValid() && string(cursor.GetTerm()) < string(termquery.ContainerTerm); cursor.Advance() {
		if !s.reader.shouldContinue() {
			return false
		} else if uint64(cursor.GetRowCount()) > threshold {
			visit(cursor)
		}
	}
	return true
}

// getFrequentTerms returns nil unless the segment's frequent terms include all with more than threshold postings. They spare each
// count a pass over the dictionary.
func (s *listRows) getFrequentTerms(threshold uint64) *frequentTerms {
	frequent := s.frequentTerms.Load()
	if frequent == nil {
		frequent = &frequentTerms{threshold: uint64(s.GetPostingCount() / maxFrequentTermCount)}
		if threshold < frequent.threshold || !s.visitDictionary(frequent.threshold, func(cursor *termfile.Cursor) {
			frequent.terms = append(frequent.terms, frequentTerm{termquery.Term(cursor.GetTerm()), uint64(cursor.GetRowCount())})
		}) {
			return nil
		}
		s.frequentTerms.Store(frequent)
	}
	if threshold < frequent.threshold {
		return nil
	}
	return frequent
}

// CountTerm implements facet.Source.
func (s *listRows) CountTerm(term termquery.Term) uint64 { return s.countTerm(term, 0) }

// countTerm may return any lower number instead of a count below minCount.
func (s *listRows) countTerm(term termquery.Term, minCount uint64) uint64 {
	if count, isKnown := s.counts[term]; isKnown || !s.reader.shouldContinue() || !s.reader.seekTerm(s.segment, term) {
		return count
	}
	count, isExact := s.reader.cursor.CountRowsIn(s.rows, int(minCount), &s.reader.scratch.Scratch)
	if isExact {
		s.counts[term] = uint64(count)
	}
	return uint64(count)
}
