package vector

import "math"

// A distance is defined by a plain float32 loop: components are summed in index order, and every
// product is rounded before it is added. The conversions below forbid fused multiply-add, so every
// CPU computes the same bits. Four rows are summed together only to overlap their additions.

// rowGroup holds the vectors of four rows.
type rowGroup [4][]float32

func computeDot(left, right []float32) (sum float32) {
	right = right[:len(left)]
	for index, value := range left {
		sum += float32(value * right[index])
	}
	return sum
}

func computeNorm(vector []float32) float32 {
	return float32(math.Sqrt(float64(computeDot(vector, vector))))
}

func computeDots(query []float32, rows *rowGroup) [4]float32 {
	row0, row1, row2, row3 := rows[0][:len(query)], rows[1][:len(query)], rows[2][:len(query)], rows[3][:len(query)]
	var sum0, sum1, sum2, sum3 float32
	for index, value := range query {
		sum0 += float32(value * row0[index])
		sum1 += float32(value * row1[index])
		sum2 += float32(value * row2[index])
		sum3 += float32(value * row3[index])
	}
	return [4]float32{sum0, sum1, sum2, sum3}
}

func computeSquaredDistances(query []float32, rows *rowGroup) [4]float32 {
	row0, row1, row2, row3 := rows[0][:len(query)], rows[1][:len(query)], rows[2][:len(query)], rows[3][:len(query)]
	var sum0, sum1, sum2, sum3 float32
	for index, value := range query {
		delta0, delta1, delta2, delta3 := value-row0[index], value-row1[index], value-row2[index], value-row3[index]
		sum0 += float32(delta0 * delta0)
		sum1 += float32(delta1 * delta1)
		sum2 += float32(delta2 * delta2)
		sum3 += float32(delta3 * delta3)
	}
	return [4]float32{sum0, sum1, sum2, sum3}
}
