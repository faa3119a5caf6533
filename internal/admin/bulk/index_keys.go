package bulk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/rowfile"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/format/attributeschema"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
)

// maxLookupSize keeps the response to a lookup below the message limit even if every row has the largest attributes.
const maxLookupSize = client.MaxMessageSize / 2

// indexKeyChecker protects stored rows from a file without keys. Every such file has the keys 0, 1, 2 and so on.
type indexKeyChecker struct {
	target     ImportTarget
	collection client.Collection
	schema     *attributeschema.Schema
	vectorType vectortype.Type
	dataset    *rowfile.Dataset
	keyPrefix  string
	// The rows before start, and those that isSkipped selects, are not checked.
	isSkipped func(key string, rowIndex int64) bool
	start     rowfile.Position
	// position makes lookups see every write that was acknowledged before the check.
	position string
}

// checkKeys fails if the import would change a stored row. An equal row is from an earlier attempt of the same import.
func (c indexKeyChecker) checkKeys(ctx context.Context) error {
	stored, err := c.target.Count(ctx, c.collection.Name, client.WithStrongConsistency(), client.WithExpectedID(c.collection.ID))
	if err != nil || stored.RowCount == 0 {
		return err
	}
	c.position = stored.Position
	rowCount, err := c.dataset.CountRows(ctx)
	if c.dataset.HasPipe() {
		return err
	} else if err != nil {
		// The rows before an unreadable file are written.
		return c.compareRows(ctx)
	}
	// Looking up the keys alone saves decoding the file twice in the usual case.
	if isAnyStored, err := c.hasStoredKey(ctx, rowCount); err != nil || !isAnyStored {
		return err
	}
	return c.compareRows(ctx)
}

func getLookupRowCount(collection client.Collection) int {
	return min(client.MaxRowCount, maxLookupSize/(4*collection.Dimension+attributes.MaxSize))
}

func (c indexKeyChecker) hasStoredKey(ctx context.Context, rowCount int64) (bool, error) {
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(maxPendingBatchCount)
	var isFound atomic.Bool
	for rowIndex := c.start.RowCount; rowIndex < rowCount && !isFound.Load() && ctx.Err() == nil; {
		var keys []string
		for ; rowIndex < rowCount && len(keys) < getLookupRowCount(c.collection); rowIndex++ {
			if key := rowfile.FormatIndexKey(c.keyPrefix, rowIndex); !c.isSkipped(key, rowIndex) {
				keys = append(keys, key)
			}
		}
		if len(keys) == 0 {
			break
		}
		lookups.Go(func() error {
			stored, err := c.target.Get(ctx, c.collection.Name, keys, client.WithPositions(c.position), client.WithExpectedID(c.collection.ID))
			if len(stored.Rows) > 0 {
				isFound.Store(true)
			}
			return err
		})
	}
	err := lookups.Wait()
	return isFound.Load(), err
}

func (c indexKeyChecker) compareRows(ctx context.Context) error {
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(maxPendingBatchCount)
	rowsByKey, readRowCount := map[string]client.Row{}, c.start.RowCount
	startLookup := func() {
		batch := rowsByKey
		rowsByKey = map[string]client.Row{}
		lookups.Go(func() error { return c.compareBatch(ctx, batch) })
	}
	// The import meets a read error itself, after it has written the earlier rows. If it does not, its condition protects the later keys.
	_ = c.dataset.ReadRows(ctx, c.start, nil, func(row rowfile.Row) error {
		if len(rowsByKey) == getLookupRowCount(c.collection) {
			startLookup()
		}
		if readRowCount++; !c.isSkipped(row.Key, readRowCount-1) {
			rowsByKey[row.Key] = row.Row
		}
		return ctx.Err()
	})
	if len(rowsByKey) > 0 {
		startLookup()
	}
	return lookups.Wait()
}

// compareDeclinedRows fails if an insert of absent keys has skipped one of rows because of a different stored row.
// It gives the declined rows of outcome the outcome rowWritten, or rowUnknown after a failure.
func (c indexKeyChecker) compareDeclinedRows(ctx context.Context, rows []client.Row, outcome batchOutcome) (err error) {
	// The insert can have had several calls, so no position covers it.
	c.position = ""
	declinedRows := slices.DeleteFunc(slices.Clone(rows), func(row client.Row) bool { return outcome[row.Key] != rowDeclined })
	for chunk := range slices.Chunk(declinedRows, getLookupRowCount(c.collection)) {
		rowsByKey := map[string]client.Row{}
		for _, row := range chunk {
			rowsByKey[row.Key] = row
		}
		if err == nil {
			err = c.compareBatch(ctx, rowsByKey)
		}
		for key := range rowsByKey {
			if outcome[key] = rowWritten; err != nil {
				outcome[key] = rowUnknown
			}
		}
	}
	return err
}

func (c indexKeyChecker) compareBatch(ctx context.Context, rowsByKey map[string]client.Row) error {
	consistency := client.WithPositions(c.position)
	if c.position == "" {
		consistency = client.WithStrongConsistency()
	}
	stored, err := c.target.Get(ctx, c.collection.Name, slices.Sorted(maps.Keys(rowsByKey)), consistency, client.WithExpectedID(c.collection.ID))
	for _, row := range stored.Rows {
		if !areRowsEqual(row, rowsByKey[row.Key], c.schema, c.vectorType) {
			return fmt.Errorf("the file has no keys, and collection %q already has another row under the row index %q; "+
				"pass --keys-file or another --key-prefix, or --replace to replace the stored rows", c.collection.Name, row.Key)
		}
	}
	return err
}

// areRowsEqual reports whether inserting imported would leave stored unchanged.
func areRowsEqual(stored, imported client.Row, schema *attributeschema.Schema, vectorType vectortype.Type) bool {
	schema.NestDeclaredPaths(stored.Attributes)
	storedAttributes, storedErr := attributes.EncodeMap(stored.Attributes)
	importedAttributes, importedErr := attributes.EncodeMap(imported.Attributes)
	if importedErr == nil {
		importedAttributes, importedErr = schema.BindRow(importedAttributes)
	}
	rounded := slices.Clone(imported.Vector)
	vectorType.Round(rounded)
	return errors.Join(storedErr, importedErr) == nil && bytes.Equal(storedAttributes, importedAttributes) && slices.Equal(stored.Vector, rounded)
}
