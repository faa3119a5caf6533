package checker

import (
	"maps"
	"slices"
)

// CatalogueOperation is a write that depends on the stored row.
type CatalogueOperation int

// The operations. All but the last compare the stored revision with the written one, and skip a row that is not older.
const (
	InsertNewer CatalogueOperation = iota
	ReplaceWithNewer
	UpdateToNewer
	DeleteOlder
	// MoveToBatch sets the batch of an existing row, without a condition.
	MoveToBatch
)

// CatalogueRow is the state of one key. Only an insert sets Upload, which is stored in the vector.
type CatalogueRow struct {
	Key                     string
	Revision, Batch, Upload int
}

// Catalogue is the exact model of keys that only one sequential client writes. It is not safe for concurrent use.
type Catalogue struct {
	checker *Checker
	rows    map[string]CatalogueRow
}

// NewCatalogue returns the model of keys that are absent. Its violations count as those of c.
func (c *Checker) NewCatalogue() *Catalogue { return &Catalogue{c, map[string]CatalogueRow{}} }

// CheckWrite applies an acknowledged write and checks its skipped keys.
func (m *Catalogue) CheckWrite(operation CatalogueOperation, rows []CatalogueRow, skippedKeys []string) {
	var expected []string
	for _, row := range rows {
		stored, exists := m.rows[row.Key]
		switch {
		case !exists && operation != InsertNewer, exists && operation != MoveToBatch && stored.Revision >= row.Revision:
			expected = append(expected, row.Key)
		case operation == DeleteOlder:
			delete(m.rows, row.Key)
		case operation == UpdateToNewer:
			m.rows[row.Key] = CatalogueRow{row.Key, row.Revision, stored.Batch, stored.Upload}
		case operation == MoveToBatch:
			m.rows[row.Key] = CatalogueRow{row.Key, stored.Revision, row.Batch, stored.Upload}
		default:
			m.rows[row.Key] = row
		}
	}
	m.CheckSkippedKeys("a conditional write", expected, skippedKeys)
}

// CheckSkippedKeys reports a violation unless the request in description has skipped exactly the expected keys.
func (m *Catalogue) CheckSkippedKeys(description string, expected, actual []string) {
	if !slices.Equal(expected, actual) {
		m.checker.ReportViolation(WrongOutcome, "%s skipped %q, expected %q", description, actual, expected)
	}
}

// ListBatch returns the ascending keys of a batch.
func (m *Catalogue) ListBatch(batch int) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.rows)), func(key string) bool { return m.rows[key].Batch != batch })
}

// Takedown is a delete by filter of one batch, concurrent with a MoveToBatch of distinct keys of that batch.
type Takedown struct {
	Batch int
	// Moves may name Batch, which rewrites a row without sparing it.
	Moves       []CatalogueRow
	SkippedKeys []string
	// DeletedCount is that of the last attempt. IsRepeated is set if an earlier attempt may have deleted rows.
	DeletedCount int
	IsRepeated   bool
}

// CheckTakedown applies both requests. A move that was not skipped preceded the delete of its row.
func (m *Catalogue) CheckTakedown(takedown Takedown) {
	m.CheckWrite(MoveToBatch, slices.DeleteFunc(slices.Clone(takedown.Moves), func(row CatalogueRow) bool { return slices.Contains(takedown.SkippedKeys, row.Key) }), nil)
	keys := m.ListBatch(takedown.Batch)
	for _, key := range keys {
		delete(m.rows, key)
	}
	if takedown.DeletedCount > len(keys) || takedown.DeletedCount < len(keys) && !takedown.IsRepeated {
		m.checker.ReportViolation(WrongCount, "deleted_count of batch %d is %d, expected %d", takedown.Batch, takedown.DeletedCount, len(keys))
	}
}

// CheckRows checks a scan of all keys, and a count of one batch.
func (m *Catalogue) CheckRows(rows []CatalogueRow, batch, batchRowCount int) {
	remaining := maps.Clone(m.rows)
	for _, row := range rows {
		if expected, exists := remaining[row.Key]; !exists {
			m.checker.ReportViolation(UnexpectedKey, "a scan returned %+v, which is absent or repeated", row)
		} else if row != expected {
			m.checker.ReportViolation(WrongVersion, "a scan returned %+v, expected %+v", row, expected)
		}
		delete(remaining, row.Key)
	}
	for _, row := range remaining {
		m.checker.ReportViolation(MissingRow, "a scan omitted %+v", row)
	}
	if expected := len(m.ListBatch(batch)); batchRowCount != expected {
		m.checker.ReportViolation(WrongCount, "row_count of batch %d is %d, expected %d", batch, batchRowCount, expected)
	}
}
