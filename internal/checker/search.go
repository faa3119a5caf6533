package checker

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
)

// Query is a search for the vector of one version of TargetKey. That version need not exist.
type Query struct {
	Vector    []float32
	TargetKey uint64
	TopK      int
	// MinRank is a filter: only versions with at least that rank are hits.
	MinRank int
	// Exact compares the hits with every key, at a cost linear in the key count.
	// Otherwise only TargetKey is checked for being wrongly absent.
	Exact bool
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
	return Query{Vector: c.NewVector(target.key, target.sequence), TargetKey: target.key, TopK: topK, MinRank: c.config.MinRank}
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
	// A visible row nearer than cutoff must be among the hits.
	cutoff float64
	// nearClusters is set in an exact check. It marks the clusters that can hold a row nearer than cutoff.
	nearClusters *[clusterCount]bool
	vector       []float32
	candidates   []version
}

// CheckSearch checks the order, uniqueness, versions and completeness of hits.
func (r *Read) CheckSearch(query Query, hits []Hit) {
	c := r.checker
	s := searchCheck{Read: r, query: query, hitKeys: make(map[uint64]bool, len(hits)), cutoff: math.Inf(1), vector: make([]float32, c.dimension)}
	r.beginCheck()
	c.checkHitList(query.TopK, hits)
	for _, hit := range hits {
		s.checkHit(hit)
	}
	if len(hits) >= query.TopK {
		s.cutoff = float64(hits[len(hits)-1].Distance) - c.GetTolerance()
	}
	if query.Exact {
		s.checkAllAbsences()
	} else {
		s.checkAbsence(query.TargetKey)
	}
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
	if !s.observeVersion(s.candidates, func(v *version) bool {
		return s.isEligible(v) && math.Abs(s.computeDistance(v)-float64(hit.Distance)) <= c.GetTolerance()
	}) {
		s.reportKey(WrongVersion, key, fmt.Sprintf("a search returned a stale, refused, filtered or corrupt version at distance %g", hit.Distance), s.candidates)
	}
}

// checkAbsence checks that key, unless it is a hit, may be deleted, filtered out or no nearer than the last hit.
func (s *searchCheck) checkAbsence(key uint64) {
	if s.hitKeys[key] {
		return
	}
	s.candidates = s.listCandidates(s.candidates, key)
	if !s.observeVersion(s.candidates, func(v *version) bool {
		return !s.isEligible(v) || !s.isClusterNear(v.key, v.sequence) || s.computeDistance(v) >= s.cutoff
	}) {
		s.reportKey(MissingRow, key, fmt.Sprintf("absent from a search that covers distances below %g", s.cutoff), s.candidates)
	}
}

// checkAllAbsences skips only settled keys that are deleted or whose whole cluster is beyond the cutoff.
func (s *searchCheck) checkAllAbsences() {
	c := s.checker
	s.nearClusters = new(c.findNearClusters(s.query.Vector, s.cutoff))
	var states [keyRunLength]keyState
	for firstKey, keyCount := uint64(0), c.GetKeyCount(); firstKey < keyCount; firstKey += keyRunLength {
		p := c.lockPartition(firstKey)
		for offset := range states {
			states[offset] = *p.getState(firstKey + uint64(offset))
		}
		p.mutex.Unlock()
		for offset := range states {
			state, key := &states[offset], firstKey+uint64(offset)
			if state.hasUnsettled() || state.live && s.isClusterNear(key, state.sequence) {
				s.checkAbsence(key)
			}
		}
	}
}

func (s *searchCheck) isClusterNear(key, sequence uint64) bool {
	return s.nearClusters == nil || s.nearClusters[s.checker.hashVersion(key, sequence)%clusterCount]
}

func (s *searchCheck) isEligible(v *version) bool {
	return !v.deleted && s.checker.computeRank(v.key, v.sequence) >= s.query.MinRank
}

func (s *searchCheck) computeDistance(v *version) float64 {
	s.checker.FillVector(s.vector, v.key, v.sequence)
	return s.checker.ComputeDistance(s.query.Vector, s.vector)
}
