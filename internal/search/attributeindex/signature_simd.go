//go:build goexperiment.simd && amd64 && !go1.27

package attributeindex

import (
	"math"
	"simd/archsimd"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
)

// testBitmap returns the bits of testBitmapPortable.
func testBitmap(signatures, bitmap []uint64) (mask uint64) {
	if !archsimd.X86.AVX512() || len(bitmap) != minBitmapWordCount {
		return testBitmapPortable(signatures, bitmap)
	}
	groups := cast.Slice[[8]uint64](signatures)
	return testBitmapAVX512(groups, bitmap) | testBitmapPortable(signatures[8*len(groups):], bitmap)<<(8*len(groups))
}

func testBitmapAVX512(groups [][8]uint64, bitmap []uint64) (mask uint64) {
	low, high, ones := archsimd.LoadUint64x8Slice(bitmap), archsimd.LoadUint64x8Slice(bitmap[8:]), archsimd.BroadcastUint64x8(1)
	wordShifts, bitShifts := archsimd.BroadcastUint64x8(wordIndexShift), archsimd.BroadcastUint64x8(bitIndexShift)
	for index := range groups {
		values := archsimd.LoadUint64x8(&groups[index])
		words := low.ConcatPermute(high, values.ShiftRight(wordShifts))
		mask |= uint64(words.RotateRight(values.ShiftRight(bitShifts)).And(ones).Equal(ones).ToBits()) << (8 * index % 64)
	}
	archsimd.ClearAVXUpperBits()
	return mask
}

// testRange returns the bits of testRangePortable.
func testRange(signatures []uint64, first, last uint64) uint64 {
	var excluded uint64
	testedCount := len(signatures) &^ 7
	switch {
	case archsimd.X86.AVX512():
		excluded = findOutsideRangeAVX512(signatures[:testedCount], first, last)
	case archsimd.X86.AVX2():
		excluded = findOutsideRangeAVX2(signatures[:testedCount], first, last)
	default:
		testedCount = 0
	}
	if testedCount < len(signatures) {
		excluded |= ^testRangePortable(signatures[testedCount:], first, last) << testedCount
	}
	return ^excluded
}

func findOutsideRangeAVX512(signatures []uint64, first, last uint64) (excluded uint64) {
	groups, start, span := cast.Slice[[8]uint64](signatures), archsimd.BroadcastUint64x8(first), archsimd.BroadcastUint64x8(last-first)
	var zero archsimd.Uint64x8
	for index := range groups {
		values := archsimd.LoadUint64x8(&groups[index])
		excluded |= uint64(values.Sub(start).Greater(span).ToBits()&^values.Equal(zero).ToBits()) << (8 * index % 64)
	}
	archsimd.ClearAVXUpperBits()
	return excluded
}

func findOutsideRangeAVX2(signatures []uint64, first, last uint64) (excluded uint64) {
	// AVX2 compares only signed integers, so both sides are offset by the sign bit.
	start, span := archsimd.BroadcastInt64x4(int64(first)+math.MinInt64), archsimd.BroadcastInt64x4(int64(last-first)+math.MinInt64)
	var zero archsimd.Int64x4
	groups := cast.Slice[[4]int64](signatures)
	for index := range groups {
		values := archsimd.LoadInt64x4(&groups[index])
		excluded |= uint64(values.Sub(start).Greater(span).ToBits()&^values.Equal(zero).ToBits()) << (4 * index % 64)
	}
	archsimd.ClearAVXUpperBits()
	return excluded
}
