package postings

import (
	"context"
	"math"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
)

// A search of an unknown topic can scan a third of the lists, and needs few of their estimates. It keeps only the blocks
// with the lowest ones, and scans again in the rare case that it needs others. That changes no result (journal/search-memory.md).
const defaultMaxBlockCount = 1 << 14

// sampledBlockCount blocks choose the retentionLimit. The minimums of all took a fifth of a search of 50 million rows.
const sampledBlockCount = 256

// retainBlocks moves the blocks of [start, end) with an estimate of at most retentionLimit, and their estimates, to target,
// which is at most start. It returns the end of the moved blocks.
func (s *listScanner) retainBlocks(target, start, end int) int {
	estimates := s.estimates[:end*ivf.BlockRowCount]
	s.retainedRows = ivf.AppendIndexesAtMost(s.retainedRows[:0], estimates[start*ivf.BlockRowCount:], s.retentionLimit)
	blockEstimates, previous := cast.Slice[[ivf.BlockRowCount]float32](estimates), -1
	for _, row := range s.retainedRows {
		if index := start + int(row)/ivf.BlockRowCount; index != previous {
			s.blocks[target], blockEstimates[target], previous = s.blocks[index], blockEstimates[index], index
			target++
		}
	}
	return target
}

// dropExcessBlocks keeps about a third of the blocks if there are more than blockCountLimit. retentionLimit stays at least minRetentionLimit.
func (s *listScanner) dropExcessBlocks() {
	if len(s.blocks) <= s.blockCountLimit || s.retentionLimit <= s.minRetentionLimit {
		return
	}
	s.blockMinimums = s.blockMinimums[:0]
	for block := 0; block < len(s.blocks); block += 1 + len(s.blocks)/sampledBlockCount {
		minimum := float32(math.MaxFloat32)
		for _, estimate := range s.estimates[block*ivf.BlockRowCount:][:ivf.BlockRowCount] {
			if estimate < minimum {
				minimum = estimate
			}
		}
		s.blockMinimums = append(s.blockMinimums, minimum)
	}
	s.retentionLimit = max(s.minRetentionLimit, ivf.FindThreshold(padEstimates(s.blockMinimums), (len(s.blockMinimums)+2)/3, s.retentionLimit))
	blockCount := 0
	for index := range s.scannedLists {
		list := &s.scannedLists[index]
		list.start, list.end = blockCount, s.retainBlocks(blockCount, list.start, list.end)
		blockCount = list.end
	}
	s.blocks, s.estimates = s.blocks[:blockCount], s.estimates[:blockCount*ivf.BlockRowCount]
	// Equal estimates are all kept.
	s.blockCountLimit = max(s.blockCountLimit, 2*blockCount)
}

// retainPossibleHits precedes a scan of probeCount lists. If that may drop blocks, it keeps those whose estimates are below the distance of
// hitCount rows. Far from its matches, a query rescores thousands of them, which would otherwise need a second scan.
func (s *Searcher) retainPossibleHits(probeCount, hitCount int) {
	scanner := &s.finder.refiner.scanner
	if scanner.shouldScanAllLists(probeCount) {
		probeCount = scanner.lists.codebook.ListCount()
	}
	isLongScan := scanner.scannedRowCount/scanner.probeCount*probeCount > s.longScanRowCount
	if !isLongScan || scanner.minRetentionLimit == infinity || s.finder.countCompleteMatches() < hitCount {
		return
	}
	s.rescoreRows(s.finder.matches[:hitCount])
	// MaxDistance can exclude every rescored row, and is then the bound of the first hit.
	boundedCount := max(min(hitCount, len(s.hits)), 1)
	scanner.minRetentionLimit = max(scanner.minRetentionLimit, s.getHitBound(boundedCount))
}

// growBuffer is slices.Grow that at least doubles the capacity. Go's steps of a quarter would copy a long scan's buffers five times, into new pages.
func growBuffer[Element any](buffer []Element, count int) []Element {
	if len(buffer)+count <= cap(buffer) {
		return buffer
	}
	return slices.Grow(buffer, max(count, cap(buffer)))
}

// restoreBlocks scans the same lists again, and keeps all their blocks from then on. The rows that have been candidates are refined again,
// and resolvedRows excludes them.
func (f *matchFinder) restoreBlocks(ctx context.Context) error {
	refiner, scanner := &f.refiner, &f.refiner.scanner
	refiner.clearRows()
	orderedProbeCount, probeCount := scanner.orderedProbeCount, scanner.probeCount
	scanner.clearBlocks()
	scanner.blockCountLimit = math.MaxInt
	if err := f.scanLists(ctx, orderedProbeCount); err != nil || orderedProbeCount == probeCount {
		return err
	}
	return f.scanLists(ctx, probeCount)
}
