package ivf

import (
	"math"
	"slices"
)

// firstGallopStep is a difference of sort keys of about a quarter of the value.
const firstGallopStep = 1 << 21

// AppendIndexesInRange appends, in ascending order, the indexes i with low < values[i] <= high. NaN never matches.
func AppendIndexesInRange(indexes []uint32, values []float32, low, high float32) []uint32 {
	return activeKernel.appendIndexesInRange(indexes, values, low, high)
}

// getSortKey maps float32 values to integers of the same order.
func getSortKey(value float32) uint32 {
	bits := math.Float32bits(value)
	return bits ^ (uint32(int32(bits)>>31) | 1<<31)
}

func getSortKeyValue(key uint32) float32 {
	return math.Float32frombits(key ^ (uint32(int32(^key)>>31) | 1<<31))
}

// appendSmallest appends the indexes of the count smallest values, and of up to count/8 more. It skips NaN, and
// len(values) is a multiple of BlockRowCount. A bisection with a SIMD count is several times as fast as a quickselect.
func (k *kernel) appendSmallest(indexes []uint32, values []float32, count int) []uint32 {
	if count <= 0 {
		return indexes
	}
	negativeInfinity, maxCount := float32(math.Inf(-1)), count+count/8
	// Fewer than count values are at most low. The search gallops from any one value before it bisects.
	low, high := getSortKey(negativeInfinity), getSortKey(math.MaxFloat32)
	pivotIndex := slices.IndexFunc(values, func(value float32) bool { return value > negativeInfinity })
	if pivotIndex < 0 {
		return indexes
	}
	for pivot, step := min(getSortKey(values[pivotIndex]), high), uint32(firstGallopStep); high-low > 1; step = min(2*step, 1<<30) {
		matchCount := k.countAtMost(values, getSortKeyValue(pivot))
		switch {
		case matchCount < count:
			low, pivot = pivot, pivot+min(step, (high-pivot)/2)
		case matchCount > maxCount:
			high, pivot = pivot, pivot-min(step, (pivot-low)/2)
		default:
			return k.appendIndexesInRange(indexes, values, negativeInfinity, getSortKeyValue(pivot))
		}
	}
	// The lowest indexes break the tie at high.
	end := len(indexes) + count
	indexes = k.appendIndexesInRange(indexes, values, negativeInfinity, getSortKeyValue(low))
	indexes = k.appendIndexesInRange(indexes, values, getSortKeyValue(low), getSortKeyValue(high))
	return indexes[:min(len(indexes), end)]
}
