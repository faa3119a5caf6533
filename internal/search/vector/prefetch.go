package vector

import "unsafe"

// PrefetchSlices loads a byte from every 64 bytes of each slice, in place of the prefetch instruction that Go lacks. It
// loads both ends of every slice first, so the CPU overlaps their TLB misses, and then the quarters of each slice together.
// Another goroutine may write them meanwhile. The result only keeps the loads from being removed.
//
//go:norace
//go:noinline
func PrefetchSlices[T byte | int8 | float32](slices [][]T) (sum byte) {
	const lineSize = 64
	for _, values := range slices {
		if len(values) > 0 {
			sum += *(*byte)(unsafe.Pointer(&values[0])) + *(*byte)(unsafe.Pointer(&values[len(values)-1]))
		}
	}
	for _, values := range slices {
		start, size := unsafe.Pointer(unsafe.SliceData(values)), len(values)*int(unsafe.Sizeof(T(0)))
		quarterSize := size / 4 &^ (lineSize - 1)
		for offset := 0; offset < quarterSize; offset += lineSize {
			line := unsafe.Add(start, offset)
			sum += *(*byte)(line) + *(*byte)(unsafe.Add(line, quarterSize)) + *(*byte)(unsafe.Add(line, 2*quarterSize)) + *(*byte)(unsafe.Add(line, 3*quarterSize))
		}
		for offset := 4 * quarterSize; offset < size; offset += lineSize {
			sum += *(*byte)(unsafe.Add(start, offset))
		}
	}
	return sum
}
