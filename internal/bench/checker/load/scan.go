package load

import (
	"context"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker"
)

// Update sets an attribute that the model ignores in the row of each key, and checks which keys are skipped.
func (s *Session) Update(ctx context.Context, keys []uint64, value int, options ...client.WriteOption) (skippedCount int, _ error) {
	read := s.BeginRead(checker.ReadOptions{Latest: true})
	defer read.End()
	rows, set := make([]client.RowUpdate, len(keys)), map[string]any{"update": value}
	for index, key := range s.FormatKeys(keys) {
		rows[index] = client.RowUpdate{Key: key, Set: set}
	}
	response, err := s.client.Update(ctx, s.collection, rows, s.addRequestID(options)...)
	if err == nil {
		read.CheckUpdate(keys, response.SkippedKeys)
	}
	return len(response.SkippedKeys), err
}

// Scan runs and checks a whole scan in pages of limit rows. filter must not be correlated.
func (s *Session) Scan(ctx context.Context, filter checker.Filter, limit int, consistency Consistency) error {
	read := s.beginRead(consistency)
	defer read.End()
	rows, err := s.scanRows(ctx, client.ScanQuery{Filter: filter.FormatExpression(), Limit: limit, IncludeVector: true}, consistency)
	if err == nil {
		read.CheckScan(filter, rows)
	}
	return err
}

func (s *Session) scanRows(ctx context.Context, query client.ScanQuery, consistency Consistency) (rows []checker.Row, _ error) {
	for page, err := range s.client.ScanPages(ctx, s.collection, query, consistency.request...) {
		if err != nil {
			return nil, err
		}
		rows = append(rows, ConvertRows(page.Rows)...)
	}
	return rows, nil
}

// CountByFilter runs and checks a count. filter must not be correlated.
func (s *Session) CountByFilter(ctx context.Context, filter checker.Filter, consistency Consistency) error {
	read := s.beginRead(consistency)
	defer read.End()
	response, err := s.client.CountByFilter(ctx, s.collection, filter.FormatExpression(), consistency.request...)
	if err == nil {
		read.CheckFilteredCount(filter, response.RowCount)
	}
	return err
}
