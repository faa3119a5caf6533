package audit

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// findTextEvent returns the last successful keyword read for which isSuitable holds.
func (h *corruptibleHistory) findTextEvent(operation Operation, isSuitable func(*Event) bool) *Event {
	for index, event := range slices.Backward(h.events) {
		if event.Request.Operation == operation && len(event.Request.Words) > 0 && event.Response.Failure == nil && isSuitable(&event) {
			return &h.events[index]
		}
	}
	require.FailNow(h.t, "no such event", "operation %s with words", operation)
	return nil
}

// findDominatedSearch returns a search whose first hit must precede its second.
func (h *corruptibleHistory) findDominatedSearch() *Event {
	return h.findTextEvent(TextSearch, func(search *Event) bool {
		hits := search.Response.Rows
		return len(hits) > 2 && search.Request.mustPrecede(hits[0], hits[1])
	})
}

func TestCheckerRejectsCorruptedKeywordReads(t *testing.T) {
	cluster := startDevCluster(t, "--meta-nodes", "1", "--log-nodes", "1", "--query-nodes", "3", "--flush-nodes", "1")
	path := filepath.Join(t.TempDir(), "history.jsonl")
	require.NoError(t, SaveHistory(path, recordHistory(t, cluster, Config{Seed: 1, HasText: true}, func(recorder *Recorder) error {
		return waitUntil("300 keyword searches are recorded", func() bool { return countSuccesses(recorder.GetHistory())[TextSearch] >= 300 })
	})))
	for _, corruption := range []struct {
		name     string
		expected Rule
		apply    func(h *corruptibleHistory)
	}{
		{"missing match", RuleContent, func(h *corruptibleHistory) { h.dropFirstRow(TextSearch) }},
		{"best row outside the top-k", RuleContent, func(h *corruptibleHistory) {
			search := h.findDominatedSearch()
			search.Response.Rows = search.Response.Rows[1:]
			search.Request.TopK = len(search.Response.Rows)
		}},
		{"superseded version", RuleContent, func(h *corruptibleHistory) { (*h.findRows(TextSearch))[0].Version-- }},
		{"hit without the words", RuleContent, func(h *corruptibleHistory) { h.findEvent(TextSearch, 1).Request.Words = []string{"absent"} }},
		{"scores of different nodes", RuleRanking, func(h *corruptibleHistory) {
			hits := h.findDominatedSearch().Response.Rows
			hits[0], hits[1] = hits[1], hits[0]
			hits[0].Distance = 2 * hits[1].Distance
		}},
		{"wrong count", RuleContent, func(h *corruptibleHistory) {
			h.findTextEvent(Count, func(*Event) bool { return true }).Response.RowCount++
		}},
		{"stale strong search", RuleStrong, func(h *corruptibleHistory) {
			h.appendEvent(0, Event{Request: Request{Operation: TextSearch, Words: []string{"absent"}, TopK: 1, IsStrong: true}})
		}},
	} {
		t.Run(corruption.name, func(t *testing.T) {
			t.Parallel()
			events, err := LoadHistory(path)
			require.NoError(t, err)
			history := &corruptibleHistory{t, events}
			corruption.apply(history)
			requireViolation(t, history.events, corruption.expected)
		})
	}
}
