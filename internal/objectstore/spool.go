package objectstore

import (
	"bytes"
	"io"
	"os"

	"github.com/gunnarsen-visual/veclog/internal/disk"
)

// spoolMemoryLimit is small because every concurrent upload has a spool.
const spoolMemoryLimit = 1 << 20

// spool holds an object until its size and digest are known. Beyond spoolMemoryLimit it uses an
// unlinked file, which cannot outlive the process.
type spool struct {
	directory string
	data      []byte
	file      *os.File
	size      int64
}

func (s *spool) Write(data []byte) (int, error) {
	if s.size += int64(len(data)); s.size <= spoolMemoryLimit {
		s.data = append(s.data, data...)
		return len(data), nil
	}
	if s.file == nil {
		if err := s.moveToFile(); err != nil {
			return 0, err
		}
	}
	return s.file.Write(data)
}

func (s *spool) moveToFile() (err error) {
	if s.file, err = disk.CreateUnlinkedFile(s.directory); err != nil {
		return err
	}
	_, err = s.file.Write(s.data)
	s.data = nil
	return err
}

func (s *spool) newReader() io.ReadSeeker {
	if s.file == nil {
		return bytes.NewReader(s.data)
	}
	return io.NewSectionReader(s.file, 0, s.size)
}

func (s *spool) discard() {
	if s.file != nil {
		_ = s.file.Close()
	}
}
