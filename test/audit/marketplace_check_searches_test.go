package audit

import (
	"cmp"
	"math"
	"slices"

	"github.com/gunnarsen-visual/veclog/client"
)

const (
	// A search of fewer than minApproximateMatchCount matches must be exact.
	minApproximateMatchCount = 128
	// minKindRecall applies to each kind of search with minNeighborCount neighbors. The manual promises only the mean of all searches.
	minKindRecall                   = 0.85
	minSourceRecall, minSourceCount = 0.995, 1000
	allKinds, sourceKind            = "all", "source of a near-duplicate"
	// A BM25 score may differ by the factor maxScoreRatio from that of the view's true statistics, which the cluster estimates and reuses.
	maxScoreRatio = 1.25
	fusionOffset  = 60
	// distanceTolerance covers the rounding of the cluster's float32 sums.
	distanceTolerance = 5e-6
)

type scoredPhoto struct {
	*photo
	// cost is a distance or a negated score.
	cost float64
}

func compareCosts(a, b scoredPhoto) int {
	if order := cmp.Compare(a.cost, b.cost); order != 0 {
		return order
	}
	return cmp.Compare(a.key, b.key)
}

// checkHitOrder checks what every search must satisfy, and returns the keys of its earlier pages.
func (m *marketplaceChecker) checkHitOrder(read checkedCall, photos []*photo) (earlierKeys map[string]bool) {
	earlierKeys = map[string]bool{}
	for page := read.previousPage; page != nil; page = page.previousPage {
		for _, row := range page.rows {
			earlierKeys[row.key] = true
		}
	}
	hits := make([]scoredPhoto, len(photos))
	for index, row := range read.rows {
		if hits[index] = (scoredPhoto{photos[index], row.distance}); read.words != nil {
			hits[index].cost = -row.score
		}
		if earlierKeys[row.key] {
			m.report(RulePage, read, "key %q was a hit of an earlier page", row.key)
		}
		if read.query.Vector != nil {
			if expected := m.computeDistance(read, photos[index]); math.Abs(row.distance-expected) > distanceTolerance {
				m.report(RuleContent, read, "key %q has distance %v, expected %v", row.key, row.distance, expected)
			}
		}
	}
	if len(hits) > read.query.TopK || !slices.IsSortedFunc(hits, compareCosts) {
		m.report(RuleResultOrder, read, "the hits %+v are out of order, or exceed top_k %d", read.rows, read.query.TopK)
	}
	if read.Response.IsApproximate && (read.query.Exact || read.query.Vector == nil) {
		m.report(RuleExact, read, "the answer to an exact search is approximate")
	}
	return earlierKeys
}

func (m *marketplaceChecker) computeDistance(read checkedCall, p *photo) float64 {
	product := computeDotProduct(read.query.Vector, p.vector)
	if m.config.metric == client.Cosine {
		return 1 - product/math.Sqrt(read.squaredNorm*p.squaredNorm)
	}
	return read.squaredNorm + p.squaredNorm - 2*product
}

// findNearest returns the first count of photos by distance, with at most the search's group_size of one shoot.
func (m *marketplaceChecker) findNearest(read checkedCall, photos []*photo, count int) []scoredPhoto {
	nearest, groups := newBestList(count, compareCosts), map[int]*bestList[scoredPhoto]{}
	for _, p := range photos {
		hit := scoredPhoto{p, m.computeDistance(read, p)}
		if read.query.GroupBy == "" {
			nearest.addItem(hit)
			continue
		} else if groups[p.shoot] == nil {
			groups[p.shoot] = newBestList(read.query.GroupSize, compareCosts)
		}
		groups[p.shoot].addItem(hit)
	}
	for _, group := range groups {
		for _, hit := range group.items {
			nearest.addItem(hit)
		}
	}
	return nearest.items
}

func (m *marketplaceChecker) checkVectorSearch(read checkedCall, photos []*photo) {
	earlierKeys := m.checkHitOrder(read, photos)
	if len(m.findNearest(read, photos, read.query.TopK)) < min(len(photos), read.query.TopK) {
		m.report(RulePage, read, "more than %d hits have the same shoot", read.query.GroupSize)
	}
	if read.sourcePhoto != nil && read.previousPage == nil && (read.query.GroupBy == "" || read.queryKind == ownVectorKind) {
		m.checkSourcePhoto(read, photos)
	}
	// Every search in which the manual allows no omission is ranked. Exact scans of many rows are sampled, unless the search has asked for one.
	isRanked := read.call.index%m.config.rankedSearchPeriod == 0 || read.query.Exact || len(photos) < read.query.TopK
	var matches []*photo
	matchCount := 0
	for p := range m.listMatches(read) {
		if matchCount++; !isRanked && matchCount > 2000 {
			return
		} else if !earlierKeys[p.key] {
			matches = append(matches, p)
		}
	}
	expected := m.findNearest(read, matches, read.query.TopK)
	if len(photos) != len(expected) {
		m.report(RuleContent, read, "there are %d hits, expected %d", len(photos), len(expected))
		return
	}
	missCount := 0
	for index, row := range read.rows {
		if row.distance > expected[len(expected)-1].cost+distanceTolerance {
			missCount++
		}
		if row.distance > expected[index].cost+distanceTolerance && (!read.Response.IsApproximate || matchCount < minApproximateMatchCount) {
			m.report(RuleContent, read, "hit %d of %d matches has distance %v, but key %q has %v", index, matchCount, row.distance, expected[index].key, expected[index].cost)
			return
		}
	}
	// The sample must not depend on the number of matches.
	if read.Response.IsApproximate && read.call.index%m.config.rankedSearchPeriod == 0 && read.query.TopK == 10 {
		m.addRecall(recallCounts{len(expected), missCount}, allKinds, "filter "+read.filter.kind, read.queryKind)
	}
}

// checkSourcePhoto requires a row's own vector to find it. A near-duplicate nearly always does, so its misses reveal a few rows
// that a filter cannot reach, which the mean recall would hide.
func (m *marketplaceChecker) checkSourcePhoto(read checkedCall, photos []*photo) {
	source := m.findRecord(read.sourcePhoto.key, read.view).photo
	if source == nil || source.insertID != read.sourcePhoto.insertID || !read.filter.matchesPhoto(source) {
		return
	}
	counts := recallCounts{expectedCount: 1}
	// Other photos of a large shoot can be nearer to a near-duplicate than its source is.
	if !slices.Contains(photos, source) && (len(photos) < read.query.TopK || m.computeDistance(read, source) < read.rows[len(photos)-1].distance) {
		counts.missCount = 1
	}
	if read.queryKind == ownVectorKind && counts.missCount > 0 {
		m.report(RuleFindable, read, "the vector of key %q does not find it", source.key)
	} else if read.queryKind != ownVectorKind && read.Response.IsApproximate && (read.filter.categories != nil || read.filter.endDay > 0) {
		m.addRecall(counts, sourceKind)
	}
}

func (m *marketplaceChecker) addRecall(counts recallCounts, kinds ...string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, kind := range kinds {
		m.recallByKind[kind] = recallCounts{m.recallByKind[kind].expectedCount + counts.expectedCount, m.recallByKind[kind].missCount + counts.missCount}
	}
}

func (m *marketplaceChecker) checkRecallByKind(last checkedCall) {
	for kind, counts := range m.recallByKind {
		limit, minCount := minKindRecall, minNeighborCount
		switch kind {
		case allKinds:
			limit = minRecall
		case sourceKind:
			limit, minCount = minSourceRecall, minSourceCount
		}
		if counts.expectedCount >= minCount && counts.getRecall() < limit {
			m.report(RuleRecall, last, "the recall of %d neighbors of kind %q is %.3f, expected at least %g", counts.expectedCount, kind, counts.getRecall(), limit)
		}
	}
}

func (c checkedCall) computeProfile(p *photo) textProfile {
	profile := textProfile{make([]int, len(c.words)), len(p.keywords)}
	for index := range c.words {
		profile.frequencies[index] = p.countKeywords(c.words[index : index+1])
	}
	return profile
}

// newScorer returns BM25 with the true statistics of the read's view, for rows that have no word twice.
func (m *marketplaceChecker) newScorer(read checkedCall) func(*photo) float64 {
	const k1, b = 1.2, 0.75
	var rowCount, totalLength float64
	weights := make([]float64, len(read.words))
	for p := range m.listMatches(checkedCall{&marketplaceCall{}, read.call, read.view}) {
		rowCount, totalLength = rowCount+1, totalLength+float64(len(p.keywords))
		for index := range weights {
			weights[index] += float64(p.countKeywords(read.words[index : index+1]))
		}
	}
	for index, count := range weights {
		weights[index] = math.Log(1 + (rowCount-count+0.5)/(count+0.5))
	}
	return func(p *photo) (score float64) {
		for index, weight := range weights {
			score += weight * float64(p.countKeywords(read.words[index:index+1]))
		}
		return score * (k1 + 1) / (1 + k1*(1-b+b*float64(len(p.keywords))*rowCount/totalLength))
	}
}

// checkKeywordSearch requires the order that holds under any statistics, and scores near those of the true ones.
func (m *marketplaceChecker) checkKeywordSearch(read checkedCall, photos []*photo) {
	isExcluded, computeScore, minScore := m.checkHitOrder(read, photos), m.newScorer(read), math.Inf(1)
	profiles := make([]textProfile, len(photos))
	for index, p := range photos {
		isExcluded[p.key], profiles[index], minScore = true, read.computeProfile(p), min(minScore, computeScore(p))
		if ratio := read.rows[index].score / computeScore(p); !read.matchesText(p) || ratio > maxScoreRatio || ratio < 1/maxScoreRatio {
			m.report(RuleContent, read, "key %q with the keywords %v has score %v, expected about %v", p.key, p.keywords, read.rows[index].score, computeScore(p))
		}
		for earlierIndex, earlier := range photos[:index] {
			if profiles[index].mustPrecede(profiles[earlierIndex], p.key < earlier.key) {
				m.report(RuleRanking, read, "key %q precedes key %q, which ranks higher under any statistics", earlier.key, p.key)
			}
		}
	}
	for p := range m.listMatches(read) {
		if !read.matchesText(p) || len(photos) == read.query.TopK && computeScore(p) < minScore || isExcluded[p.key] {
			continue
		}
		isBetter, profile := len(photos) < read.query.TopK || computeScore(p) > maxScoreRatio*minScore, read.computeProfile(p)
		for index, hit := range photos {
			isBetter = isBetter || profile.mustPrecede(profiles[index], p.key < hit.key)
		}
		if isBetter {
			m.report(RuleContent, read, "key %q with the keywords %v is missing from the hits %q", p.key, p.keywords, listKeys(photos))
			return
		}
	}
}

// checkHybridSearch takes a search with one word, whose ranking is by length and key. It subtracts that ranking's term from each score.
// The rest must be the term of the hit's rank by distance, which an index can only improve, or omit.
func (m *marketplaceChecker) checkHybridSearch(read checkedCall, photos []*photo) {
	m.checkHitOrder(read, photos)
	matches, textRanking := slices.Collect(m.listMatches(read)), newBestList(read.query.CandidateCount, compareCosts)
	for _, p := range matches {
		if read.matchesText(p) {
			textRanking.addItem(scoredPhoto{p, float64(len(p.keywords))})
		}
	}
	if expectedCount := min(len(matches), read.query.TopK); len(photos) != expectedCount {
		m.report(RuleContent, read, "there are %d hits, expected %d", len(photos), expectedCount)
		return
	}
	var nearest []scoredPhoto
	if read.query.Exact || read.call.index%m.config.rankedSearchPeriod == 0 {
		nearest = m.findNearest(read, matches, read.query.CandidateCount)
	}
	const scoreTolerance = 1e-8
	textTerms := map[*photo]float64{}
	for index, hit := range textRanking.items {
		if textTerms[hit.photo] = 1 / float64(fusionOffset+index+1); textTerms[hit.photo] > read.rows[len(photos)-1].score+scoreTolerance && !slices.Contains(photos, hit.photo) {
			m.report(RuleRanking, read, "key %q has rank %d by its text, but is no hit", hit.key, index+1)
		}
	}
	for index, row := range read.rows {
		term := row.score - textTerms[photos[index]]
		isRanked, rank := term > scoreTolerance, int(math.Round(1/term))-fusionOffset
		isValid := math.Abs(term) <= scoreTolerance || rank >= 1 && rank <= read.query.CandidateCount && math.Abs(term-1/float64(fusionOffset+rank)) <= scoreTolerance
		if isValid && isRanked && nearest != nil {
			excess := row.distance - nearest[min(rank, len(nearest))-1].cost
			isValid = excess >= -distanceTolerance && (read.Response.IsApproximate || excess <= distanceTolerance)
		} else if isValid && nearest != nil && !read.Response.IsApproximate {
			isValid = len(nearest) == read.query.CandidateCount && row.distance >= nearest[len(nearest)-1].cost-distanceTolerance
		}
		if !isValid {
			m.report(RuleRanking, read, "key %q has score %v, of which %v is for its text, and the rest for no rank of distance %v", row.key, row.score, textTerms[photos[index]], row.distance)
		}
	}
}
