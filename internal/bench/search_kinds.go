package bench

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/gunnarsen-visual/veclog/internal/bench/checker"
)

// SearchKind describes the sent searches that have one label. The labels of a search are its kind of filter, its
// top_k and, if it applies, "new-topic".
type SearchKind struct {
	// Completed omits the failed searches, so that it still compares the kinds when the cluster is saturated.
	Completed   Latency `json:"completed"`
	FailedCount int     `json:"failed_count"`
	// Neighbors sums SampleCount searches, of which PoorCount had a recall below poorRecall.
	Neighbors   checker.RecallCounts `json:"neighbors"`
	SampleCount int                  `json:"sample_count"`
	PoorCount   int                  `json:"poor_count"`

	histogram *hdrhistogram.Histogram
}

// SearchKinds maps a label to its searches.
type SearchKinds map[string]*SearchKind

func (kinds SearchKinds) getKind(label string) *SearchKind {
	if kinds[label] == nil {
		kinds[label] = &SearchKind{histogram: newHistogram()}
	}
	return kinds[label]
}

func (kinds SearchKinds) addEvaluations(evaluations []checker.Evaluation) {
	for _, evaluation := range evaluations {
		recall := computeRecall(evaluation.Neighbors)
		if recall == nil {
			continue
		}
		for _, label := range evaluation.Labels {
			kind := kinds.getKind(label)
			kind.Neighbors.Add(evaluation.Neighbors)
			if kind.SampleCount++; *recall < poorRecall {
				kind.PoorCount++
			}
		}
	}
}

// addKind adds the searches of another generator, whose latencies are in histogram.
func (k *SearchKind) addKind(other *SearchKind, histogram *hdrhistogram.Histogram) {
	k.histogram.Merge(histogram)
	k.Neighbors.Add(other.Neighbors)
	k.Completed, k.FailedCount = summarizeHistogram(k.histogram), k.FailedCount+other.FailedCount
	k.SampleCount, k.PoorCount = k.SampleCount+other.SampleCount, k.PoorCount+other.PoorCount
}

func (k *SearchKind) String() string {
	text := fmt.Sprintf("%d completed, %d failed; p50 %.1f ms, p99 %.1f ms", k.Completed.Count, k.FailedCount, k.Completed.P50, k.Completed.P99)
	if recall := computeRecall(k.Neighbors); recall != nil {
		text += fmt.Sprintf("; recall %.3f, and below %v in %d of %d", *recall, poorRecall, k.PoorCount, k.SampleCount)
	}
	return text
}

func (kinds SearchKinds) writeText(table io.Writer) {
	for _, label := range slices.Sorted(maps.Keys(kinds)) {
		fmt.Fprintf(table, "  %s\t%v\n", label, kinds[label])
	}
}

// searchKindRecorder accumulates SearchKinds. It is safe for concurrent use, and its zero value is empty.
type searchKindRecorder struct {
	mutex sync.Mutex
	kinds SearchKinds
}

// recordSearch records a failure if err is not nil, and otherwise latency.
func (r *searchKindRecorder) recordSearch(labels []string, latency time.Duration, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.kinds == nil {
		r.kinds = SearchKinds{}
	}
	for _, label := range labels {
		if kind := r.kinds.getKind(label); err != nil {
			kind.FailedCount++
		} else {
			addLatency(kind.histogram, latency)
		}
	}
}

// summarizeKinds must follow the last call of recordSearch.
func (r *searchKindRecorder) summarizeKinds() SearchKinds {
	for _, kind := range r.kinds {
		kind.Completed = summarizeHistogram(kind.histogram)
	}
	return r.kinds
}
