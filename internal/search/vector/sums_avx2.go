//go:build goexperiment.simd && amd64 && !go1.27

package vector

import (
	"simd/archsimd"
	"unsafe"
)

// octet is the eight components that one AVX2 register holds.
type octet = [8]float32

const octetSize = int(unsafe.Sizeof(octet{}))

// vectorGroup holds the first components of vectors. A loop's registers would not hold eight slices.
type vectorGroup struct{ first, second, third, fourth *float32 }

func (l *pairList) getFirstComponents(index int) (query, row *float32) {
	index = min(index, l.count-1)
	return &l.queries[l.pairs[index].query*l.space.Dimension], &l.rows[index][0]
}

func (l *pairList) getGroup(start int) (queries, rows vectorGroup) {
	queries.first, rows.first = l.getFirstComponents(start)
	queries.second, rows.second = l.getFirstComponents(start + 1)
	queries.third, rows.third = l.getFirstComponents(start + 2)
	queries.fourth, rows.fourth = l.getFirstComponents(start + 3)
	return queries, rows
}

// loadOctets does not check byteOffset against the length of the vectors.
func (g vectorGroup) loadOctets(byteOffset int) (_, _, _, _ archsimd.Float32x8) {
	return archsimd.LoadFloat32x8((*octet)(unsafe.Add(unsafe.Pointer(g.first), byteOffset))),
		archsimd.LoadFloat32x8((*octet)(unsafe.Add(unsafe.Pointer(g.second), byteOffset))),
		archsimd.LoadFloat32x8((*octet)(unsafe.Add(unsafe.Pointer(g.third), byteOffset))),
		archsimd.LoadFloat32x8((*octet)(unsafe.Add(unsafe.Pointer(g.fourth), byteOffset)))
}

func computeSumsAVX2(list *pairList) {
	count := list.space.Dimension / len(octet{})
	for start := 0; start < list.count; start += groupSize {
		queries, rows := list.getGroup(start)
		sumInOrder(queries, rows, count, list.space.Metric, (*groupSums)(list.sums[start:]), (*groupSums)(list.squaredNorms[start:]))
	}
	archsimd.ClearAVXUpperBits()
	addComponents(list, count*len(octet{}))
}

type groupSums = [groupSize]float32

// zeroSums is loaded instead of a zero value. The compiler zeroes and moves 128-bit registers with SSE instructions,
// which some CPUs run slowly between AVX instructions. For the same reason, each metric has a loop without branches.
var zeroSums [2]groupSums

// sumInOrder sums count octets. Each sum waits for its previous addition, so the norms share the loop almost for free.
func sumInOrder(queries, rows vectorGroup, count int, metric Metric, sums, squaredNorms *groupSums) {
	size := count * octetSize
	switch metric {
	case L2:
		sum := archsimd.LoadFloat32x4(&zeroSums[0])
		for offset := 0; offset < size; offset += octetSize {
			q0, q1, q2, q3 := queries.loadOctets(offset)
			x0, x1, x2, x3 := rows.loadOctets(offset)
			x0, x1, x2, x3 = q0.Sub(x0), q1.Sub(x1), q2.Sub(x2), q3.Sub(x3)
			sum = addInOrder(sum, x0.Mul(x0), x1.Mul(x1), x2.Mul(x2), x3.Mul(x3))
		}
		sum.Store(sums)
	case Cosine:
		sum, squaredNorm := archsimd.LoadFloat32x4(&zeroSums[0]), archsimd.LoadFloat32x4(&zeroSums[1])
		for offset := 0; offset < size; offset += octetSize {
			q0, q1, q2, q3 := queries.loadOctets(offset)
			x0, x1, x2, x3 := rows.loadOctets(offset)
			sum = addInOrder(sum, q0.Mul(x0), q1.Mul(x1), q2.Mul(x2), q3.Mul(x3))
			squaredNorm = addInOrder(squaredNorm, x0.Mul(x0), x1.Mul(x1), x2.Mul(x2), x3.Mul(x3))
		}
		sum.Store(sums)
		squaredNorm.Store(squaredNorms)
	default:
		sum := archsimd.LoadFloat32x4(&zeroSums[0])
		for offset := 0; offset < size; offset += octetSize {
			q0, q1, q2, q3 := queries.loadOctets(offset)
			x0, x1, x2, x3 := rows.loadOctets(offset)
			sum = addInOrder(sum, q0.Mul(x0), q1.Mul(x1), q2.Mul(x2), q3.Mul(x3))
		}
		sum.Store(sums)
	}
}

// addInOrder transposes the terms of four pairs, so that each lane adds those of one pair in index order.
func addInOrder(sums archsimd.Float32x4, first, second, third, fourth archsimd.Float32x8) archsimd.Float32x4 {
	evenLow, evenHigh := first.AsInt32x8().InterleaveLoGrouped(third.AsInt32x8()), first.AsInt32x8().InterleaveHiGrouped(third.AsInt32x8())
	oddLow, oddHigh := second.AsInt32x8().InterleaveLoGrouped(fourth.AsInt32x8()), second.AsInt32x8().InterleaveHiGrouped(fourth.AsInt32x8())
	terms0, terms1 := evenLow.InterleaveLoGrouped(oddLow).AsFloat32x8(), evenLow.InterleaveHiGrouped(oddLow).AsFloat32x8()
	terms2, terms3 := evenHigh.InterleaveLoGrouped(oddHigh).AsFloat32x8(), evenHigh.InterleaveHiGrouped(oddHigh).AsFloat32x8()
	sums = sums.Add(terms0.GetLo()).Add(terms1.GetLo()).Add(terms2.GetLo()).Add(terms3.GetLo())
	return sums.Add(terms0.GetHi()).Add(terms1.GetHi()).Add(terms2.GetHi()).Add(terms3.GetHi())
}

func estimateSumsAVX2(list *pairList) {
	count := list.space.Dimension / len(octet{})
	for start := 0; start < list.count; start += groupSize {
		queries, rows := list.getGroup(start)
		var sum0, sum1, sum2, sum3, norm0, norm1, norm2, norm3 archsimd.Float32x8
		if list.space.Metric == L2 {
			for offset := 0; offset < count*octetSize; offset += octetSize {
				q0, q1, q2, q3 := queries.loadOctets(offset)
				x0, x1, x2, x3 := rows.loadOctets(offset)
				x0, x1, x2, x3 = q0.Sub(x0), q1.Sub(x1), q2.Sub(x2), q3.Sub(x3)
				sum0, sum1, sum2, sum3 = x0.MulAdd(x0, sum0), x1.MulAdd(x1, sum1), x2.MulAdd(x2, sum2), x3.MulAdd(x3, sum3)
			}
		} else {
			for offset := 0; offset < count*octetSize; offset += octetSize {
				q0, q1, q2, q3 := queries.loadOctets(offset)
				x0, x1, x2, x3 := rows.loadOctets(offset)
				sum0, sum1, sum2, sum3 = q0.MulAdd(x0, sum0), q1.MulAdd(x1, sum1), q2.MulAdd(x2, sum2), q3.MulAdd(x3, sum3)
				norm0, norm1, norm2, norm3 = x0.MulAdd(x0, norm0), x1.MulAdd(x1, norm1), x2.MulAdd(x2, norm2), x3.MulAdd(x3, norm3)
			}
			sumEachVector(norm0, norm1, norm2, norm3).StoreSlice(list.squaredNorms[start:])
		}
		sumEachVector(sum0, sum1, sum2, sum3).StoreSlice(list.sums[start:])
	}
	archsimd.ClearAVXUpperBits()
	addComponents(list, count*len(octet{}))
}

func sumEachVector(first, second, third, fourth archsimd.Float32x8) archsimd.Float32x4 {
	halves := first.AddPairsGrouped(second).AddPairsGrouped(third.AddPairsGrouped(fourth))
	return halves.GetLo().Add(halves.GetHi())
}
