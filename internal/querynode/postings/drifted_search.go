package postings

import (
	"context"
	"errors"
	"math"
	"math/bits"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
)

// A row is drifted if it lies mostly outside the codebook's projection, as the rows of a new topic do until the codebook is extended. The order of
// the lists says little about such rows, so a query of that topic would scan a third of all entries, although only the drifted ones can be near it.
//
// Each list therefore marks its blocks with drifted entries, and a drifted query with a long scan tries to scan only those, in all lists.
// Invariant: that result stands only if its hits are far nearer than the best rows of the other blocks in the query's first lists.
// Otherwise the search keeps those hits, and scans the other blocks as a usual one does (journal/index-drifted-search.md). The fewer hits
// those have, the earlier it stops, because it can miss no drifted row.

const (
	// The best evidenceMatchCount matches in the other blocks of the first evidenceListCount lists stand for all other rows. None of those is
	// assumed to be nearer than the nearest of these by evidenceMargin times its lead over their median.
	evidenceListCount, evidenceMatchCount, evidenceMargin = 24, 32, 2
	// The scan overestimates rows whose tails are nearly parallel to the query's. Finding driftedMatchCount matches refines enough rows to show that.
	driftedMatchCount = 128
	// A row of the query's topic is nearer than the query's own centroid by minTopicLead of that distance. No image is for a text.
	minTopicLead = 0.22
	// An attempt needs no such row while at most one in minCheapAttemptRatio entries is in a marked block. Real embeddings always have more.
	minCheapAttemptRatio = 32
	// The other blocks are assumed to have unseenHitCount more hits than those found, and at least minOtherHitShare of all.
	unseenHitCount, minOtherHitShare = 0.5, 0.05
)

// blockSet has a bit for each block of a list. It repeats after 64 blocks, so it can include further ones.
type blockSet uint64

// blockChoice is the blocks that a scan reads.
type blockChoice uint8

const (
	allBlocks blockChoice = iota
	driftedBlocks
	otherBlocks
)

// restrictMasks takes a word for each page of a list with drifted, and clears the bits of the blocks that are not chosen.
func (c blockChoice) restrictMasks(drifted blockSet, masks []uint64) {
	if c == allBlocks {
		return
	}
	if c == otherBlocks {
		drifted = ^drifted
	}
	for block := range len(masks) * pageBlockCount {
		if drifted>>(block%64)&1 == 0 {
			masks[block/pageBlockCount] &^= blockMask << (block % pageBlockCount * ivf.BlockRowCount)
		}
	}
}

// recordDriftedBlocks follows a change of the marks of target from previous to next. The caller holds its mutex.
func (s *storage) recordDriftedBlocks(target *list, previous, next uint64) {
	if previous != next {
		target.hasDriftedBlocks.Store(next != 0)
		s.driftedBlockCount.Add(int64(bits.OnesCount64(next) - bits.OnesCount64(previous)))
	}
}

// driftedSearch is the state of a search's attempt.
type driftedSearch struct {
	isRejected bool
	// discardedProbeCount sums the lists of the scans that restartScan has discarded.
	discardedProbeCount int
	// minOtherDistance is the result of measureOtherBlocks. It is valid while the scanner has driftedBlocks.
	minOtherDistance float32
	// hits holds the best rows of the drifted blocks while the scanner has otherBlocks, and scoreOffset then adds to the stopping score.
	hits        []match
	scoreOffset float64
}

// HasSkippedBlocks reports whether the latest result has no Extent that another search could follow.
func (s *Searcher) HasSkippedBlocks() bool {
	return s.finder.refiner.scanner.blockChoice != allBlocks
}

// errPrefersDriftedBlocks ends the scan of all blocks.
var errPrefersDriftedBlocks = errors.New("the search should scan the drifted blocks")

// checkDriftedBlocks returns errPrefersDriftedBlocks if those are likely to answer the query for less than a scan of probeCount lists.
// Real embeddings have some long tails everywhere, so only a search that is costly anyway may try.
func (s *Searcher) checkDriftedBlocks(ctx context.Context, probeCount int) error {
	scanner, query := &s.finder.refiner.scanner, s.finder.query
	driftedCount, own := int(scanner.lists.driftedBlockCount.Load())*ivf.BlockRowCount, scanner.query.GetProbes(1)[0]
	if driftedCount == 0 || driftedCount*scanner.probeCount > scanner.scannedRowCount*probeCount || s.remoteness < 1 ||
		s.drifted.isRejected || query.isCalibrating || query.MaxDistance != nil || !scanner.lists.codebook.IsDrifted(own.List, scanner.query.GetOwnEntry()) {
		return nil
	}
	if int64(driftedCount)*minCheapAttemptRatio <= scanner.lists.entryCount.Load() {
		return errPrefersDriftedBlocks
	}
	matches, err := s.finder.findMatches(ctx, minRescoringStep)
	if err != nil {
		return err
	}
	if s.rescoreRows(matches); len(s.hits) > 0 && float64(own.Distance-s.hits[0].Distance) > minTopicLead*math.Abs(float64(own.Distance)) {
		return errPrefersDriftedBlocks
	}
	return nil
}

// searchDriftedBlocks follows startHits. Unless isAnswered, it leaves a search of all blocks.
func (s *Searcher) searchDriftedBlocks(ctx context.Context, query *Query) (isAnswered bool, err error) {
	if !s.HasSkippedBlocks() {
		return false, nil
	}
	// A deeper stage may need more drifted rows than the previous one has kept.
	if !s.drifted.isRejected {
		if isAnswered, err = s.rescoreDriftedMatches(ctx, query); !isAnswered && err == nil && !s.mayHaveFewMatches() {
			isAnswered, err = s.searchOtherBlocks(ctx, query)
		}
		if isAnswered || err != nil {
			return isAnswered, err
		}
	}
	s.drifted.isRejected = true
	return false, s.restartSearch(ctx, query, allBlocks, nil)
}

// restartSearch starts with the first lists, and with driftedHits.
func (s *Searcher) restartSearch(ctx context.Context, query *Query, choice blockChoice, driftedHits []match) error {
	s.restartScan(query, choice)
	s.drifted.hits, s.drifted.scoreOffset = nil, 0
	err := s.prepareQuery(ctx, query)
	s.startHits(query)
	s.drifted.hits = driftedHits
	s.addHits(driftedHits, true)
	return err
}

// searchOtherBlocks follows the scan of the drifted blocks. It has no answer with fewer than TopK hits, because a block that
// is marked between the two scans is in neither.
func (s *Searcher) searchOtherBlocks(ctx context.Context, query *Query) (isAnswered bool, err error) {
	s.drifted.isRejected = true
	if _, err := s.finder.findMatches(ctx, max(query.TopK, driftedMatchCount)); err != nil {
		return false, err
	} else if _, err := s.rescoreBestMatches(ctx, query.TopK); err != nil {
		return false, err
	}
	hits := make([]match, len(s.hits))
	for index, hit := range s.hits {
		hits[index] = match{row: hit.StoredRow, distance: hit.Distance, isRescored: true}
	}
	if err := s.restartSearch(ctx, query, otherBlocks, hits); err != nil {
		return false, err
	}
	for previousOffset := math.Inf(1); ; previousOffset = s.drifted.scoreOffset {
		if s.drifted.scoreOffset = s.computeDriftedOffset(query); s.drifted.scoreOffset >= previousOffset {
			return len(s.hits) == query.TopK, nil
		}
		if _, err := s.findHits(ctx, query.TopK); err != nil {
			return false, err
		}
	}
}

// computeDriftedOffset grants all allowed misses to the hits that are not drifted.
func (s *Searcher) computeDriftedOffset(query *Query) float64 {
	neededCount := query.countNeededHits(query.TopK)
	bound, otherCount := s.getHitBound(neededCount), neededCount
	for index := 0; index < len(s.drifted.hits) && otherCount > 0 && s.drifted.hits[index].distance <= bound; index++ {
		otherCount--
	}
	return -thresholdSlope * math.Log(min(max((float64(otherCount)+unseenHitCount)/float64(neededCount), minOtherHitShare), 1))
}

// restartScan discards all but the rows with the query's own entry and the counts of the work.
func (s *Searcher) restartScan(query *Query, choice blockChoice) {
	finder, scanner := &s.finder, &s.finder.refiner.scanner
	views, scannedRowCount, rejectedCount := finder.views, scanner.scannedRowCount, finder.rejectedCount
	s.drifted.discardedProbeCount += scanner.probeCount
	finder.finishQuery()
	s.members.reset()
	finder.startQuery(views, query)
	s.hitTopK, scanner.blockChoice, scanner.scannedRowCount, finder.rejectedCount = 0, choice, scannedRowCount, rejectedCount
}

// measureOtherBlocks returns a distance that the rows of the unmarked blocks are assumed to exceed.
func (s *Searcher) measureOtherBlocks(ctx context.Context, query *Query) (minDistance float32, _ error) {
	// A filter would leave too few of them.
	s.restartScan(&Query{Vector: query.Vector, TopK: 1, Yield: query.Yield}, otherBlocks)
	for _, probeCount := range []int{initialProbeCount, evidenceListCount} {
		if err := s.finder.scanLists(ctx, probeCount); err != nil {
			return 0, err
		}
	}
	matches, err := s.finder.findMatches(ctx, evidenceMatchCount)
	if err != nil || len(matches) < evidenceMatchCount {
		return -infinity, err
	}
	s.hits = s.hits[:0]
	s.rescoreRows(matches)
	var distances [evidenceMatchCount]float32
	for index := range matches {
		distances[index] = matches[index].distance
	}
	slices.Sort(distances[:])
	return distances[0] - float32(evidenceMargin*(distances[evidenceMatchCount/2]-distances[0])), nil
}

func (s *Searcher) scanDriftedBlocks(ctx context.Context, query *Query) (err error) {
	scanner := &s.finder.refiner.scanner
	if s.drifted.minOtherDistance, err = s.measureOtherBlocks(ctx, query); err != nil {
		return err
	}
	s.restartScan(query, driftedBlocks)
	if s.startHits(query); s.drifted.minOtherDistance == -infinity {
		return nil
	}
	// The query's own list keeps rank 0.
	ownList, probeCount := scanner.query.GetProbes(1)[0].List, 1
	for list := range uint32(scanner.lists.codebook.ListCount()) {
		if list != ownList && scanner.lists.getList(list).hasDriftedBlocks.Load() && (scanner.selection == nil || scanner.selection.HasList(list)) {
			scanner.query.InsertProbe(probeCount, scanner.query.GetProbe(list))
			if probeCount++; probeCount%listGroupSize == 0 {
				s.finder.yieldCore()
			}
		}
	}
	if err := s.finder.scanLists(ctx, 1); err != nil {
		return err
	}
	return s.finder.scanLists(ctx, probeCount)
}

// rescoreDriftedMatches reports whether the hits are nearer than the rows of the other blocks.
func (s *Searcher) rescoreDriftedMatches(ctx context.Context, query *Query) (isAnswered bool, err error) {
	limit := s.drifted.minOtherDistance
	// The limit keeps a filter that rejects the topic from reading all of it.
	matches, err := s.finder.findMatchesThrough(ctx, max(query.TopK, driftedMatchCount), limit)
	if err != nil || estimateMatchCount(matches, query.TopK) > len(matches) {
		return false, err
	}
	if s.mayHaveFewMatches() {
		if matchCount, err := s.finder.countMatches(ctx, minMatchCount); err != nil || matchCount < minMatchCount {
			return false, err
		}
	}
	if _, err := s.rescoreBestMatches(ctx, query.TopK); err != nil {
		return false, err
	}
	return len(s.hits) == query.TopK && s.getHitBound(query.countPossibleHits(query.TopK)) < limit, nil
}
