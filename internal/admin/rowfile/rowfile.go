// Package rowfile reads and writes rows in the formats of users' files: JSON Lines, Parquet, Arrow IPC and NumPy.
package rowfile

import (
	"fmt"

	"github.com/gunnarsen-visual/veclog/client"
)

// The columns that a Writer writes. The first two are also the defaults of ReadOptions.
const (
	KeyColumn        = "key"
	VectorColumn     = "vector"
	attributesColumn = "attributes"
	versionColumn    = "version"
)

// Row is a row with its origin.
type Row struct {
	client.Row
	Location Location
	// HasIndexKey reports that the file has no keys, so that the key is FormatIndexKey of the row's index.
	HasIndexKey bool
	// Progress is the approximate fraction of the dataset that has been read.
	Progress float64
	// FileStart is where the row's file starts in the dataset.
	FileStart Position
	// Size, Checksum and ValidationErr are the results of the RowValidator, if there is one.
	Size          int
	Checksum      uint64
	ValidationErr error
}

// RowValidator returns the encoded size and a checksum of a row, whose key is not final yet. It is called concurrently.
type RowValidator func(client.Row) (size int, checksum uint64, err error)

// Location is a line number, which starts at 1, or a row index, which starts at 0.
type Location struct {
	Number int64
	IsLine bool
	// File is empty if the input is one file.
	File string
}

func (l Location) String() string {
	text := fmt.Sprintf("row index %d", l.Number)
	if l.IsLine {
		text = fmt.Sprintf("line %d", l.Number)
	}
	if l.File != "" {
		text += " of " + l.File
	}
	return text
}

// Writer encodes rows. Close completes the file and leaves the underlying writer open.
type Writer interface {
	WriteRows([]client.Row) error
	Close() error
}
