package audit

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const scriptedID, otherID = "0000000000000001", "0000000000000002"

// scriptedHistory is a serial history whose keys all belong to shard 0.
type scriptedHistory struct {
	events  []Event
	indexes map[string]int // by name
	keys    []string
}

// encodeToken leaves the checksum zero.
func encodeToken(position int) string {
	data := binary.LittleEndian.AppendUint64([]byte{1}, 1)
	data = binary.AppendVarint(append(data, 0, 1), int64(position))
	return base64.RawURLEncoding.EncodeToString(append(data, make([]byte, tokenChecksumSize)...))
}

func (h *scriptedHistory) addCall(name string, request Request, position int, response Response) {
	if position > 0 {
		response.Token = encodeToken(position)
	}
	start := time.Duration(len(h.events)) * 2 * maxStaleness
	h.indexes[name] = len(h.events)
	h.events = append(h.events, Event{Start: start, End: start + 1, Request: request, Response: response})
}

func (h *scriptedHistory) getEvent(name string) *Event { return &h.events[h.indexes[name]] }

func buildRow(key string, state Attributes) Row {
	return Row{Key: key, Attributes: state, VectorHash: hashVector(generateVector(key, state.Version))}
}

func newScriptedHistory() *scriptedHistory {
	h := &scriptedHistory{indexes: map[string]int{}}
	for index := 0; len(h.keys) < 5; index++ {
		if key := fmt.Sprint("key-", index); getShard(key) == 0 {
			h.keys = append(h.keys, key)
		}
	}
	keys, missing := h.keys[:4], h.keys[4]
	h.addCall("insert", Request{Operation: Insert, Version: 1, Keys: keys}, 4, Response{})
	update := Request{Operation: Update, Version: 2, SetName: labelA, Keys: []string{keys[0], missing, keys[1]}}
	h.addCall("update", update, 6, Response{SkippedKeys: []string{missing}})
	h.addCall("second update", Request{Operation: Update, Version: 3, SetName: labelB, Keys: keys[:1]}, 7, Response{})
	h.addCall("resend", update, 6, Response{SkippedKeys: []string{missing}})
	h.addCall("conditional insert", Request{Operation: Insert, Version: 4, Keys: keys[2:3], Condition: Predicate{Name: versionName, IsLess: true}}, 8, Response{})
	h.addCall("must exist", Request{Operation: Insert, Version: 5, Keys: []string{missing}, MustExist: true}, 8, Response{SkippedKeys: []string{missing}})
	h.addCall("conditional delete", Request{Operation: Delete, Version: 6, Keys: keys[3:], Condition: Predicate{Name: labelA, Bound: 1}}, 8, Response{SkippedKeys: keys[3:]})

	rows := []Row{buildRow(keys[0], Attributes{1, 2, 3}), buildRow(keys[1], Attributes{1, 2, 0}), buildRow(keys[2], Attributes{Version: 4}), buildRow(keys[3], Attributes{Version: 1})}
	h.addCall("get", Request{Operation: Get, Keys: keys}, 8, Response{Rows: slices.Clone(rows)})
	h.addCall("count", Request{Operation: Count, Filter: Predicate{Name: labelA, Bound: 2}}, 8, Response{RowCount: 2})
	h.addCall("first page", Request{Operation: Scan, ScanID: 1, Limit: 3}, 8, Response{Rows: slices.Clone(rows[:2]), NextCursor: "cursor"})
	h.addCall("last page", Request{Operation: Scan, ScanID: 1, Limit: 3, Cursor: "cursor"}, 8, Response{Rows: slices.Clone(rows[2:])})
	h.addSearches(rows)
	h.addCall("copy", Request{Operation: ReadCopy}, 8, Response{Rows: slices.Clone(rows)})

	takedown := Request{Operation: DeleteMatches, RequestID: "takedown", Filter: Predicate{Name: labelA, IsLess: true, Bound: 3}}
	h.addCall("takedown", takedown, 10, Response{RowCount: 2})
	h.addCall("get after takedown", Request{Operation: Get, Keys: keys, ExpectedID: scriptedID}, 10, Response{Rows: slices.Clone(rows[2:])})
	h.addCall("resent takedown", takedown, 10, Response{})
	h.addCall("first alias", Request{Operation: SetAlias, ExpectedID: scriptedID}, 0, Response{})
	h.addCall("switch", Request{Operation: SetAlias, ExpectedID: otherID}, 0, Response{})
	h.addCall("resolve", Request{Operation: ResolveAlias}, 0, Response{CollectionID: otherID})
	return h
}

func (h *scriptedHistory) addSearches(rows []Row) {
	search := Request{Operation: Search, Vector: generateVector("query", 1), TopK: 2, Offset: 1}
	var hits []Row
	for _, row := range rows {
		hit, _ := computeHit(&search, row.Key, row.Attributes)
		hits = append(hits, hit)
	}
	slices.SortFunc(hits, compareHits)
	h.addCall("offset", search, 8, Response{Rows: slices.Clone(hits[1:3])})
	nextPage := search
	nextPage.PageToken, nextPage.EarlierKeys = "token", []string{hits[1].Key}
	h.addCall("page token", nextPage, 8, Response{Rows: []Row{hits[0], hits[2]}})
	search.TopK, search.Offset, search.GroupBy, search.GroupSize = 4, 0, labelA, 2
	h.addCall("groups", search, 8, Response{Rows: hits})
}

var catalogueCorruptions = []struct {
	name, eventName string
	expected        Rule
	apply           func(event *Event, keys []string)
}{
	{"lost update", "get", RuleContent, func(e *Event, _ []string) { e.Response.Rows[0].A = 0 }},
	{"ignored remove", "second update", RuleContent, func(e *Event, _ []string) { e.Request.RemoveNames = []string{labelA} }},
	{"vector changed by an update", "get", RuleContent, func(e *Event, _ []string) { e.Response.Rows[0].VectorHash++ }},
	{"row created by an update", "second update", RuleCondition, func(e *Event, keys []string) { e.Request.Keys = keys[4:] }},
	{"ignored condition", "conditional insert", RuleCondition, func(e *Event, _ []string) { e.Request.Condition.IsLess = false }},
	{"ignored must_exist", "insert", RuleCondition, func(e *Event, _ []string) { e.Request.MustExist = true }},
	{"skipped absent key", "must exist", RuleCondition, func(e *Event, _ []string) { e.Request.MustExist = false }},
	{"skip from an older state", "conditional delete", RuleCondition, func(e *Event, keys []string) { e.Request.Keys, e.Response.SkippedKeys = keys[:1], keys[:1] }},
	{"skip outside its token", "must exist", RuleCondition, func(e *Event, _ []string) { e.Response.Token = encodeToken(7) }},
	{"skipped row written", "conditional insert", RuleRefusal, func(e *Event, keys []string) { e.Response.SkippedKeys = keys[2:3] }},
	{"write of a call that found no collection", "second update", RuleRefusal, func(e *Event, _ []string) { e.Response = Response{Failure: &Failure{}} }},
	{"resend with another outcome", "resend", RuleDeduplication, func(e *Event, _ []string) { e.Response.SkippedKeys = e.Request.Keys[:2] }},
	{"unrequested skipped key", "update", RuleProtocol, func(e *Event, keys []string) { e.Response.SkippedKeys = keys[3:] }},
	{"count that ignores its filter", "count", RuleContent, func(e *Event, _ []string) { e.Response.RowCount = 4 }},
	{"key missing from a scan", "first page", RuleScan, func(e *Event, _ []string) { e.Response.Rows = e.Response.Rows[1:] }},
	{"key on two pages", "first page", RuleScan, func(e *Event, keys []string) {
		e.Response.Rows = append(e.Response.Rows, buildRow(keys[2], Attributes{Version: 4}))
	}},
	{"page above its limit", "first page", RuleScan, func(e *Event, _ []string) { e.Request.Limit = 1 }},
	{"scan that ignores its filter", "first page", RuleScan, func(e *Event, _ []string) { e.Request.Filter = Predicate{Name: labelB, Bound: 1} }},
	{"replaced row in a page", "last page", RuleContent, func(e *Event, keys []string) { e.Response.Rows[0] = buildRow(keys[2], Attributes{Version: 1}) }},
	{"stale page", "last page", RuleStaleness, func(e *Event, _ []string) { e.Response.Token = encodeToken(7) }},
	{"ignored offset", "offset", RulePage, func(e *Event, _ []string) { e.Request.Offset = 2 }},
	{"approximate page by offset alone", "offset", RulePage, func(e *Event, _ []string) { e.Response.IsApproximate = true }},
	{"hit on two pages", "page token", RulePage, func(e *Event, _ []string) {
		e.Request.EarlierKeys = append(e.Request.EarlierKeys, e.Response.Rows[0].Key)
	}},
	{"hit on no page", "page token", RuleContent, func(e *Event, _ []string) { e.Request.EarlierKeys = nil }},
	{"group above its size", "groups", RulePage, func(e *Event, _ []string) { e.Request.GroupSize = 1 }},
	{"hit missing from the groups", "groups", RulePage, func(e *Event, _ []string) { e.Response.Rows = e.Response.Rows[1:] }},
	{"takedown that deletes nothing", "takedown", RuleFilterDelete, func(e *Event, _ []string) { e.Response = Response{Token: encodeToken(8)} }},
	{"resent takedown that counts a row", "resent takedown", RuleDeduplication, func(e *Event, _ []string) { e.Response.RowCount = 1 }},
	{"resent takedown that takes a position", "resent takedown", RuleRefusal, func(e *Event, _ []string) { e.Response.Token = encodeToken(11) }},
	{"low deleted_count", "takedown", RuleFilterDelete, func(e *Event, _ []string) { e.Response.RowCount-- }},
	{"high deleted_count", "takedown", RuleFilterDelete, func(e *Event, _ []string) { e.Response.RowCount++ }},
	{"match that survives a takedown", "takedown", RuleContent, func(e *Event, _ []string) { e.Request.Filter.Name = versionName }},
	{"takedown of a row that does not match", "takedown", RuleContent, func(e *Event, _ []string) { e.Request.Filter = Predicate{Name: labelB, Bound: 1} }},
	{"earlier target of an alias", "resolve", RuleAlias, func(e *Event, _ []string) { e.Response.CollectionID = scriptedID }},
	{"ignored expected_id", "get after takedown", RuleAlias, func(e *Event, _ []string) { e.Request.ExpectedID = otherID }},
	{"copy without the last write", "copy", RuleCopy, func(e *Event, _ []string) { e.Response.Token = encodeToken(7) }},
	{"row missing from a copy", "copy", RuleContent, func(e *Event, _ []string) { e.Response.Rows = e.Response.Rows[1:] }},
	{"copy with a later write", "copy", RuleWriteOrder, func(e *Event, _ []string) { e.Start, e.End = 2, 3 }},
}

func TestCheckerRejectsCorruptedCatalogueHistories(t *testing.T) {
	require.Empty(t, CheckHistory(newScriptedHistory().events))
	for _, corruption := range catalogueCorruptions {
		t.Run(corruption.name, func(t *testing.T) {
			history := newScriptedHistory()
			require.Contains(t, history.indexes, corruption.eventName)
			corruption.apply(history.getEvent(corruption.eventName), history.keys)
			requireViolation(t, history.events, corruption.expected)
		})
	}
}
