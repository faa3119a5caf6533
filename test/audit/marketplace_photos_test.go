package audit

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/x448/float16"

	"github.com/gunnarsen-visual/veclog/internal/bench/synthetic"
)

const (
	// The topics from trainedTopicCount on arrive one after another, after the training.
	trainedTopicCount, topicCount = 2, synthetic.UnseenTopic + 1
	categoriesPerTopic            = 8
	contributorCount, dayCount    = 500, 2000
	vocabularySize, keywordCount  = 2000, 12
	// noDay is the day of a photo without the attribute "created".
	noDay = -1
)

// photo is one version of a row. It is immutable.
type photo struct {
	key                               string
	vector                            []float32
	category, contributor, day, shoot int
	keywords                          []int // distinct
	// insertID and updateID are the Request.Version of the writes that made the row.
	insertID, updateID int
	attributeHash      uint64
	squaredNorm        float64
}

func formatPhotoKey(index int) string    { return fmt.Sprint("photo-", index) }
func formatCategory(category int) string { return fmt.Sprint("c", category) }
func formatKeyword(keyword int) string   { return fmt.Sprint("w", keyword) }

func formatDay(day int) string {
	return time.Date(2020, 1, 1+day, 0, 0, 0, 0, time.UTC).Format(time.RFC3339)
}

func formatAll(values []int, format func(int) string) (texts []string) {
	for _, value := range values {
		texts = append(texts, format(value))
	}
	return texts
}

// buildAttributes has the types that a read returns.
func (p *photo) buildAttributes() map[string]any {
	attributes := map[string]any{
		"category": formatCategory(p.category), "contributor": float64(p.contributor), "shoot": float64(p.shoot),
		"keywords": formatAll(p.keywords, formatKeyword), "insert_id": float64(p.insertID), "update_id": float64(p.updateID),
	}
	if p.day != noDay {
		attributes["created"] = formatDay(p.day)
	}
	return attributes
}

func hashAttributes(attributes map[string]any) uint64 {
	return xxhash.Sum64String(fmt.Sprint(attributes))
}

// applyUpdate returns the row after the update with updateID, which moves it to another category.
func (p photo) applyUpdate(updateID int) *photo {
	p.updateID, p.category = updateID, getUpdatedCategory(updateID)
	p.attributeHash = hashAttributes(p.buildAttributes())
	return &p
}

func getUpdatedCategory(updateID int) int { return updateID % (topicCount * categoriesPerTopic) }

// photoSource generates photos and queries for one goroutine.
type photoSource struct {
	vectors *synthetic.Generator
	config  marketplaceConfig
	random  *rand.Rand
	// The next remainingCount photos are within spread of the vector of first.
	first          photo
	remainingCount int
	spread         float64
}

// drawSkewed returns a value below limit, with a probability that falls with the value.
func (s *photoSource) drawSkewed(limit int) int {
	return int(math.Pow(float64(limit+1), s.random.Float64())) - 1
}

// drawTopic chooses newestTopic in half of the calls.
func (s *photoSource) drawTopic(newestTopic int) int {
	if s.random.IntN(2) == 0 {
		return newestTopic
	}
	return s.random.IntN(newestTopic + 1)
}

// addNoise returns a vector of float16 values at about distance from center.
func (s *photoSource) addNoise(center []float32, distance float64) []float32 {
	vector, scale := make([]float32, len(center)), float32(distance*math.Sqrt(12/float64(len(center))))
	for index, component := range center {
		vector[index] = float16.Fromfloat32(component + scale*(s.random.Float32()-0.5)).Float32()
	}
	return vector
}

func (s *photoSource) generateQuery(topic int) []float32 {
	vector := make([]float32, s.config.dimension)
	s.vectors.FillTopicQuery(vector, s.random.Uint64(), topic)
	return s.addNoise(vector, 0)
}

func (s *photoSource) startShoot(newestTopic int) {
	topic := s.drawTopic(newestTopic)
	s.first = photo{
		vector: make([]float32, s.config.dimension), category: topic*categoriesPerTopic + s.drawSkewed(categoriesPerTopic),
		contributor: s.drawSkewed(contributorCount), day: s.random.IntN(dayCount+40) - 40, shoot: int(s.random.Int32()),
	}
	s.vectors.FillTopicRow(s.first.vector, s.random.Uint64(), topic)
	if s.first.day = max(s.first.day, noDay); topic >= trainedTopicCount && s.first.day != noDay {
		// A range of recent days then depends on the vectors, as a category does.
		s.first.day = dayCount - 1 - s.first.day/10
	}
	s.remainingCount, s.spread = 1, []float64{0.02, 0.1, 0.3}[s.random.IntN(3)]
	// About half of the photos are alone.
	if s.random.IntN(60) == 0 {
		s.remainingCount = 2 + s.drawSkewed(s.config.maxShootSize)/(1+s.random.IntN(8))
	}
}

func (s *photoSource) generatePhoto(key string, insertID, newestTopic int) *photo {
	if s.remainingCount == 0 {
		s.startShoot(newestTopic)
	}
	s.remainingCount--
	result, length := s.first, keywordCount
	result.key, result.insertID, result.vector = key, insertID, s.addNoise(s.first.vector, s.spread)
	// Equal lengths give a frequent word thousands of equal scores. A few shorter rows precede those ties.
	if s.random.IntN(3000) == 0 {
		length = 1 + s.random.IntN(keywordCount)
	} else if s.random.IntN(10) == 0 {
		length += s.random.IntN(keywordCount)
	}
	for result.keywords = make([]int, 0, length); len(result.keywords) < length; {
		if keyword := s.drawSkewed(vocabularySize); !slices.Contains(result.keywords, keyword) {
			result.keywords = append(result.keywords, keyword)
		}
	}
	if s.random.IntN(10) == 0 {
		result.category = s.random.IntN(topicCount * categoriesPerTopic)
	}
	result.attributeHash, result.squaredNorm = hashAttributes(result.buildAttributes()), computeDotProduct(result.vector, result.vector)
	return &result
}

// photoFilter is a conjunction. The zero value matches every photo.
type photoFilter struct {
	kind                                                   string
	categories, excludedCategories, keywords, contributors []int
	// The range of days applies if endDay is positive.
	firstDay, endDay int
}

func (f *photoFilter) matchesPhoto(p *photo) bool {
	return (f.categories == nil || slices.Contains(f.categories, p.category)) && !slices.Contains(f.excludedCategories, p.category) &&
		(f.contributors == nil || slices.Contains(f.contributors, p.contributor)) && (f.endDay == 0 || p.day >= f.firstDay && p.day < f.endDay) &&
		p.countKeywords(f.keywords) == len(f.keywords)
}

func (p *photo) countKeywords(keywords []int) (count int) {
	for _, keyword := range keywords {
		if slices.Contains(p.keywords, keyword) {
			count++
		}
	}
	return count
}

func (f *photoFilter) formatExpression() string {
	var terms []string
	if f.categories != nil {
		terms = append(terms, fmt.Sprintf(`attributes.category in ["%s"]`, strings.Join(formatAll(f.categories, formatCategory), `", "`)))
	}
	for _, category := range f.excludedCategories {
		terms = append(terms, fmt.Sprintf("attributes.category != %q", formatCategory(category)))
	}
	for _, contributor := range f.contributors {
		terms = append(terms, fmt.Sprint("attributes.contributor == ", contributor))
	}
	for _, keyword := range f.keywords {
		terms = append(terms, fmt.Sprintf("%q in attributes.keywords", formatKeyword(keyword)))
	}
	if f.endDay > 0 {
		terms = append(terms, fmt.Sprintf("attributes.created >= %q && attributes.created < %q", formatDay(f.firstDay), formatDay(f.endDay)))
	}
	return strings.Join(terms, " && ")
}

// generateFilter returns a filter that example passes.
func (s *photoSource) generateFilter(example *photo) (filter photoFilter) {
	kinds := []string{"none", "none", "none", "category", "category", "categories", "excluded", "keyword", "two-keywords", "date", "date", "contributor", "category+date", "category+keyword"}
	filter.kind = kinds[s.random.IntN(len(kinds))]
	drawKeyword := func() int { return example.keywords[s.random.IntN(len(example.keywords))] }
	for part := range strings.SplitSeq(filter.kind, "+") {
		switch part {
		case "category":
			filter.categories = []int{example.category}
		case "categories":
			filter.categories = []int{example.category, s.random.IntN(topicCount * categoriesPerTopic), s.random.IntN(topicCount * categoriesPerTopic)}
		case "excluded":
			filter.excludedCategories = []int{(example.category + 1 + s.random.IntN(categoriesPerTopic)) % (topicCount * categoriesPerTopic)}
		case "keyword":
			filter.keywords = []int{drawKeyword()}
		case "two-keywords":
			filter.keywords = []int{drawKeyword(), drawKeyword()}
		case "contributor":
			filter.contributors = []int{example.contributor}
		case "date":
			if example.day != noDay {
				filter.firstDay, filter.endDay = max(0, example.day-s.drawSkewed(dayCount)), example.day+1+s.drawSkewed(dayCount)
			}
		}
	}
	return filter
}

// computeDotProduct takes vectors whose length is a multiple of 4.
func computeDotProduct(left, right []float32) float64 {
	var sum0, sum1, sum2, sum3 float64
	for ; len(left) >= 4 && len(right) >= 4; left, right = left[4:], right[4:] {
		// A float32 holds the product of two float16 values exactly.
		sum0, sum1, sum2, sum3 = sum0+float64(left[0]*right[0]), sum1+float64(left[1]*right[1]), sum2+float64(left[2]*right[2]), sum3+float64(left[3]*right[3])
	}
	return sum0 + sum1 + sum2 + sum3
}
