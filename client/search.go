package client

import (
	"cmp"
	"context"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

// Query describes a search. It needs Vector, Key or Text. Vector and Key are exclusive.
type Query struct {
	Vector []float32
	// Key searches with the vector of a stored row, which is itself a hit.
	Key string
	// Text has words to find in the collection's text index, ranked by BM25. With Vector or Key, the two rankings are fused.
	// TextOperator is "or" (the default) for rows with any of the words, or "and" for rows with all.
	Text, TextOperator string
	// RankBy is a CEL number over distance, text_score and attributes. It reorders the best CandidateCount rows, or all matches with Exact.
	RankBy string
	// CandidateCount is the length of each ranking that is fused or reordered. Zero selects the default of 1,000.
	CandidateCount int
	// TopK is the maximum number of hits. Zero selects the default of 10.
	TopK int
	// Filter is a CEL expression over attributes and key, applied before top-k.
	Filter string
	// MaxDistance, if set, is an inclusive upper bound on the distance of a hit.
	MaxDistance *float32
	// Exact bypasses the collection's index.
	Exact bool
	// TargetRecall, above 0 and at most 1, replaces the index's for this search. Zero selects the index's.
	TargetRecall float64
	// Offset is the number of hits to skip. Offset + TopK is at most 16,384. On a collection with an index, it needs PageToken or Exact.
	Offset int
	// PageToken is the NextPageToken of the previous page, which must have ended at Offset. The skipped hits are then exactly
	// those that the earlier pages returned, even if the rows or the index have changed since. The collection and the fields that
	// select, rank or group rows must be those of that page.
	PageToken string
	// GroupBy is an attribute, such as "shoot" or "camera.make". Of the rows with one value, only the nearest GroupSize
	// are hits; zero selects 1. A row without a string, number or boolean there belongs to no group, and is not limited.
	GroupBy   string
	GroupSize int
	// IncludeVector sets Hit.Vector.
	IncludeVector bool
	// OutputAttributes names the attributes to return. Nil selects all, and any other empty slice none.
	OutputAttributes []string
	// Profile sets SearchResult.Profile.
	Profile bool
}

// Hit is one result of a search.
type Hit struct {
	Key string `json:"key"`
	// Distance is zero in a search by Text alone.
	Distance float32 `json:"distance"`
	// Score is set with Text or RankBy, except in a row for which RankBy fails.
	Score      *float64       `json:"score,omitempty"`
	Attributes map[string]any `json:"attributes,omitempty"`
	Vector     []float32      `json:"vector,omitempty"`
}

// SearchResult holds hits ordered by descending score or by distance, then by key, and the position token of the state that was read.
type SearchResult struct {
	Hits     []Hit  `json:"hits"`
	Position string `json:"position"`
	// Exact is false if the index was used or the rows for RankBy reached CandidateCount, so that Hits may omit a better row.
	Exact bool `json:"exact"`
	// NextPageToken is the Query.PageToken for the next page. It does not tell whether more hits exist.
	NextPageToken string `json:"next_page_token"`
	// Profile has the gateway's calls to query nodes, in the order of their start.
	Profile []QueryNodeProfile `json:"profile,omitempty"`
}

// QueryNodeProfile describes one call from a gateway to a query node. docs/monitoring.md explains the fields.
type QueryNodeProfile struct {
	Node        string  `json:"node"`
	ShardCount  int     `json:"shard_count"`
	Outcome     string  `json:"outcome"`
	StartMs     float64 `json:"start_ms"`
	DurationMs  float64 `json:"duration_ms"`
	Method      string  `json:"method"`
	QueueMs     float64 `json:"queue_ms"`
	CPUMs       float64 `json:"cpu_ms"`
	ListCount   uint64  `json:"list_count"`
	EntryCount  uint64  `json:"entry_count"`
	VectorCount uint64  `json:"vector_count"`
}

// Search returns the nearest neighbors of the query. They are exact unless the collection has an index.
func (c *Client) Search(ctx context.Context, collection string, query Query, options ...ReadOption) (SearchResult, error) {
	if err := query.checkCounts(); err != nil {
		return SearchResult{}, err
	}
	if query.IncludeVector {
		ctx = accept16BitVectors(ctx)
	}
	response, err := runRead(ctx, c, collection, options, invokeSearch, func(positions []string, consistency string) *veclogv1.SearchRequest {
		request := query.encode()
		request.Collection, request.Positions, request.Consistency = collection, positions, consistency
		return request
	})
	if err != nil {
		return SearchResult{}, err
	}
	return response.results[0], nil
}

// BatchSearch runs 1 to 1,024 searches in one call, and returns their results in order. It fails if any of them does.
func (c *Client) BatchSearch(ctx context.Context, collection string, queries []Query, options ...ReadOption) ([]SearchResult, error) {
	for index, query := range queries {
		if err := query.checkCounts(); err != nil {
			return nil, newInvalidArgumentError("searches[%d]: %v", index, err)
		}
	}
	searches := convertSlice(queries, Query.encode)
	response, err := runRead(accept16BitVectors(ctx), c, collection, options, invokeBatchSearch, func(positions []string, consistency string) *veclogv1.BatchSearchRequest {
		return &veclogv1.BatchSearchRequest{Collection: collection, Searches: searches, Positions: positions, Consistency: consistency}
	})
	if err != nil {
		return nil, err
	}
	return response.results, nil
}

func (q Query) checkCounts() error {
	return cmp.Or(checkCount("top_k", q.TopK), checkCount("offset", q.Offset), checkCount("group_size", q.GroupSize), checkCount("candidate_count", q.CandidateCount))
}

func (q Query) encode() *veclogv1.SearchRequest {
	return &veclogv1.SearchRequest{
		Vector: q.Vector, Key: q.Key, TopK: encodeOptionalCount(q.TopK), Filter: q.Filter, MaxDistance: q.MaxDistance,
		Text: q.Text, TextOperator: q.TextOperator, RankBy: q.RankBy, CandidateCount: encodeOptionalCount(q.CandidateCount),
		Exact: q.Exact, TargetRecall: encodeTargetRecall(q.TargetRecall),
		Offset: uint32(q.Offset), PageToken: q.PageToken, GroupBy: q.GroupBy, GroupSize: encodeOptionalCount(q.GroupSize), IncludeVector: q.IncludeVector,
		OutputAttributes: q.OutputAttributes, OmitAttributes: selectsNoAttributes(q.OutputAttributes), Profile: q.Profile,
	}
}

func selectsNoAttributes(names []string) bool { return names != nil && len(names) == 0 }
