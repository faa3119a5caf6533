package service

import (
	"context"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/encode"
	"github.com/gunnarsen-visual/veclog/internal/gateway/fanout"
)

// reader serves the calls that read rows.
type reader struct {
	*fanout.Reader
	wordStatistics *wordStatisticsCache
}

// requireVersion5 refuses the field with fieldName, which a query node of feature version 4 would ignore.
func (r *reader) requireVersion5(fieldName string) error {
	if err := feature.Require(r.Catalog.GetState().FeatureVersion, feature.Version5); err != nil {
		return apierror.NewInvalid("%s: %v", fieldName, err)
	}
	return nil
}

func (r *reader) getRows(ctx context.Context, request *veclogv1.GetRequest) (*encode.Rows, error) {
	route, err := r.RouteRead(ctx, request)
	if err != nil {
		return nil, err
	}
	if err := validateKeys(request.Keys); err != nil {
		return nil, err
	}
	vectorSize := 4 * route.Space.Dimension
	if request.OmitVectors {
		vectorSize = 0
	}
	reservation, err := fanout.ReserveRows(ctx, route, request, len(request.Keys), vectorSize)
	if err == nil {
		err = reservation.DivideByKeys()
	}
	if err != nil {
		return nil, err
	}
	rowsByKey, position, err := r.fetchRows(ctx, route, reservation, request.Keys, request.OmitVectors)
	if err != nil {
		return nil, err
	}
	rows := make([]*querypb.Row, 0, len(rowsByKey))
	for _, key := range request.Keys {
		if row, exists := rowsByKey[key]; exists {
			rows = append(rows, row)
			delete(rowsByKey, key)
		}
	}
	return reservation.HoldRows(encode.NewRows(&veclogv1.GetResponse{Position: position}, "rows", encode.ConvertRows(ctx, rows, route.Space.Type)))
}

// fetchRows reads the rows that exist among keys, from the shards of those keys only.
func (r *reader) fetchRows(ctx context.Context, route *fanout.ReadRoute, reservation *fanout.RowReservation, keys []string, omitsVectors bool) (rowsByKey map[string]*querypb.Row, position string, err error) {
	responses, position, err := r.GetRows(ctx, route, reservation, keys, omitsVectors)
	if err != nil {
		return nil, "", err
	}
	rowsByKey = make(map[string]*querypb.Row, len(keys))
	for _, response := range responses {
		for _, row := range response.Rows {
			rowsByKey[row.Key] = row
		}
	}
	return rowsByKey, position, nil
}
