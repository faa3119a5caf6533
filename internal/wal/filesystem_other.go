//go:build !linux

package wal

import "os"

// openDirect returns nil, because direct I/O is implemented only for Linux.
func openDirect(string) (*os.File, error) { return nil, nil }

// Prefetch does nothing, because without direct I/O the written data is in the page cache.
func (osFile) Prefetch(_, _ int64) {}

func (f osFile) Allocate(size int64) error { return f.extend(size) }
