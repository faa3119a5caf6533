package rowfile

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"

	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/sync/errgroup"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/gunnarsen-visual/veclog/client"
)

const (
	// maxLineSize leaves room for large ignored members. A row itself needs about 200 KiB at most.
	maxLineSize = 64 << 20
	// A chunk of lines is parsed on all cores, because parsing floats limits the import rate.
	maxChunkSize      = 4 << 20
	maxChunkLineCount = 8192
)

// decodeText takes UTF-8 text, or UTF-16 text with a byte order mark.
func decodeText(input io.Reader) io.Reader {
	return transform.NewReader(bufio.NewReaderSize(input, 256<<10), unicode.BOMOverride(transform.Nop))
}

// newLineScanner splits the result of decodeText at LF, CRLF or CR.
func newLineScanner(text io.Reader) *bufio.Scanner {
	scanner := bufio.NewScanner(text)
	scanner.Buffer(nil, maxLineSize)
	// The transformer returns 4 KiB at a time, and a long line must not be searched again for each.
	searchedSize := 0
	scanner.Split(func(data []byte, atEOF bool) (int, []byte, error) {
		// Two searches for one byte are much faster than one for either.
		unsearched, _, _ := bytes.Cut(data[searchedSize:], []byte("\n"))
		unsearched, _, _ = bytes.Cut(unsearched, []byte("\r"))
		searchedSize += len(unsearched)
		line, remainder := data[:searchedSize], data[searchedSize:]
		if len(data) == 0 || !atEOF && (len(remainder) == 0 || string(remainder) == "\r") {
			return 0, nil, nil
		}
		searchedSize = 0
		if bytes.HasPrefix(remainder, []byte("\r\n")) {
			return len(line) + 2, line, nil
		}
		return min(len(line)+1, len(data)), line, nil
	})
	return scanner
}

type jsonLine struct {
	text []byte
	row  Row
	err  error
}

func getLine(scanner *bufio.Scanner) (text []byte, isBlank bool) {
	// Concatenated files can have a byte order mark on any line.
	text = bytes.TrimLeft(scanner.Bytes(), "\uFEFF")
	return text, len(bytes.TrimSpace(text)) == 0
}

// rowTextHandler must not keep text.
type rowTextHandler func(text []byte, location Location) error

// scanJSONRows calls handleText with each row of JSON Lines, or of a document.
func scanJSONRows(source inputFile, options ReadOptions, handleText rowTextHandler) error {
	content, err := source.openContent()
	if err != nil {
		return err
	}
	defer content.Close()
	layout, wholeText := peekLayout(decodeText(content), options)
	if layout.listDepth > 0 {
		return scanDocument(wholeText, layout, options, handleText)
	}
	scanner, location := newLineScanner(wholeText), Location{Number: 1, IsLine: true}
	for ; scanner.Scan(); location.Number++ {
		if text, isBlank := getLine(scanner); !isBlank {
			if err := handleText(text, location); err != nil {
				return err
			}
		}
	}
	if errors.Is(scanner.Err(), bufio.ErrTooLong) {
		return fmt.Errorf("%s exceeds %d bytes, %s", location, maxLineSize, describeLayouts(options))
	}
	return scanner.Err()
}

func describeLayouts(options ReadOptions) string {
	return fmt.Sprintf("expected one JSON object per line, or a list of objects with the column %q (--vector-column)", cmp.Or(options.VectorColumn, VectorColumn))
}

func countJSONRows(source inputFile, options ReadOptions) (rowCount int64, err error) {
	err = scanJSONRows(source, options, func([]byte, Location) error {
		rowCount++
		return nil
	})
	return rowCount, err
}

func readJSONRows(source inputFile, options ReadOptions, handleRow func(Row) error) error {
	var chunk []jsonLine
	chunkSize := 0
	scanErr := scanJSONRows(source, options, func(text []byte, location Location) (err error) {
		chunk, chunkSize = append(chunk, jsonLine{text: bytes.Clone(text), row: Row{Location: location}}), chunkSize+len(text)
		if chunkSize >= maxChunkSize || len(chunk) == maxChunkLineCount {
			err = parseChunk(source, chunk, options, handleRow)
			chunk, chunkSize = chunk[:0], 0
		}
		return err
	})
	return cmp.Or(parseChunk(source, chunk, options, handleRow), scanErr)
}

func parseChunk(source inputFile, chunk []jsonLine, options ReadOptions, handleRow func(Row) error) error {
	var workers sync.WaitGroup
	for lines := range slices.Chunk(chunk, 1+len(chunk)/runtime.GOMAXPROCS(0)) {
		workers.Go(func() {
			var parser jsonParser
			for index, line := range lines {
				lines[index].row.Row, lines[index].err = parser.parseRow(line.text, options)
			}
		})
	}
	workers.Wait()
	// A named pipe has no offset or size, and so no progress.
	offset, _ := source.Seek(0, io.SeekCurrent)
	// Otherwise a first line that lacks its key by mistake would be written under its index.
	hasKeys := slices.ContainsFunc(chunk, func(line jsonLine) bool { return line.row.Key != "" })
	for _, line := range chunk {
		if line.err == nil && line.row.Key == "" && hasKeys {
			line.err = errMissingKey
		}
		if syntaxErr, ok := errors.AsType[*jsontext.SyntacticError](line.err); ok {
			return fmt.Errorf("%s: invalid JSON at byte %d: %w; %s", line.row.Location, syntaxErr.ByteOffset, syntaxErr.Err, describeLayouts(options))
		} else if line.err != nil {
			return fmt.Errorf("%s: %w", line.row.Location, line.err)
		}
		line.row.Progress = float64(offset) / float64(max(1, source.size))
		if err := handleRow(line.row); err != nil {
			return err
		}
	}
	return nil
}

// jsonLinesWriter formats rows on all cores, because formatting floats limits the export rate.
type jsonLinesWriter struct {
	output  io.Writer
	buffers []bytes.Buffer
}

func newJSONLinesWriter(output io.Writer, _ int, _ bool) (Writer, error) {
	return jsonLinesWriter{output, make([]bytes.Buffer, runtime.GOMAXPROCS(0))}, nil
}

func (w jsonLinesWriter) WriteRows(rows []client.Row) error {
	var workers errgroup.Group
	for index := range w.buffers {
		part := rows[len(rows)*index/len(w.buffers) : len(rows)*(index+1)/len(w.buffers)]
		workers.Go(func() error { return formatLines(&w.buffers[index], part) })
	}
	err := workers.Wait()
	for index := 0; index < len(w.buffers) && err == nil; index++ {
		_, err = w.buffers[index].WriteTo(w.output)
	}
	return err
}

// exportLinePrefix begins each exported line. Its space, with none after the colon, tells an export from the files of other writers.
const exportLinePrefix = `{ "key":"`

// versionedLine has attributes even if they are empty, by which an import recognizes the version.
type versionedLine struct {
	client.Row
	Attributes map[string]any `json:"attributes"`
}

func formatLines(output *bytes.Buffer, rows []client.Row) error {
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	for _, row := range rows {
		row.Attributes = formatAttributes(row.Attributes)
		lineOffset := output.Len()
		output.WriteByte(' ')
		var line any = row
		if row.Version != 0 {
			line = versionedLine{row, row.Attributes}
		}
		if err := encoder.Encode(line); err != nil {
			return err
		}
		copy(output.Bytes()[lineOffset:], "{ ")
	}
	return nil
}

func (jsonLinesWriter) Close() error { return nil }
