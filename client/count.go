package client

import (
	"context"
	"strconv"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

// CountQuery describes a count. The zero value counts every row.
type CountQuery struct {
	// Filter is a CEL expression over attributes and key.
	Filter string
	// Text and TextOperator select the rows that a search with them matches.
	Text, TextOperator string
	// Facets names up to 16 attributes whose values are counted among the matching rows.
	Facets []string
	// FacetLimit is the most values of each facet, at most 1,000. Zero selects the default of 20.
	FacetLimit int
}

// CountResult holds the number of live keys and the position token of the state that was read.
type CountResult struct {
	RowCount uint64 `json:"row_count"`
	Position string `json:"position"`
	// Facets are in the order of CountQuery.Facets.
	Facets []Facet `json:"facets,omitempty"`
}

// Facet holds the most frequent values of an attribute, by descending RowCount.
type Facet struct {
	Attribute string       `json:"attribute"`
	Values    []FacetValue `json:"values"`
}

// FacetValue is the exact number of matching rows that have Value, or a list with it.
type FacetValue struct {
	// Value is a string, a number or a boolean, with the type that it has in Row.Attributes.
	Value    any    `json:"value"`
	RowCount uint64 `json:"row_count"`
}

// Count returns the number of live keys.
func (c *Client) Count(ctx context.Context, collection string, options ...ReadOption) (CountResult, error) {
	return c.CountByQuery(ctx, collection, CountQuery{}, options...)
}

// CountByFilter returns the number of live keys that match a CEL expression over attributes and key. Every key matches an empty one.
func (c *Client) CountByFilter(ctx context.Context, collection, filter string, options ...ReadOption) (CountResult, error) {
	return c.CountByQuery(ctx, collection, CountQuery{Filter: filter}, options...)
}

// CountByQuery returns the number of live keys that match query, and their facets.
func (c *Client) CountByQuery(ctx context.Context, collection string, query CountQuery, options ...ReadOption) (CountResult, error) {
	if err := checkCount("facet_limit", query.FacetLimit); err != nil {
		return CountResult{}, err
	}
	response, err := runRead(ctx, c, collection, options, veclogv1.VeclogClient.Count, func(positions []string, consistency string) *veclogv1.CountRequest {
		return &veclogv1.CountRequest{
			Collection: collection, Filter: query.Filter, Text: query.Text, TextOperator: query.TextOperator,
			Facets: query.Facets, FacetLimit: encodeOptionalCount(query.FacetLimit), Positions: positions, Consistency: consistency,
		}
	})
	result := CountResult{RowCount: response.GetRowCount(), Position: response.GetPosition()}
	for _, facet := range response.GetFacets() {
		result.Facets = append(result.Facets, Facet{Attribute: facet.Attribute, Values: convertSlice(facet.Values, decodeFacetValue)})
	}
	return result, err
}

func decodeFacetValue(message *veclogv1.FacetValue) FacetValue {
	decoded := FacetValue{Value: message.Value.AsInterface(), RowCount: message.RowCount}
	if signed, err := strconv.ParseInt(message.ExactInteger, 10, 64); err == nil {
		decoded.Value = signed
	} else if unsigned, err := strconv.ParseUint(message.ExactInteger, 10, 64); err == nil {
		decoded.Value = unsigned
	}
	return decoded
}
