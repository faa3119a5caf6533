package service

import (
	"cmp"
	"context"
	"slices"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/attributeschema"
	"github.com/gunnarsen-visual/veclog/internal/gateway/admission"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/encode"
	"github.com/gunnarsen-visual/veclog/internal/gateway/fanout"
	"github.com/gunnarsen-visual/veclog/internal/search/facet"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

const (
	defaultFacetLimit = 20
	// In the first round, the query nodes together return firstFacetSize bytes of each facet, and each at least firstSizePerValue
	// bytes for each value of facet_limit. In the second they return maxFacetSize bytes of all facets.
	firstFacetSize, firstSizePerValue = 256 << 10, 256
	maxFacetSize                      = 16 << 20
	// facetMemoryFactor is the ratio of the memory of a merge to the size of its input.
	facetMemoryFactor = 8
)

func (r *reader) countRows(ctx context.Context, request *veclogv1.CountRequest) (*veclogv1.CountResponse, error) {
	route, err := r.RouteRead(ctx, request)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(r.validateFacets(request, route.Attributes), bindFilter(ctx, &request.Filter, route.Attributes)); err != nil {
		return nil, err
	}
	text, err := r.parseText(ctx, route, request.Text, request.TextOperator)
	if err != nil {
		return nil, err
	}
	var response *veclogv1.CountResponse
	err = text.runRead(func(query *querypb.TextQuery) (err error) {
		response, err = r.runCount(ctx, route, request, query)
		return err
	})
	return response, err
}

// runCount takes a valid request, and the words of its text.
func (r *reader) runCount(ctx context.Context, route *fanout.ReadRoute, request *veclogv1.CountRequest, text *querypb.TextQuery) (*veclogv1.CountResponse, error) {
	query := &querypb.CountRequest{Filter: request.Filter, Text: text, Facets: request.Facets}
	if len(request.Facets) > 0 {
		query.FacetLimit = cmp.Or(request.GetFacetLimit(), defaultFacetLimit)
	}
	// The second round counts everything again, so that the whole response comes from one view of each shard.
	for facetSize, isLastRound := firstFacetSize, false; ; isLastRound = true {
		responses, position, err := r.readCounts(ctx, route, query, facetSize, isLastRound)
		if err != nil {
			return nil, err
		}
		receivedSize, completeSizes := measureFacets(responses, len(request.Facets))
		if err := admission.GetReservation(ctx).GrowTo(admission.RequestOverheadBytes + request.SizeVT() + facetMemoryFactor*receivedSize); err != nil {
			return nil, err
		}
		total, inexactIndex := mergeCounts(query, responses)
		if total.Position = position; inexactIndex < 0 {
			return total, nil
		} else if isLastRound {
			return nil, apierror.NewInvalid("facets[%d]: the most frequent values of %.64q cannot be determined from %d bytes of them, because too many have similar counts; "+
				"narrow the filter, or request fewer facets", inexactIndex, request.Facets[inexactIndex], facetSize)
		}
		var totalSize int
		facetSize, totalSize = divideFacetSize(completeSizes)
		if err := admission.GetReservation(ctx).GrowTo(facetMemoryFactor * totalSize); err != nil {
			return nil, err
		}
	}
}

func (r *reader) validateFacets(request *veclogv1.CountRequest, schema *attributeschema.Schema) error {
	switch limit := request.FacetLimit; {
	case limit != nil && (*limit < 1 || *limit > limits.MaxFacetValueCount):
		return apierror.NewInvalid("facet_limit: value is %d, expected 1 to %d", *limit, limits.MaxFacetValueCount)
	case limit != nil && len(request.Facets) == 0:
		return apierror.NewInvalid("facet_limit: value is %d, expected none because facets is empty", *limit)
	case len(request.Facets) == 0:
		return nil
	}
	for index, name := range request.Facets {
		facetType, err := resolveAttributeName(name, schema)
		switch elementType, _ := facetType.GetElement(); {
		case err != nil:
			return apierror.NewInvalid("facets[%d]: %v", index, err)
		case facetType == attributeschema.Object || elementType.IsContainer():
			return apierror.NewInvalid("facets[%d]: attribute %q has type %s, expected strings, numbers or booleans", index, name, facetType)
		case slices.Contains(request.Facets[:index], name):
			return apierror.NewInvalid("facets[%d]: attribute %.64q is listed twice", index, name)
		}
	}
	return r.requireVersion5("facets")
}

// readCounts divides facetSize among the query nodes by their shares of the shards. A node that answers for all shards needs
// no further values, but it can omit a stale shard, so only the first round relies on that.
func (r *reader) readCounts(ctx context.Context, route *fanout.ReadRoute, query *querypb.CountRequest, facetSize int, isLastRound bool) (_ []*querypb.CountResponse, position string, _ error) {
	return fanout.ReadShards(ctx, r.Reader, route, fanout.Query[*querypb.CountResponse]{
		Shards: route.AllShards,
		Send: func(ctx context.Context, client querypb.QueryClient, selection *querypb.Selection) (*querypb.CountResponse, error) {
			request := query.CloneVT()
			request.Selection, request.CountsRareValues = selection, isLastRound
			if len(query.Facets) > 0 && (isLastRound || len(selection.Shards) < len(route.AllShards)) {
				request.FacetSize = max(uint32(facetSize*len(selection.Shards)/len(route.AllShards)), firstSizePerValue*query.FacetLimit)
			}
			return client.Count(ctx, request)
		},
	})
}

// measureFacets returns the size of responses, and about that which each facet would have with all values.
func measureFacets(responses []*querypb.CountResponse, facetCount int) (receivedSize int, completeSizes []int) {
	completeSizes = make([]int, facetCount)
	for _, response := range responses {
		for index, counts := range response.Facets {
			receivedSize += counts.SizeVT()
			completeSizes[index] += int(counts.CompleteSize)
		}
	}
	return receivedSize, completeSizes
}

// divideFacetSize returns the largest limit on each facet under which all take at most maxFacetSize bytes, and their size under it.
func divideFacetSize(completeSizes []int) (facetSize, totalSize int) {
	for index, size := range slices.Sorted(slices.Values(completeSizes)) {
		facetSize = (maxFacetSize - totalSize) / (len(completeSizes) - index)
		totalSize += min(size, facetSize)
	}
	return facetSize, totalSize
}

// mergeCounts returns the index of the first facet that responses do not determine, or -1.
func mergeCounts(query *querypb.CountRequest, responses []*querypb.CountResponse) (_ *veclogv1.CountResponse, inexactIndex int) {
	total := &veclogv1.CountResponse{}
	for _, response := range responses {
		total.RowCount += response.RowCount
	}
	for index, name := range query.Facets {
		var summaries []facet.Summary
		for _, response := range responses {
			// A response that covers no shard has no facets.
			if index < len(response.Facets) {
				summaries = append(summaries, decodeSummary(response.Facets[index]))
			}
		}
		values, isExact := facet.MergeSummaries(summaries, int(query.FacetLimit))
		if !isExact {
			return total, index
		}
		total.Facets = append(total.Facets, encode.NewFacet(name, values))
	}
	return total, -1
}

func decodeSummary(counts *querypb.FacetCounts) facet.Summary {
	summary := facet.Summary{Values: make([]facet.Value, len(counts.Terms)), MaxOmittedRowCount: counts.MaxOmittedRowCount}
	for index, term := range counts.Terms {
		summary.Values[index] = facet.Value{Term: termquery.Term(term), RowCount: counts.RowCounts[index]}
	}
	return summary
}
