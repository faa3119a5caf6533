package indexer

import (
	"context"
	"errors"

	"github.com/gunnarsen-visual/veclog/internal/format/indexfile"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
)

// sourceCursor looks up ascending positions in the index files of several segments, with one file open at a time.
// It skips the rest of a file that it cannot read, because the caller can encode those rows.
type sourceCursor struct {
	files indexfile.Shard
	// remaining holds the segments whose file has not been opened, ordered by start.
	remaining []manifest.Segment
	counters  *Counters

	file *indexfile.File
	// block belongs to file, and row is its first row that has not been passed.
	block *indexfile.Block
	row   int
}

// findEntry returns a nil entry if no file has position. The entry is valid until the next call.
func (s *sourceCursor) findEntry(ctx context.Context, position uint64) (list uint32, entry []byte, isUnitRow bool) {
	for s.file != nil || s.openNextFile(ctx, position) {
		switch {
		case s.block == nil || s.row == len(s.block.Positions):
			var err error
			if s.block, err = s.file.ReadBlock(); err != nil {
				s.countCorruption(err)
				s.closeFile()
			}
			s.row = 0
		case s.block.Positions[s.row] < position:
			s.row++
		case s.block.Positions[s.row] == position:
			return s.block.Lists[s.row], s.block.GetEntry(s.row), s.block.HasUnitRows
		default:
			return 0, nil, false
		}
	}
	return 0, nil, false
}

// openNextFile reports whether it opened a file whose range contains position.
func (s *sourceCursor) openNextFile(ctx context.Context, position uint64) bool {
	for s.file == nil && len(s.remaining) > 0 && s.remaining[0].Start < position {
		if source := s.remaining[0]; position <= source.End {
			var err error
			s.file, err = s.files.OpenFile(ctx, source)
			s.countCorruption(err)
		}
		s.remaining = s.remaining[1:]
	}
	return s.file != nil
}

func (s *sourceCursor) countCorruption(err error) {
	if errors.Is(err, indexfile.ErrCorrupt) {
		s.counters.CorruptFiles.Add(1)
	}
}

func (s *sourceCursor) closeFile() {
	if s.file != nil {
		_ = s.file.Close() // The file was only read.
	}
	s.file, s.block = nil, nil
}
