package vector

import "github.com/gunnarsen-visual/veclog/internal/base/cast"

// packedLaneBias adds 2^15 to each 16-bit field, so that no final sum is negative and borrows from its neighbor.
const packedLaneBias = 0x8000_8000_8000_8000

// addSpanPortable uses a uint64 as four int16 fields, one per query, so that each integer
// multiplication computes four products.
func addSpanPortable(lines []panelLine, span *querySpan, previous, dots *panelDots) {
	const evenFields = 0x0000_ffff_0000_ffff
	codes := cast.Slice[uint8](lines)
	var lanes [2][PanelRowCount]uint64
	for row := 0; row < PanelRowCount; row += 4 {
		for lane := range lanes {
			sumPackedLane(codes[row*stepSize+2*lane:], &span.packedLanes[lane], (*[4]uint64)(lanes[lane][row:]))
		}
	}
	for row := range PanelRowCount {
		even := lanes[0][row]&evenFields + lanes[1][row]&evenFields
		odd := lanes[0][row]>>16&evenFields + lanes[1][row]>>16&evenFields
		dots[0][row] = previous[0][row] + int32(even) - 1<<16
		dots[1][row] = previous[1][row] + int32(odd) - 1<<16
		dots[2][row] = previous[2][row] + int32(even>>32) - 1<<16
		dots[3][row] = previous[3][row] + int32(odd>>32) - 1<<16
	}
}

// sumPackedLane sums one lane of four adjacent rows. codes starts at the first row's first code of that lane.
//
//go:noinline
func sumPackedLane(codes []uint8, lane *packedLane, sums *[4]uint64) {
	const lineSize, usedSize = PanelRowCount * stepSize, 3*stepSize + 2
	sum0, sum1, sum2, sum3 := lane.initialSum, lane.initialSum, lane.initialSum, lane.initialSum
	for step := range spanSteps {
		line, first, second := (*[usedSize]uint8)(codes), lane.codes[0][step], lane.codes[1][step]
		sum0 += uint64(line[0])*first + uint64(line[1])*second
		sum1 += uint64(line[4])*first + uint64(line[5])*second
		sum2 += uint64(line[8])*first + uint64(line[9])*second
		sum3 += uint64(line[12])*first + uint64(line[13])*second
		if len(codes) < lineSize+usedSize {
			break
		}
		codes = codes[lineSize:]
	}
	*sums = [4]uint64{sum0, sum1, sum2, sum3}
}

func applyBoundPortable(dots *panelDots, termLines *[termLineCount]panelLine, queries *quadTerms, masks *quadMasks, panel int) (discardedRows uint32) {
	terms := cast.Pointer[[termLineCount][PanelRowCount]float32](termLines)
	for index, query := range queries {
		if masks[index].getPanelMasks()[panel] == 0 {
			continue
		}
		var rows uint32
		for row, dot := range &dots[index] {
			if float32(dot)*terms[scaleLine][row]*query.scale+(terms[slackLine][row]*query.weight+terms[biasLine][row]) >= query.cutoff {
				rows |= 1 << row
			}
		}
		discardedRows |= masks[index].retainRows(panel, rows)
	}
	return discardedRows
}

func computeSumsPortable(list *pairList) { addComponents(list, 0) }

// addComponents continues the sums of computeSums from component start. It takes two pairs at a time to
// overlap their additions. The float32 conversions forbid fused multiply-add.
func addComponents(list *pairList, start int) {
	sums, squaredNorms := &list.sums, &list.squaredNorms
	if start == 0 {
		clear(sums[:])
		clear(squaredNorms[:])
	}
	for pair := 0; pair < list.count && start < list.space.Dimension; pair += 2 {
		query0, row0 := list.getVectors(pair)
		query1, row1 := list.getVectors(pair + 1)
		query0, row0, query1, row1 = query0[start:], row0[start:], query1[start:], row1[start:]
		sum0, sum1 := sums[pair], sums[pair+1]
		if list.space.Metric == L2 {
			for index := range row0 {
				delta0, delta1 := query0[index]-row0[index], query1[index]-row1[index]
				sum0 += float32(delta0 * delta0)
				sum1 += float32(delta1 * delta1)
			}
		} else {
			norm0, norm1 := squaredNorms[pair], squaredNorms[pair+1]
			for index := range row0 {
				sum0 += float32(query0[index] * row0[index])
				sum1 += float32(query1[index] * row1[index])
				norm0 += float32(row0[index] * row0[index])
				norm1 += float32(row1[index] * row1[index])
			}
			squaredNorms[pair], squaredNorms[pair+1] = norm0, norm1
		}
		sums[pair], sums[pair+1] = sum0, sum1
	}
}
