// Package compactiontest provides key files in memory, for tests and simulations.
package compactiontest

import "bytes"

// MemoryFile implements compaction.File.
type MemoryFile struct{ bytes.Buffer }

// ReadAt implements io.ReaderAt.
func (f *MemoryFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return bytes.NewReader(f.Bytes()).ReadAt(buffer, offset)
}

// Close empties the file.
func (f *MemoryFile) Close() error {
	f.Reset()
	return nil
}
