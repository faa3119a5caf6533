package recallmeter

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/token"
)

// nearestCount is the number of neighbors that target_recall refers to.
const nearestCount = 10

// Answer is the merged result of a search. That of a hybrid search, or of one with rank_by, is its ranking by distance.
type Answer struct {
	// Hits ends with the requested page, and includes the earlier pages. An element is nil if no hit has that rank.
	Hits []*querypb.Hit
	// HitLimit is the request's offset plus its top_k, or its candidate_count.
	HitLimit int
	Position string
	IsExact  bool
	// Effort is the result of Meter.RaiseEffort.
	Effort Effort
}

// ExactAnswer is the true neighbors of a query, unless it has failed.
type ExactAnswer struct {
	Hits []*querypb.Hit
	Err  error
}

// Searcher reads a collection for the meter, outside any request.
type Searcher interface {
	// FindHits answers query, which has no selection and is not exact.
	FindHits(ctx context.Context, schema *metapb.Collection, query *querypb.SearchRequest) (Answer, error)
	// FindExactHits answers exact queries in one pass over the rows. It has its own timeouts.
	FindExactHits(ctx context.Context, schema *metapb.Collection, queries []*querypb.SearchRequest) []ExactAnswer
	// ReadRandomRows returns the vectors of up to rowCount rows by key.
	ReadRandomRows(ctx context.Context, schema *metapb.Collection, rowCount int) (map[string][]float32, error)
}

// sample is a search and its answer. It shares no memory with either.
type sample struct {
	// exactQuery finds the true neighbors. It is nil if the answer was exact at the lowest effort level.
	exactQuery *querypb.SearchRequest
	// maxDistance is nil, or the caller's bound. That of exactQuery may be lower.
	maxDistance  *float32
	effortLevel  int
	forbidsScan  bool
	isExact      bool
	hits         []sampledHit
	position     string
	targetRecall float64
	takenAt      time.Time
	// earlierNeighbors is nil, or the result of an exact search that has preceded the answer.
	earlierNeighbors []*querypb.Hit
	// ownKey is the row whose vector is the query, in a sample of stored rows. It is no neighbor.
	ownKey string
}

type sampledHit struct {
	keyHash  uint64
	distance float32
}

func newSample(query *querypb.SearchRequest, answer Answer, targetRecall float64) *sample {
	s := &sample{
		targetRecall: targetRecall, effortLevel: answer.Effort.level, forbidsScan: answer.Effort.forbidsScan, isExact: answer.IsExact, takenAt: time.Now(),
	}
	if answer.IsExact && s.effortLevel == 0 {
		return s
	}
	s.exactQuery = &querypb.SearchRequest{
		Vector: slices.Clone(query.Vector), TopK: uint32(answer.HitLimit), Filter: strings.Clone(query.Filter),
		Exact: true, IsBackground: true, OmitAttributes: true,
	}
	// A ranking of candidates has no groups.
	if query.Reranking == nil {
		s.exactQuery.GroupBy, s.exactQuery.GroupSize = strings.Clone(query.GroupBy), query.GroupSize
	}
	if query.MaxDistance != nil {
		s.maxDistance = new(*query.MaxDistance)
	}
	s.setAnswer(sampleHits(answer), answer.Position)
	return s
}

func (s *sample) setAnswer(hits []sampledHit, position string) {
	s.hits, s.position, s.exactQuery.MaxDistance = hits, position, s.maxDistance
	if len(hits) > 0 && len(hits) == int(s.exactQuery.TopK) {
		// No true neighbor is farther than the farthest hit, even if hits are deleted before the comparison.
		s.exactQuery.MaxDistance = new(slices.MaxFunc(hits, func(a, b sampledHit) int { return cmp.Compare(a.distance, b.distance) }).distance)
	}
}

func sampleHits(answer Answer) []sampledHit {
	hits := make([]sampledHit, 0, len(answer.Hits))
	for _, hit := range answer.Hits {
		if hit != nil {
			hits = append(hits, sampledHit{xxhash.Sum64String(hit.Key), hit.Distance})
		}
	}
	return hits
}

func (s *sample) getSize() int {
	const overheadBytes, hitBytes = 512, 16
	return overheadBytes + s.exactQuery.SizeVT() + hitBytes*len(s.hits) + len(s.position)
}

// decodeLaterWrites returns a function that reports whether a neighbor was written after the answer's position.
func (s *sample) decodeLaterWrites(shardCount uint32) (isLaterWrite func(*querypb.Hit) bool, _ error) {
	position, err := token.Decode(s.position)
	if err != nil {
		return nil, err
	}
	appliedPositions := make([]uint64, shardCount)
	for _, entry := range position.Entries {
		appliedPositions[entry.Shard] = entry.Position
	}
	return func(neighbor *querypb.Hit) bool {
		return neighbor.Position > appliedPositions[shard.RouteKey(neighbor.Key, shardCount)]
	}, nil
}

// hasChangedRows reports whether neighbors show that one of them has been written since the answer, or that a hit has been removed.
//
// Invariant: writes do not change the measured recall. The rows that are left unchanged are no fair sample:
//
//  1. A search returns nine of its ten neighbors, and the caller updates or deletes each hit.
//  2. The only unchanged neighbor is the missed one, so the recall appears to be 0.
//  3. If the missed neighbor is instead the one with a busy view counter, the recall appears to be 1.
func (s *sample) hasChangedRows(neighbors []*querypb.Hit, shardCount uint32) (bool, error) {
	isLaterWrite, err := s.decodeLaterWrites(shardCount)
	if err != nil {
		return false, err
	}
	isNeighbor := make(map[uint64]bool, len(neighbors))
	for _, neighbor := range neighbors {
		isNeighbor[xxhash.Sum64String(neighbor.Key)] = true
	}
	return slices.ContainsFunc(neighbors, isLaterWrite) || slices.ContainsFunc(s.hits, func(hit sampledHit) bool {
		// An unchanged hit is absent only if nearer rows have displaced it.
		return !isNeighbor[hit.keyHash] && (len(neighbors) < int(s.exactQuery.TopK) || hit.distance < neighbors[len(neighbors)-1].Distance)
	}), nil
}

// recalls describes one answer. Users get the report of nearest, which target_recall promises. The effort also follows all, because
// later pages and rankings of candidates depend on the distant hits.
type recalls struct {
	// nearest is the recall of the first nearestCount neighbors, and all that of every neighbor up to the Answer.HitLimit.
	nearest, all float64
}

// computeRecalls ignores a neighbor that may have been inserted after the answer's position, whether or not the answer has its key.
// Without neighbors, the recalls are 1.
func (s *sample) computeRecalls(neighbors []*querypb.Hit, shardCount uint32) (_ recalls, hasNeighbors bool, _ error) {
	if len(neighbors) == 0 {
		return recalls{1, 1}, false, nil
	}
	isLaterWrite, err := s.decodeLaterWrites(shardCount)
	if err != nil {
		return recalls{}, false, err
	}
	precedesAnswer := make(map[string]bool, len(s.earlierNeighbors))
	for _, neighbor := range s.earlierNeighbors {
		precedesAnswer[neighbor.Key] = !isLaterWrite(neighbor)
	}
	unmatchedHits := make(map[uint64]float32, len(s.hits))
	for _, hit := range s.hits {
		unmatchedHits[hit.keyHash] = hit.distance
	}
	var expected []*querypb.Hit
	for _, neighbor := range neighbors {
		if neighbor.Key != s.ownKey && (!isLaterWrite(neighbor) || precedesAnswer[neighbor.Key]) {
			expected = append(expected, neighbor)
		} else {
			delete(unmatchedHits, xxhash.Sum64String(neighbor.Key))
		}
	}
	if len(expected) == 0 {
		return recalls{1, 1}, false, nil
	}
	return recalls{computeRecall(expected[:min(len(expected), nearestCount)], unmatchedHits), computeRecall(expected, unmatchedHits)}, true, nil
}

// computeRecall returns the share of expected that the hits have, or have a tie of. distancesByKeyHash describes the hits.
func computeRecall(expected []*querypb.Hit, distancesByKeyHash map[uint64]float32) float64 {
	unmatchedHits, missedCounts := maps.Clone(distancesByKeyHash), map[float32]int{}
	for _, neighbor := range expected {
		keyHash := xxhash.Sum64String(neighbor.Key)
		if _, isHit := unmatchedHits[keyHash]; !isHit {
			missedCounts[neighbor.Distance]++
		}
		delete(unmatchedHits, keyHash)
	}
	for _, distance := range unmatchedHits {
		missedCounts[distance]--
	}
	foundCount := len(expected)
	for _, count := range missedCounts {
		foundCount -= max(0, count)
	}
	return float64(foundCount) / float64(len(expected))
}
