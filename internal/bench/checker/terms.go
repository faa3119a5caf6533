package checker

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"
)

const (
	// KeywordCount is the number of distinct keywords of a row.
	KeywordCount = 40
	// TermCount is the number of keywords, and also of contributors. Both are numbered from 1, and are drawn with a
	// probability proportional to the reciprocal of that number: a Zipf distribution with exponent 1.
	TermCount = 200_000
	// KeywordAttribute is the name of the list of keywords.
	KeywordAttribute                    = "keywords"
	contributorAttribute, dateAttribute = "contributor", "date"

	// harmonicNumber is the sum of 1/term over all terms.
	harmonicNumber = 12.7833
	// meanKeywordDrawCount draws give KeywordCount distinct keywords.
	meanKeywordDrawCount = 45.5
)

// Keywords holds the keywords of one row.
type Keywords [KeywordCount]uint32

// DrawTerm returns a term from the Zipf distribution. It uses rejection-inversion sampling (Hörmann and Derflinger),
// because rand.Zipf needs an exponent above 1.
func DrawTerm(source rand.Source) uint32 {
	const low, high = -0.5945348918918356, 12.206075145527048 // ln(1.5) - 1 and ln(TermCount + 0.5)
	// A value of at least term - acceptedOffset passes the test that needs a logarithm, for every term.
	const acceptedOffset = 0.44
	for {
		integral := low + (high-low)*float64(source.Uint64()>>11)/(1<<53)
		value := math.Exp(integral)
		term := min(math.Round(value), TermCount)
		if term-value <= acceptedOffset || integral >= math.Log(term+0.5)-1/term {
			return uint32(term)
		}
	}
}

// Draw replaces k by distinct random keywords.
func (k *Keywords) Draw(source rand.Source) {
	// A keyword whose bit is clear has not been drawn.
	var drawnBits [16]uint64
	for count := 0; count < len(k); {
		keyword := DrawTerm(source)
		if word, bit := &drawnBits[keyword/64%16], uint64(1)<<(keyword%64); *word&bit == 0 || !slices.Contains(k[:count], keyword) {
			k[count], count, *word = keyword, count+1, *word|bit
		}
	}
}

// Format returns the value of KeywordAttribute. The names share one allocation. A table of them would miss the cache for most keywords.
func (k *Keywords) Format() []string {
	var ends [KeywordCount]int
	buffer := make([]byte, 0, KeywordCount*len("word200000"))
	for index, keyword := range k {
		buffer = appendKeyword(buffer, keyword)
		ends[index] = len(buffer)
	}
	names, text, start := make([]string, len(k)), string(buffer), 0
	for index, end := range ends {
		names[index], start = text[start:end], end
	}
	return names
}

func appendKeyword(buffer []byte, keyword uint32) []byte {
	return strconv.AppendUint(append(buffer, "word"...), uint64(keyword), 10)
}

func formatContributor(contributor uint32) string {
	return "contributor-" + strconv.Itoa(int(contributor))
}

// formatDate maps the ranks to consecutive hours, which span 11 years.
func formatDate(rank int) string {
	return time.Date(2015, time.January, 1, rank, 0, 0, 0, time.UTC).Format(time.RFC3339)
}

func getContributorSelectivity(contributor uint32) float64 {
	return 1 / (harmonicNumber * float64(contributor))
}

func getKeywordSelectivity(keyword uint32) float64 {
	return 1 - math.Pow(1-getContributorSelectivity(keyword), meanKeywordDrawCount)
}

// ChooseContributor returns a random contributor of about the fraction selectivity of the rows, or else the nearest.
func ChooseContributor(random *rand.Rand, selectivity float64) uint32 {
	const spread = 0.2
	term := (1 + spread*(2*random.Float64()-1)) / (harmonicNumber * selectivity)
	return uint32(max(1, min(math.Round(term), TermCount)))
}

// ChooseKeyword is ChooseContributor for a keyword.
func ChooseKeyword(random *rand.Rand, selectivity float64) uint32 {
	return ChooseContributor(random, 1-math.Pow(1-selectivity, 1/meanKeywordDrawCount))
}

// rowTerms holds the terms of one version. The zero value has none.
type rowTerms struct {
	contributor uint32
	keywords    Keywords
}

func (d *Dataset) computeTerms(id versionID) (terms rowTerms) {
	source := rand.NewPCG(d.hashVersion(id.key, id.sequence), id.sequence)
	terms.contributor = DrawTerm(source)
	terms.keywords.Draw(source)
	return terms
}
