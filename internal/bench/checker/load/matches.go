package load

import (
	"context"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker"
)

// CountMatches runs and checks a count with the filter of matches.
func (s *Session) CountMatches(ctx context.Context, matches *checker.Matches) error {
	response, err := s.client.CountByFilter(ctx, s.collection, matches.Filter.FormatExpression())
	if err == nil {
		matches.CheckCount(response.RowCount)
	}
	return err
}

// ScanMatches runs and checks a whole scan with the filter of matches, without vectors and in pages of the largest size.
func (s *Session) ScanMatches(ctx context.Context, matches *checker.Matches) error {
	rows, err := s.scanRows(ctx, client.ScanQuery{Filter: matches.Filter.FormatExpression(), Limit: client.MaxRowCount}, SessionPositions)
	if err == nil {
		matches.CheckScan(rows)
	}
	return err
}

// DeleteMatches runs and checks a delete with the filter of matches. The model then requires the absence of the keys.
func (s *Session) DeleteMatches(ctx context.Context, matches *checker.Matches) error {
	write := s.BeginWrite(matches.Keys, true)
	// The deleted_count of a retry would omit the rows of the earlier attempts.
	response, err := s.client.DeleteByFilter(ctx, s.collection, matches.Filter.FormatExpression(), client.WithoutRetries())
	if s.endWrite(write, response, err); err == nil {
		matches.CheckCount(response.DeletedCount)
	}
	return err
}
