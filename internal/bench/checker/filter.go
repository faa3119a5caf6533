package checker

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
)

// Filter passes the rows that have a rank in [FirstRank, EndRank), and all of its terms. The zero value passes every row.
type Filter struct {
	FirstRank, EndRank int
	// IsCorrelated selects the rank that depends on the vector.
	IsCorrelated bool
	// isBySubject makes a row's subject that rank.
	isBySubject bool
	// isByDate tests the rank that is independent of the vector through the date, which increases with it.
	isByDate bool
	// Keywords and Contributor are the terms, of which 0 means none. They need Config.HasTerms.
	Keywords    [2]uint32
	Contributor uint32
}

// NewFilter returns a filter with random bounds that passes the fraction selectivity of the rows.
func NewFilter(random *rand.Rand, selectivity float64, isCorrelated bool) Filter {
	width := max(1, int(math.Round(selectivity*RankCount)))
	first := random.IntN(RankCount - width + 1)
	return Filter{FirstRank: first, EndRank: first + width, IsCorrelated: isCorrelated}
}

// NewDateFilter is NewFilter for a range of dates. It needs Config.HasTerms.
func NewDateFilter(random *rand.Rand, selectivity float64) Filter {
	filter := NewFilter(random, selectivity, false)
	filter.isByDate = true
	return filter
}

// NewSubjectFilter returns a filter for a random list of subjects, which hold the fraction selectivity of the rows,
// and at least 1%. It needs Config.HasSubjects.
func NewSubjectFilter(random *rand.Rand, selectivity float64) Filter {
	width := max(1, int(math.Round(selectivity*subjectCount)))
	first := random.IntN(subjectCount - width + 1)
	return Filter{FirstRank: first * ranksPerSubject, EndRank: (first + width) * ranksPerSubject, IsCorrelated: true, isBySubject: true}
}

// HasTerms reports whether f tests a keyword or the contributor.
func (f Filter) HasTerms() bool { return f.Keywords != [2]uint32{} || f.Contributor != 0 }

// GetSelectivity returns the expected fraction of rows that pass f.
func (f Filter) GetSelectivity() float64 {
	selectivity := 1.0
	if f.EndRank != 0 {
		selectivity = float64(f.EndRank-f.FirstRank) / RankCount
	}
	for _, keyword := range f.Keywords {
		if keyword != 0 {
			selectivity *= getKeywordSelectivity(keyword)
		}
	}
	if f.Contributor != 0 {
		selectivity *= getContributorSelectivity(f.Contributor)
	}
	return selectivity
}

// FormatExpression returns f in the API's filter language.
func (f Filter) FormatExpression() string {
	var tests []string
	if f.EndRank != 0 {
		tests = append(tests, f.formatRankTest())
	}
	for _, keyword := range f.Keywords {
		if keyword != 0 {
			tests = append(tests, fmt.Sprintf("%q in attributes.%s", appendKeyword(nil, keyword), KeywordAttribute))
		}
	}
	if f.Contributor != 0 {
		tests = append(tests, fmt.Sprintf("attributes.%s == %q", contributorAttribute, formatContributor(f.Contributor)))
	}
	return strings.Join(tests, " && ")
}

func (f Filter) formatRankTest() string {
	attribute := rankAttribute
	switch {
	case f.isBySubject:
		var subjects []string
		for rank := f.FirstRank; rank < f.EndRank; rank += ranksPerSubject {
			subjects = append(subjects, formatSubject(rank/ranksPerSubject))
		}
		return fmt.Sprintf(`attributes.%s in ["%s"]`, subjectAttribute, strings.Join(subjects, `", "`))
	case f.isByDate:
		return fmt.Sprintf("attributes.%s >= %q && attributes.%[1]s < %[3]q", dateAttribute, formatDate(f.FirstRank), formatDate(f.EndRank))
	case f.IsCorrelated:
		attribute = projectionRankAttribute
	}
	if f.EndRank == RankCount {
		return fmt.Sprintf("attributes.%s >= %d", attribute, f.FirstRank)
	}
	return fmt.Sprintf("attributes.%s >= %d && attributes.%[1]s < %[3]d", attribute, f.FirstRank, f.EndRank)
}

func (f Filter) containsRank(rank int) bool {
	return f.EndRank == 0 || f.FirstRank <= rank && rank < f.EndRank
}

// MatchesKeywords reports whether a row with the given keywords has each of f.Keywords.
func (f Filter) MatchesKeywords(keywords *Keywords) bool {
	for _, keyword := range f.Keywords {
		if keyword != 0 && !slices.Contains(keywords[:], keyword) {
			return false
		}
	}
	return true
}

// modelRow is one inserted version. It derives each of its parts on first use, since most filters need only one.
type modelRow struct {
	versionID
	dataset *Dataset
	// vector has the length of the dimension, and is valid if hasVector.
	vector    []float32
	hasVector bool
	terms     rowTerms
	// These hold the rank plus one, or 0 if it is not computed yet.
	projectionRank, subjectRank int
}

// newRow returns a row that may overwrite vectorBuffer.
func (d *Dataset) newRow(id versionID, vectorBuffer []float32) modelRow {
	return modelRow{versionID: id, dataset: d, vector: vectorBuffer}
}

func (r *modelRow) getVector() []float32 {
	if !r.hasVector {
		r.dataset.FillVector(r.vector, r.key, r.sequence)
		r.hasVector = true
	}
	return r.vector
}

func (r *modelRow) getTerms() *rowTerms {
	if r.terms.contributor == 0 {
		r.terms = r.dataset.computeTerms(r.versionID)
	}
	return &r.terms
}

func (r *modelRow) passesFilter(filter *Filter) bool {
	if filter.HasTerms() {
		if terms := r.getTerms(); filter.Contributor != 0 && filter.Contributor != terms.contributor || !filter.MatchesKeywords(&terms.keywords) {
			return false
		}
	}
	if !filter.IsCorrelated {
		return filter.containsRank(r.dataset.computeRank(r.versionID))
	}
	cached := &r.projectionRank
	if filter.isBySubject {
		cached = &r.subjectRank
	}
	if *cached == 0 {
		*cached = 1 + r.dataset.computeCorrelatedRank(*filter, r.getVector())
	}
	return filter.containsRank(*cached - 1)
}
