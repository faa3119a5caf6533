package client

import (
	"cmp"
	"context"
	"iter"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
)

// ChangesQuery selects a page of a collection's change feed. The zero value starts with the current rows and the retained tombstones.
type ChangesQuery struct {
	// Cursor is the NextCursor of the previous page.
	Cursor string
	// Limit is the most changes of a page, at most MaxRowCount. Zero selects the default of 1,000.
	Limit int
	// Wait is for how long a call waits for a change if there is none. It is at most 60 s, and is added to Config.Timeout.
	Wait time.Duration
	// Part, from 0, selects one of PartCount disjoint sets of shards for a parallel consumer. A zero PartCount means 1.
	Part, PartCount int
	OmitVectors     bool
}

// Change is the latest write of one key. A delete has no vector and no attributes.
type Change struct {
	Row
	Deleted bool `json:"deleted"`
	// Position is that of the write in the key's Shard. A later change of the key has a higher one.
	Shard    int    `json:"shard"`
	Position uint64 `json:"position"`
}

// ChangePage has each key at most once. It can have fewer than Limit changes, or none, although more exist.
type ChangePage struct {
	Changes []Change `json:"changes"`
	// NextCursor is never empty.
	NextCursor string `json:"next_cursor"`
	Position   string `json:"position"`
	// IsCaughtUp means that the pages so far include every write that another read with the same options would have seen.
	IsCaughtUp bool `json:"is_caught_up"`
	// RemainingCount is an upper bound on the changes that followed NextCursor during the call.
	RemainingCount uint64 `json:"remaining_count"`
}

// Changes returns one page of the change feed of a collection with a TombstoneRetention. Applying all pages in order gives the
// collection. After ErrCursorExpired, start again with an empty cursor, and remove the keys that are not returned.
func (c *Client) Changes(ctx context.Context, collection string, query ChangesQuery, options ...ReadOption) (ChangePage, error) {
	if err := cmp.Or(checkCount("limit", query.Limit), checkCount("part", query.Part), checkCount("part_count", query.PartCount)); err != nil {
		return ChangePage{}, err
	}
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, c.timeout+max(query.Wait, 0))
		defer cancel()
	}
	response, err := runRead(ctx, c, collection, options, veclogv1.VeclogClient.Changes, func(positions []string, consistency string) *veclogv1.ChangesRequest {
		return &veclogv1.ChangesRequest{
			Collection: collection, Cursor: query.Cursor, Limit: encodeOptionalCount(query.Limit), Wait: durationpb.New(query.Wait),
			Part: uint32(query.Part), PartCount: encodeOptionalCount(query.PartCount), OmitVectors: query.OmitVectors, UseStoredVectors: true,
			Positions: positions, Consistency: consistency,
		}
	})
	if err != nil {
		return ChangePage{}, err
	}
	vectorType, err := vectortype.Parse(response.StoredVectorType)
	if err != nil {
		return ChangePage{}, &Error{Code: codes.Unimplemented, Message: "stored_vector_type: " + err.Error()}
	}
	changes := convertSlice(response.Changes, func(change *veclogv1.Change) Change {
		row := Row{Key: change.Key, Version: change.Version, Attributes: attributes.ToMap(attributes.FromMessage(change))}
		if len(change.StoredVector) > 0 {
			row.Vector = vectorType.AppendDecoded(nil, change.StoredVector)
		}
		return Change{Row: row, Deleted: change.Deleted, Shard: int(change.Shard), Position: change.Position}
	})
	return ChangePage{changes, response.NextCursor, response.Position, response.IsCaughtUp, response.RemainingCount}, nil
}

// ChangePages yields the pages from query.Cursor on, to the first error. Without query.Wait it ends after the first page that is
// caught up, and otherwise it follows the collection. Config.Timeout applies to each page.
func (c *Client) ChangePages(ctx context.Context, collection string, query ChangesQuery, options ...ReadOption) iter.Seq2[ChangePage, error] {
	return func(yield func(ChangePage, error) bool) {
		for remaining := query; ; {
			page, err := c.Changes(ctx, collection, remaining, options...)
			if !yield(page, err) || err != nil || page.IsCaughtUp && query.Wait == 0 {
				return
			}
			remaining.Cursor = page.NextCursor
		}
	}
}
