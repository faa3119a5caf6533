package service

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash/crc32"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/encode"
	"github.com/gunnarsen-visual/veclog/internal/gateway/fanout"
)

const (
	defaultScanLimit = 1000

	// docs/formats/cursor.md specifies the layout.
	cursorVersion    = 1
	cursorHeaderSize = 22
)

// scanCursor is the content of ScanRequest.cursor.
type scanCursor struct {
	collectionID uint64
	next         *querypb.ScanCursor
	// hasRequirement is set if an earlier page had positions or was strong.
	hasRequirement bool
}

func (c scanCursor) encode() string {
	data := []byte{cursorVersion, 0}
	if c.hasRequirement {
		data[1] = 1
	}
	data = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(data, c.collectionID), c.next.Shard)
	data = append(binary.LittleEndian.AppendUint64(data, c.next.Order), c.next.Key...)
	return base64.RawURLEncoding.EncodeToString(binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data)))
}

func decodeCursor(text string) (scanCursor, error) {
	data, err := base64.RawURLEncoding.DecodeString(text)
	size := len(data) - crc32.Size
	if err != nil || size < cursorHeaderSize || size > cursorHeaderSize+shard.MaxKeySize || data[0] != cursorVersion ||
		binary.LittleEndian.Uint32(data[size:]) != crc32.ChecksumIEEE(data[:size]) {
		return scanCursor{}, errors.New("expected the next_cursor of an earlier page")
	}
	next := &querypb.ScanCursor{Shard: binary.LittleEndian.Uint32(data[10:]), Order: binary.LittleEndian.Uint64(data[14:]), Key: string(data[cursorHeaderSize:size])}
	return scanCursor{binary.LittleEndian.Uint64(data[2:]), next, data[1] != 0}, nil
}

// routeScan returns the start of the requested page.
func (r *reader) routeScan(ctx context.Context, request *veclogv1.ScanRequest) (route *fanout.ReadRoute, cursor scanCursor, err error) {
	cursor.next = &querypb.ScanCursor{}
	if request.Cursor != "" {
		if cursor, err = decodeCursor(request.Cursor); err != nil {
			return nil, cursor, apierror.NewInvalid("cursor: value is %.64q, %v", request.Cursor, err)
		}
		state, err := r.GetCatalogStateForID(ctx, request.Collection, cursor.collectionID)
		if err != nil {
			return nil, cursor, err
		}
		if state.IsAliasTarget(request.Collection, cursor.collectionID) {
			// A scan that a switch of its alias interrupts stays on its collection.
			request.ExpectedId = cmp.Or(request.ExpectedId, shard.FormatCollectionID(cursor.collectionID))
		}
	}
	if cursor.hasRequirement && fanout.ValidateConsistency(request.Consistency) == nil {
		// Later pages read other shards, which must also include the writes that the first page was asked to include.
		// The tokens of this request need not cover those.
		request.Consistency = fanout.ConsistencyStrong
	}
	if route, err = r.RouteRead(ctx, request); err != nil {
		return nil, cursor, err
	}
	if schema := route.Schema; request.Cursor != "" && (cursor.collectionID != schema.Id || cursor.next.Shard >= schema.ShardCount) {
		return nil, cursor, apierror.NewInvalid("cursor: value %.64q belongs to another collection: its ID is %s, and the ID of %q is %s",
			request.Cursor, shard.FormatCollectionID(cursor.collectionID), schema.Name, shard.FormatCollectionID(schema.Id))
	}
	cursor.collectionID = route.Schema.Id
	cursor.hasRequirement = len(request.Positions) > 0 || request.Consistency == fanout.ConsistencyStrong
	return route, cursor, nil
}

func (r *reader) scanRows(ctx context.Context, request *veclogv1.ScanRequest) (*encode.Rows, error) {
	route, cursor, err := r.routeScan(ctx, request)
	if err != nil {
		return nil, err
	}
	if err := refuseUnimplementedFields(request, "order_by", "descending", "output_attributes", "omit_attributes"); err != nil {
		return nil, err
	}
	if request.Limit != nil && (*request.Limit < 1 || *request.Limit > limits.MaxRowCount) {
		return nil, apierror.NewInvalid("limit: value is %d, expected 1 to %d", *request.Limit, limits.MaxRowCount)
	}
	if err := bindFilter(ctx, &request.Filter, route.Attributes); err != nil {
		return nil, err
	}
	scan := fanout.Scan{
		Route: route, EndShard: route.Schema.ShardCount, Limit: int(cmp.Or(request.GetLimit(), defaultScanLimit)),
		Options: &querypb.ScanRequest{Filter: request.Filter, IncludeVector: request.IncludeVector},
	}
	vectorSize := 0
	if request.IncludeVector {
		vectorSize = route.Space.GetVectorSize()
	}
	reservation, err := fanout.ReserveRows(ctx, route, request, scan.Limit, vectorSize)
	if err != nil {
		return nil, err
	}
	page, err := r.ReadPage(ctx, scan, cursor.next, reservation)
	if err != nil {
		return nil, err
	}
	response := &veclogv1.ScanResponse{Position: page.Position.Encode()}
	if cursor.next = page.Next; page.Next.Shard < scan.EndShard {
		response.NextCursor = cursor.encode()
	}
	if request.UseAttributesJson {
		if response.AttributesJson, err = encode.ExtractAttributesJSON(page.Rows); err != nil {
			return nil, err
		}
	}
	return reservation.HoldRows(encode.NewRows(response, "rows", encode.ConvertRows(ctx, page.Rows, route.Space.Type)))
}
