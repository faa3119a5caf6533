package ivf

import (
	"encoding/binary"
	"math"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// roundingErrorRatio bounds the rounding error of a float32 distance, relative to the terms of its sum.
const roundingErrorRatio = 0x1p-20

// MemberCoder encodes near-duplicates by their offsets from the center of their group. The error of an estimate is proportional to that offset,
// so these codes rank rows whose entries in a list are nearly equal. They have no projection, because the offsets need not lie in the
// subspace of the training rows. A MemberCoder holds the buffers of one goroutine.
//
// A center is a float32 unit, padding, and the int16 offset from the codebook's center. A code has the form of an entry without a sketch, with the
// norm of the offset in place of that of a tail.
type MemberCoder struct {
	layout
	transform                                *transform
	center, offset, rotated, levels, scratch []float32
	table                                    []byte
	// query is normalized, and in units.
	query []float32
	// queryLength is the length that has become 1 in query.
	queryLength float64
	run         [1]Run
	terms       scanTerms
}

// NewMemberCoder returns a coder that is equal for all extensions of a base.
func (c *Codebook) NewMemberCoder() *MemberCoder {
	full := newLayout(c.space.Dimension)
	return &MemberCoder{
		layout: full, transform: &c.findLayer(0).transform, table: make([]byte, full.getCodeSize()*c.kernel.tableSizePerByte),
		center: full.newVector(), offset: full.newVector(), rotated: full.newVector(), levels: full.newVector(), scratch: full.newVector(), query: full.newVector(),
	}
}

// CenterSize returns the size in bytes of a center. It is a multiple of 8.
func (m *MemberCoder) CenterSize() int { return 8 + 2*m.componentCount }

// CodeSize returns the size in bytes of the input of PutEntry.
func (m *MemberCoder) CodeSize() int { return m.getScannedSize() }

// mapVector writes v in units, relative to the codebook's center unless the metric is Dot. It fails if the squares of the result could overflow.
func (m *MemberCoder) mapVector(output, v []float32) (isValid bool) {
	m.normalizeVector(output, v)
	return m.mapNormalizedVector(output)
}

func (m *MemberCoder) normalizeVector(output, v []float32) {
	padVector(output, v)
	m.transform.kernel.normalizeRow(output, m.transform.space.Metric)
}

func (m *MemberCoder) mapNormalizedVector(values []float32) (isValid bool) {
	t := m.transform
	if t.space.Metric != vector.Dot {
		t.kernel.combine(values, values, t.center, 1, -1)
	}
	t.kernel.combine(values, values, values, 1/t.unit, 0)
	return t.computeDot(values, values) < maxWorkingNorm
}

// EncodeCenter writes the mean of vectorCount vectors, which pass Space.Validate. Each must be valid until the next call of getVector.
func (m *MemberCoder) EncodeCenter(center []byte, vectorCount int, getVector func(index int) []float32) {
	k := m.transform.kernel
	clear(m.center)
	for index := range vectorCount {
		m.normalizeVector(m.offset, getVector(index))
		k.combine(m.center, m.center, m.offset, 1, 1/float32(vectorCount))
	}
	if !m.mapNormalizedVector(m.center) {
		clear(m.center)
	}
	largest := float32(minWorkingNorm)
	for _, value := range m.center {
		largest = max(largest, value, -value)
	}
	binary.LittleEndian.PutUint64(center, uint64(math.Float32bits(largest/fixedPointNorm)))
	k.roundValues(cast.Slice[int16](center[8:m.CenterSize()]), m.center, fixedPointNorm/largest)
}

// SetCenter takes an output of EncodeCenter.
func (m *MemberCoder) SetCenter(center []byte) {
	clear(m.center)
	m.transform.kernel.addFixedPoint(m.center, cast.Slice[int16](center[8:m.CenterSize()]), math.Float32frombits(binary.LittleEndian.Uint32(center)))
}

// rotateOffset sets rotated, and returns its squared norm.
func (m *MemberCoder) rotateOffset() float64 {
	copy(m.rotated, m.offset)
	m.transform.rotation.rotateVector(m.transform.kernel, m.rotated, m.scratch)
	return m.transform.computeDot(m.rotated, m.rotated)
}

// EncodeMember writes the code of v, which passes Space.Validate. If v is nil, every estimate of the code is very low.
func (m *MemberCoder) EncodeMember(code []byte, v []float32) {
	t := m.transform
	if v == nil || !m.mapVector(m.offset, v) {
		clear(code[:m.CodeSize()])
		binary.LittleEndian.PutUint32(code[factorSize:], math.Float32bits(-math.MaxFloat32))
		return
	}
	t.kernel.combine(m.offset, m.offset, m.center, 1, -1)
	squaredNorm := m.rotateOffset()
	t.kernel.encodeLevels(code[entryHeaderSize:m.CodeSize()], m.levels, m.rotated, float32(1/(levelSteps[m.bitCount]*getDeviation(squaredNorm, m.componentCount))))
	bias := squaredNorm
	if t.space.Metric == vector.Dot {
		bias = -2 * t.computeDot(m.center, m.offset)
	}
	putTailNorm(code, math.Sqrt(squaredNorm))
	binary.LittleEndian.PutUint16(code[2:], roundToBfloat16(-2*squaredNorm/max(t.computeDot(m.levels, m.rotated), minWorkingNorm)))
	binary.LittleEndian.PutUint32(code[factorSize:], math.Float32bits(float32(bias)))
}

// SetQuery takes a vector that passes Space.Validate. If it fails, the codes cannot estimate the distances from v.
func (m *MemberCoder) SetQuery(v []float32) (isValid bool) {
	t := m.transform
	if m.queryLength = float64(t.unit); t.space.Metric != vector.Dot {
		return m.mapVector(m.query, v)
	}
	padVector(m.query, v)
	m.queryLength = computeWideNorm(m.query)
	t.kernel.combine(m.query, m.query, m.query, float32(1/max(m.queryLength, minUnit)), 0)
	return m.queryLength >= minUnit
}

// EstimateMembers writes BlockRowCount lower bounds of the collection's distance for each of blocks, which hold codes for the current center.
// Each is errorCount standard errors below the unbiased estimate. That of an unused row is arbitrary, and PutEntry may write such a row meanwhile.
func (m *MemberCoder) EstimateMembers(blocks []byte, errorCount float64, estimates []float32) {
	t := m.transform
	unit, centerWeight, centerSquaredNorm := m.queryLength*float64(t.unit)*t.getDistanceScale(), 1.0, t.computeDot(m.center, m.center)
	if t.space.Metric == vector.Dot {
		// The query is scaled to the length of the center, so that its offset is short if it lies in the group.
		centerWeight = math.Sqrt(max(centerSquaredNorm, minWorkingNorm))
	}
	t.kernel.combine(m.offset, m.query, m.center, float32(centerWeight), -1)
	squaredNorm := m.rotateOffset()
	base, roundedTerm := squaredNorm*unit, squaredNorm*unit
	switch t.space.Metric {
	case vector.Dot:
		base, unit = -t.computeDot(m.query, m.center)*unit, unit/(2*centerWeight)
		roundedTerm = 2 * centerSquaredNorm * unit
	case vector.Cosine:
		roundedTerm = 1
	default:
		roundedTerm += math.Sqrt(squaredNorm*centerSquaredNorm) * unit
	}
	step := m.fillCodeTable(t.kernel, m.table, m.rotated, squaredNorm)
	errorWeight := 2 * errorCount * math.Sqrt(squaredNorm*codeErrors[m.bitCount]/float64(m.componentCount))
	m.run[0].Blocks = blocks
	m.terms = scanTerms{
		zeroSum: float32(2 * tableMean * float64(m.getCodeSize())), step: step, weight: 1, unit: saturateFloat32(unit),
		base: saturateFloat32(base - roundingErrorRatio*roundedTerm), tail: tailBound{weight: float32(errorWeight)}, blockSize: m.BlockSize(),
	}
	t.kernel.scanRuns(estimates, m.run[:], m.table, &m.terms)
}
