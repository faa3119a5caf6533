package vector

import "unsafe"

// TouchSlices loads a byte from every 64 bytes of each slice, in place of the prefetch instruction that Go lacks. Its
// loop is short, and advances through all slices together, so the CPU overlaps their cache and TLB misses. About 16
// slices are enough for that. Another goroutine may write them meanwhile. The result only keeps the loads from being removed.
//
//go:norace
//go:noinline
func TouchSlices[T byte | int8 | float32](slices [][]T) (sum byte) {
	const lineSize = 64
	maxLength := 0
	for _, values := range slices {
		maxLength = max(maxLength, len(values))
	}
	for index := 0; index < maxLength; index += lineSize / int(unsafe.Sizeof(T(0))) {
		for _, values := range slices {
			if index < len(values) {
				sum += *(*byte)(unsafe.Pointer(&values[index]))
			}
		}
	}
	return sum
}
