package querynode

import (
	"sync"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
)

// candidateHandoff passes the hits of a search and their views to a second stage, in place of the content of its response.
//
// Invariant: both rankings of a hybrid search read the same view of each shard. Otherwise:
//
//  1. The vector ranking finds a row at position 10, which is then overwritten with other words and another vector.
//  2. The text ranking finds the new row at position 11.
//  3. The fusion adds the ranks of two versions, and returns a hit that matches the query in no state of the collection.
type candidateHandoff struct {
	// mutex guards results, because a batch of searches can outlive the call.
	mutex sync.Mutex
	// results is keyed by response, because an aborted attempt can build one too. It is nil after releaseViews.
	results map[*querypb.SearchResponse]heldHits
}

// heldHits has the retained views of a response's coverage, and the hits that were found in them.
type heldHits struct {
	views []*replica.View
	hits  []replica.Hit
}

func newCandidateHandoff() *candidateHandoff {
	return &candidateHandoff{results: map[*querypb.SearchResponse]heldHits{}}
}

// holdHits returns a response without hits.
func (h *candidateHandoff) holdHits(coverage *querypb.Coverage, hits []replica.Hit, views []*replica.View) *querypb.SearchResponse {
	held, viewIndexes := heldHits{make([]*replica.View, len(views)), make([]replica.Hit, len(hits))}, make(map[*replica.View]int, len(views))
	// The caller may reuse the memory of its views.
	copies := make([]replica.View, len(views))
	for index, view := range views {
		copies[index], held.views[index], viewIndexes[view] = *view, &copies[index], index
	}
	for index, hit := range hits {
		held.hits[index] = replica.Hit{StoredRow: hit.MoveToView(held.views[viewIndexes[hit.GetView()]]), Distance: hit.Distance}
	}
	response := &querypb.SearchResponse{Coverage: coverage}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.results != nil {
		for _, view := range held.views {
			view.Retain()
		}
		h.results[response] = held
	}
	return response
}

// getHits returns what holdHits has held for response. It is valid until releaseViews.
func (h *candidateHandoff) getHits(response *querypb.SearchResponse) (_ heldHits, exists bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	held, exists := h.results[response]
	return held, exists
}

func (h *candidateHandoff) releaseViews() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, held := range h.results {
		replica.ReleaseAll(held.views)
	}
	h.results = nil
}
