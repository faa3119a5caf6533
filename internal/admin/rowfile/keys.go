package rowfile

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
)

var errMissingKey = errors.New("no key, although other rows have one")

// keyAssigner completes the key of each row. Either all rows arrive with a key, or none does.
type keyAssigner struct {
	prefix string
	// keys is nil without a keys file.
	keys     *bufio.Scanner
	rowCount int64
	hasKeys  bool
}

func (a *keyAssigner) assignKey(row *Row) error {
	if a.rowCount == 0 {
		a.hasKeys = row.Key != ""
	}
	switch {
	case row.Key != "" && a.keys != nil:
		return errors.New("--keys-file applies only to a file without a key column; add --key-column= to make that column an attribute")
	case row.Key != "" && !a.hasKeys:
		return fmt.Errorf("key is %.64q, although earlier rows have none", row.Key)
	case row.Key == "" && a.hasKeys:
		return errMissingKey
	case a.keys != nil:
		if !a.keys.Scan() {
			return fmt.Errorf("read the keys file: %w", cmp.Or(a.keys.Err(), io.ErrUnexpectedEOF))
		}
		key, _ := getLine(a.keys)
		row.Key = string(key)
	case !a.hasKeys:
		row.Key, row.HasIndexKey = FormatIndexKey("", a.rowCount), true
	}
	row.Key = a.prefix + row.Key
	a.rowCount++
	return nil
}

// useKeysFile takes the keys from file, which must have one for each of the dataset's totalRowCount rows.
func (a *keyAssigner) useKeysFile(file *os.File, totalRowCount int64) (err error) {
	if a.keys, err = newKeyScanner(file, totalRowCount); err != nil {
		return err
	}
	for range a.rowCount {
		a.keys.Scan()
	}
	return nil
}

// FormatIndexKey returns the key of a row that has none in its file.
func FormatIndexKey(prefix string, rowIndex int64) string {
	return prefix + strconv.FormatInt(rowIndex, 10)
}

// newKeyScanner counts the keys first, because a header or a missing line would give every later vector the wrong key.
func newKeyScanner(file *os.File, expectedCount int64) (*bufio.Scanner, error) {
	scanner, keyCount := newLineScanner(decodeText(file)), int64(0)
	for lineNumber := int64(1); scanner.Scan(); lineNumber++ {
		key, isBlank := getLine(scanner)
		if isBlank {
			continue
		}
		if keyCount++; keyCount != lineNumber {
			return nil, fmt.Errorf("line %d is blank, expected a key", keyCount)
		}
		// Keeping or trimming the space could both store the row under a key that its owner does not know.
		if len(bytes.TrimSpace(key)) != len(key) {
			return nil, fmt.Errorf("line %d: key %.64q starts or ends with white space; remove it, or import a .jsonl file to keep it", lineNumber, key)
		}
	}
	if err := scanner.Err(); err != nil {
		return nil, err
	}
	if keyCount != expectedCount {
		return nil, fmt.Errorf("the file has %d keys, expected one line for each of %d rows", keyCount, expectedCount)
	}
	_, err := file.Seek(0, io.SeekStart)
	return newLineScanner(decodeText(file)), err
}
