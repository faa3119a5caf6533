package termindex

import (
	"sort"

	"github.com/gunnarsen-visual/veclog/internal/format/termfile"
	"github.com/gunnarsen-visual/veclog/internal/search/textquery"
)

// computeStrictMaxCost returns an argument of AppendPostings for the term at termIndex that keeps every row that can score above score
// under that term. It is negative if none can. The other bounds have a margin for rounding, so they cannot exclude a tie.
// This one repeats the arithmetic of a score, each step of which is monotonic in the length and the frequencies.
func (s *textSource) computeStrictMaxCost(query *textquery.Query, termIndex int, score float32) float32 {
	var laterTerms []textquery.Term
	var laterFrequencies []uint8
	for index := termIndex + 1; index < len(query.Terms); index++ {
		if list := s.terms[index].list; list != nil {
			maxFrequency, _ := list.GetBounds()
			laterTerms, laterFrequencies = append(laterTerms, query.Terms[index]), append(laterFrequencies, maxFrequency)
		}
	}
	list, maxCost := s.terms[termIndex].list, float32(-1)
	maxFrequency, _ := list.GetBounds()
	for frequency := maxFrequency; frequency > 0; frequency-- {
		excludedLength := sort.Search(termfile.MaxRowLength+1, func(length int) bool {
			norm := query.ComputeNorm(uint16(length))
			maxScore := textquery.ScoreTerm(query.Terms[termIndex].Weight, frequency, norm)
			for index, later := range laterTerms {
				maxScore += textquery.ScoreTerm(later.Weight, laterFrequencies[index], norm)
			}
			return maxScore <= score
		})
		if excludedLength > int(frequency) {
			maxCost = max(maxCost, list.ComputeMaxCost(frequency, uint16(excludedLength-1)))
		}
	}
	return maxCost
}
