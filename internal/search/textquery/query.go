// Package textquery describes a keyword search: its words, the rows that they match, and the BM25 score of a row.
package textquery

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/format/termfile"
	"github.com/gunnarsen-visual/veclog/internal/search/analyzer"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

// saturation is the parameter k1 of BM25. The parameter b is termfile.LengthInfluence.
const saturation = 1.2

// ParseText returns the distinct words of text in ascending order, and how often it has each. No character of text is an operator.
func ParseText(settings analyzer.Settings, text string) (words []string, counts []uint32, _ error) {
	if len(text) > limits.MaxTextSize {
		return nil, nil, fmt.Errorf("value has %d bytes, expected at most %d", len(text), limits.MaxTextSize)
	} else if !utf8.ValidString(text) {
		return nil, nil, fmt.Errorf("value %.64q is not valid UTF-8", text)
	}
	buffer, ends := new(analyzer.Analyzer).AppendQueryWords(nil, []uint32{0}, settings, []byte(text))
	for index := range len(ends) - 1 {
		word := string(buffer[ends[index]:ends[index+1]])
		wordIndex, isRepeated := slices.BinarySearch(words, word)
		if !isRepeated {
			words, counts = slices.Insert(words, wordIndex, word), slices.Insert(counts, wordIndex, 0)
		}
		counts[wordIndex]++
	}
	if len(words) > limits.MaxTextWordCount {
		return nil, nil, fmt.Errorf("value has %d distinct words, expected at most %d", len(words), limits.MaxTextWordCount)
	}
	return words, counts, nil
}

// ComputeWeight returns the weight of a word that matchCount of rowCount rows have. It is positive even if every row has the word.
func ComputeWeight(matchCount, rowCount uint64) float32 {
	matchCount = min(matchCount, rowCount)
	return float32((1 + saturation) * math.Log1p((float64(rowCount-matchCount)+0.5)/(float64(matchCount)+0.5)))
}

// Term is a word of a query. Its Weight is positive, and exceeds every score that the word can add to a row.
type Term struct {
	Word   string
	Weight float32
}

// Query is immutable, and safe for concurrent use.
type Query struct {
	Column termquery.Column
	// Terms descend by weight. Every computation of a score adds them in this order, so that all copies of a row have the same bits.
	Terms []Term
	// RequiresAllTerms is set if a row must have every term. A query without terms matches no row in either case.
	RequiresAllTerms bool
	// MeanLength is the mean number of words of the collection's rows. It is positive.
	MeanLength float32

	lengthFactor float32
	extractors   sync.Pool
}

// New reorders terms, whose words must be distinct and at most limits.MaxTextWordCount.
func New(column termquery.Column, terms []Term, requiresAllTerms bool, meanLength float32) *Query {
	slices.SortFunc(terms, func(left, right Term) int {
		return cmp.Or(cmp.Compare(right.Weight, left.Weight), strings.Compare(left.Word, right.Word))
	})
	return &Query{Column: column, Terms: terms, RequiresAllTerms: requiresAllTerms, MeanLength: meanLength, lengthFactor: saturation * termfile.LengthInfluence / meanLength}
}

// SelectWord returns the selector of the rows that have word.
func (q *Query) SelectWord(word string) *termquery.Selector {
	return &termquery.Selector{Column: q.Column, Bounds: []string{word, word + "\x00"}}
}

// BuildSelector returns the selector of exactly the rows that q matches.
func (q *Query) BuildSelector() *termquery.Selector {
	selector, combine := &termquery.Selector{Column: q.Column}, termquery.Union
	if q.RequiresAllTerms && len(q.Terms) > 0 {
		selector, combine = nil, termquery.Intersect
	}
	for _, term := range q.Terms {
		selector = combine(selector, q.SelectWord(term.Word))
	}
	return selector
}

// ComputeNorm returns the argument of ScoreTerm for a row of length words. The conversion prevents a fused multiplication and addition.
func (q *Query) ComputeNorm(length uint16) float32 {
	return saturation*(1-termfile.LengthInfluence) + float32(q.lengthFactor*float32(length))
}

// ScoreTerm returns what a word adds to the score of a row that has it frequency times.
func ScoreTerm(weight float32, frequency uint8, norm float32) float32 {
	return weight * float32(frequency) / (float32(frequency) + norm)
}

// ScoreCost is ScoreTerm for a posting with the given termfile.ComputeCost, apart from rounding.
func ScoreCost(weight, cost float32) float32 { return weight / (1 + saturation*cost) }

// ComputeMaxCost inverts ScoreCost. minScore must be positive.
func ComputeMaxCost(weight, minScore float32) float32 { return (weight/minScore - 1) / saturation }

// CountTerms sets frequencies[i] to how often a row has Terms[i], and returns its length. Both have the limits of an index.
func (q *Query) CountTerms(encodedAttributes []byte, frequencies []uint8) (length uint16) {
	extractor, isPooled := q.extractors.Get().(*termquery.Extractor)
	if !isPooled {
		extractor = new(termquery.NewExtractor(q.Column))
	}
	defer q.extractors.Put(extractor)
	words, ends := extractor.ExtractTerms(nil, encodedAttributes)
	for termIndex, term := range q.Terms {
		frequency := 0
		for index := range len(ends) - 1 {
			if string(words[ends[index]:ends[index+1]]) == term.Word {
				frequency++
			}
		}
		frequencies[termIndex] = uint8(min(frequency, termfile.MaxFrequency))
	}
	return uint16(min(len(ends)-1, termfile.MaxRowLength))
}

// ScoreAttributes returns the score of a row without an index. It is 0 exactly if q does not match the row.
func (q *Query) ScoreAttributes(encodedAttributes []byte) (score float32) {
	var frequencies [limits.MaxTextWordCount]uint8
	norm := q.ComputeNorm(q.CountTerms(encodedAttributes, frequencies[:]))
	for index, term := range q.Terms {
		if frequencies[index] == 0 && q.RequiresAllTerms {
			return 0
		}
		score += ScoreTerm(term.Weight, frequencies[index], norm)
	}
	return score
}
