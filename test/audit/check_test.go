package audit

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// corruptibleHistory is a copy of a correct history.
type corruptibleHistory struct {
	t      *testing.T
	events []Event
}

// findEvent returns the latest successful call of operation that has at least rowCount keys or rows.
func (h *corruptibleHistory) findEvent(operation Operation, rowCount int) *Event {
	for index, event := range slices.Backward(h.events) {
		size := len(event.Response.Rows)
		if operation.isWrite() {
			size = len(event.Request.Keys)
		}
		if event.Request.Operation == operation && event.Response.Failure == nil && size >= rowCount {
			return &h.events[index]
		}
	}
	require.FailNow(h.t, "no such event", "operation %s with %d rows", operation, rowCount)
	return nil
}

func (h *corruptibleHistory) findRows(operation Operation) *[]Row {
	return &h.findEvent(operation, 2).Response.Rows
}

// appendEvent adds a call that starts delay after all others have ended. By default it sees an empty log.
func (h *corruptibleHistory) appendEvent(delay time.Duration, event Event) {
	for _, earlier := range h.events {
		event.Start = max(event.Start, earlier.End+delay+1)
	}
	event.End = event.Start + 1
	h.events = append(h.events, event)
}

func (h *corruptibleHistory) dropFirstRow(operation Operation) {
	rows := h.findRows(operation)
	*rows = (*rows)[1:]
}

var corruptions = []struct {
	name     string
	expected Rule
	apply    func(h *corruptibleHistory)
}{
	{"missing hit", RuleContent, func(h *corruptibleHistory) { h.dropFirstRow(Search) }},
	{"missing row of get", RuleContent, func(h *corruptibleHistory) { h.dropFirstRow(Get) }},
	{"lost acknowledged row", RuleContent, func(h *corruptibleHistory) { h.dropFirstRow(Export) }},
	{"row missing from the bucket", RuleContent, func(h *corruptibleHistory) { h.dropFirstRow(ReadBucket) }},
	{"nearest row outside the top-k", RuleContent, func(h *corruptibleHistory) {
		search := h.findEvent(Search, 2)
		search.Response.Rows = search.Response.Rows[1:]
		search.Request.TopK = len(search.Response.Rows)
	}},
	{"stale version", RuleContent, func(h *corruptibleHistory) {
		row := &(*h.findRows(Export))[0]
		row.Version--
		row.VectorHash = hashVector(generateVector(row.Key, row.Version))
	}},
	{"deleted row returned", RuleContent, func(h *corruptibleHistory) {
		version := (*h.findRows(Export))[0].Version
		for index, event := range h.events {
			if event.Request.Version == version {
				h.events[index].Request.Operation = Delete
			}
		}
	}},
	{"wrong vector", RuleContent, func(h *corruptibleHistory) { (*h.findRows(Get))[0].VectorHash++ }},
	{"wrong distance", RuleContent, func(h *corruptibleHistory) { (*h.findRows(Search))[0].Distance-- }},
	{"ignored filter", RuleContent, func(h *corruptibleHistory) {
		h.findEvent(Search, 1).Request.Filter = Predicate{Name: versionName, Bound: 1 << 30}
	}},
	{"wrong count", RuleContent, func(h *corruptibleHistory) { h.findEvent(Count, 0).Response.RowCount++ }},
	{"duplicate hit", RuleUniqueKey, func(h *corruptibleHistory) { rows := *h.findRows(Search); rows[1] = rows[0] }},
	{"unsorted hits", RuleResultOrder, func(h *corruptibleHistory) { slices.Reverse(*h.findRows(Search)) }},
	{"unsorted rows", RuleResultOrder, func(h *corruptibleHistory) { slices.Reverse(*h.findRows(Get)) }},
	{"approximate without an index", RuleExact, func(h *corruptibleHistory) { h.findEvent(Search, 0).Response.IsApproximate = true }},
	{"ignored exact option", RuleExact, func(h *corruptibleHistory) {
		h.addIndex()
		search := h.findEvent(Search, 0)
		search.Request.IsExact, search.Response.IsApproximate = true, true
	}},
	{"too few approximate hits", RuleContent, func(h *corruptibleHistory) {
		for _, search := range h.addIndex() {
			search.Response.Rows = search.Response.Rows[:len(search.Response.Rows)/2]
		}
	}},
	{"own vector not found", RuleFindable, (*corruptibleHistory).omitNearerHits},
	{"low recall", RuleRecall, (*corruptibleHistory).omitNearerHits},
	{"position acknowledged twice", RuleDurability, (*corruptibleHistory).reusePosition},
	{"position in the past", RuleWriteOrder, (*corruptibleHistory).reusePosition},
	{"resend written again", RuleDeduplication, func(h *corruptibleHistory) {
		index := slices.IndexFunc(h.events, func(e Event) bool { return e.Request.Operation == Insert && e.Response.Failure == nil })
		h.appendEvent(0, Event{Request: h.events[index].Request, Response: h.findEvent(Flush, 0).Response})
	}},
	{"refused row written", RuleRefusal, func(h *corruptibleHistory) {
		index := slices.IndexFunc(h.events, func(e Event) bool { return e.Request.Operation == Insert && e.Session != "" })
		h.events[index].Response = Response{Failure: &Failure{IsRetryable: true}}
	}},
	{"ignored token", RuleToken, func(h *corruptibleHistory) {
		h.appendEvent(0, Event{Request: Request{Operation: Count, Tokens: []string{h.findEvent(Insert, 1).Response.Token}}})
	}},
	{"stale strong read", RuleStrong, func(h *corruptibleHistory) {
		h.appendEvent(0, Event{Request: Request{Operation: Count, IsStrong: true}})
	}},
	{"stale bounded read", RuleStaleness, func(h *corruptibleHistory) {
		h.appendEvent(maxStaleness, Event{Request: Request{Operation: Count}})
	}},
	{"stale session", RuleSession, func(h *corruptibleHistory) {
		h.appendEvent(0, Event{Session: "go", Request: Request{Operation: Count}})
	}},
	{"stale gateway", RuleMonotonicRead, func(h *corruptibleHistory) {
		h.appendEvent(0, Event{Gateway: h.findEvent(Export, 1).Gateway, Request: Request{Operation: Count}})
	}},
	{"early flush", RuleFlush, func(h *corruptibleHistory) { h.appendEvent(0, Event{Request: Request{Operation: Flush}}) }},
	{"checkpoint regression", RuleFlush, func(h *corruptibleHistory) { h.appendEvent(0, Event{Request: Request{Operation: ListShards}}) }},
	{"empty bucket", RuleFlush, func(h *corruptibleHistory) { h.appendEvent(0, Event{Request: Request{Operation: ReadBucket}}) }},
	{"permanent error", RuleRetryable, func(h *corruptibleHistory) { h.findEvent(Search, 0).Response.Failure = &Failure{} }},
	{"write without a token", RuleProtocol, func(h *corruptibleHistory) { h.findEvent(Insert, 1).Response.Token = "" }},
}

// addIndex makes every search that allows it approximate, and returns those.
func (h *corruptibleHistory) addIndex() (searches []*Event) {
	h.events = append(h.events, Event{Request: Request{Operation: CreateIndex}})
	for index, event := range h.events {
		if event.Request.Operation == Search && !event.Request.IsExact && event.Response.Failure == nil {
			h.events[index].Response.IsApproximate = true
			searches = append(searches, &h.events[index])
		}
	}
	return searches
}

// omitNearerHits leaves every search with top_k valid hits, but not the nearest.
func (h *corruptibleHistory) omitNearerHits() {
	for _, search := range h.addIndex() {
		if omittedCount := len(search.Response.Rows) / 4; omittedCount > 0 {
			search.Response.Rows = search.Response.Rows[omittedCount:]
			search.Request.TopK = len(search.Response.Rows)
		}
	}
}

// reusePosition acknowledges a new write at the positions of an earlier one, as a log that lost it would.
func (h *corruptibleHistory) reusePosition() {
	write := *h.findEvent(Insert, 1)
	write.Request.Version = 1 << 30
	h.appendEvent(0, write)
}

func TestCheckerRejectsCorruptedHistories(t *testing.T) {
	cluster := startDevCluster(t, "--meta-nodes", "1", "--log-nodes", "1", "--query-nodes", "1", "--flush-nodes", "1")
	path := filepath.Join(t.TempDir(), "history.jsonl")
	require.NoError(t, SaveHistory(path, recordHistory(t, cluster, Config{Seed: 1}, func(recorder *Recorder) error {
		return waitUntil("1,000 calls are recorded", func() bool { return len(recorder.GetHistory()) >= 1000 })
	})))
	for _, corruption := range corruptions {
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

func requireViolation(t *testing.T, events []Event, expected Rule) {
	violations := CheckHistory(events)
	require.True(t, slices.ContainsFunc(violations, func(v Violation) bool { return v.Rule == expected }),
		"violations are %v, expected one of rule %s", violations, expected)
}
