package ivf

import (
	"cmp"
	"math"
	"slices"
)

// firstGallopStep is a difference of sort keys of about a quarter of the value.
const firstGallopStep = 1 << 21

var negativeInfinity = float32(math.Inf(-1))

// AppendIndexesAtMost appends, in ascending order, the indexes i with values[i] <= limit. NaN never matches.
func AppendIndexesAtMost(indexes []uint32, values []float32, limit float32) []uint32 {
	return activeKernel.appendIndexesAtMost(indexes, values, limit)
}

// GetSortKey maps float32 values to integers of the same order.
func GetSortKey(value float32) uint32 {
	bits := math.Float32bits(value)
	return bits ^ (uint32(int32(bits)>>31) | 1<<31)
}

// GetSortKeyValue is the inverse of GetSortKey.
func GetSortKeyValue(key uint32) float32 {
	return math.Float32frombits(key ^ (uint32(int32(^key)>>31) | 1<<31))
}

// FindThreshold returns limit if at most about count of values are that small. Otherwise it returns a lower number that at
// least count values do not exceed. It skips NaN. Other values are finite, count is positive, and len(values) is a multiple of BlockRowCount.
func FindThreshold(values []float32, count int, limit float32) float32 {
	threshold, _ := activeKernel.findThreshold(values, count, limit)
	return threshold
}

// findThreshold returns a threshold with up to count/8 more values than count, unless it is tied. A bisection with a
// SIMD count has no unpredictable branch for each value, as a quickselect does.
func (k *kernel) findThreshold(values []float32, count int, limit float32) (threshold float32, isTied bool) {
	maxCount := count + count/8
	if k.countAtMost(values, limit) <= maxCount {
		return limit, false
	}
	// Fewer than count values are at most low, and more than maxCount are at most high. The search gallops from
	// any one value before it bisects.
	low, high := GetSortKey(negativeInfinity), GetSortKey(limit)
	pivot := GetSortKey(values[slices.IndexFunc(values, func(value float32) bool { return value <= limit })])
	for step := uint32(firstGallopStep); high-low > 1; step = min(2*step, 1<<30) {
		switch matchCount := k.countAtMost(values, GetSortKeyValue(pivot)); {
		case matchCount < count:
			low, pivot = pivot, pivot+min(step, (high-pivot)/2)
		case matchCount > maxCount:
			high, pivot = pivot, pivot-min(step, (pivot-low)/2)
		default:
			return GetSortKeyValue(pivot), false
		}
	}
	return GetSortKeyValue(high), true
}

// appendSmallest appends the indexes of the count smallest values, and of up to count/8 more. The lowest indexes break a tie.
func (k *kernel) appendSmallest(indexes []uint32, values []float32, count int) []uint32 {
	if count <= 0 {
		return indexes
	}
	threshold, isTied := k.findThreshold(values, count, math.MaxFloat32)
	if !isTied {
		return k.appendIndexesAtMost(indexes, values, threshold)
	}
	start := len(indexes)
	indexes = k.appendIndexesAtMost(indexes, values, threshold)
	slices.SortStableFunc(indexes[start:], func(left, right uint32) int { return cmp.Compare(values[left], values[right]) })
	return indexes[:start+count]
}
