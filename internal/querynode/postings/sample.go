package postings

import "context"

const (
	// The best sampleMatchCount matches, or the needed ones if those are more, are the sample that the stopping score judges.
	sampleMatchCount = 32
	// A sample in fewer than minSampleListCount lists is one run of near-duplicates that form no group, such as the frames of a video. It says
	// nothing about the other neighbors. The sample then takes at most maxListSampleCount matches of each list, from the best maxThinnedCount.
	minSampleListCount, maxListSampleCount, maxThinnedCount = 8, 4, 2048
)

// findSample returns sampleMatchCount matches, or more, of which the first bestCount stand for the best neededCount rows.
// The result is shorter if the scanned lists have too few, and is valid until the next call.
func (p *prober) findSample(ctx context.Context, neededCount int) (sample []match, bestCount int, err error) {
	if probeCount := p.finder.refiner.scanner.probeCount; len(p.sampleCounts) < probeCount {
		p.sampleCounts = make([]int32, 2*probeCount)
	}
	if bestCount, err = p.countBestMatches(ctx, neededCount); err != nil {
		return nil, 0, err
	}
	count := max(bestCount, sampleMatchCount)
	if sample, err = p.finder.findMatches(ctx, count); err != nil || len(sample) < count || p.thinMatches(sample) >= minSampleListCount {
		return sample, bestCount, err
	}
	for thinnedCount := 2 * count; thinnedCount <= maxThinnedCount; thinnedCount *= 2 {
		if sample, err = p.finder.findMatches(ctx, thinnedCount); err != nil {
			return nil, 0, err
		} else if p.thinMatches(sample); len(p.thinnedSample) == sampleMatchCount || len(sample) < thinnedCount {
			return p.thinnedSample, minJudgedHitCount, nil
		}
	}
	return sample[:count], bestCount, nil
}

// countBestMatches returns how many matches stand for the best neededCount rows, and at least minJudgedHitCount.
func (p *prober) countBestMatches(ctx context.Context, neededCount int) (int, error) {
	// A filter can reject all other members of a group.
	if neededCount <= minJudgedHitCount || p.finder.query.isFiltered() {
		return max(neededCount, minJudgedHitCount), nil
	}
	first, err := p.finder.findMatches(ctx, sampleMatchCount)
	return max(estimateMatchCount(first, neededCount), minJudgedHitCount), err
}

// thinMatches sets thinnedSample to the estimates and ranks of up to sampleMatchCount of matches, and returns the number of their lists.
func (p *prober) thinMatches(matches []match) (listCount int) {
	p.thinnedSample = p.thinnedSample[:0]
	for index := 0; index < len(matches) && len(p.thinnedSample) < sampleMatchCount; index++ {
		if row := &matches[index]; p.sampleCounts[row.rank] < maxListSampleCount {
			if p.sampleCounts[row.rank]++; p.sampleCounts[row.rank] == 1 {
				listCount++
			}
			p.thinnedSample = append(p.thinnedSample, match{refinedRow: row.refinedRow, estimate: row.estimate})
		}
	}
	for index := range p.thinnedSample {
		p.sampleCounts[p.thinnedSample[index].rank] = 0
	}
	return listCount
}

// estimateMatchCount returns how many of the best matches hold rowCount rows, if the members of their groups are live, and those after
// matches are single rows.
func estimateMatchCount(matches []match, rowCount int) (matchCount int) {
	for ; matchCount < len(matches) && rowCount > 0; matchCount++ {
		if row := &matches[matchCount]; row.table != nil {
			rowCount -= len(row.table.getMembers()) - int(row.memberIndex)
		} else {
			rowCount--
		}
	}
	return matchCount + max(rowCount, 0)
}
