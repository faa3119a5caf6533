package fanout

import (
	"context"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// OrderedPage is a run of consecutive matching rows in the order of an attribute, from one view of each shard.
type OrderedPage struct {
	Rows []*querypb.Row
	// Last is the position of the last of Rows if further rows may follow, and otherwise nil.
	Last     *termquery.SortKey
	Position string
}

type sortedRow struct {
	termquery.SortKey
	row *querypb.Row
}

// ReadOrderedPage returns the rows after the start in scan.Options.Order. It ignores scan.EndShard.
//
// Keys are hashed, so it first asks each node only for the most rows that its share of the page plausibly has.
func (r *Reader) ReadOrderedPage(ctx context.Context, scan Scan, reservation *RowReservation) (page OrderedPage, err error) {
	newSend := func(getLimit func(share float64) int) SendFunc[*querypb.ScanResponse] {
		return func(ctx context.Context, client querypb.QueryClient, selection *querypb.Selection) (*querypb.ScanResponse, error) {
			request := scan.Options.CloneVT()
			request.Selection, request.Limit = selection, uint32(getLimit(float64(len(selection.Shards))/float64(len(scan.Route.AllShards))))
			return client.Scan(ctx, request)
		}
	}
	requested := scan.Options.Order
	order, asksForAllRows := termquery.NewOrder(requested.Attribute, requested.IsDescending, requested.SortsTimesAsText), false
	_, position, err := ReadShards(ctx, r, scan.Route, Query[*querypb.ScanResponse]{
		Shards: scan.Route.AllShards, Rows: reservation,
		Send: newSend(func(share float64) int { return vector.ComputeSampleCapacity(scan.Limit, share) }),
		Refine: func(responses []*querypb.ScanResponse) SendFunc[*querypb.ScanResponse] {
			var isShort bool
			if page, isShort = mergeOrderedPages(order, responses, scan.Limit, scan.Route.Space.Type); !isShort || asksForAllRows || len(responses) == 1 {
				return nil
			}
			asksForAllRows = true
			return newSend(func(float64) int { return scan.Limit })
		},
	})
	page.Position = position
	return page, err
}

// mergeOrderedPages ends the page no later than any truncated response, whose node may hold the next row. isShort reports that
// this has left the page with fewer than limit rows.
func mergeOrderedPages(order termquery.Order, responses []*querypb.ScanResponse, limit int, storedType vectortype.Type) (page OrderedPage, isShort bool) {
	var rows []sortedRow
	isLastOfTruncated := map[*querypb.Row]bool{}
	for _, response := range responses {
		source := response.OrderedPage
		for index, row := range source.GetRows() {
			rows = append(rows, sortedRow{termquery.SortKey{Value: source.Values[index], Key: []byte(row.Key)}, row})
		}
		if source.GetIsTruncated() {
			isLastOfTruncated[rows[len(rows)-1].row] = true
		}
	}
	slices.SortFunc(rows, func(left, right sortedRow) int { return order.Compare(left.SortKey, right.SortKey) })
	encodedSize := 0
	for index, sorted := range rows {
		page.Rows, encodedSize = append(page.Rows, sorted.row), encodedSize+getMaxEncodedSize(sorted.row, storedType)
		isFull := len(page.Rows) == limit || encodedSize > maxPageSize
		if isLastOfTruncated[sorted.row] || isFull && index < len(rows)-1 {
			page.Last = &sorted.SortKey
			return page, !isFull
		}
	}
	return page, false
}
