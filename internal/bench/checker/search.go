package checker

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
)

// Query is a search, and the extent of its check.
type Query struct {
	// Vector is nil in a search by TargetKey.
	Vector []float32
	// TargetKey is always checked for being wrongly absent. It need not exist.
	TargetKey uint64
	TopK      int
	Filter    Filter
	// Exact and TargetRecall are the request's fields of those names.
	Exact        bool
	TargetRecall float64
	// GroupSize, unless 0, groups by GroupAttribute. It needs Config.HasAttributes.
	GroupSize int
	// ChecksAllKeys compares an exact result with every key, at a cost linear in the key count.
	ChecksAllKeys bool
	// IsSampled keeps the result for EvaluateSamples.
	IsSampled bool
	// IsFromDrift is set by NewHeldOutQuery if the source of SetDrift supplied Vector.
	IsFromDrift bool
	// Labels is copied to the Evaluation of a sampled search.
	Labels []string
}

// Result is a search response.
type Result struct {
	Hits []Hit
	// Groups holds the GroupAttribute of each hit of a grouped search.
	Groups []string
	// IsExact is the response's claim that no index was used.
	IsExact bool
}

// Hit is one row of a search response.
type Hit struct {
	Key      string
	Distance float32
}

// NewQuery returns a query that is likely to expose a fault. It targets a replaced version, which must not
// return, or a current version, which must; the latter is recent half of the time, to coincide with its handoff.
func (c *Checker) NewQuery(random *rand.Rand, topK int) Query {
	target := c.chooseTarget(random)
	return Query{Vector: c.NewVector(target.key, target.sequence), TargetKey: target.key, TopK: topK, Filter: c.getDefaultFilter()}
}

// NewHeldOutQuery returns a query that has the distribution of the rows being written, and equals no row.
// With Config.HasShoots, half of the queries are further photos of a written shoot.
func (c *Checker) NewHeldOutQuery(random *rand.Rand, topK int) Query {
	query := Query{Vector: make([]float32, c.dimension), TopK: topK, Filter: c.getDefaultFilter()}
	var source VectorSource
	if c.hasShoots && random.IntN(2) == 0 {
		source = c.fillPhoto(query.Vector, c.chooseTarget(random), random.Uint64())
	} else {
		source = c.selectSource(math.MaxUint64, random.Uint64())
		source.FillQuery(query.Vector, random.Uint64())
	}
	query.IsFromDrift = source != c.source
	c.roundVector(query.Vector)
	return query
}

func (c *Checker) getDefaultFilter() Filter {
	if c.config.MinRank == 0 {
		return Filter{}
	}
	return Filter{FirstRank: c.config.MinRank, EndRank: RankCount}
}

func (c *Checker) chooseTarget(random *rand.Rand) versionID {
	const recentKeyCount = 1 << 19
	keyCount, choice := c.GetKeyCount(), random.IntN(3)
	if keyCount == 0 {
		return versionID{}
	}
	keyRange := keyCount
	if choice == 1 {
		keyRange = min(keyRange, recentKeyCount)
	}
	key := keyCount - 1 - random.Uint64N(keyRange)
	p := c.lockPartition(key)
	defer p.mutex.Unlock()
	if choice == 0 && len(p.replaced) > 0 {
		return p.replaced[random.IntN(len(p.replaced))]
	}
	state := p.getState(key)
	if state.hasUnsettled() {
		return versionID{key, p.getVersion(cmp.Or(state.firstPending, state.firstAcknowledged)).sequence}
	}
	return versionID{key, state.sequence}
}

// searchCheck is the state of one call of CheckSearch.
type searchCheck struct {
	*Read
	query   Query
	hitKeys map[uint64]bool
	// isComplete is set if every visible row nearer than cutoff must be a hit. Otherwise only such a row whose
	// vector is the query must be.
	isComplete bool
	cutoff     float64
	vector     []float32
	candidates []version
	// The remaining fields belong to a grouped search.
	groupsByKey  map[string]string
	groupCutoffs map[string]float64
}

// CheckSearch checks the order, uniqueness, versions and completeness of a result. An approximate result may omit
// a neighbor, unless it is ungrouped and has fewer than query.TopK hits, or the neighbor's vector is the query.
// If the filter has terms, EvaluateSamples checks that a result with fewer hits omits no row.
func (r *Read) CheckSearch(query Query, result Result) {
	c, hits := r.checker, result.Hits
	s := searchCheck{Read: r, query: query, hitKeys: make(map[uint64]bool, len(hits)), cutoff: math.Inf(1), vector: make([]float32, c.dimension)}
	r.beginCheck()
	if c.checkHitList(query.TopK, hits); query.GroupSize > 0 {
		s.checkGroupSizes(result)
	}
	if query.Vector == nil && !s.resolveKeyVector(hits) {
		return
	}
	for _, hit := range hits {
		s.checkHit(hit)
	}
	if len(hits) >= query.TopK {
		s.cutoff = float64(hits[len(hits)-1].Distance) - c.GetTolerance()
	}
	isApproximate := c.MayHaveIndex() && !result.IsExact
	if isApproximate && query.Exact {
		c.ReportViolation(InexactResult, "a search with exact=true returned exact=false; %v", r)
	}
	s.isComplete = !isApproximate || len(hits) < query.TopK && query.GroupSize == 0
	// A search for rare terms often has fewer than query.TopK hits, so a pass over all keys for each would be too slow.
	isDeferred := len(hits) < query.TopK && query.GroupSize == 0 && query.Filter.HasTerms() && !query.ChecksAllKeys
	if s.isComplete && !isDeferred && (query.ChecksAllKeys || isApproximate) {
		s.checkAllAbsences()
	} else {
		s.checkAbsence(query.TargetKey)
	}
	if query.IsSampled || isDeferred {
		c.addSample(s.query, hits, s.isComplete)
	}
}

// resolveKeyVector sets the vector of a search by key to that of a permitted version, preferring one that explains
// the distance of every hit. It reports whether there is any.
func (s *searchCheck) resolveKeyVector(hits []Hit) bool {
	c := s.checker
	isUnexplained := func(hit Hit) bool {
		key, ok := c.ParseKey(hit.Key)
		return ok && !slices.ContainsFunc(s.listCandidates(nil, key), func(v version) bool { return s.matchesHit(&v, hit) })
	}
	versions := s.listCandidates(nil, s.query.TargetKey)
	for _, v := range versions {
		if v.deleted {
			continue
		}
		if s.query.Vector = c.NewVector(v.key, v.sequence); !slices.ContainsFunc(hits, isUnexplained) {
			break
		}
	}
	if s.query.Vector == nil {
		s.reportKey(WrongVersion, s.query.TargetKey, "a search by this key succeeded, but the key has no row", versions)
	}
	return s.query.Vector != nil
}

func (c *Checker) checkHitList(topK int, hits []Hit) {
	if len(hits) > topK {
		c.ReportViolation(WrongCount, "search returned %d hits for top_k %d", len(hits), topK)
	}
	names := make(map[string]bool, len(hits))
	for index, hit := range hits {
		if names[hit.Key] {
			c.ReportViolation(DuplicateKey, "key %q (shard %d) is repeated at hit %d", hit.Key, c.routeKey(hit.Key), index)
		}
		names[hit.Key] = true
		if index == 0 {
			continue
		}
		if previous := hits[index-1]; previous.Distance > hit.Distance || previous.Distance == hit.Distance && previous.Key > hit.Key {
			c.ReportViolation(WrongOrder, "hit %d %v follows %v", index, hit, previous)
		}
	}
}

func (s *searchCheck) checkHit(hit Hit) {
	c := s.checker
	key, ok := c.ParseKey(hit.Key)
	if !ok {
		if !c.config.SharedCollection {
			c.ReportViolation(UnexpectedKey, "search returned key %q, which was never written", hit.Key)
		}
		return
	}
	s.hitKeys[key] = true
	s.candidates = s.listCandidates(s.candidates, key)
	if !s.observeVersion(s.candidates, func(v *version) bool { return s.matchesHit(v, hit) }) {
		s.reportKey(WrongVersion, key, fmt.Sprintf("a search returned a stale, refused, filtered or corrupt version at distance %g", hit.Distance), s.candidates)
	}
}

func (s *searchCheck) matchesHit(v *version, hit Hit) bool {
	distance, isEligible := s.computeDistance(v)
	return isEligible && s.matchesGroup(v, hit) && math.Abs(distance-float64(hit.Distance)) <= s.checker.GetTolerance()
}

// checkAbsence checks that key is a hit or has a permitted version that the result may omit, and returns the verdict.
func (s *searchCheck) checkAbsence(key uint64) bool {
	if s.hitKeys[key] {
		return true
	}
	s.candidates = s.listCandidates(s.candidates, key)
	isPermitted := s.observeVersion(s.candidates, s.mayOmit)
	if !isPermitted {
		s.reportKey(MissingRow, key, fmt.Sprintf("absent from a search that covers distances below %g (complete=%t)", s.cutoff, s.isComplete), s.candidates)
	}
	return isPermitted
}

func (s *searchCheck) mayOmit(v *version) bool {
	distance, isEligible := s.computeDistance(v)
	return !isEligible || distance >= s.cutoff || s.isBeyondFullGroup(v, distance) || !s.isComplete && !slices.Equal(s.vector, s.query.Vector)
}

// checkAllAbsences checks the keys up to the first violation.
func (s *searchCheck) checkAllAbsences() {
	for firstKey, keyCount := uint64(0), s.checker.GetKeyCount(); firstKey < keyCount; firstKey += keyRunLength {
		for offset, state := range s.checker.copyKeyRun(firstKey) {
			key := firstKey + uint64(offset)
			if settled := state.getVersion(key); (state.hasUnsettled() || !s.mayOmit(&settled)) && !s.checkAbsence(key) {
				return
			}
		}
	}
}

// computeDistance returns the distance of v if it is an insert that passes the filter, and then leaves its vector in s.vector.
func (s *searchCheck) computeDistance(v *version) (distance float64, isEligible bool) {
	row := s.checker.newRow(versionID{v.key, v.sequence}, s.vector)
	if v.deleted || !row.passesFilter(&s.query.Filter) {
		return 0, false
	}
	return s.checker.ComputeDistance(s.query.Vector, row.getVector()), true
}
