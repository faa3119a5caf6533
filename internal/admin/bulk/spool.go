package bulk

import (
	"encoding/gob"
	"fmt"
	"io"
	"os"

	"github.com/cespare/xxhash/v2"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
	"github.com/gunnarsen-visual/veclog/internal/storage/disk"
)

// maxMemoryBatchCount batches, of about 1 MiB each, stay in memory.
const maxMemoryBatchCount = 8

// spool holds the rows of one view until it is complete, because a shard can exceed memory and an output
// file cannot take back the rows of a lost view.
type spool struct {
	directory     string
	memoryBatches [][]client.Row
	// file is nil until memoryBatches is full.
	file           *os.File
	encoder        *gob.Encoder
	fileBatchCount int
	writtenDigest  *xxhash.Digest
}

// spooledRow holds bytes, because gob encodes each float separately and turns an empty list into nil.
type spooledRow struct {
	Key        string
	Vector     []byte
	Attributes []byte
	Version    uint64
}

func (s *spool) appendRows(rows []client.Row) (err error) {
	if len(s.memoryBatches) < maxMemoryBatchCount {
		s.memoryBatches = append(s.memoryBatches, rows)
		return nil
	}
	if s.file == nil {
		if s.file, err = disk.CreateUnlinkedFile(s.directory); err != nil {
			return err
		}
		s.writtenDigest = xxhash.New()
		s.encoder = gob.NewEncoder(io.MultiWriter(io.NewOffsetWriter(s.file, 0), s.writtenDigest))
	}
	spooled := make([]spooledRow, len(rows))
	for index, row := range rows {
		spooled[index] = spooledRow{Key: row.Key, Vector: vector.AsBytes(row.Vector), Version: row.Version}
		if spooled[index].Attributes, err = attributes.EncodeMap(row.Attributes); err != nil {
			return err
		}
	}
	s.fileBatchCount++
	return s.encoder.Encode(spooled)
}

func (s *spool) replayRows(handleRows rowsHandler) error {
	for _, rows := range s.memoryBatches {
		if err := handleRows(rows); err != nil {
			return err
		}
	}
	readDigest := xxhash.New()
	decoder := gob.NewDecoder(io.TeeReader(s.file, readDigest))
	for range s.fileBatchCount {
		var spooled []spooledRow
		if err := decoder.Decode(&spooled); err != nil {
			return err
		}
		rows := make([]client.Row, len(spooled))
		for index, row := range spooled {
			values, err := attributes.DecodeMap(row.Attributes)
			if err != nil {
				return err
			}
			rows[index] = client.Row{Key: row.Key, Vector: vector.AsFloats(row.Vector), Attributes: values, Version: row.Version}
		}
		if err := handleRows(rows); err != nil {
			return err
		}
	}
	if s.file != nil && readDigest.Sum64() != s.writtenDigest.Sum64() {
		return fmt.Errorf("the temporary copy of a shard in %q is corrupt: its checksum is %x, expected %x", s.directory, readDigest.Sum64(), s.writtenDigest.Sum64())
	}
	return nil
}

func (s *spool) discardRows() {
	if s.file != nil {
		s.file.Close()
	}
	*s = spool{directory: s.directory}
}
