// Package cast reinterprets pointer-free memory. Every supported platform is little-endian and allows unaligned loads.
package cast

import "unsafe"

// Slice returns the complete elements of type To that values holds.
func Slice[To, From any](values []From) []To {
	count := uintptr(len(values)) * unsafe.Sizeof(*new(From)) / unsafe.Sizeof(*new(To))
	if count == 0 {
		return nil
	}
	return unsafe.Slice((*To)(unsafe.Pointer(unsafe.SliceData(values))), count)
}

// Pointer reinterprets value as a type that fits in the same allocation.
func Pointer[To, From any](value *From) *To { return (*To)(unsafe.Pointer(value)) }
