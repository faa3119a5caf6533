package vector

import "unsafe"

// PrefetchSlices loads a byte from every 64 bytes of each slice, in place of the prefetch instruction that Go lacks. It
// loads the start of every slice first, so the CPU overlaps their TLB misses, and then each slice in order, which its own
// prefetcher follows. Another goroutine may write them meanwhile. The result only keeps the loads from being removed.
//
//go:norace
//go:noinline
func PrefetchSlices[T byte | int8 | float32](slices [][]T) (sum byte) {
	const lineSize = 64
	for _, values := range slices {
		if len(values) > 0 {
			sum += *(*byte)(unsafe.Pointer(&values[0]))
		}
	}
	stride := lineSize / int(unsafe.Sizeof(T(0)))
	for _, values := range slices {
		for index := stride; index < len(values); index += stride {
			sum += *(*byte)(unsafe.Pointer(&values[index]))
		}
	}
	return sum
}
