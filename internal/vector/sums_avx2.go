//go:build goexperiment.simd && amd64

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
	pair := &l.pairs[min(index, l.count-1)]
	return &l.queries[pair.query*l.space.Dimension], &l.rows[pair.row*l.space.Dimension]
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
		sumInOrder(queries, rows, count, list.space.Metric == L2).StoreSlice(list.sums[start:])
		if list.space.Metric == Cosine {
			sumInOrder(rows, rows, count, false).StoreSlice(list.squaredNorms[start:])
		}
	}
	archsimd.ClearAVXUpperBits()
	addComponents(list, count*len(octet{}))
}

// sumInOrder sums the products or squared differences of count octets. It transposes the terms of the four
// pairs, so that each lane adds those of one pair in index order.
func sumInOrder(left, right vectorGroup, count int, squaresDifferences bool) (sum archsimd.Float32x4) {
	for offset := 0; offset < count*octetSize; offset += octetSize {
		a0, a1, a2, a3 := left.loadOctets(offset)
		b0, b1, b2, b3 := right.loadOctets(offset)
		if squaresDifferences {
			a0, a1, a2, a3 = a0.Sub(b0), a1.Sub(b1), a2.Sub(b2), a3.Sub(b3)
			a0, a1, a2, a3 = a0.Mul(a0), a1.Mul(a1), a2.Mul(a2), a3.Mul(a3)
		} else {
			a0, a1, a2, a3 = a0.Mul(b0), a1.Mul(b1), a2.Mul(b2), a3.Mul(b3)
		}
		evenLow, evenHigh := a0.AsInt32x8().InterleaveLoGrouped(a2.AsInt32x8()), a0.AsInt32x8().InterleaveHiGrouped(a2.AsInt32x8())
		oddLow, oddHigh := a1.AsInt32x8().InterleaveLoGrouped(a3.AsInt32x8()), a1.AsInt32x8().InterleaveHiGrouped(a3.AsInt32x8())
		terms0, terms1 := evenLow.InterleaveLoGrouped(oddLow).AsFloat32x8(), evenLow.InterleaveHiGrouped(oddLow).AsFloat32x8()
		terms2, terms3 := evenHigh.InterleaveLoGrouped(oddHigh).AsFloat32x8(), evenHigh.InterleaveHiGrouped(oddHigh).AsFloat32x8()
		sum = sum.Add(terms0.GetLo()).Add(terms1.GetLo()).Add(terms2.GetLo()).Add(terms3.GetLo())
		sum = sum.Add(terms0.GetHi()).Add(terms1.GetHi()).Add(terms2.GetHi()).Add(terms3.GetHi())
	}
	return sum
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
