package rowfile

import (
	"fmt"
	"io"
	"slices"

	"github.com/apache/arrow-go/v18/arrow"

	"github.com/gunnarsen-visual/veclog/client"
)

// table is an open Parquet file, Arrow IPC file or Arrow IPC stream.
type table struct {
	schema *arrow.Schema
	// readBatch returns io.EOF after the last batch.
	readBatch func() (arrow.RecordBatch, error)
	// getProgress receives the numbers of batches and rows read so far.
	getProgress func(batchCount int, rowCount int64) float64
	countRows   func() (int64, error)
}

func (t table) readRows(options ReadOptions, handleRow func(Row) error) error {
	decoder, err := newRowDecoder(t, options)
	if err != nil {
		return err
	}
	var row Row
	for batchCount := 1; ; batchCount++ {
		batch, err := t.readBatch()
		if err == nil {
			err = verifyBatchChecksum(batch)
		}
		if err == io.EOF { //nolint:errorlint // The library wraps io.EOF to report a truncated file.
			return nil
		} else if err != nil {
			return fmt.Errorf("read the batch at %s: %w", row.Location, err)
		}
		progressPerRow := (t.getProgress(batchCount, row.Location.Number+batch.NumRows()) - row.Progress) / float64(batch.NumRows())
		for rowIndex := range int(batch.NumRows()) {
			if row.Row, err = decoder.decodeRow(batch, rowIndex, row.Location.Number); err != nil {
				return fmt.Errorf("%s: %w", row.Location, err)
			}
			row.Progress += progressPerRow
			if err := handleRow(row); err != nil {
				return err
			}
			row.Location.Number++
		}
	}
}

// rowDecoder holds the name and index of each column that is not ignored.
type rowDecoder struct {
	options ReadOptions
	names   []string
	indexes []int
	// indexRange is nil unless it holds one more column.
	indexRange *pandasRange
	// partitionValues holds the partition columns that the file lacks.
	partitionValues map[string]any
}

func newRowDecoder(t table, options ReadOptions) (rowDecoder, error) {
	d := rowDecoder{options: options}
	for index, field := range t.schema.Fields() {
		if options.isIgnored(field.Name) {
			continue
		}
		if slices.Contains(d.names, field.Name) {
			return d, fmt.Errorf("column %.64q occurs twice", field.Name)
		}
		d.names, d.indexes = append(d.names, field.Name), append(d.indexes, index)
	}
	options, err := options.selectVersionColumn(d.names)
	if d.options = options; err != nil {
		return d, err
	}
	if err := rejectPeriods(t.schema, options); err != nil {
		return d, err
	}
	pandas, err := parsePandasMetadata(t.schema.Metadata())
	if err != nil {
		return d, err
	}
	d.partitionValues = options.selectPartitionValues(d.names)
	if err := pandas.convertPartitionValues(d.partitionValues, options); err != nil {
		return d, err
	}
	index, err := pandas.parseIndex()
	if err != nil {
		return d, err
	}
	columns := d.names
	if bounds := index.valueRange; bounds != nil && !options.isIgnored(bounds.getColumn()) && !slices.Contains(columns, bounds.getColumn()) {
		rowCount, err := t.countRows()
		if err != nil {
			return d, err
		}
		if options.isLaterFile && bounds.isDefault() && rowCount > 0 {
			return d, fmt.Errorf("the file has pandas' default index, which starts at 0 again in each file; omit --key-column %s to number the rows of all files", unnamedIndexColumn)
		}
		if err := bounds.checkRowCount(rowCount); err != nil {
			return d, err
		}
		d.indexRange, columns = bounds, append(slices.Clip(columns), bounds.getColumn())
	}
	return d, options.checkColumns(columns, index.columns)
}

func (d rowDecoder) decodeRow(batch arrow.RecordBatch, indexInBatch int, indexInFile int64) (row client.Row, err error) {
	for index, name := range d.names {
		var value any
		if column := batch.Column(d.indexes[index]); d.options.isVector(name) {
			row.Vector, err = decodeVector(column, indexInBatch, d.options.VectorBytes != "")
		} else if value, err = decodeValue(column, indexInBatch); err == nil {
			err = d.options.setColumn(&row, name, value)
		}
		if err != nil {
			return row, fmt.Errorf("column %.64q: %w", name, err)
		}
	}
	if err := d.options.setPartitionColumns(&row, d.partitionValues); err != nil {
		return row, err
	}
	if d.indexRange != nil {
		err = d.options.setMissingColumn(&row, d.indexRange.getColumn(), d.indexRange.getValue(indexInFile))
	}
	return row, err
}
