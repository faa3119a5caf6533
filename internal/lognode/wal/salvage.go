package wal

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"slices"
)

// Salvaged reads spans of a log that Salvage has replayed. It holds no open file.
type Salvaged struct {
	files fileSet
}

// Salvage replays the intact frames of a log that Open may reject, and modifies nothing. It calls reportGap before
// each frame that follows corrupted or missing ones.
func Salvage(directory string, apply ApplyFunc, reportGap func()) (*Salvaged, error) {
	fileSystem := OSFileSystem{}
	names, err := fileSystem.ListDirectory(directory)
	if err != nil {
		return nil, err
	}
	s := &Salvaged{files: fileSet{config: &Config{Directory: directory}}}
	// readIdentity would create a missing file.
	identity, err := identityFile{}, ErrCorrupt
	if slices.Contains(names, identityFileName) {
		identity, err = readIdentity(fileSystem, directory)
	}
	if errors.Is(err, ErrCorrupt) {
		identity.salt, err = s.findSalt(parseFileNames(names))
	}
	if err != nil {
		return nil, err
	}
	r := recovery{log: &Log{apply: apply}, salt: identity.salt, reader: bufio.NewReaderSize(nil, recoveryBufferSize), reportGap: reportGap}
	for _, number := range parseFileNames(names) {
		if err := s.replayFile(&r, number); err != nil {
			return nil, err
		}
	}
	return s, nil
}

func (s *Salvaged) replayFile(r *recovery, number uint32) error {
	file, err := os.Open(s.files.getPath(number))
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	return r.replayFile(number, file, info.Size())
}

// Read returns the bytes of span.
func (s *Salvaged) Read(span Span) ([]byte, error) {
	file, err := os.Open(s.files.getPath(span.File))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, span.Size)
	if _, err := file.ReadAt(data, int64(span.Offset)); err != nil {
		return nil, fmt.Errorf("read %d bytes at offset %d of %s: %w", span.Size, span.Offset, file.Name(), err)
	}
	return data, s.files.verifySpan(span, data)
}
