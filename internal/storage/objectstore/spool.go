package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"syscall"

	"github.com/gunnarsen-visual/veclog/internal/storage/disk"
)

// FaultSpool is the fault injection point of the creation of a spool file. It has no subject.
const FaultSpool = "spool.create"

// spoolMemoryLimit is small because every concurrent upload has a spool.
const spoolMemoryLimit = 1 << 20

// SpoolError reports that the local disk could not hold an object for its upload.
type SpoolError struct {
	// Size is the number of bytes that had to be held. The whole object may be larger.
	Size int64
	Err  error
}

func (e *SpoolError) Error() string {
	return fmt.Sprintf("spool %d bytes on the local disk: %v", e.Size, e.Err)
}

func (e *SpoolError) Unwrap() error { return e.Err }

// ProbeSpool returns a SpoolError of size bytes unless a spool can now grow past that size. It writes only the part past it.
func ProbeSpool(ctx context.Context, options Options, size int64) error {
	file, err := options.createSpoolFile(ctx)
	if err != nil {
		return &SpoolError{size, err}
	}
	defer file.Close()
	if _, err := file.WriteAt(make([]byte, spoolMemoryLimit), size); err != nil {
		return &SpoolError{size, err}
	}
	space, err := disk.GetSpace(options.getSpoolDirectory())
	if err == nil && space.FreeBytes < size {
		err = fmt.Errorf("%w: %s has %d free bytes", syscall.ENOSPC, options.getSpoolDirectory(), space.FreeBytes)
	}
	if err != nil {
		return &SpoolError{size, err}
	}
	return nil
}

func (o Options) getSpoolDirectory() string { return cmp.Or(o.SpoolDirectory, os.TempDir()) }

func (o Options) createSpoolFile(ctx context.Context) (*os.File, error) {
	if err := o.Faults.Inject(ctx, FaultSpool, ""); err != nil {
		return nil, err
	}
	return disk.CreateUnlinkedFile(o.getSpoolDirectory())
}

// spool holds an object until its size and digest are known. Beyond spoolMemoryLimit it uses an
// unlinked file, which cannot outlive the process.
type spool struct {
	createFile func() (*os.File, error)
	data       []byte
	file       *os.File
	size       int64
	checksum   uint32
	// err is nil or a *SpoolError. The producer of the object may not wrap the error that it gets.
	err error
}

func (s *spool) Write(data []byte) (int, error) {
	s.checksum = crc32.Update(s.checksum, crc32.IEEETable, data)
	if s.size += int64(len(data)); s.size <= spoolMemoryLimit {
		s.data = append(s.data, data...)
	} else if err := s.writeToFile(data); err != nil {
		s.err = &SpoolError{s.size, err}
		return 0, s.err
	}
	return len(data), nil
}

func (s *spool) writeToFile(data []byte) (err error) {
	if s.file == nil {
		if s.file, err = s.createFile(); err != nil {
			return err
		}
		if _, err := s.file.Write(s.data); err != nil {
			return err
		}
		s.data = nil
	}
	_, err = s.file.Write(data)
	return err
}

func (s *spool) newReader() io.Reader {
	if s.file == nil {
		return bytes.NewReader(s.data)
	}
	return &spoolReader{input: io.NewSectionReader(s.file, 0, s.size), remainingSize: s.size, expectedChecksum: s.checksum}
}

var errCorruptSpool = errors.New("the local disk returned corrupt data for the upload's spool file")

// spoolReader withholds the last bytes of a corrupt spool file, so that no server receives a complete request.
type spoolReader struct {
	input                      io.Reader
	remainingSize              int64
	checksum, expectedChecksum uint32
}

func (r *spoolReader) Read(buffer []byte) (int, error) {
	count, err := r.input.Read(buffer)
	r.checksum = crc32.Update(r.checksum, crc32.IEEETable, buffer[:count])
	if r.remainingSize -= int64(count); r.remainingSize == 0 && r.checksum != r.expectedChecksum {
		return 0, errCorruptSpool
	}
	return count, err
}

func (s *spool) discard() {
	if s.file != nil {
		_ = s.file.Close()
	}
}
