package rowfile

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
)

// dataset is one file, or the files below a directory.
type dataset struct {
	files      []dataFile
	format     format
	partitions partitionReader
}

func openDataset(path string) (d dataset, err error) {
	if d.files, d.format, err = listDataFiles(path); err != nil {
		return d, err
	}
	if d.files[0].relativePath == "" {
		path = filepath.Dir(path)
	}
	d.partitions, err = newPartitionReader(path)
	return d, err
}

func (d dataset) countRows() (totalCount int64, err error) {
	for _, file := range d.files {
		if !file.info.Mode().IsRegular() {
			return 0, errors.New("input without keys is read twice, so it must be a regular file")
		}
		if err := visitFile(file, func(source inputFile) error {
			rowCount, err := d.format.countRows(source)
			totalCount += rowCount
			return err
		}); err != nil {
			return 0, file.annotateError(err)
		}
	}
	return totalCount, nil
}

func (d dataset) readRows(options ReadOptions, handleRow func(Row) error) error {
	var totalSize, completedSize float64
	for _, file := range d.files {
		totalSize += float64(file.info.Size())
	}
	for _, file := range d.files {
		// An error of handleRow has the file's name in its location already.
		var handlerErr error
		err := d.readFile(file, options, func(row Row) error {
			row.Location.File = file.relativePath
			row.Progress = (completedSize + row.Progress*float64(file.info.Size())) / max(1, totalSize)
			handlerErr = handleRow(row)
			return handlerErr
		})
		if handlerErr != nil {
			return handlerErr
		} else if err != nil {
			return file.annotateError(err)
		}
		completedSize += float64(file.info.Size())
	}
	return nil
}

func (d dataset) readFile(file dataFile, options ReadOptions, handleRow func(Row) error) (err error) {
	// No tool partitions a matrix by column values.
	if !strings.EqualFold(filepath.Ext(file.path), ".npy") {
		if options.partitionValues, err = d.partitions.readValues(file.path); err != nil {
			return err
		}
	}
	return visitFile(file, func(source inputFile) error {
		return d.format.readRows(source, options, func(row Row) error {
			for column, value := range options.partitionValues {
				if err := options.setMissingColumn(&row.Row, column, value.inferred); err != nil {
					return fmt.Errorf("partition column %.64q: %w", column, err)
				}
			}
			return handleRow(row)
		})
	})
}

// visitFile converts panics, which the Arrow library raises for invalid offsets and a mapped file raises if it shrinks.
func visitFile(file dataFile, visit func(inputFile) error) (err error) {
	opened, err := os.Open(file.path)
	if err != nil {
		return err
	}
	defer opened.Close()
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("the file is corrupt: %v", cause)
		}
	}()
	return visit(inputFile{opened, file.info.Size()})
}

func (f dataFile) annotateError(err error) error {
	if f.relativePath == "" {
		return err
	}
	return fmt.Errorf("%s: %w", f.relativePath, err)
}
