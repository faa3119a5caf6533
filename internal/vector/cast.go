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

// castPointer reinterprets pointer-free memory as a type that fits in the same allocation.
func castPointer[To, From any](value *From) *To { return (*To)(unsafe.Pointer(value)) }

// advancePointer returns the address after *value, which must be inside the same allocation.
func advancePointer[T any](value *T) *T {
	return (*T)(unsafe.Add(unsafe.Pointer(value), unsafe.Sizeof(*value)))
}
