//go:build !(goexperiment.simd && amd64 && !go1.27)

package attributeindex

func testBitmap(signatures, bitmap []uint64) uint64 { return testBitmapPortable(signatures, bitmap) }

func testRange(signatures []uint64, first, last uint64) uint64 {
	return testRangePortable(signatures, first, last)
}
