package replica

import "sync/atomic"

// referenceCount frees memory that the garbage collector does not manage. It is safe for concurrent use.
type referenceCount struct {
	count atomic.Int32
	free  func()
}

// initialize gives the caller the first reference.
func (r *referenceCount) initialize(free func()) {
	r.free = free
	r.count.Store(1)
}

// Retain adds a reference. The caller must already hold one.
func (r *referenceCount) Retain() {
	if r.count.Add(1) <= 1 {
		panic("replica: Retain after the last Release")
	}
}

// Release drops a reference. The last one frees the memory.
func (r *referenceCount) Release() {
	switch count := r.count.Add(-1); {
	case count == 0:
		r.free()
	case count < 0:
		panic("replica: Release without a reference")
	}
}

// ReleaseAll drops one reference to each element.
func ReleaseAll[T interface{ Release() }](elements []T) {
	for _, element := range elements {
		element.Release()
	}
}
