//go:build goexperiment.simd && amd64 && !go1.27

package attributeindex

import (
	"math"
	"simd/archsimd"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
)

// testRange returns the bits of testRangePortable.
func testRange(signatures []uint64, first, last uint64) uint64 {
	if !archsimd.X86.AVX2() {
		return testRangePortable(signatures, first, last)
	}
	// AVX2 compares only signed integers, so both sides are offset by the sign bit.
	start, span := archsimd.BroadcastInt64x4(int64(first)+math.MinInt64), archsimd.BroadcastInt64x4(int64(last-first)+math.MinInt64)
	var zero archsimd.Int64x4
	var excluded uint64
	groups := cast.Slice[[4]int64](signatures)
	for index := range groups {
		values := archsimd.LoadInt64x4(&groups[index])
		excluded |= uint64(values.Sub(start).Greater(span).ToBits()&^values.Equal(zero).ToBits()) << (4 * index % 64)
	}
	archsimd.ClearAVXUpperBits()
	if testedCount := 4 * len(groups); testedCount < len(signatures) {
		excluded |= ^testRangePortable(signatures[testedCount:], first, last) << testedCount
	}
	return ^excluded
}
