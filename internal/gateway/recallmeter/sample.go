package recallmeter

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/token"
)

// Answer is the merged result of a search.
type Answer struct {
	// Hits ends with the requested page, and includes the earlier pages. An element is nil if no hit has that rank.
	Hits []*querypb.Hit
	// HitLimit is the request's offset plus its top_k.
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
	isExact      bool
	hits         []sampledHit
	position     string
	targetRecall float64
	takenAt      time.Time
	// earlierHits are those of an earlier answer to the same search, so their rows are no later inserts.
	earlierHits []sampledHit
	// ownKey is the row whose vector is the query, in a sample of stored rows. It is no neighbor.
	ownKey string
}

type sampledHit struct {
	keyHash  uint64
	distance float32
}

func newSample(query *querypb.SearchRequest, answer Answer, targetRecall float64) *sample {
	s := &sample{targetRecall: targetRecall, effortLevel: answer.Effort.level, isExact: answer.IsExact, takenAt: time.Now()}
	if answer.IsExact && s.effortLevel == 0 {
		return s
	}
	s.exactQuery = &querypb.SearchRequest{
		Vector: slices.Clone(query.Vector), TopK: uint32(answer.HitLimit), Filter: strings.Clone(query.Filter),
		GroupBy: strings.Clone(query.GroupBy), GroupSize: query.GroupSize, Exact: true, IsBackground: true, OmitAttributes: true,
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

// hasChangedHits reports whether neighbors show that a hit of the answer has since been written or removed.
//
// Invariant: what a caller does with its hits does not change the measured recall. The rows that are left are no fair sample:
//
//  1. A search returns nine of its ten neighbors, and the caller updates or deletes each hit.
//  2. The only unchanged neighbor is the missed one, so the recall appears to be 0.
//  3. A search without a miss has no unchanged neighbor and does not count, so the effort rises and never falls.
func (s *sample) hasChangedHits(neighbors []*querypb.Hit, shardCount uint32) (bool, error) {
	isLaterWrite, err := s.decodeLaterWrites(shardCount)
	if err != nil {
		return false, err
	}
	neighborsByKeyHash := make(map[uint64]*querypb.Hit, len(neighbors))
	for _, neighbor := range neighbors {
		neighborsByKeyHash[xxhash.Sum64String(neighbor.Key)] = neighbor
	}
	return slices.ContainsFunc(s.hits, func(hit sampledHit) bool {
		if neighbor := neighborsByKeyHash[hit.keyHash]; neighbor != nil {
			return isLaterWrite(neighbor)
		}
		// An unchanged hit is absent only if nearer rows have displaced it.
		return len(neighbors) < int(s.exactQuery.TopK) || hit.distance < neighbors[len(neighbors)-1].Distance
	}), nil
}

// computeRecall returns the share of the neighbors that the answer has, or has a tie of. It ignores a neighbor that may
// have been inserted after the answer's position. Without neighbors, it is 1.
func (s *sample) computeRecall(neighbors []*querypb.Hit, shardCount uint32) (recall float64, hasNeighbors bool, err error) {
	if len(neighbors) == 0 {
		return 1, false, nil
	}
	isLaterWrite, err := s.decodeLaterWrites(shardCount)
	if err != nil {
		return 0, false, err
	}
	unmatchedHits := make(map[uint64]float32, len(s.hits))
	for _, hit := range s.hits {
		unmatchedHits[hit.keyHash] = hit.distance
	}
	isEarlierHit := make(map[uint64]bool, len(s.earlierHits))
	for _, hit := range s.earlierHits {
		isEarlierHit[hit.keyHash] = true
	}
	expectedCount, missedCounts := 0, map[float32]int{}
	for _, neighbor := range neighbors {
		keyHash := xxhash.Sum64String(neighbor.Key)
		_, isHit := unmatchedHits[keyHash]
		delete(unmatchedHits, keyHash)
		if neighbor.Key == s.ownKey || !isHit && !isEarlierHit[keyHash] && isLaterWrite(neighbor) {
			continue
		}
		if expectedCount++; !isHit {
			missedCounts[neighbor.Distance]++
		}
	}
	for _, distance := range unmatchedHits {
		missedCounts[distance]--
	}
	foundCount := expectedCount
	for _, count := range missedCounts {
		foundCount -= max(0, count)
	}
	if expectedCount == 0 {
		return 1, false, nil
	}
	return float64(foundCount) / float64(expectedCount), true, nil
}
