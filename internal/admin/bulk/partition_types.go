package bulk

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/rowfile"
	"github.com/gunnarsen-visual/veclog/internal/format/attributeschema"
)

// typeFilterFormats select the rows in which an attribute is a string, a number and a boolean.
var typeFilterFormats = []string{`%[1]s.startsWith("")`, `%[1]s < 0 || %[1]s >= 0`, `%[1]s in [true, false]`}

// isAllowedColumn reports whether the collection declares column, or has no declarations.
func (i *importer) isAllowedColumn(column string) bool {
	if i.schema == nil {
		return true
	}
	_, err := i.schema.GetType(column)
	return err == nil
}

// findColumnType returns the declared type of an attribute, or else its type in a stored row, or else Any.
func (i *importer) findColumnType(ctx context.Context, column string) (attributeschema.Type, error) {
	if i.schema != nil {
		// validateRow reports an undeclared column.
		declaredType, _ := i.schema.GetType(column)
		return declaredType, nil
	}
	row, err := i.findColumnRow(ctx, column)
	if row == nil {
		i.inferredColumns = append(i.inferredColumns, column)
		return attributeschema.Any, err
	}
	return rowfile.GetScalarType(row.Attributes[column]), nil
}

// claimColumnTypes precedes the write of row. It records the type of each new column, and then looks for another type: first among
// the running imports, and then among the rows of those that have ended. Of two concurrent imports, the later therefore fails.
func (i *importer) claimColumnTypes(ctx context.Context, row client.Row) error {
	for _, column := range i.inferredColumns {
		columnType := rowfile.GetScalarType(row.Attributes[column])
		if i.claimedTypes[column] != "" || columnType == attributeschema.Any {
			continue
		}
		i.claimedTypes[column] = string(columnType)
		others, err := i.record.renewRecord(ctx, i.claimedTypes, true)
		if err != nil {
			return fmt.Errorf("record the type of partition column %.64q: %w", column, err)
		}
		if slices.ContainsFunc(others, func(other *veclogv1.ImportRecord) bool {
			return cmp.Or(other.AttributeTypes[column], string(columnType)) != string(columnType)
		}) {
			return newTypeConflictError(column)
		}
		if stored, err := i.findColumnRow(ctx, column); err != nil {
			return fmt.Errorf("partition column %.64q: %w", column, err)
		} else if stored != nil && !slices.Contains([]attributeschema.Type{columnType, attributeschema.Any}, rowfile.GetScalarType(stored.Attributes[column])) {
			return newTypeConflictError(column)
		}
	}
	return nil
}

func newTypeConflictError(column string) error {
	return fmt.Errorf("a concurrent writer gave partition column %.64q another type, and filters on two types would omit rows; repeat the imports one after another", column)
}

// checkInferredColumns follows the writes, and finds the types of writers that have no importRecord.
func (i *importer) checkInferredColumns(ctx context.Context) error {
	for _, column := range i.inferredColumns {
		storedTypes := map[attributeschema.Type]bool{}
		for _, format := range typeFilterFormats {
			if row, err := i.findRow(ctx, fmt.Sprintf(format, fmt.Sprintf("attributes[%q]", column))); err != nil {
				return fmt.Errorf("all rows are written, but the type of partition column %.64q is not verified: %w", column, err)
			} else if row != nil {
				storedTypes[rowfile.GetScalarType(row.Attributes[column])] = true
			}
		}
		if len(storedTypes) > 1 {
			return newTypeConflictError(column)
		}
	}
	return nil
}

func (i *importer) findColumnRow(ctx context.Context, column string) (*client.Row, error) {
	return i.findRow(ctx, fmt.Sprintf("attributes[%q] != null", column))
}

// findRow returns the first row that matches filter, or nil.
func (i *importer) findRow(ctx context.Context, filter string) (*client.Row, error) {
	for query := (client.ScanQuery{Filter: filter, Limit: 1}); ; {
		page, err := i.target.Scan(ctx, i.collection.Name, query, client.WithStrongConsistency(), client.WithExpectedID(i.collection.ID))
		if len(page.Rows) > 0 {
			return &page.Rows[0], nil
		}
		if query.Cursor = page.NextCursor; query.Cursor == "" {
			return nil, err
		}
	}
}
