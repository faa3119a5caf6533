package service

import (
	"cmp"
	"context"
	"math"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/encode"
	"github.com/gunnarsen-visual/veclog/internal/gateway/fanout"
)

const defaultTopK = 10

// reader serves the calls that read rows.
type reader struct{ *fanout.Reader }

func (r *reader) countRows(ctx context.Context, request *veclogv1.CountRequest) (*veclogv1.CountResponse, error) {
	plan, err := r.PlanRead(ctx, request)
	if err != nil {
		return nil, err
	}
	if request.Filter != "" {
		if err := cmp.Or(validateFilter(request.Filter), requireFeatureVersion2(r.Catalog.Snapshot(), "a count by filter")); err != nil {
			return nil, err
		}
	}
	responses, position, err := fanout.ReadShards(ctx, r.Reader, plan, fanout.Query[*querypb.CountResponse]{
		Shards: plan.AllShards,
		Send: func(ctx context.Context, client querypb.QueryClient, selection *querypb.Selection) (*querypb.CountResponse, error) {
			return client.Count(ctx, &querypb.CountRequest{Selection: selection, Filter: request.Filter})
		},
	})
	if err != nil {
		return nil, err
	}
	total := &veclogv1.CountResponse{Position: position}
	for _, response := range responses {
		total.RowCount += response.RowCount
	}
	return total, nil
}

func (r *reader) getRows(ctx context.Context, request *veclogv1.GetRequest) (*encode.Rows, error) {
	plan, err := r.PlanRead(ctx, request)
	if err != nil {
		return nil, err
	}
	if err := validateKeys(request.Keys); err != nil {
		return nil, err
	}
	reservation, err := fanout.ReserveRows(ctx, plan, request, len(request.Keys), 4*plan.Space.Dimension)
	if err != nil {
		return nil, err
	}
	rowsByKey, position, err := r.fetchRows(ctx, plan, reservation, request.Keys)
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
	return reservation.HoldRows(encode.NewRows(&veclogv1.GetResponse{Position: position}, "rows", encode.ConvertRows(ctx, rows, plan.Space.Type)))
}

// fetchRows reads the rows that exist among keys, from the shards of those keys only.
func (r *reader) fetchRows(ctx context.Context, plan *fanout.Plan, reservation *fanout.RowReservation, keys []string) (rowsByKey map[string]*querypb.Row, position string, err error) {
	responses, position, err := r.GetRows(ctx, plan, reservation, keys, false)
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

func (r *reader) searchRows(ctx context.Context, request *veclogv1.SearchRequest) (*encode.Rows, error) {
	plan, err := r.PlanRead(ctx, request)
	if err != nil {
		return nil, err
	}
	if err := validateSearchOptions(request); err != nil {
		return nil, err
	}
	queryVector, err := r.resolveQueryVector(ctx, plan, request)
	if err != nil {
		return nil, err
	}
	topK := cmp.Or(request.GetTopK(), defaultTopK)
	reservation, err := fanout.ReserveRows(ctx, plan, request, int(topK), 0)
	if err != nil {
		return nil, err
	}
	best, err := r.findBestHits(ctx, plan, reservation, &querypb.SearchRequest{
		Vector: queryVector, TopK: topK, Filter: request.Filter, MaxDistance: request.MaxDistance,
		Exact: request.Exact, TargetRecall: request.GetTargetRecall(),
	})
	if err != nil {
		return nil, err
	}
	return reservation.HoldRows(encode.NewRows(&veclogv1.SearchResponse{Position: best.position, Exact: !best.isApproximate}, "hits", encode.ConvertHits(best.hits)))
}

func validateSearchOptions(request *veclogv1.SearchRequest) error {
	maxDistance := float64(request.GetMaxDistance())
	switch {
	case request.TopK != nil && (*request.TopK < 1 || *request.TopK > limits.MaxTopK):
		return apierror.NewInvalid("top_k: value is %d, expected 1 to %d", *request.TopK, limits.MaxTopK)
	case math.IsNaN(maxDistance) || math.IsInf(maxDistance, 0):
		return apierror.NewInvalid("max_distance: value is %v, expected a finite number", maxDistance)
	case request.Key == "" && len(request.Vector) == 0:
		return apierror.NewInvalid("vector and key are both empty, expected exactly one of them")
	case request.Key != "" && len(request.Vector) > 0:
		return apierror.NewInvalid("vector and key (%.64q) are both set, expected exactly one of them", request.Key)
	}
	return cmp.Or(validateFilter(request.Filter), validateTargetRecall(request.TargetRecall))
}

// resolveQueryVector returns the validated vector of request, or the stored vector of its key.
func (r *reader) resolveQueryVector(ctx context.Context, plan *fanout.Plan, request *veclogv1.SearchRequest) ([]float32, error) {
	if request.Key == "" {
		if err := plan.Space.Validate(request.Vector); err != nil {
			return nil, apierror.NewInvalid("vector: %v", err)
		}
		return request.Vector, nil
	}
	if err := shard.ValidateKey(request.Key); err != nil {
		return nil, apierror.NewInvalid("key: %v", err)
	}
	reservation, err := fanout.ReserveRows(ctx, plan, request, 1, 4*plan.Space.Dimension)
	if err != nil {
		return nil, err
	}
	// This read advances the served position, so the search sees the row in this version or a later one.
	rowsByKey, _, err := r.fetchRows(ctx, plan, reservation, []string{request.Key})
	if err != nil {
		return nil, err
	}
	row, exists := rowsByKey[request.Key]
	if !exists {
		return nil, apierror.New(codes.NotFound, "key %q does not exist in collection %q", request.Key, plan.Schema.Name)
	}
	return encode.DecodeVector(row, plan.Space.Type, new([]float32)), nil
}
