package fanout

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/changecursor"
	"github.com/gunnarsen-visual/veclog/internal/format/token"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
)

const (
	// minShardLimit keeps a page from reading a few rows of each of many shards, whose fixed costs would then dominate.
	minShardLimit = 256
	// maxChangeWait is the time after which a long poll reads the heads again, and so notices a move or a drop.
	maxChangeWait = 2 * time.Second
)

const outdatedCheckInterval = time.Second

// A feed holds this memory for each shard of the collection, for each shard of its cursor, and for each call to a query node.
// With 4,096 shards and two nodes, a waiting feed was measured at 425 KB.
const feedBytesPerShard, feedBytesPerCursorShard, feedBytesPerNode = 16, 112, 4 << 10

// ChangeFeed reads one page of a change feed, in two rounds. The first asks only for the heads of the shards. The second
// divides the page's limit among the shards with a backlog, so no query node sends a row that the page cannot take.
type ChangeFeed struct {
	Reader *Reader
	Route  *ReadRoute
	// Cursor advances with ReadPage.
	Cursor *changecursor.Cursor
	// IsOutdated is nil, or is polled during a wait, which ends once it returns true.
	IsOutdated func() bool
	// start is Cursor before the page.
	start *changecursor.Cursor
	// heads has the highest known applied position of each shard of Cursor.
	heads []uint64
}

// ChangePage is the result of ChangeFeed.ReadPage.
type ChangePage struct {
	// Changes[i] belongs to Shards[i].
	Shards   []uint32
	Changes  [][]*querypb.Change
	Position token.Token
}

// ExpiredCursorError reports a tombstone that the consumer may have missed.
type ExpiredCursorError struct {
	Shard                     uint32
	Position, DroppedPosition uint64
}

func (e *ExpiredCursorError) Error() string {
	return fmt.Sprintf("it is at position %d of shard %d, whose deletes through position %d are no longer retained", e.Position, e.Shard, e.DroppedPosition)
}

// EstimateMemorySize returns the bytes that the feed holds during ReadHeads.
func (f *ChangeFeed) EstimateMemorySize() int {
	nodeNames, routes := map[string]bool{}, f.Reader.getRoutes(f.Route.Collection)
	for index := range f.Cursor.Positions {
		for _, nodeName := range routes.replicas[f.Cursor.GetShard(index)] {
			nodeNames[nodeName] = true
		}
	}
	return feedBytesPerShard*int(f.Route.Schema.ShardCount) + feedBytesPerCursorShard*len(f.Cursor.Positions) + feedBytesPerNode*len(nodeNames)
}

// ReadHeads must precede ReadPage. Until waitEndTime, it waits for a shard to pass the cursor.
func (f *ChangeFeed) ReadHeads(ctx context.Context, isFirstPage bool, waitEndTime time.Time) error {
	f.start = f.Cursor.Clone()
	shards, route := make([]uint32, len(f.Cursor.Positions)), *f.Route
	f.heads, route.tokenPositions = make([]uint64, len(shards)), slices.Clone(route.tokenPositions)
	for index := range shards {
		shards[index], f.heads[index] = f.Cursor.GetShard(index), f.Cursor.GetMinimumPosition(index)
	}
	for {
		for index, shardIndex := range shards {
			route.tokenPositions[shardIndex] = max(route.tokenPositions[shardIndex], f.heads[index])
		}
		responses, _, err := ReadShards(ctx, f.Reader, &route, Query[*querypb.ReadChangesResponse]{
			Shards: shards,
			Send: func(ctx context.Context, client querypb.QueryClient, selection *querypb.Selection) (*querypb.ReadChangesResponse, error) {
				return client.ReadChanges(ctx, &querypb.ReadChangesRequest{Selection: selection})
			},
		})
		if err != nil {
			return err
		}
		for _, response := range responses {
			f.raiseHeads(response.Coverage)
		}
		if isFirstPage {
			f.Cursor.FirstHeads, isFirstPage = slices.Clone(f.heads), false
		}
		if f.GetRemainingCount() > 0 || !time.Now().Before(waitEndTime) {
			return nil
		}
		if isEnded := f.waitForChanges(ctx, min(time.Until(waitEndTime), maxChangeWait)); isEnded {
			return nil
		}
	}
}

// EndLongPolls makes every present and later wait for changes return an empty page. It may be called once.
func (r *Reader) EndLongPolls() { close(r.longPollsEnded) }

func (f *ChangeFeed) raiseHeads(coverage *querypb.Coverage) {
	for offset, shardIndex := range coverage.GetShards() {
		index := f.Cursor.GetIndex(shardIndex)
		f.heads[index] = max(f.heads[index], coverage.AppliedPositions[offset])
	}
}

// GetRemainingCount returns the number of positions from the cursor to the heads.
func (f *ChangeFeed) GetRemainingCount() (count uint64) {
	for index, head := range f.heads {
		count += head - f.Cursor.Positions[index]
	}
	return count
}

// waitForChanges asks every replica, so one that fails or lags does not delay the consumer. isEnded follows EndLongPolls or IsOutdated.
func (f *ChangeFeed) waitForChanges(ctx context.Context, timeout time.Duration) (isEnded bool) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	selections, routes := map[string]*querypb.Selection{}, f.Reader.getRoutes(f.Route.Collection)
	for index, head := range f.heads {
		shardIndex := f.Cursor.GetShard(index)
		for _, nodeName := range routes.replicas[shardIndex] {
			if selections[nodeName] == nil {
				selections[nodeName] = &querypb.Selection{CollectionId: f.Cursor.CollectionID, WaitTimeoutMs: uint32(maxChangeWait.Milliseconds())}
			}
			selection := selections[nodeName]
			selection.Shards, selection.MinimumPositions = append(selection.Shards, shardIndex), append(selection.MinimumPositions, head+1)
		}
	}
	results := make(chan *querypb.Coverage, len(selections))
	for nodeName, selection := range selections {
		f.Reader.goroutines.Go(func() {
			connection, err := f.Reader.Connect(nodeName)
			if err != nil {
				return
			}
			// The next read of the heads reports any failure that matters.
			response, _ := querypb.NewQueryClient(connection).WaitForChanges(ctx, &querypb.WaitForChangesRequest{Selection: selection})
			if len(response.GetCoverage().GetShards()) > 0 {
				results <- response.Coverage
			}
		})
	}
	checks := time.NewTicker(outdatedCheckInterval)
	defer checks.Stop()
	for {
		select {
		case coverage := <-results:
			f.raiseHeads(coverage)
			return false
		case <-ctx.Done():
			return false
		case <-f.Reader.longPollsEnded:
			return true
		case <-checks.C:
			if f.IsOutdated != nil && f.IsOutdated() {
				return true
			}
		}
	}
}

// allocateLimits returns the indexes of the shards that a page reads, in rotation order, and their limits by index.
// spareCount is the rest of limit, for the writes that arrive between the two rounds.
func (f *ChangeFeed) allocateLimits(limit int) (indexes []int, limits []uint32, spareCount int) {
	getBacklog := func(index int) int { return int(min(f.heads[index]-f.Cursor.Positions[index], uint64(limit))) }
	for offset := range f.heads {
		if index := (int(f.Cursor.NextIndex) + offset) % len(f.heads); getBacklog(index) > 0 {
			indexes = append(indexes, index)
		}
	}
	limits, spareCount = make([]uint32, len(f.heads)), limit
	for _, maxLimit := range []int{max(limit/max(len(indexes), 1), minShardLimit), limit} {
		for _, index := range indexes {
			added := min(min(getBacklog(index), maxLimit)-int(limits[index]), spareCount)
			limits[index], spareCount = limits[index]+uint32(added), spareCount-added
		}
	}
	return slices.DeleteFunc(indexes, func(index int) bool { return limits[index] == 0 }), limits, spareCount
}

// ReadPage returns at most the row count of reservation in changes. It fails with an *ExpiredCursorError.
func (f *ChangeFeed) ReadPage(ctx context.Context, reservation *RowReservation, omitVectors bool) (*ChangePage, error) {
	cursor, page := f.Cursor, &ChangePage{Position: token.Token{CollectionID: f.Cursor.CollectionID}}
	indexes, limits, spareCount := f.allocateLimits(reservation.rowCount)
	if len(indexes) == 0 {
		return page, nil
	}
	results, err := f.readShards(ctx, indexes, limits, spareCount, reservation, omitVectors)
	if err != nil {
		return nil, err
	}
	positions, changeCount, encodedSize, nextIndex := make([]uint64, f.Route.Schema.ShardCount), 0, 0, -1
	for _, index := range indexes {
		shardIndex := cursor.GetShard(index)
		result := results[shardIndex]
		if cursor.HasExpired(index, result.DroppedTombstonePosition) {
			return nil, &ExpiredCursorError{shardIndex, cursor.Positions[index], result.DroppedTombstonePosition}
		}
		for count, change := range result.Changes {
			row := querypb.Row{Key: change.Key, Attributes: change.Attributes, PackedVector: change.Vector}
			// A node that has covered only some of its shards may have used the spare share of the others.
			changeCount, encodedSize = changeCount+1, encodedSize+getMaxEncodedSize(&row, f.Route.Space.Type)
			if changeCount > reservation.rowCount || encodedSize > maxPageSize {
				result.Changes, result.EndPosition = result.Changes[:count], change.Position-1
				break
			}
		}
		if len(result.Changes) == 0 && result.EndPosition < f.heads[index] && nextIndex < 0 && index != indexes[0] {
			// Earlier shards have used the size or the time of the page.
			nextIndex = index
		}
		cursor.Advance(index, result.EndPosition, len(result.Changes), f.heads[index])
		positions[shardIndex] = f.heads[index]
		page.Shards, page.Changes = append(page.Shards, shardIndex), append(page.Changes, result.Changes)
	}
	if nextIndex < 0 {
		nextIndex = (indexes[len(indexes)-1] + 1) % len(f.heads)
	}
	cursor.NextIndex, page.Position = uint32(nextIndex), token.FromPositions(cursor.CollectionID, positions)
	return page, nil
}

// readShards returns the changes by shard, and raises the heads.
func (f *ChangeFeed) readShards(
	ctx context.Context, indexes []int, limits []uint32, spareCount int, reservation *RowReservation, omitVectors bool,
) (map[uint32]*querypb.ShardChanges, error) {
	shardCount, isFirstRead := f.Route.Schema.ShardCount, false
	// A call may outlive the read, so it must not use the cursor.
	shards, heads, starts, shardLimits := make([]uint32, len(indexes)), make([]uint64, shardCount), make([]uint64, shardCount), make([]uint32, shardCount)
	for offset, index := range indexes {
		shardIndex := f.Cursor.GetShard(index)
		shards[offset], heads[shardIndex], starts[shardIndex], shardLimits[shardIndex] = shardIndex, f.heads[index], f.Cursor.Positions[index], limits[index]
		isFirstRead = isFirstRead || f.Cursor.Positions[index] < f.Cursor.FirstHeads[index]
	}
	firstShard := shards[0]
	slices.Sort(shards)
	getSpareShare := func(selected []uint32) int { return spareCount * len(selected) / len(shards) }
	responses, _, err := ReadShards(ctx, f.Reader, NewReadRoute(f.Route.Collection, heads), Query[*querypb.ReadChangesResponse]{
		Shards: shards, Rows: reservation, IsBackground: isFirstRead,
		countKeys: func(selected []uint32) int {
			count := getSpareShare(selected)
			for _, shardIndex := range selected {
				count += int(shardLimits[shardIndex])
			}
			return count
		},
		Send: func(ctx context.Context, client querypb.QueryClient, selection *querypb.Selection) (*querypb.ReadChangesResponse, error) {
			request := &querypb.ReadChangesRequest{
				Selection: selection, StartPositions: backend.SelectPositions(starts, selection.Shards), SpareCount: uint32(getSpareShare(selection.Shards)),
				OmitVectors: omitVectors, IsBackground: isFirstRead, FirstShard: firstShard,
			}
			for _, shardIndex := range selection.Shards {
				request.Limits = append(request.Limits, shardLimits[shardIndex])
			}
			return client.ReadChanges(ctx, request)
		},
	})
	results := make(map[uint32]*querypb.ShardChanges, len(shards))
	for _, response := range responses {
		f.raiseHeads(response.Coverage)
		for offset, shardIndex := range response.Coverage.Shards {
			results[shardIndex] = response.Shards[offset]
		}
	}
	return results, err
}
