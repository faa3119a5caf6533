package bench

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/bench/checker"
)

// recallWindow is the length of the windows of Recall.MinWindow.
const recallWindow = 10 * time.Second

// The keys of Recall.RecallCounts. Filtered searches also count under a key for their selectivity.
const (
	allNeighbors        = "all"
	unfilteredNeighbors = "unfiltered"
	filteredNeighbors   = "filtered"
	recentNeighbors     = "recent"
	collectionNeighbors = "collection"
)

// Recall holds the fractions of the true nearest neighbors that the sampled searches returned.
// A fraction is nil if there was no such neighbor.
type Recall struct {
	Overall    *float64 `json:"recall"`
	Unfiltered *float64 `json:"unfiltered_recall"`
	Filtered   *float64 `json:"filtered_recall"`
	Recent     *float64 `json:"recent_recall"`
	// Collection covers all rows of a shared collection. The other fractions cover only the generator's own.
	Collection *float64 `json:"collection_recall,omitempty"`
	// MinWindow is the lowest overall recall of any recallWindow that starts at a sample.
	MinWindow    *float64                        `json:"min_window_recall"`
	RecallCounts map[string]checker.RecallCounts `json:"recall_counts,omitempty"`
}

// setRecall takes evaluations in order of time.
func (r *Recall) setRecall(evaluations []checker.Evaluation) {
	for index, evaluation := range evaluations {
		counts := map[string]checker.RecallCounts{allNeighbors: evaluation.Neighbors, recentNeighbors: evaluation.RecentNeighbors}
		counts[describeFilter(evaluation.Filter)] = evaluation.Neighbors
		if evaluation.Filter != (checker.Filter{}) {
			counts[filteredNeighbors] = evaluation.Neighbors
		}
		r.addRecallCounts(counts)

		windowEnd := evaluation.CheckedAt + recallWindow
		if length := slices.IndexFunc(evaluations[index:], func(e checker.Evaluation) bool { return e.CheckedAt >= windowEnd }); length > 0 {
			r.addWindow(evaluations[index:][:length])
		}
	}
}

func describeFilter(filter checker.Filter) string {
	if filter == (checker.Filter{}) {
		return unfilteredNeighbors
	}
	if filter.HasTerms() {
		return "terms"
	}
	return fmt.Sprintf("selectivity_%g", filter.GetSelectivity())
}

func (r *Recall) addWindow(evaluations []checker.Evaluation) {
	var counts checker.RecallCounts
	for _, evaluation := range evaluations {
		counts.Add(evaluation.Neighbors)
	}
	if recall := computeRecall(counts); recall != nil && (r.MinWindow == nil || *recall < *r.MinWindow) {
		r.MinWindow = recall
	}
}

func (r *Recall) addRecallCounts(countsByName map[string]checker.RecallCounts) {
	if r.RecallCounts == nil {
		r.RecallCounts = map[string]checker.RecallCounts{}
	}
	for name, counts := range countsByName {
		counts.Add(r.RecallCounts[name])
		r.RecallCounts[name] = counts
	}
	r.Overall, r.Recent = computeRecall(r.RecallCounts[allNeighbors]), computeRecall(r.RecallCounts[recentNeighbors])
	r.Unfiltered, r.Filtered = computeRecall(r.RecallCounts[unfilteredNeighbors]), computeRecall(r.RecallCounts[filteredNeighbors])
	r.Collection = computeRecall(r.RecallCounts[collectionNeighbors])
}

func computeRecall(counts checker.RecallCounts) *float64 {
	if counts.Expected == 0 {
		return nil
	}
	return new(float64(counts.Returned) / float64(counts.Expected))
}

func (r *Recall) writeRecall(table io.Writer) {
	for _, name := range slices.Sorted(maps.Keys(r.RecallCounts)) {
		if recall := computeRecall(r.RecallCounts[name]); recall != nil {
			fmt.Fprintf(table, "recall, %s\t%.4f of %d neighbors\n", strings.ReplaceAll(name, "_", " "), *recall, r.RecallCounts[name].Expected)
		}
	}
	if r.MinWindow != nil {
		fmt.Fprintf(table, "recall, worst %s\t%.4f\n", recallWindow, *r.MinWindow)
	}
}
