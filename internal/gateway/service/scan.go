package service

import (
	"cmp"
	"context"
	"slices"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/attributeschema"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/encode"
	"github.com/gunnarsen-visual/veclog/internal/gateway/fanout"
)

const defaultScanLimit = 1000

// routeScan returns the start of the requested page.
func (r *reader) routeScan(ctx context.Context, request *veclogv1.ScanRequest) (route *fanout.ReadRoute, cursor scanCursor, err error) {
	cursor.next, cursor.orderHash = &querypb.ScanCursor{}, computeOrderHash(request)
	if request.Cursor != "" {
		if cursor, err = decodeCursor(request.Cursor); err != nil {
			return nil, cursor, apierror.NewInvalid("cursor: value is %.64q, %v", request.Cursor, err)
		} else if cursor.orderHash != computeOrderHash(request) {
			return nil, cursor, apierror.NewInvalid("cursor: value %.64q belongs to another order; send the order_by and descending of its page unchanged", request.Cursor)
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
	if err := r.validateScan(route, request); err != nil {
		return nil, err
	}
	if err := bindFilter(ctx, &request.Filter, route.Attributes); err != nil {
		return nil, err
	}
	scan := fanout.Scan{
		Route: route, EndShard: route.Schema.ShardCount, Limit: int(cmp.Or(request.GetLimit(), defaultScanLimit)),
		Options: &querypb.ScanRequest{
			Filter: request.Filter, IncludeVector: request.IncludeVector,
			OutputAttributes: slices.Sorted(slices.Values(request.OutputAttributes)), OmitAttributes: request.OmitAttributes,
		},
	}
	if request.OrderBy != "" {
		if request.Cursor == "" {
			declaredType, _ := route.Attributes.GetType(request.OrderBy) // validateScan has returned its error.
			cursor.sortsTimesAsText = declaredType == attributeschema.String && r.Catalog.GetState().FeatureVersion >= feature.Version6
		}
		scan.Options.Order = &querypb.ScanOrder{
			Attribute: request.OrderBy, IsDescending: request.Descending, SortsTimesAsText: cursor.sortsTimesAsText,
			StartValue: cursor.value, StartKey: cursor.next.Key,
		}
	}
	vectorSize := 0
	if request.IncludeVector {
		vectorSize = route.Space.GetVectorSize()
	}
	reservation, err := fanout.ReserveRows(ctx, route, request, scan.Limit, vectorSize)
	if err != nil {
		return nil, err
	}
	rows, response, err := r.readScanPage(ctx, scan, cursor, reservation)
	if err != nil {
		return nil, err
	}
	if request.UseAttributesJson {
		if response.AttributesJson, err = encode.ExtractAttributesJSON(rows); err != nil {
			return nil, err
		}
	}
	return reservation.HoldRows(encode.NewRows(response, "rows", encode.ConvertRows(ctx, rows, route.Space.Type)))
}

// readScanPage returns the rows after cursor, and the response without them.
func (r *reader) readScanPage(ctx context.Context, scan fanout.Scan, cursor scanCursor, reservation *fanout.RowReservation) ([]*querypb.Row, *veclogv1.ScanResponse, error) {
	if scan.Options.Order != nil {
		page, err := r.ReadOrderedPage(ctx, scan, reservation)
		response := &veclogv1.ScanResponse{Position: page.Position}
		if page.Last != nil {
			cursor.next, cursor.value = &querypb.ScanCursor{Key: string(page.Last.Key)}, page.Last.Value
			response.NextCursor = cursor.encode()
		}
		return page.Rows, response, err
	}
	page, err := r.ReadPage(ctx, scan, cursor.next, reservation)
	if err != nil {
		return nil, nil, err
	}
	response := &veclogv1.ScanResponse{Position: page.Position.Encode()}
	if cursor.next = page.Next; page.Next.Shard < scan.EndShard {
		response.NextCursor = cursor.encode()
	}
	return page.Rows, response, nil
}

func (r *reader) validateScan(route *fanout.ReadRoute, request *veclogv1.ScanRequest) error {
	if request.Limit != nil && (*request.Limit < 1 || *request.Limit > limits.MaxRowCount) {
		return apierror.NewInvalid("limit: value is %d, expected 1 to %d", *request.Limit, limits.MaxRowCount)
	}
	if err := validateOutputAttributes(request, route.Attributes); err != nil {
		return err
	}
	switch {
	case request.OrderBy != "":
		return cmp.Or(validateScalarAttribute("order_by", request.OrderBy, route.Attributes), r.requireVersion5("order_by"))
	case request.Descending:
		return apierror.NewInvalid("descending: value is true, expected false because order_by is empty")
	case len(request.OutputAttributes) > 0:
		return r.requireVersion5("output_attributes")
	}
	return nil
}
