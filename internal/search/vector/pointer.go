package vector

import "unsafe"

// advancePointer returns the address after *value, which must be inside the same allocation.
func advancePointer[T any](value *T) *T {
	return (*T)(unsafe.Add(unsafe.Pointer(value), unsafe.Sizeof(*value)))
}
