package vector

import "unsafe"

// PrefetchSlices loads a byte from every 64 bytes of each slice, in place of the prefetch instruction that Go lacks. It
// loads four slices together, and before those the ends of later ones, whose TLB misses the CPU thus overlaps with the other loads.
// Another goroutine may write them meanwhile. The result only keeps the loads from being removed.
//
//go:norace
//go:noinline
func PrefetchSlices[T byte | int8 | float32](slices [][]T) (sum byte) {
	const lineSize, lookaheadCount = 64, 12
	elementSize := int(unsafe.Sizeof(T(0)))
	for untouched := slices; len(slices) > 0; {
		for ; len(untouched) > max(len(slices)-4-lookaheadCount, 0); untouched = untouched[1:] {
			if values := untouched[0]; len(values) > 0 {
				sum += *(*byte)(unsafe.Pointer(&values[0])) + *(*byte)(unsafe.Pointer(&values[len(values)-1]))
			}
		}
		group, commonEnd := slices[:min(len(slices), 4)], lineSize
		if slices = slices[len(group):]; len(group) == 4 {
			first, second := unsafe.Pointer(unsafe.SliceData(group[0])), unsafe.Pointer(unsafe.SliceData(group[1]))
			third, fourth := unsafe.Pointer(unsafe.SliceData(group[2])), unsafe.Pointer(unsafe.SliceData(group[3]))
			for size := elementSize * min(len(group[0]), len(group[1]), len(group[2]), len(group[3])); commonEnd < size; commonEnd += lineSize {
				sum += *(*byte)(unsafe.Add(first, commonEnd)) + *(*byte)(unsafe.Add(second, commonEnd)) +
					*(*byte)(unsafe.Add(third, commonEnd)) + *(*byte)(unsafe.Add(fourth, commonEnd))
			}
		}
		for _, values := range group {
			for offset := commonEnd; offset < elementSize*len(values); offset += lineSize {
				sum += *(*byte)(unsafe.Add(unsafe.Pointer(unsafe.SliceData(values)), offset))
			}
		}
	}
	return sum
}
