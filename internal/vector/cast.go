package vector

import "unsafe"

// castSlice reinterprets pointer-free memory. Every supported platform is little-endian and allows unaligned loads.
func castSlice[To, From any](values []From) []To {
	count := uintptr(len(values)) * unsafe.Sizeof(*new(From)) / unsafe.Sizeof(*new(To))
	if count == 0 {
		return nil
	}
	return unsafe.Slice((*To)(unsafe.Pointer(unsafe.SliceData(values))), count)
}

// castPointer reinterprets pointer-free memory as a type of the same size.
func castPointer[To, From any](value *From) *To { return (*To)(unsafe.Pointer(value)) }
