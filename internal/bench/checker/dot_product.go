package checker

// computeDotProductPortable defines the bits of computeDotProduct, on which the rows and their attributes depend.
func computeDotProductPortable(first, second []float32) float64 {
	var sum0, sum1, sum2, sum3 float64
	for ; len(first) >= 4 && len(second) >= 4; first, second = first[4:], second[4:] {
		sum0 += float64(first[0]) * float64(second[0])
		sum1 += float64(first[1]) * float64(second[1])
		sum2 += float64(first[2]) * float64(second[2])
		sum3 += float64(first[3]) * float64(second[3])
	}
	for index, value := range first {
		sum0 += float64(value) * float64(second[index])
	}
	return sum0 + sum1 + sum2 + sum3
}

func scaleValuesPortable(values []float32, scale float32) {
	for index := range values {
		values[index] *= scale
	}
}
