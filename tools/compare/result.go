package main

import (
	"slices"
	"sync"
	"syscall"
	"time"
)

// A search must see the rows acknowledged minRowAge before it was sent. Of those, the ones under maxFreshRowAge are fresh.
const minRowAge, maxFreshRowAge = time.Second, 10 * time.Second

type trialResult struct {
	Effort   float64 `json:"effort"`
	RowCount int     `json:"rows"`
	// OfferedSearchRate is zero for a closed loop.
	OfferedSearchRate float64 `json:"offered_searches_per_s"`
	OfferedRowRate    float64 `json:"offered_rows_per_s"`
	GeneratorCores    float64 `json:"generator_cores"`

	Search      requestSummary `json:"search"`
	Insert      requestSummary `json:"insert,omitzero"`
	Findable    requestSummary `json:"findable,omitzero"`
	Recall      recallCounts   `json:"recall"`
	FreshRecall recallCounts   `json:"fresh_recall,omitzero"`
}

type requestSummary struct {
	Count       int `json:"count"`
	FailedCount int `json:"failed_count"`
	// Rate divides the successes by the time to the last one, or by the trial's duration if that is longer.
	Rate float64 `json:"requests_per_s"`
	P50  float64 `json:"p50_ms"`
	P99  float64 `json:"p99_ms"`
	Max  float64 `json:"max_ms"`
}

type recallCounts struct {
	FoundCount    int `json:"found_count"`
	NeighborCount int `json:"neighbor_count"`
}

func (c *recallCounts) addNeighbor(isFound bool) {
	if c.NeighborCount++; isFound {
		c.FoundCount++
	}
}

// measureRecall scores each sample against the topK nearest of the rows that it had to see and those that it returned.
// A returned row under minRowAge takes a rank, but counts neither way.
func (t *trial) measureRecall(loadedNeighbors, laterNeighbors [][]neighbor) (all, fresh recallCounts) {
	for _, sample := range t.samples {
		rank := 0
		for _, candidate := range mergeNeighbors(loadedNeighbors[sample.query], laterNeighbors[sample.query]) {
			age, isFound := maxFreshRowAge, slices.Contains(sample.hits, candidate.Row)
			if candidate.Row >= t.firstRow {
				age = sample.sentAt.Sub(t.acknowledgedAt[candidate.Row-t.firstRow])
			}
			if age >= minRowAge {
				all.addNeighbor(isFound)
				if age < maxFreshRowAge {
					fresh.addNeighbor(isFound)
				}
			} else if !isFound {
				continue
			}
			if rank++; rank == topK {
				break
			}
		}
	}
	return all, fresh
}

// latencyRecorder is safe for concurrent use.
type latencyRecorder struct {
	mutex         sync.Mutex
	latencies     []time.Duration
	failedCount   int
	lastSuccessAt time.Time
}

func (r *latencyRecorder) recordSuccess(scheduledAt time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lastSuccessAt = time.Now()
	r.latencies = append(r.latencies, r.lastSuccessAt.Sub(scheduledAt))
}

// recordFailure enters the request into the percentiles at no less than timeout.
func (r *latencyRecorder) recordFailure(scheduledAt time.Time, timeout time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.failedCount++
	r.latencies = append(r.latencies, max(timeout, time.Since(scheduledAt)))
}

func (r *latencyRecorder) summarize(start time.Time, duration time.Duration) requestSummary {
	count := len(r.latencies)
	if count == 0 {
		return requestSummary{}
	}
	slices.Sort(r.latencies)
	getPercentile := func(percent int) float64 { return getMilliseconds(r.latencies[(count*percent+99)/100-1]) }
	rate := float64(count-r.failedCount) / max(duration, r.lastSuccessAt.Sub(start)).Seconds()
	return requestSummary{count, r.failedCount, rate, getPercentile(50), getPercentile(99), getPercentile(100)}
}

func getMilliseconds(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	// Getrusage fails only for an invalid argument.
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
