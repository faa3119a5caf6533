//go:build goexperiment.simd && amd64

package vector

import (
	"simd/archsimd"
	"unsafe"
)

// octet is the eight components that one AVX2 register holds.
type octet = [8]float32

// getFirstComponents lets a loop keep eight vectors in registers, which their lengths would not fit in.
func getFirstComponents(vectors *[groupSize][]float32) (_, _, _, _ *float32) {
	return &vectors[0][0], &vectors[1][0], &vectors[2][0], &vectors[3][0]
}

// loadOctet does not check index against the length of the vector that starts at first.
func loadOctet(first *float32, index int) archsimd.Float32x8 {
	return archsimd.LoadFloat32x8((*octet)(unsafe.Add(unsafe.Pointer(first), index*int(unsafe.Sizeof(octet{})))))
}

func computeSumsAVX2(metric Metric, pairs *pairGroup) (sums, squaredNorms [groupSize]float32) {
	count := len(pairs.rows[0]) / len(octet{})
	sumInOrder(&pairs.queries, &pairs.rows, count, metric == L2, &sums)
	if metric == Cosine {
		sumInOrder(&pairs.rows, &pairs.rows, count, false, &squaredNorms)
	}
	addComponents(metric, pairs, count*len(octet{}), &sums, &squaredNorms)
	return sums, squaredNorms
}

// sumInOrder sums the products or squared differences of count octets. It transposes the terms of the four
// pairs, so that each lane adds those of one pair in index order.
func sumInOrder(left, right *[groupSize][]float32, count int, squaresDifferences bool, sums *[groupSize]float32) {
	left0, left1, left2, left3 := getFirstComponents(left)
	right0, right1, right2, right3 := getFirstComponents(right)
	var sum archsimd.Float32x4
	for index := range count {
		a0, a1, a2, a3 := loadOctet(left0, index), loadOctet(left1, index), loadOctet(left2, index), loadOctet(left3, index)
		b0, b1, b2, b3 := loadOctet(right0, index), loadOctet(right1, index), loadOctet(right2, index), loadOctet(right3, index)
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
	sum.Store(sums)
	archsimd.ClearAVXUpperBits()
}

func estimateSumsAVX2(metric Metric, pairs *pairGroup) (sums, squaredNorms [groupSize]float32) {
	count := len(pairs.rows[0]) / len(octet{})
	query0, query1, query2, query3 := getFirstComponents(&pairs.queries)
	row0, row1, row2, row3 := getFirstComponents(&pairs.rows)
	var sum0, sum1, sum2, sum3, norm0, norm1, norm2, norm3 archsimd.Float32x8
	if metric == L2 {
		for index := range count {
			delta0, delta1 := loadOctet(query0, index).Sub(loadOctet(row0, index)), loadOctet(query1, index).Sub(loadOctet(row1, index))
			delta2, delta3 := loadOctet(query2, index).Sub(loadOctet(row2, index)), loadOctet(query3, index).Sub(loadOctet(row3, index))
			sum0, sum1, sum2, sum3 = delta0.MulAdd(delta0, sum0), delta1.MulAdd(delta1, sum1), delta2.MulAdd(delta2, sum2), delta3.MulAdd(delta3, sum3)
		}
	} else {
		for index := range count {
			x0, x1, x2, x3 := loadOctet(row0, index), loadOctet(row1, index), loadOctet(row2, index), loadOctet(row3, index)
			sum0, norm0 = loadOctet(query0, index).MulAdd(x0, sum0), x0.MulAdd(x0, norm0)
			sum1, norm1 = loadOctet(query1, index).MulAdd(x1, sum1), x1.MulAdd(x1, norm1)
			sum2, norm2 = loadOctet(query2, index).MulAdd(x2, sum2), x2.MulAdd(x2, norm2)
			sum3, norm3 = loadOctet(query3, index).MulAdd(x3, sum3), x3.MulAdd(x3, norm3)
		}
	}
	storeLaneSums(sum0, sum1, sum2, sum3, &sums)
	storeLaneSums(norm0, norm1, norm2, norm3, &squaredNorms)
	archsimd.ClearAVXUpperBits()
	addComponents(metric, pairs, count*len(octet{}), &sums, &squaredNorms)
	return sums, squaredNorms
}

func storeLaneSums(first, second, third, fourth archsimd.Float32x8, sums *[groupSize]float32) {
	halves := first.AddPairsGrouped(second).AddPairsGrouped(third.AddPairsGrouped(fourth))
	halves.GetLo().Add(halves.GetHi()).Store(sums)
}
