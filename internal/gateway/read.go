package gateway

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	vtstructpb "github.com/planetscale/vtprotobuf/types/known/structpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/structpb"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/attributes"
	"github.com/gunnarsen-visual/veclog/internal/filter"
	"github.com/gunnarsen-visual/veclog/internal/limits"
	"github.com/gunnarsen-visual/veclog/internal/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/shard"
)

const defaultTopK = 10

func (s *service) countRows(ctx context.Context, request *veclogv1.CountRequest) (*veclogv1.CountResponse, error) {
	plan, err := s.planRead(ctx, request)
	if err != nil {
		return nil, err
	}
	responses, position, err := readShards(ctx, s, plan, plan.allShards,
		func(ctx context.Context, client querypb.QueryClient, selection *querypb.Selection) (*querypb.CountResponse, error) {
			return client.Count(ctx, &querypb.CountRequest{Selection: selection})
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

func (s *service) getRows(ctx context.Context, request *veclogv1.GetRequest) (*veclogv1.GetResponse, error) {
	plan, err := s.planRead(ctx, request)
	if err != nil {
		return nil, err
	}
	if err := validateKeys(request.Keys); err != nil {
		return nil, err
	}
	reservation, err := s.reserveResponse(plan, request, len(request.Keys), 4*plan.space.Dimension)
	if err != nil {
		return nil, err
	}
	defer reservation.release()
	rowsByKey, position, err := s.fetchRows(ctx, plan, reservation, request.Keys)
	if err != nil {
		return nil, err
	}
	response := &veclogv1.GetResponse{Rows: make([]*veclogv1.Row, 0, len(rowsByKey)), Position: position}
	objects := attributeDecoder{reservation: reservation}
	for _, key := range request.Keys {
		row, exists := rowsByKey[key]
		if !exists {
			continue
		}
		delete(rowsByKey, key)
		object, err := objects.decodeRow(key, row.Attributes)
		if err != nil {
			return nil, err
		}
		response.Rows = append(response.Rows, &veclogv1.Row{Key: key, Vector: row.Vector, Attributes: object.Values, ExactIntegers: object.ExactIntegers})
	}
	return response, nil
}

// fetchRows reads the rows that exist among keys, from the shards of those keys only.
func (s *service) fetchRows(ctx context.Context, plan *readPlan, reservation *responseReservation, keys []string) (rowsByKey map[string]*querypb.Row, position string, err error) {
	keysByShard := map[uint32][]string{}
	for _, key := range slices.Compact(slices.Sorted(slices.Values(keys))) {
		shardIndex := shard.RouteKey(key, plan.schema.ShardCount)
		keysByShard[shardIndex] = append(keysByShard[shardIndex], key)
	}
	responses, position, err := readReservedShards(ctx, s, plan, slices.Sorted(maps.Keys(keysByShard)), reservation,
		func(ctx context.Context, client querypb.QueryClient, selection *querypb.Selection) (*querypb.GetResponse, error) {
			request := &querypb.GetRequest{Selection: selection}
			for _, shardIndex := range selection.Shards {
				request.Keys = append(request.Keys, keysByShard[shardIndex]...)
			}
			return client.Get(ctx, request)
		})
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

func (s *service) searchRows(ctx context.Context, request *veclogv1.SearchRequest) (*veclogv1.SearchResponse, error) {
	plan, err := s.planRead(ctx, request)
	if err != nil {
		return nil, err
	}
	if err := validateSearchOptions(request); err != nil {
		return nil, err
	}
	queryVector, err := s.resolveQueryVector(ctx, plan, request)
	if err != nil {
		return nil, err
	}
	topK := cmp.Or(request.GetTopK(), defaultTopK)
	reservation, err := s.reserveResponse(plan, request, int(topK), 0)
	if err != nil {
		return nil, err
	}
	defer reservation.release()
	best, err := s.findBestHits(ctx, plan, reservation, &querypb.SearchRequest{
		Vector: queryVector, TopK: topK, Filter: request.Filter, MaxDistance: request.MaxDistance,
		Exact: request.Exact, TargetRecall: request.GetTargetRecall(),
	})
	if err != nil {
		return nil, err
	}
	hits, err := convertHits(best.hits, reservation)
	if err != nil {
		return nil, err
	}
	return &veclogv1.SearchResponse{Hits: hits, Position: best.position, Exact: !best.isApproximate}, nil
}

func validateSearchOptions(request *veclogv1.SearchRequest) error {
	maxDistance := float64(request.GetMaxDistance())
	switch {
	case request.TopK != nil && (*request.TopK < 1 || *request.TopK > limits.MaxTopK):
		return newInvalidError("top_k: value is %d, expected 1 to %d", *request.TopK, limits.MaxTopK)
	case math.IsNaN(maxDistance) || math.IsInf(maxDistance, 0):
		return newInvalidError("max_distance: value is %v, expected a finite number", maxDistance)
	case request.Key == "" && len(request.Vector) == 0:
		return newInvalidError("vector and key are both empty, expected exactly one of them")
	case request.Key != "" && len(request.Vector) > 0:
		return newInvalidError("vector and key (%.64q) are both set, expected exactly one of them", request.Key)
	case request.Filter != "":
		if _, err := filter.Compile(request.Filter); err != nil {
			return newInvalidError("filter: %v", err)
		}
	}
	return validateTargetRecall(request.TargetRecall)
}

// resolveQueryVector returns the validated vector of request, or the stored vector of its key.
func (s *service) resolveQueryVector(ctx context.Context, plan *readPlan, request *veclogv1.SearchRequest) ([]float32, error) {
	if request.Key == "" {
		if err := plan.space.Validate(request.Vector); err != nil {
			return nil, newInvalidError("vector: %v", err)
		}
		return request.Vector, nil
	}
	if err := shard.ValidateKey(request.Key); err != nil {
		return nil, newInvalidError("key: %v", err)
	}
	reservation, err := s.reserveResponse(plan, request, 1, 4*plan.space.Dimension)
	if err != nil {
		return nil, err
	}
	defer reservation.release()
	// This read advances the served position, so the search sees the row in this version or a later one.
	rowsByKey, _, err := s.fetchRows(ctx, plan, reservation, []string{request.Key})
	if err != nil {
		return nil, err
	}
	row, exists := rowsByKey[request.Key]
	if !exists {
		return nil, newError(codes.NotFound, "key %q does not exist in collection %q", request.Key, plan.schema.Name)
	}
	return row.Vector, nil
}

func convertHits(best []*querypb.Hit, reservation *responseReservation) ([]*veclogv1.Hit, error) {
	hits, messages := make([]*veclogv1.Hit, len(best)), make([]veclogv1.Hit, len(best))
	objects := attributeDecoder{reservation: reservation}
	for index, hit := range best {
		object, err := objects.decodeRow(hit.Key, hit.Attributes)
		if err != nil {
			return nil, err
		}
		message := &messages[index]
		message.Key, message.Distance, message.Attributes, message.ExactIntegers = hit.Key, hit.Distance, object.Values, object.ExactIntegers
		hits[index] = message
	}
	return hits, nil
}

// emptyAttributes is shared by all responses, so it must not be modified.
var emptyAttributes = attributes.Object{Values: &structpb.Struct{}}

// attributeDecoder decodes the attributes of one response, and fails as soon as they exceed the response limit.
type attributeDecoder struct {
	reservation  *responseReservation
	responseSize int
}

func (d *attributeDecoder) decodeRow(key string, data []byte) (attributes.Object, error) {
	if len(data) == 0 {
		return emptyAttributes, nil
	}
	object, err := decodeAttributes(key, data)
	if err != nil {
		return object, err
	}
	d.responseSize += (*vtstructpb.Struct)(object.Values).SizeVT() + (*vtstructpb.Struct)(object.ExactIntegers).SizeVT()
	return object, cmp.Or(checkResponseSize(d.responseSize), d.reservation.extend(object.CountValues()*decodedValueBytes))
}

func decodeAttributes(key string, data []byte) (attributes.Object, error) {
	object, err := attributes.Decode(data)
	if err != nil {
		return object, newError(codes.Internal, "row with key %q: %v", key, err)
	}
	return object, nil
}
