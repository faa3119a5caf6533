package ivf

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// journal/index-groups.md has the measurements behind these.
const (
	// Two rows are near-duplicates if their squared separation is at most maxSeparationRatio times their squared residual.
	// Below fullRatioDimension the ratio falls in proportion to the dimension, because unrelated rows come that near by chance.
	maxSeparationRatio = 0.45
	fullRatioDimension = 256
	// Below MinGroupedDimension a member is hardly smaller than an entry, so near-duplicates are better served by lists of their own.
	MinGroupedDimension = fullRatioDimension
	// A scan reads only heads. If those are within equalHeadRatio of that limit, the rows may be equalHeadLimitFactor times as far apart.
	equalHeadRatio, equalHeadLimitFactor = 0.6, 2.2
	// The noise of near-duplicates lengthens their tails by less than maxUsualTailRatio.
	maxUsualTailRatio = 2
	// FindSimilarRows compares up to maxSignByteCount bytes of signs, and allows signDeviationCount standard deviations of their difference.
	maxSignByteCount   = 8
	signDeviationCount = 2
	// The signs of minAngleComponentCount components measure an angle better than the cosine of their levels does.
	minAngleComponentCount = 128
	// Rows can have equal codes at an angle of resolutionRatio divided by the number of components, so no separation is lower.
	resolutionRatio = 4
	// A member of a group is assumed to lie at most groupDeviationCount standard deviations of an isotropic offset towards a query.
	groupDeviationCount = 4
	// Real near-duplicates differ in the directions in which queries vary too, which multiplies that deviation by anisotropyFactor.
	anisotropyFactor = 1.4
	// remoteGroupShare of that applies to a remote query, which lies mostly in directions in which the rows do not vary.
	// That holds up to remoteGroupCosine with the group, as for a text among images. The share then grows in proportion to the cosine,
	// because a query that only lacks near rows varies as the rows do (journal/bugs/closed-groups-of-remote-queries.md).
	remoteGroupShare, remoteGroupCosine = 0.45, 0.3
)

// Comparer finds near-duplicates among the entries of one list, without their vectors. It is safe for concurrent use.
//
// Its thresholds are relative to the residuals of the rows from the list's centroid, so they hold for every metric and scale.
type Comparer struct {
	book            *Codebook
	separationRatio float64
	// normWeight applies to the squared difference of two residual norms. A query's offset from a row is far from orthogonal to the
	// row's residual, so that difference changes a distance more than an equal offset in another direction does.
	normWeight float64
	// signOffset is the index in an entry of its signs, of which FindSimilarRows compares signByteCount bytes.
	signOffset, signByteCount int
	maxSignDifference         uint8
}

// NewComparer returns a comparer for the lists of all layers.
func (c *Codebook) NewComparer() *Comparer {
	planeSize, cosine := c.componentCount/8, c.getGroupCosine()
	m := &Comparer{
		book: c, separationRatio: maxSeparationRatio * min(1, float64(c.space.Dimension)/fullRatioDimension), normWeight: max(1, 0.5/(cosine*cosine)),
		signOffset: entryHeaderSize + (c.bitCount-1)*planeSize, signByteCount: min(planeSize, maxSignByteCount),
	}
	signCount, share := float64(8*m.signByteCount), math.Acos(1-m.separationRatio/2)/math.Pi
	m.maxSignDifference = uint8(signCount*share + signDeviationCount*math.Sqrt(signCount*share*(1-share)))
	return m
}

// getGroupCosine returns the greatest cosine that is assumed between two offsets from a member of a group: of a query, and of another member.
func (c *Codebook) getGroupCosine() float64 {
	return min(1, groupDeviationCount/math.Sqrt(float64(c.space.Dimension)))
}

// GetSigns returns the part of block that FindSimilarRows reads.
func (m *Comparer) GetSigns(block []byte) []byte {
	return block[m.signOffset*BlockRowCount:][:m.signByteCount*BlockRowCount]
}

// SignPattern holds the signs that a block would have if every row were one entry.
type SignPattern [maxSignByteCount][BlockRowCount]byte

// SetPattern takes the scanned part of an entry.
func (m *Comparer) SetPattern(pattern *SignPattern, scanned []byte) {
	for index, signs := range scanned[m.signOffset:][:m.signByteCount] {
		binary.LittleEndian.PutUint64(pattern[index][:8], uint64(signs)*byteOnes)
		binary.LittleEndian.PutUint64(pattern[index][8:], uint64(signs)*byteOnes)
	}
}

// FindSimilarRows returns a mask of the rows of block that may be near-duplicates of the row of pattern. The bits of unused rows are arbitrary.
func (m *Comparer) FindSimilarRows(block []byte, pattern *SignPattern) uint16 {
	return m.book.kernel.compareSigns(m.GetSigns(block), pattern, m.maxSignDifference)
}

const byteOnes = 0x0101010101010101

func compareSignsPortable(signs []byte, pattern *SignPattern, maxDifference uint8) (rows uint16) {
	for half := range 2 {
		// Each byte counts the different signs of one row.
		var counts uint64
		for index := range len(signs) / BlockRowCount {
			counts += countByteBits(binary.LittleEndian.Uint64(signs[index*BlockRowCount+8*half:]) ^ binary.LittleEndian.Uint64(pattern[index][:]))
		}
		// The multiplication gathers the lowest bit of each byte in the highest byte.
		rows |= uint16(((0x80+uint64(maxDifference))*byteOnes-counts)>>7&byteOnes*0x0102040810204080>>56) << (8 * half)
	}
	return rows
}

// countByteBits replaces each byte of word with the number of its set bits.
func countByteBits(word uint64) uint64 {
	word -= word >> 1 & 0x5555555555555555
	word = word&0x3333333333333333 + word>>2&0x3333333333333333
	return (word + word>>4) & 0x0f0f0f0f0f0f0f0f
}

// MeasureSeparation estimates the distance, in the working space, between the rows of two first entries of one list.
func (m *Comparer) MeasureSeparation(left, right *ListEntry) (separation float32, isNearDuplicate bool) {
	book := m.book.findLayer(left.List)
	leftHead, rightHead := book.getHeadNorm(left.Scanned), book.getHeadNorm(right.Scanned)
	leftTail, rightTail := getTailNorm(left.Scanned), getTailNorm(right.Scanned)
	headSquared := (leftHead-rightHead)*(leftHead-rightHead) + 2*leftHead*rightHead*(1-m.estimateHeadCosine(left.Scanned, right.Scanned))
	squared := headSquared + (leftTail-rightTail)*(leftTail-rightTail)
	if len(left.Sketch) > 0 {
		squared += 2 * leftTail * rightTail * (1 - estimateCosine(left.Sketch[normBitCount/8:], right.Sketch[normBitCount/8:]))
	}
	leftNorm, rightNorm := math.Sqrt(leftHead*leftHead+leftTail*leftTail), math.Sqrt(rightHead*rightHead+rightTail*rightTail)
	squared += (m.normWeight - 1) * (leftNorm - rightNorm) * (leftNorm - rightNorm)
	// The rows of a topic that the codebook lacks share a large residual, so the residual counts only up to that of the training rows.
	radius, tailNorm := float64(book.nodes[book.getListNode(left.List)].radius), float64(book.MaxNorm)
	limit := m.separationRatio * min(leftNorm*rightNorm, radius*radius+tailNorm*tailNorm)
	// The tails of a topic that the codebook lacks hold its differences, so equal heads say nothing about such rows.
	if len(left.Sketch) > 0 && max(leftTail, rightTail) <= maxUsualTailRatio*tailNorm && headSquared <= equalHeadRatio*m.separationRatio*min(leftHead*rightHead, radius*radius) {
		limit *= equalHeadLimitFactor
	}
	resolution := resolutionRatio * leftNorm / float64(book.componentCount)
	return saturateFloat32(math.Sqrt(max(squared, resolution*resolution))), squared <= limit
}

func (m *Comparer) estimateHeadCosine(left, right []byte) float64 {
	if m.book.componentCount >= minAngleComponentCount {
		return estimateCosine(left[m.signOffset:], right[m.signOffset:])
	}
	left, right = m.book.getCode(left), m.book.getCode(right)
	return m.book.computeLevelDot(left, right) / math.Sqrt(m.book.computeLevelDot(left, left)*m.book.computeLevelDot(right, right))
}

// computeLevelDot returns the dot product of the levels of two codes, whose bit counts may differ.
func (l layout) computeLevelDot(left, right []byte) float64 {
	planeSize, sum := l.componentCount/8, 0
	for leftPlane := 0; leftPlane*planeSize < len(left); leftPlane++ {
		for rightPlane := 0; rightPlane*planeSize < len(right); rightPlane++ {
			differenceCount := countDifferentBits(left[leftPlane*planeSize:][:planeSize], right[rightPlane*planeSize:])
			sum += (l.componentCount - 2*differenceCount) << (leftPlane + rightPlane)
		}
	}
	return float64(sum)
}

// estimateCosine takes the signs of two vectors.
func estimateCosine(left, right []byte) float64 {
	return math.Cos(math.Pi * float64(countDifferentBits(left, right)) / float64(8*len(left)))
}

// countDifferentBits compares left with the start of right.
func countDifferentBits(left, right []byte) (count int) {
	for ; len(left) >= 8; left, right = left[8:], right[8:] {
		count += bits.OnesCount64(binary.LittleEndian.Uint64(left) ^ binary.LittleEndian.Uint64(right))
	}
	for index, value := range left {
		count += bits.OnesCount8(value ^ right[index])
	}
	return count
}

// findLayer returns the layer that has list.
func (c *Codebook) findLayer(list uint32) *Codebook {
	for list < c.firstList {
		c = c.earlier
	}
	return c
}

func getTailNorm(entry []byte) float64 {
	return float64(expandBfloat16(binary.LittleEndian.Uint16(entry)))
}

// getLevelFactor returns the factor with which the levels of a row's entry are an unbiased estimate of its residual.
func (c *Codebook) getLevelFactor(entry []byte) float64 {
	scale := float64(expandBfloat16(binary.LittleEndian.Uint16(entry[2:])))
	if c.getQueryObjective() == dotObjective {
		return -scale
	}
	return -scale / 2
}

// getHeadNorm estimates the norm of the residual of a row's head.
func (c *Codebook) getHeadNorm(entry []byte) float64 {
	return 2 * c.getLevelFactor(entry) * math.Sqrt(float64(c.componentCount)) / (levelSteps[c.bitCount] * (1 + codeErrors[c.bitCount]))
}

// DeriveSecondEntry returns a second entry for the row of first, computed from its code instead of its vector. Its estimates have the
// errors of both codes. Its List is that of first if the layer has no other. It is valid until the encoder's next call.
func (e *Encoder) DeriveSecondEntry(first *ListEntry, buffer []byte) ListEntry {
	layer := &e.layers[e.layers[len(e.layers)-1].router.book.GetLayer(first.List)]
	router, book, coder := &layer.router, layer.router.book, &layer.coder
	index, factor := book.getListNode(first.List), float32(book.getLevelFactor(first.Scanned))
	book.decodeLevels(coder.residual, first.Scanned[entryHeaderSize:])
	book.kernel.combine(coder.residual, coder.residual, coder.residual, factor, 0)
	book.computeCentroid(coder.centroid, index)
	book.kernel.combine(router.head, coder.centroid, coder.residual, 1, 1)
	tailNorm, excess := getTailNorm(first.Scanned), book.computeDot(coder.residual, coder.residual)*codeErrors[book.bitCount]/(1+codeErrors[book.bitCount])
	router.tailSquaredNorm = tailNorm * tailNorm
	router.prepareValues()
	router.reset()
	router.getLists(1)
	second := layer.chooseSecondList(index)
	buffer = buffer[:book.getScannedSize()]
	if layer.encodeResidual(buffer, second); book.getQueryObjective() == distanceObjective {
		// The error of the first code lengthens the decoded vector's distance from every query.
		bias := math.Float32frombits(binary.LittleEndian.Uint32(buffer[factorSize:]))
		binary.LittleEndian.PutUint32(buffer[factorSize:], math.Float32bits(bias-float32(excess)))
	}
	return ListEntry{List: book.getNodeList(second), Scanned: buffer, Sketch: first.Sketch, Link: newLink(first.List | secondEntryFlag)}
}

// decodeLevels writes the odd integers for which code stands.
func (l layout) decodeLevels(levels []float32, code []byte) {
	planeSize := l.componentCount / 8
	for index := range planeSize {
		var packedLevels uint64
		for plane := range l.bitCount {
			// This spreads bit i to byte i.
			packedLevels |= (uint64(code[plane*planeSize+index])*byteOnes&0x8040201008040201 + 0x7f7f7f7f7f7f7f7f) >> 7 & byteOnes << plane
		}
		for member := range 8 {
			levels[8*index+member] = float32(2*int32(uint8(packedLevels>>(8*member))) - (1<<l.bitCount - 1))
		}
	}
}

// EncodeInList writes the first entry that v would have in list, which need not be the list that EncodeRow gives v.
func (e *Encoder) EncodeInList(v []float32, list uint32, entry []byte) {
	layer := &e.layers[e.layers[len(e.layers)-1].router.book.GetLayer(list)]
	layer.setVector(v)
	layer.encodeFirstEntry(entry, layer.router.book.getListNode(list))
}

// GroupRadius is a separation on a logarithmic scale, with eight steps to a power of two. The zero value stands for a row outside any group.
type GroupRadius uint8

const (
	// The bits of a float32 separation are its GroupRadius<<groupRadiusShift + groupRadiusBase.
	groupRadiusShift = 20
	groupRadiusBase  = (127 - 26) << 23
)

// NewGroupRadius rounds separation up to a positive radius, or returns the greatest.
func NewGroupRadius(separation float32) GroupRadius {
	return GroupRadius(min(max((int64(math.Float32bits(separation))-groupRadiusBase)>>groupRadiusShift+1, 1), math.MaxUint8))
}

func (r GroupRadius) getSeparation() float32 {
	if r == 0 {
		return 0
	}
	return math.Float32frombits(uint32(r)<<groupRadiusShift + groupRadiusBase)
}

// A query is nearer to the best of n members than to a given one by a mean, which grows as sqrt(log n), and by a random amount. memberFactors[log2 n]
// times the separation covers both. The error margin of an entry's code covers most of the random amount, so entryFactors are lower.
var (
	memberFactors = [...]float32{0.62, 0.62, 0.7, 0.77, 0.84, 0.9, 0.96, 1.01, 1.06, 1.11, 1.15}
	entryFactors  = [len(memberFactors)]float32{0.25, 0.25, 0.36, 0.46, 0.55, 0.63, 0.7, 0.76, 0.82, 0.87, 0.92}
)

func getFactorIndex(memberCount int) int {
	return min(bits.Len(uint(memberCount-1)), len(memberFactors)-1)
}

// ScaleToMemberCount takes the greatest separation in a group, and returns the radius by which the estimates of its entries are lowered.
func (r GroupRadius) ScaleToMemberCount(memberCount int) GroupRadius {
	return NewGroupRadius(r.getSeparation() * entryFactors[getFactorIndex(memberCount)])
}

// getGroupWeight returns by how much, for each unit of its separation, a member of a group may be nearer than another member at distance.
func (q *Query) getGroupWeight(layerIndex uint8, distance float32) float64 {
	weight := q.book.getGroupCosine() * q.layers[layerIndex].convertRadius(1) * anisotropyFactor * getAssumptionScale(q.errorMargin)
	if q.layers[layerIndex].magnification != 1 {
		// Only unit vectors are magnified.
		cosine := 1 - float64(distance)/(2*q.book.getDistanceScale())
		weight *= min(remoteGroupShare*max(cosine/remoteGroupCosine, 1), 1)
	}
	if q.book.space.Metric == vector.Dot {
		return weight
	}
	return 2 * weight * math.Sqrt(max(float64(distance)-q.layers[layerIndex].distanceOffset, 0))
}

// LowerGroupEstimates turns the results of EstimateRuns for the representatives of groups into estimates for their nearest members, and returns the
// lowest of estimates. radii has an element for each estimate. The distance of the list's centroid stands for those of the representatives.
func (q *Query) LowerGroupEstimates(probe Probe, radii []GroupRadius, estimates []float32) (minEstimate float32) {
	return q.book.kernel.subtractRadii(estimates, radii, saturateFloat32(q.getGroupWeight(q.GetLayer(probe.List), probe.Distance)))
}

// EstimateNearestMember returns a distance that the members of a group in list are assumed to exceed, given the exact distance of one of them.
// radius is not scaled.
func (q *Query) EstimateNearestMember(list uint32, radius GroupRadius, memberCount int, distance float32) float32 {
	layer, separation := q.GetLayer(list), float64(radius.getSeparation()*memberFactors[getFactorIndex(memberCount)])
	if converted := q.layers[layer].convertRadius(radius.getSeparation()); q.book.space.Metric != vector.Dot && float64(distance) <= 2*converted*converted*q.layers[layer].magnification {
		// The query lies within the group, and may be next to any member.
		return -math.MaxFloat32
	}
	return saturateFloat32(float64(distance) - separation*q.getGroupWeight(layer, distance))
}

//go:norace
func subtractRadiiPortable(estimates []float32, radii []GroupRadius, weight float32) float32 {
	for index, radius := range radii[:len(estimates)] {
		if estimates[index] -= float32(radius.getSeparation() * weight); estimates[index] < -math.MaxFloat32 {
			estimates[index] = -math.MaxFloat32
		}
	}
	return findMinimumPortable(estimates)
}
