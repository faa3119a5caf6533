package client

import (
	"context"
	"iter"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

// ScanQuery describes a scan. The zero value selects every row, without its vector.
type ScanQuery struct {
	// Filter is a CEL expression over attributes and key.
	Filter string
	// Limit is the most rows of a page, at most MaxRowCount. Zero selects the default of 1,000.
	Limit int
	// Cursor is the NextCursor of an earlier page, or empty for the first.
	Cursor        string
	IncludeVector bool
	// OrderBy is an attribute. Rows ascend by its value, or descend with Descending, and then ascend by key. Rows without a
	// string, number or boolean there come last.
	OrderBy    string
	Descending bool
	// OutputAttributes names the attributes to return. Nil selects all, and any other empty slice none.
	OutputAttributes []string
}

// ScanResult is one page of a scan. A page before the last can have fewer than Limit rows, or none.
type ScanResult struct {
	Rows []Row `json:"rows"`
	// NextCursor is empty on the last page. It does not expire.
	NextCursor string `json:"next_cursor"`
	Position   string `json:"position"`
}

// Scan returns one page. All pages together hold each key that lives throughout them once, unless a write changes its OrderBy value.
func (c *Client) Scan(ctx context.Context, collection string, query ScanQuery, options ...ReadOption) (ScanResult, error) {
	if err := checkCount("limit", query.Limit); err != nil {
		return ScanResult{}, err
	}
	response, err := runRead(accept16BitVectors(ctx), c, collection, options, veclogv1.VeclogClient.Scan, func(positions []string, consistency string) *veclogv1.ScanRequest {
		return &veclogv1.ScanRequest{
			Collection: collection, Filter: query.Filter, Limit: encodeOptionalCount(query.Limit), Cursor: query.Cursor,
			OrderBy: query.OrderBy, Descending: query.Descending, OutputAttributes: query.OutputAttributes, OmitAttributes: selectsNoAttributes(query.OutputAttributes),
			IncludeVector: query.IncludeVector, Positions: positions, Consistency: consistency,
		}
	})
	if err != nil {
		return ScanResult{}, err
	}
	return ScanResult{Rows: convertSlice(response.Rows, decodeRow), NextCursor: response.NextCursor, Position: response.Position}, nil
}

// ScanPages yields the pages from query.Cursor to the end, or to the first error. Config.Timeout applies to each page.
func (c *Client) ScanPages(ctx context.Context, collection string, query ScanQuery, options ...ReadOption) iter.Seq2[ScanResult, error] {
	return func(yield func(ScanResult, error) bool) {
		for remaining := query; ; {
			page, err := c.Scan(ctx, collection, remaining, options...)
			if !yield(page, err) || page.NextCursor == "" {
				return
			}
			remaining.Cursor = page.NextCursor
		}
	}
}
