package load

import (
	"context"
	"errors"
	"strings"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker"
)

// isUnsupported reports whether a cluster has refused a field because its upgrade to this release is not complete.
func isUnsupported(err error) bool {
	return errors.Is(err, client.ErrInvalidArgument) && (strings.Contains(err.Error(), "feature version") || strings.Contains(err.Error(), "unknown field"))
}

// CountFacet runs and checks a count with a facet. The rows must have attributes, and filter must not be correlated.
func (s *Session) CountFacet(ctx context.Context, filter checker.Filter, consistency Consistency) error {
	read := s.beginRead(consistency)
	defer read.End()
	query := client.CountQuery{Filter: filter.FormatExpression(), Facets: []string{checker.GroupAttribute}}
	response, err := s.client.CountByQuery(ctx, s.collection, query, consistency.request...)
	if err != nil {
		return err
	}
	var values []checker.FacetValue
	for _, value := range response.Facets[0].Values {
		category, _ := value.Value.(string)
		values = append(values, checker.FacetValue{Category: category, RowCount: value.RowCount})
	}
	read.CheckFacet(filter, response.RowCount, values)
	return nil
}

// ScanInOrder runs and checks up to pageCount pages of limit rows. It has the requirements of CountFacet.
func (s *Session) ScanInOrder(ctx context.Context, filter checker.Filter, isDescending bool, limit, pageCount int, consistency Consistency) error {
	query := client.ScanQuery{Filter: filter.FormatExpression(), OrderBy: checker.OrderAttribute, Descending: isDescending, Limit: limit, IncludeVector: true}
	page := checker.OrderedPage{Filter: filter, IsDescending: isDescending}
	for ; pageCount > 0 && !page.IsLast; pageCount-- {
		read := s.beginRead(consistency)
		response, err := s.client.Scan(ctx, s.collection, query, consistency.request...)
		if err != nil {
			read.End()
			return err
		}
		page.Rows, page.IsLast, query.Cursor = nil, response.NextCursor == "", response.NextCursor
		for index, row := range ConvertRows(response.Rows) {
			rank, _ := response.Rows[index].Attributes[checker.OrderAttribute].(float64)
			page.Rows = append(page.Rows, checker.OrderedRow{Row: row, Rank: int(rank)})
		}
		read.CheckOrderedPage(page)
		if read.End(); len(page.Rows) > 0 {
			page.Start = &page.Rows[len(page.Rows)-1]
		}
	}
	return nil
}
