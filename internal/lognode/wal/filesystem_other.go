//go:build !linux

package wal

import "os"

// openDirect returns nil, because direct I/O is implemented only for Linux.
func openDirect(string) (*os.File, error) { return nil, nil }

// The page cache hints are implemented only for Linux.
func (osFile) Prefetch(_, _ int64) {}
func (osFile) DropCache()          {}

func (f osFile) Allocate(size int64) error { return f.extend(size) }
