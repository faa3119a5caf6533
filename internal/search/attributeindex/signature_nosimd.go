//go:build !(goexperiment.simd && amd64 && !go1.27)

package attributeindex

func testRange(signatures []uint64, first, last uint64) uint64 {
	return testRangePortable(signatures, first, last)
}
