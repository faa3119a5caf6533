package fanout

import (
	"context"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/token"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
	"github.com/gunnarsen-visual/veclog/internal/gateway/admission"
)

const (
	// maxPageDuration is the time after which a page starts no further round.
	maxPageDuration = 3 * time.Second
	// maxPageSize limits the sum of getMaxEncodedSize, which keeps a page below the size limit of a response.
	maxPageSize = 48 << 20
	// windowGrowthFactor trades rounds over shards with few matches against rows that are read and not returned.
	windowGrowthFactor = 4
)

// Scan describes the pages of a range of shards.
type Scan struct {
	Route *ReadRoute
	// Options holds the fields of each call other than its selection, start and limit.
	Options *querypb.ScanRequest
	// EndShard is the first shard after the range.
	EndShard uint32
	// Limit is the most rows of a page.
	Limit int
}

// Page is a run of consecutive matching rows.
type Page struct {
	Rows []*querypb.Row
	// Next follows Rows. Its shard is Scan.EndShard at the end.
	Next     *querypb.ScanCursor
	Position token.Token

	storedSize, encodedSize int
	isFull                  bool
}

// getMaxEncodedSize allows for a vector that is widened to float32, and for a list of one-byte values, each of which
// takes 11 bytes in a Struct.
func getMaxEncodedSize(row *querypb.Row, storedType vectortype.Type) int {
	wideningSize := len(row.PackedVector) * (4/storedType.GetComponentSize() - 1)
	return 64 + row.SizeVT() + wideningSize + 11*len(row.Attributes)
}

// ReadPage returns the rows after start. Each round reads a window of shards, and keeps the rows up to the first shard
// that is incomplete. The window grows for as long as its shards complete.
func (r *Reader) ReadPage(ctx context.Context, scan Scan, start *querypb.ScanCursor, reservation *RowReservation) (*Page, error) {
	stopTime := time.Now().Add(maxPageDuration)
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		stopTime = time.Now().Add(min(time.Until(deadline)/3, maxPageDuration))
	}
	page, positions := &Page{Next: start}, make([]uint64, scan.Route.Schema.ShardCount)
	for windowSize, isFirst := uint32(1), true; page.Next.Shard < scan.EndShard && !page.isFull && (isFirst || time.Now().Before(stopTime)); isFirst = false {
		window := scan.Route.AllShards[page.Next.Shard:min(page.Next.Shard+windowSize, scan.EndShard)]
		// One additional row shows whether the page is the last.
		shardPages, err := r.readWindow(ctx, scan, window, page.Next, scan.Limit-len(page.Rows)+1, reservation, positions)
		if err != nil {
			return nil, err
		}
		windowSize *= windowGrowthFactor
		for _, shardIndex := range window {
			if page.addRows(shardIndex, shardPages[shardIndex], scan); page.Next.Shard == shardIndex || page.isFull {
				windowSize = 1
				break
			}
		}
		if err := admission.GetReservation(ctx).GrowTo(reservation.requestBytes + page.storedSize); err != nil {
			return nil, err
		}
	}
	page.Position = token.FromPositions(scan.Route.Schema.Id, positions)
	return page, nil
}

// readWindow returns the page of each shard of window, and raises positions to those of the views.
func (r *Reader) readWindow(
	ctx context.Context, scan Scan, window []uint32, start *querypb.ScanCursor, limit int, reservation *RowReservation, positions []uint64,
) (map[uint32]*querypb.ShardPage, error) {
	responses, _, err := ReadShards(ctx, r, scan.Route, Query[*querypb.ScanResponse]{
		Shards: window, Rows: reservation,
		Send: func(ctx context.Context, client querypb.QueryClient, selection *querypb.Selection) (*querypb.ScanResponse, error) {
			request := scan.Options.CloneVT()
			request.Selection, request.Start, request.Limit = selection, start, uint32(limit)
			return client.Scan(ctx, request)
		},
	})
	shardPages := make(map[uint32]*querypb.ShardPage, len(window))
	for _, response := range responses {
		for index, shardIndex := range response.Coverage.Shards {
			shardPages[shardIndex], positions[shardIndex] = response.Pages[index], response.Coverage.AppliedPositions[index]
		}
	}
	return shardPages, err
}

// addRows appends the rows of source, which starts at p.Next, until the page is full.
func (p *Page) addRows(shardIndex uint32, source *querypb.ShardPage, scan Scan) {
	for index, row := range source.Rows {
		if p.encodedSize += getMaxEncodedSize(row, scan.Route.Space.Type); len(p.Rows) == scan.Limit || p.encodedSize > maxPageSize {
			if p.isFull = true; index > 0 {
				p.Next = &querypb.ScanCursor{Shard: shardIndex, Order: source.Orders[index-1], Key: source.Rows[index-1].Key}
			}
			return
		}
		p.Rows, p.storedSize = append(p.Rows, row), p.storedSize+row.SizeVT()
	}
	p.Next = source.Next
}
