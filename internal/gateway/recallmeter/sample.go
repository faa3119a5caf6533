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

// Searcher reads a collection for the meter, outside any request.
type Searcher interface {
	// FindHits answers query, which has no selection. An exact search has its own timeouts, and its answer has no Position.
	FindHits(ctx context.Context, schema *metapb.Collection, query *querypb.SearchRequest) (Answer, error)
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
	hits         []sampledHit
	position     string
	targetRecall float64
	takenAt      time.Time
	// ownKey is the row whose vector is the query, in a sample of stored rows. It is no neighbor.
	ownKey string
}

type sampledHit struct {
	keyHash  uint64
	distance float32
}

func newSample(query *querypb.SearchRequest, answer Answer, targetRecall float64) *sample {
	s := &sample{targetRecall: targetRecall, effortLevel: answer.Effort.level, takenAt: time.Now()}
	if answer.IsExact && s.effortLevel == 0 {
		return s
	}
	s.position, s.hits = answer.Position, sampleHits(answer)
	s.exactQuery = &querypb.SearchRequest{
		Vector: slices.Clone(query.Vector), TopK: uint32(answer.HitLimit), Filter: strings.Clone(query.Filter),
		GroupBy: strings.Clone(query.GroupBy), GroupSize: query.GroupSize, Exact: true, IsBackground: true, OmitAttributes: true,
	}
	if query.MaxDistance != nil {
		s.maxDistance = new(*query.MaxDistance)
		s.exactQuery.MaxDistance = s.maxDistance
	}
	if len(s.hits) == answer.HitLimit {
		// No true neighbor is farther than the farthest hit, even if hits are deleted before the comparison.
		s.exactQuery.MaxDistance = new(slices.MaxFunc(s.hits, func(a, b sampledHit) int { return cmp.Compare(a.distance, b.distance) }).distance)
	}
	return s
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

// computeRecall returns the share of the neighbors that the answer has, or has a tie of. It ignores a neighbor that was
// written after the answer's position, and so every row that has been inserted, updated or deleted since. Without neighbors, it is 1.
func (s *sample) computeRecall(neighbors []*querypb.Hit, shardCount uint32) (recall float64, hasNeighbors bool, err error) {
	if len(neighbors) == 0 {
		return 1, false, nil
	}
	position, err := token.Decode(s.position)
	if err != nil {
		return 0, false, err
	}
	appliedPositions := make([]uint64, shardCount)
	for _, entry := range position.Entries {
		appliedPositions[entry.Shard] = entry.Position
	}
	unmatchedHits := make(map[uint64]float32, len(s.hits))
	for _, hit := range s.hits {
		unmatchedHits[hit.keyHash] = hit.distance
	}
	expectedCount, missedCounts := 0, map[float32]int{}
	for _, neighbor := range neighbors {
		keyHash := xxhash.Sum64String(neighbor.Key)
		_, isHit := unmatchedHits[keyHash]
		delete(unmatchedHits, keyHash)
		if neighbor.Key == s.ownKey || neighbor.Position > appliedPositions[shard.RouteKey(neighbor.Key, shardCount)] {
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
