package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"
	"unicode/utf8"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/format/attributeschema"
	"github.com/gunnarsen-visual/veclog/internal/gateway/admission"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/encode"
	"github.com/gunnarsen-visual/veclog/internal/gateway/fanout"
)

const defaultTopK = 10

var errQueryVectorOutdated = errors.New("the row of a search by key has changed since its vector was read")

// validSearch is a request that has passed validateSearch. Its filter is the one that query nodes evaluate.
type validSearch struct {
	*veclogv1.SearchRequest
	// earlierPages has no hits without a page_token.
	earlierPages pageToken
	// text is the result of parseText.
	text *parsedText
	// isInBatch prevents a refusal by a query node, after which the client would repeat the whole batch.
	isInBatch bool
	// usesStoredVector is set once a search by key has found its vector outdated. See findHitsOfStoredVector.
	usesStoredVector bool
}

func (r *reader) searchRows(ctx context.Context, request *veclogv1.SearchRequest) (*encode.Rows, error) {
	route, err := r.RouteRead(ctx, request)
	if err != nil {
		return nil, err
	}
	if err := checkSearchGate(ctx, getSearchGate(route, request, 0)); err != nil {
		return nil, err
	}
	search, err := r.validateSearch(ctx, route, request)
	if err != nil {
		return nil, err
	}
	response, _, err := r.runSearch(ctx, route, search, getSearchGate(route, request, 0))
	return response, err
}

// countReadHits returns the number of hits that query nodes must find for request.
func countReadHits(request *veclogv1.SearchRequest) int {
	return int(request.Offset) + int(cmp.Or(request.GetTopK(), defaultTopK))
}

// getSearchGate returns the gate of the kind of request, with the flags of kind.
func getSearchGate(route *fanout.ReadRoute, request *veclogv1.SearchRequest, kind admission.SearchKind) *admission.SearchGate {
	if request.Exact {
		kind |= admission.SearchIsExact
	}
	if request.Filter != "" {
		kind |= admission.SearchIsFiltered
	}
	if request.GroupBy != "" {
		kind |= admission.SearchIsGrouped
	}
	if request.Text != "" {
		kind |= admission.SearchHasText
	}
	if isReranked(request) {
		kind |= admission.SearchIsReranked
	}
	return &route.SearchGates[kind]
}

// checkSearchGate needs the deadline that Method.Serve gives ctx.
func checkSearchGate(ctx context.Context, gate *admission.SearchGate) error {
	deadline, _ := ctx.Deadline()
	return gate.CheckOpen(time.Now(), deadline)
}

// runSearch answers a request that has passed checkSearchGate.
func (r *reader) runSearch(ctx context.Context, route *fanout.ReadRoute, request validSearch, gate *admission.SearchGate) (_ *encode.Rows, position string, err error) {
	for {
		// Each attempt fails with another error once ctx has ended.
		if response, position, err := r.attemptSearch(ctx, route, request, gate); !errors.Is(err, errQueryVectorOutdated) {
			return response, position, err
		}
		request.usesStoredVector = r.Catalog.GetState().FeatureVersion >= feature.Version6
	}
}

func (r *reader) attemptSearch(ctx context.Context, route *fanout.ReadRoute, request validSearch, gate *admission.SearchGate) (_ *encode.Rows, position string, err error) {
	queryVector, err := r.resolveQueryVector(ctx, route, request.SearchRequest)
	if err != nil {
		return nil, "", err
	}
	offset, topK, vectorSize := int(request.Offset), int(cmp.Or(request.GetTopK(), defaultTopK)), 0
	if request.IncludeVector {
		vectorSize = route.Space.GetVectorSize()
	}
	reservation, err := fanout.ReserveRows(ctx, route, request.SearchRequest, offset+topK+countCandidates(request.SearchRequest)/candidatesPerRow, vectorSize)
	if err != nil {
		return nil, "", err
	}
	query := &querypb.SearchRequest{
		Vector: queryVector, Key: request.Key, Filter: request.Filter, MaxDistance: request.MaxDistance,
		// An index may have been created since the validation of a page by offset alone.
		Exact: request.Exact || isPagedByOffsetAlone(request.SearchRequest) || isByTextAlone(request.SearchRequest), TargetRecall: request.GetTargetRecall(),
		IncludeVector: request.IncludeVector, OutputAttributes: request.OutputAttributes, OmitAttributes: request.OmitAttributes,
	}
	slices.Sort(query.OutputAttributes)
	if request.GroupBy != "" {
		query.GroupBy, query.GroupSize = request.GroupBy, cmp.Or(request.GetGroupSize(), 1)
	}
	query.TopK = uint32(max(offset+topK, countCandidates(request.SearchRequest)))
	if isReranked(request.SearchRequest) {
		query.Reranking = &querypb.Reranking{RankBy: request.RankBy, HitCount: uint32(offset + topK), RanksAllMatches: ranksAllMatches(request.SearchRequest)}
	}
	var trace *fanout.Trace
	effort := r.RecallMeter.RaiseEffort(route.Schema.Id, query)
	permit := gate.StartSearch(time.Now())
	var best searchResult
	findHits := func(text *querypb.TextQuery) (err error) {
		if text != nil {
			// A call of the previous round may still read query.
			query = query.CloneVT()
			query.Text = text
		}
		// The profile describes the search, even if the read of the text's statistics was slower.
		ctx := ctx
		if request.Profile {
			ctx, trace = fanout.StartTrace(ctx)
		}
		read := fanout.Query[nodeHits]{Shards: route.AllShards, Rows: reservation, ExpectedWait: permit.ExpectedWait, IsRefusable: !request.isInBatch}
		if request.usesStoredVector {
			best, err = r.findHitsOfStoredVector(ctx, route, query, read)
		} else {
			best, err = r.findBestHits(ctx, route, query, int(query.TopK), read)
		}
		return err
	}
	// After a panic, too, the search must leave the gate's queue.
	if err := r.Panics.Contain(func() error { return r.runWeightedSearch(ctx, route, request.text, findHits) }); err != nil {
		gate.FinishSearch(time.Now(), permit, nil)
		return nil, "", err
	}
	gate.FinishSearch(time.Now(), permit, &admission.SearchOutcome{QueueWait: best.queueWait, IsScanned: best.isScanned, LacksLists: best.lacksLists})
	if best.isQueryVectorOutdated {
		return nil, "", errQueryVectorOutdated
	}
	// With usesStoredVector, query may have another vector than the one that was searched for.
	if r.usesIndex(route, query.Exact) && !request.usesStoredVector {
		answer := best.buildAnswer(int(query.TopK))
		answer.Effort = effort
		r.RecallMeter.RecordSearch(route.Schema.Id, query, answer)
	}
	earlierPages := request.earlierPages
	var page []*querypb.Hit
	if request.PageToken == "" {
		skippedCount := min(offset, len(best.hits))
		earlierPages, page = earlierPages.appendHits(best.hits[:skippedCount], offset), best.hits[skippedCount:]
	} else {
		page = earlierPages.selectUnreturnedHits(best.hits, topK, int(query.GroupSize))
	}
	if isByTextAlone(request.SearchRequest) && query.Reranking == nil {
		for _, hit := range page {
			hit.Score, hit.Distance = -float64(hit.Distance), 0
		}
	}
	envelope := &veclogv1.SearchResponse{
		Position: best.position, Exact: !best.isApproximate && !best.mayOmitMatches, Profile: trace.BuildProfile(),
		NextPageToken: earlierPages.appendHits(page, offset+topK).encode(r.Catalog.GetState().FeatureVersion),
	}
	response, err := reservation.HoldRows(encode.NewHits(ctx, envelope, page, request.Text != "" || request.RankBy != "", route.Space.Type))
	return response, best.position, err
}

func (r *reader) validateSearch(ctx context.Context, route *fanout.ReadRoute, request *veclogv1.SearchRequest) (validSearch, error) {
	// The token names the filter and rank_by as the caller wrote them, so this precedes their validation.
	earlierPages, tokenErr := decodePageToken(route.Schema.Id, request)
	text, textErr := r.parseText(ctx, route, request.Text, request.TextOperator)
	return validSearch{SearchRequest: request, earlierPages: earlierPages, text: text}, cmp.Or(
		validateHitRange(request), validateQueryVector(route, request), bindFilter(ctx, &request.Filter, route.Attributes), validateTargetRecall(request.TargetRecall),
		validateGrouping(request, route.Attributes), validateOutputAttributes(request, route.Attributes), r.validateReranking(ctx, route, request),
		tokenErr, r.validateOffset(ctx, route, request), textErr)
}

func validateHitRange(request *veclogv1.SearchRequest) error {
	maxDistance := float64(request.GetMaxDistance())
	switch {
	case request.TopK != nil && (*request.TopK < 1 || *request.TopK > limits.MaxTopK):
		return apierror.NewInvalid("top_k: value is %d, expected 1 to %d", *request.TopK, limits.MaxTopK)
	case countReadHits(request) > limits.MaxTopK:
		return apierror.NewInvalid("offset: value is %d, so offset + top_k is %d, expected at most %d", request.Offset, countReadHits(request), limits.MaxTopK)
	case math.IsNaN(maxDistance) || math.IsInf(maxDistance, 0):
		return apierror.NewInvalid("max_distance: value is %v, expected a finite number", maxDistance)
	}
	return nil
}

func isByTextAlone(request *veclogv1.SearchRequest) bool {
	return request.Text != "" && !hasQueryVector(request)
}

func isPagedByOffsetAlone(request *veclogv1.SearchRequest) bool {
	return request.Offset > 0 && request.PageToken == ""
}

// validateOffset refuses a request that does not determine which hits to skip. See pageToken.
// It first confirms that the cached catalog is current, because the index may have been dropped.
func (r *reader) validateOffset(ctx context.Context, route *fanout.ReadRoute, request *veclogv1.SearchRequest) error {
	if !isPagedByOffsetAlone(request) || request.Exact || isByTextAlone(request) || !r.hasIndex(route) {
		return nil
	}
	if _, err := r.Collections.SyncCatalog(ctx); err != nil || !r.hasIndex(route) {
		return err
	}
	return apierror.NewInvalid("offset: value is %d, and collection %q has an index, so send the next_page_token of the previous page as page_token, or set exact",
		request.Offset, route.Schema.Name)
}

func validateQueryVector(route *fanout.ReadRoute, request *veclogv1.SearchRequest) error {
	switch {
	case isByTextAlone(request) && request.MaxDistance != nil:
		return apierror.NewInvalid("max_distance: value is %v, expected none in a search by text alone", *request.MaxDistance)
	case isByTextAlone(request):
	case request.Key == "" && len(request.Vector) == 0:
		return apierror.NewInvalid("vector and key are both empty, expected exactly one of them, or a text")
	case request.Key != "" && len(request.Vector) > 0:
		return apierror.NewInvalid("vector and key (%.64q) are both set, expected exactly one of them", request.Key)
	case request.Key == "":
		if err := route.Space.Validate(request.Vector); err != nil {
			return apierror.NewInvalid("vector: %v", err)
		}
	default:
		if err := shard.ValidateKey(request.Key); err != nil {
			return apierror.NewInvalid("key: %v", err)
		}
	}
	return nil
}

func validateGrouping(request *veclogv1.SearchRequest, schema *attributeschema.Schema) error {
	switch size := request.GroupSize; {
	case size != nil && (*size < 1 || *size > limits.MaxTopK):
		return apierror.NewInvalid("group_size: value is %d, expected 1 to %d", *size, limits.MaxTopK)
	case size != nil && request.GroupBy == "":
		return apierror.NewInvalid("group_size: value is %d, expected none because group_by is empty", *size)
	case request.GroupBy == "":
		return nil
	}
	return validateScalarAttribute("group_by", request.GroupBy, schema)
}

// validateScalarAttribute checks the name of an attribute, which the request holds in its field fieldName.
func validateScalarAttribute(fieldName, name string, schema *attributeschema.Schema) error {
	declaredType, err := resolveAttributeName(name, schema)
	if err != nil {
		return apierror.NewInvalid("%s: %v", fieldName, err)
	} else if declaredType.IsContainer() {
		return apierror.NewInvalid("%s: attribute %q has type %s, expected a string, a number or a boolean", fieldName, name, declaredType)
	}
	return nil
}

// projectingRequest is a search or a scan.
type projectingRequest interface {
	GetOutputAttributes() []string
	GetOmitAttributes() bool
}

func validateOutputAttributes(request projectingRequest, schema *attributeschema.Schema) error {
	if request.GetOmitAttributes() && len(request.GetOutputAttributes()) > 0 {
		return apierror.NewInvalid("output_attributes: list has %d names, expected none because omit_attributes is set", len(request.GetOutputAttributes()))
	}
	for index, name := range request.GetOutputAttributes() {
		if _, err := resolveAttributeName(name, schema); err != nil {
			return apierror.NewInvalid("output_attributes[%d]: %v", index, err)
		}
	}
	return nil
}

func resolveAttributeName(name string, schema *attributeschema.Schema) (attributeschema.Type, error) {
	if name == "" || len(name) > attributes.MaxSize || !utf8.ValidString(name) {
		return attributeschema.Any, fmt.Errorf("value is %.64q, expected the name of an attribute", name)
	}
	return schema.GetType(name)
}

// resolveQueryVector returns the vector of request, or the stored vector of its key.
func (r *reader) resolveQueryVector(ctx context.Context, route *fanout.ReadRoute, request *veclogv1.SearchRequest) ([]float32, error) {
	if request.Key == "" {
		return request.Vector, nil
	}
	reservation, err := fanout.ReserveRows(ctx, route, request, 1, 4*route.Space.Dimension)
	if err != nil {
		return nil, err
	}
	// This read advances the served position, so the search sees the row in this version or a later one.
	rowsByKey, position, err := r.fetchRows(ctx, route, reservation, []string{request.Key}, false)
	if err != nil {
		return nil, err
	}
	row, exists := rowsByKey[request.Key]
	if !exists {
		failure := apierror.New(codes.NotFound, "key %q does not exist in collection %q", request.Key, route.Schema.Name)
		failure.Position = position
		return nil, failure
	}
	return encode.DecodeVector(row, route.Space.Type, new([]float32)), nil
}
