//go:build !linux

package wal

func (f osFile) Allocate(size int64) error { return f.extend(size) }
