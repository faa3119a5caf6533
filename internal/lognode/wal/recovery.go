package wal

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"
)

const recoveryBufferSize = 1 << 20

// recovery replays the files of a log. It holds one frame in memory at a time.
type recovery struct {
	log    *Log
	salt   uint64
	reader *bufio.Reader
	frame  []byte
	// last is the header of the last valid frame, which occupies [lastStart, end).
	last           frameHeader
	lastStart, end Location
	// reportGap is nil if a missing frame is an error.
	reportGap func()
}

// recoverState opens and replays the files, and returns a writer that continues after the last frame.
func (l *Log) recoverState() (*writer, error) {
	if err := l.openFiles(); err != nil {
		return nil, err
	}
	start := Location{File: l.files.oldest}
	r := recovery{log: l, salt: l.identity.Load().salt, reader: bufio.NewReaderSize(nil, recoveryBufferSize), lastStart: start, end: start}
	r.last.firstFile = 1
	for index, file := range l.files.files {
		if err := r.replayFile(start.File+uint32(index), file, file.size); err != nil {
			return nil, err
		}
	}
	if r.last.firstFile < start.File {
		return nil, fmt.Errorf("%w: file %d is missing", ErrCorrupt, r.last.firstFile)
	}
	l.files.firstNeeded, l.files.active = r.last.firstFile, r.end.File
	if err := r.rewriteTail(); err != nil {
		return nil, err
	}
	l.activeOffset.Store(r.end.Offset)
	l.syncCounter.Store(r.last.syncCounter)
	return &writer{log: l, end: r.end, firstFile: r.last.firstFile}, l.files.refreshSpace()
}

func (l *Log) openFiles() error {
	fileSystem, directory := l.config.FileSystem, l.config.Directory
	if err := fileSystem.CreateDirectory(directory); err != nil {
		return err
	}
	// A killed process may have left changes to the directory that are visible but not durable.
	if err := fileSystem.SyncDirectory(directory); err != nil {
		return err
	}
	names, err := fileSystem.ListDirectory(directory)
	if err != nil {
		return err
	}
	numbers := parseFileNames(names)
	if !slices.Contains(names, identityFileName) {
		if len(numbers) > 0 && !slices.Equal(numbers, []uint32{1}) {
			return fmt.Errorf("%w: the identity file is missing", ErrCorrupt)
		}
		return l.initializeDirectory()
	}
	identity, err := readIdentity(fileSystem, directory)
	if err != nil {
		return err
	}
	l.identity.Store(&identity)
	if len(numbers) == 0 {
		return fmt.Errorf("%w: every %s file is missing", ErrCorrupt, fileSuffix)
	}
	l.files.oldest = numbers[0]
	for index, number := range numbers {
		if expected := numbers[0] + uint32(index); number != expected {
			return fmt.Errorf("%w: file %d is missing", ErrCorrupt, expected)
		}
		file, err := fileSystem.OpenFile(l.files.getPath(number))
		if err != nil {
			return err
		}
		if err := l.files.addFile(file); err != nil {
			return err
		}
	}
	return nil
}

// initializeDirectory writes the identity file last, so that an interrupted call is repeated.
func (l *Log) initializeDirectory() error {
	l.files.oldest = 1
	if err := l.files.createFile(l.ctx, 1); err != nil {
		return err
	}
	identity := generateIdentity()
	l.identity.Store(&identity)
	return writeIdentity(l.config.FileSystem, l.config.Directory, identity)
}

// replayFile applies the file's frames. It examines every block after them too, because a header
// with a later sync counter proves that the frames before it were durable.
func (r *recovery) replayFile(number uint32, file io.ReaderAt, size int64) error {
	r.reader.Reset(io.NewSectionReader(file, 0, size))
	for offset := int64(0); offset+BlockSize <= size; {
		block, err := r.reader.Peek(BlockSize)
		if err != nil {
			return err
		}
		header, isHeader := decodeFrameHeader(block, number, r.salt)
		// A header with an earlier sync counter remains from a torn write before an earlier recovery.
		if !isHeader || header.syncCounter <= r.last.syncCounter {
			_, _ = r.reader.Discard(BlockSize) // The block is buffered.
			offset += BlockSize
			continue
		}
		isValid, err := r.replayFrame(header, Location{number, uint32(offset)})
		if err != nil {
			return err
		}
		if isValid {
			offset += header.getFrameSize()
		} else {
			offset += BlockSize
			r.reader.Reset(io.NewSectionReader(file, offset, size-offset))
		}
	}
	return nil
}

// replayFrame reads the frame at start, and applies it if its payload is complete.
func (r *recovery) replayFrame(header frameHeader, start Location) (isValid bool, err error) {
	isAdjacent := start == r.end || r.end.Offset > 0 && start == Location{File: r.end.File + 1}
	// The first sync counter is unknown once file 1 has been released.
	isNext := header.syncCounter == r.last.syncCounter+1 || r.last.syncCounter == 0 && start.File > 1
	if hasGap := !isAdjacent || !isNext; hasGap && r.reportGap != nil {
		r.reportGap()
	} else if hasGap {
		return false, fmt.Errorf("%w: the valid frames end at offset %d of file %d, but frame %d is at offset %d of file %d",
			ErrCorrupt, r.end.Offset, r.end.File, header.syncCounter, start.Offset, start.File)
	}
	size := int(header.getFrameSize())
	r.frame = slices.Grow(r.frame[:0], size)[:size]
	if _, err := io.ReadFull(r.reader, r.frame); errors.Is(err, io.ErrUnexpectedEOF) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	payload := r.frame[frameHeaderSize:][:header.payloadSize]
	if ComputeChecksum(payload) != header.payloadChecksum {
		return false, nil
	}
	r.last, r.lastStart, r.end = header, start, start.Add(size)
	return true, r.log.apply(payload, start.Add(frameHeaderSize))
}

// rewriteTail makes the last frame durable, and erases the header of a torn frame after it. A sync
// alone is not enough: after a failed sync, the page cache can hold the frame in pages marked clean.
func (r *recovery) rewriteTail() error {
	file, _ := r.log.files.getFile(r.end.File)
	frameSize := int(r.end.Offset - r.lastStart.Offset)
	size := frameSize
	if int64(r.end.Offset)+BlockSize <= file.size {
		size += BlockSize
	}
	blocks := allocateBlocks(size)[:size]
	if _, err := file.ReadAt(blocks[:frameSize], int64(r.lastStart.Offset)); err != nil {
		return err
	}
	return r.log.writeDurably(blocks, r.lastStart)
}
