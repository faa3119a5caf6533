package ivf

import "math"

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
	// Fewer than count values are at most low.
	low, high := getSortKey(negativeInfinity), getSortKey(math.MaxFloat32)
	for high-low > 1 {
		middle := low + (high-low)/2
		matchCount := k.countAtMost(values, getSortKeyValue(middle))
		if matchCount < count {
			low = middle
		} else if high = middle; matchCount <= maxCount {
			return k.appendIndexesInRange(indexes, values, negativeInfinity, getSortKeyValue(high))
		}
	}
	// The lowest indexes break the tie at high.
	end := len(indexes) + count
	indexes = k.appendIndexesInRange(indexes, values, negativeInfinity, getSortKeyValue(low))
	indexes = k.appendIndexesInRange(indexes, values, getSortKeyValue(low), getSortKeyValue(high))
	return indexes[:min(len(indexes), end)]
}
