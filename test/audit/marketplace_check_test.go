package audit

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"math"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

// The further rules of a marketplace run.
const (
	ruleVersion Rule = "version" // a row with a version is written if and only if that exceeds its key's
	ruleFacet   Rule = "facet"   // a facet has the most frequent values, with exact counts
	ruleFeed    Rule = "feed"    // a change is a record of the log, and a feed that has caught up has each record or a later one of its key
)

// photoRecord is the state of a key from its position until endPosition.
type photoRecord struct {
	*photo                // nil after a delete
	shard                 int
	position, endPosition uint64
	version               uint64
}

func (r *photoRecord) isVisible(view *positions) bool {
	return r.position <= view[r.shard] && view[r.shard] < r.endPosition
}

// marketplaceChecker compares each response with the log replayed through its token. Unlike checker, it requires a known
// outcome of every write, which lets it scan hundreds of thousands of rows for a read.
type marketplaceChecker struct {
	config marketplaceConfig
	// records holds all records, and recordsByKey the same ones in position order.
	records      []photoRecord
	recordsByKey map[string][]photoRecord

	// mutex protects the remaining fields.
	mutex        sync.Mutex
	history      *checker
	recallByKind map[string]recallCounts
}

// checkedCall is a successful call with its positions.
type checkedCall struct {
	*marketplaceCall
	call *call
	view *positions
}

func newMarketplaceChecker(config marketplaceConfig, calls []*marketplaceCall) (*marketplaceChecker, []checkedCall) {
	events := make([]Event, len(calls))
	for index, call := range calls {
		events[index] = call.Event
	}
	m := &marketplaceChecker{config: config, history: replayHistory(events, -1), recordsByKey: map[string][]photoRecord{}, recallByKind: map[string]recallCounts{}}
	var successes []checkedCall
	for index, call := range m.history.calls {
		if call.Response.Failure == nil {
			successes = append(successes, checkedCall{calls[index], call, &call.positions})
		}
	}
	m.replayWrites(successes)
	return m, successes
}

// checkCalls returns the violations of the whole history.
func (m *marketplaceChecker) checkCalls(calls []checkedCall) []Violation {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	group.Go(func() error { m.checkFeed(calls); return nil })
	for _, call := range calls {
		group.Go(func() error { m.checkCall(call); return nil })
	}
	_ = group.Wait() // No function returns an error.
	m.checkRecallByKind(calls[len(calls)-1])
	return m.history.violations
}

func (m *marketplaceChecker) report(rule Rule, current checkedCall, format string, arguments ...any) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.history.report(rule, current.call, "%s; filter %q, text %q, methods %v", fmt.Sprintf(format, arguments...), current.query.Filter, current.query.Text, current.methods)
}

func (m *marketplaceChecker) replayWrites(calls []checkedCall) {
	type writtenRow struct {
		write    *checkedCall
		index    int
		position uint64
	}
	rowsByKey := map[string][]writtenRow{}
	for callIndex, write := range calls {
		if write.Request.Operation.isWrite() {
			for index, position := range write.call.getRowPositions() {
				if key := write.Request.Keys[index]; position != 0 {
					rowsByKey[key] = append(rowsByKey[key], writtenRow{&calls[callIndex], index, position})
				}
			}
		}
	}
	// In this order, a pass over the records reads the photos about in the order of their addresses.
	for _, key := range slices.SortedFunc(maps.Keys(rowsByKey), func(a, b string) int { return cmp.Or(len(a)-len(b), cmp.Compare(a, b)) }) {
		rows := rowsByKey[key]
		slices.SortFunc(rows, func(a, b writtenRow) int { return cmp.Compare(a.position, b.position) })
		record := photoRecord{shard: getShard(key)}
		for index, row := range rows {
			if version := row.write.rowVersion; version != 0 && version <= record.version {
				m.report(ruleVersion, *row.write, "key %q is written with version %d after version %d", key, version, record.version)
			}
			switch request := &row.write.Request; {
			case request.Operation == Insert:
				record.photo = row.write.photos[row.index]
			case request.Operation == Update && record.photo != nil:
				record.photo = record.applyUpdate(request.Version)
			default:
				record.photo = nil
			}
			record.position, record.endPosition, record.version = row.position, math.MaxUint64, max(record.version, row.write.rowVersion)
			if index+1 < len(rows) {
				record.endPosition = rows[index+1].position
			}
			m.recordsByKey[key], m.records = append(m.recordsByKey[key], record), append(m.records, record)
		}
	}
}

// findRecord returns the zero value for a key that has no record in view.
func (m *marketplaceChecker) findRecord(key string, view *positions) photoRecord {
	for _, record := range m.recordsByKey[key] {
		if record.isVisible(view) {
			return record
		}
	}
	return photoRecord{}
}

func (c checkedCall) matchesText(p *photo) bool {
	count := p.countKeywords(c.words)
	return count == len(c.words) || count > 0 && !c.Request.RequiresAllWords
}

// listMatches yields the live rows of the read's view that pass its filter.
func (m *marketplaceChecker) listMatches(read checkedCall) iter.Seq[*photo] {
	return func(yield func(*photo) bool) {
		for index := range m.records {
			if record := &m.records[index]; record.isVisible(read.view) && record.photo != nil && read.filter.matchesPhoto(record.photo) && !yield(record.photo) {
				return
			}
		}
	}
}

func (m *marketplaceChecker) checkCall(current checkedCall) {
	switch current.Request.Operation {
	case Insert, Update, Delete:
		if m.checkSkippedRows(current); current.mirroredRows != nil {
			m.checkMirroredRows(current)
		}
	case Count:
		m.checkCountAndFacets(current)
	case ReadFeed:
	default:
		photos, areCurrent := m.resolveRows(current)
		if areCurrent {
			map[Operation]func(checkedCall, []*photo){
				Search: m.checkVectorSearch, TextSearch: m.checkKeywordSearch, hybridSearch: m.checkHybridSearch,
				orderedScan: m.checkOrderedScan, Get: m.checkCompleteRows, fullScan: m.checkCompleteRows,
			}[current.Request.Operation](current, photos)
		}
	}
}

func (m *marketplaceChecker) checkSkippedRows(write checkedCall) {
	if write.Request.Operation == Update {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.history.checkSkippedKeys(write.call)
		return
	}
	for _, key := range write.Response.SkippedKeys {
		if version := m.findRecord(key, write.view).version; write.rowVersion == 0 || version < write.rowVersion {
			m.report(ruleVersion, write, "key %q is skipped with version %d, but has version %d", key, write.rowVersion, version)
		}
	}
}

// resolveRows returns the photo of each returned row, if all are distinct, current, and pass the filter.
func (m *marketplaceChecker) resolveRows(read checkedCall) (photos []*photo, areCurrent bool) {
	operation, isReturned := read.Request.Operation, map[string]bool{}
	for _, row := range read.rows {
		record := m.findRecord(row.key, read.view)
		switch {
		case isReturned[row.key]:
			m.report(RuleUniqueKey, read, "key %q appears twice", row.key)
		case record.photo == nil || record.attributeHash != row.attributeHash:
			m.report(RuleContent, read, "key %q does not have the attributes of its record at position %d", row.key, record.position)
		case operation != Get && !read.filter.matchesPhoto(record.photo):
			m.report(RuleContent, read, "key %q does not pass the filter", row.key)
		case (operation == Get || operation == fullScan) && (row.vectorHash != hashVector(record.vector) || row.version != record.version):
			m.report(RuleContent, read, "key %q has version %d or a vector that differs from its record with version %d", row.key, row.version, record.version)
		default:
			isReturned[row.key], photos = true, append(photos, record.photo)
		}
	}
	return photos, len(photos) == len(read.rows)
}

// checkCompleteRows takes a get or a full scan.
func (m *marketplaceChecker) checkCompleteRows(read checkedCall, photos []*photo) {
	keys, expectedCount := slices.Values(read.Request.Keys), 0
	if read.Request.Operation == fullScan {
		keys = maps.Keys(m.recordsByKey)
	}
	for key := range keys {
		if m.findRecord(key, read.view).photo != nil {
			expectedCount++
		}
	}
	if len(photos) != expectedCount {
		m.report(RuleContent, read, "there are %d rows of collection %q, expected %d", len(photos), read.Request.Collection, expectedCount)
	}
}

func (m *marketplaceChecker) checkCountAndFacets(read checkedCall) {
	rowCount, counts := 0, map[string]map[int]uint64{}
	for _, attribute := range read.count.Facets {
		counts[attribute] = map[int]uint64{}
	}
	categories, contributors, keywords := counts["category"], counts["contributor"], counts["keywords"]
	addValues := func(counts map[int]uint64, values ...int) {
		for index := 0; counts != nil && index < len(values); index++ {
			counts[values[index]]++
		}
	}
	for p := range m.listMatches(read) {
		if read.matchesText(p) {
			rowCount++
			addValues(categories, p.category)
			addValues(contributors, p.contributor)
			addValues(keywords, p.keywords...)
		}
	}
	if read.Response.RowCount != rowCount {
		m.report(RuleContent, read, "row_count is %d, expected %d", read.Response.RowCount, rowCount)
	}
	var actual, expected []string
	for _, facet := range read.facets {
		for _, value := range facet.Values {
			actual = append(actual, fmt.Sprint(facet.Attribute, " ", value.Value, " ", value.RowCount))
		}
	}
	for _, attribute := range read.count.Facets {
		// The padding makes numbers ascend as text.
		format := map[string]func(int) string{"category": formatCategory, "keywords": formatKeyword, "contributor": func(value int) string { return fmt.Sprintf("%9d", value) }}[attribute]
		values := slices.SortedFunc(maps.Keys(counts[attribute]), func(a, b int) int {
			if order := cmp.Compare(counts[attribute][b], counts[attribute][a]); order != 0 {
				return order
			}
			return cmp.Compare(format(a), format(b))
		})
		for _, value := range values[:min(len(values), read.count.FacetLimit)] {
			expected = append(expected, fmt.Sprint(attribute, " ", strings.TrimSpace(format(value)), " ", counts[attribute][value]))
		}
	}
	if !slices.Equal(actual, expected) {
		m.report(ruleFacet, read, "the facets are %q, expected %q", actual, expected)
	}
}

// checkOrderedScan requires the first rows of the view after the last row of the previous page. A page may be short before the end.
func (m *marketplaceChecker) checkOrderedScan(read checkedCall, photos []*photo) {
	getRank := func(p *photo) int {
		value := p.contributor
		if read.scan.OrderBy == "created" {
			value = p.day
		}
		if value == noDay {
			return math.MaxInt
		} else if read.scan.Descending {
			return -value
		}
		return value
	}
	compareRows := func(a, b *photo) int {
		if order := cmp.Compare(getRank(a), getRank(b)); order != 0 {
			return order
		}
		return cmp.Compare(a.key, b.key)
	}
	previous := m.findPreviousRow(read.marketplaceCall)
	expected := newBestList(read.scan.Limit+1, compareRows)
	for p := range m.listMatches(read) {
		if previous == nil || compareRows(p, previous) > 0 {
			expected.addItem(p)
		}
	}
	isEnd := read.Response.NextCursor == ""
	if len(photos) > min(read.scan.Limit, len(expected.items)) || !slices.Equal(photos, expected.items[:len(photos)]) || isEnd && len(photos) < len(expected.items) {
		m.report(RuleScan, read, "the page by %s has the keys %q (last page: %t), expected %q", read.scan.OrderBy, listKeys(photos), isEnd, listKeys(expected.items))
	}
}

// findPreviousRow returns the last row of the pages before read, or nil.
func (m *marketplaceChecker) findPreviousRow(read *marketplaceCall) *photo {
	for page := read.previousPage; page != nil; page = page.previousPage {
		if view, _ := decodeToken(page.Response.Token); len(page.rows) > 0 {
			return m.findRecord(page.rows[len(page.rows)-1].key, &view).photo
		}
	}
	return nil
}

func listKeys(photos []*photo) (keys []string) {
	for _, p := range photos {
		keys = append(keys, p.key)
	}
	return keys
}

// checkFeed applies the pages of the one consumer in order.
func (m *marketplaceChecker) checkFeed(calls []checkedCall) {
	// pending holds the records of each shard that no caught-up page has had to include yet.
	var pending [shardCount][]*photoRecord
	keys := map[*photoRecord]string{}
	for key, records := range m.recordsByKey {
		for index := range records {
			record := &records[index]
			pending[record.shard], keys[record] = append(pending[record.shard], record), key
		}
	}
	for _, records := range pending {
		slices.SortFunc(records, func(a, b *photoRecord) int { return cmp.Compare(a.position, b.position) })
	}
	appliedPositions := map[string]uint64{}
	for _, read := range calls {
		if read.Request.Operation != ReadFeed {
			continue
		}
		for _, change := range read.rows {
			var view positions
			view[getShard(change.key)] = change.position
			record := m.findRecord(change.key, &view)
			if record.position != change.position || change.position <= appliedPositions[change.key] || change.version != record.version || change.isDeleted != (record.photo == nil) ||
				!change.isDeleted && (change.attributeHash != record.attributeHash || change.vectorHash != hashVector(record.vector)) {
				m.report(ruleFeed, read, "change %+v follows position %d, or differs from the record at position %d with version %d", change, appliedPositions[change.key], record.position, record.version)
			}
			appliedPositions[change.key] = change.position
		}
		for shard := 0; read.Response.IsCaughtUp && shard < shardCount; shard++ {
			for ; len(pending[shard]) > 0 && pending[shard][0].position <= read.call.requiredPositions[shard]; pending[shard] = pending[shard][1:] {
				if record := pending[shard][0]; appliedPositions[keys[record]] < record.position {
					m.report(ruleFeed, read, "the feed has caught up without key %q at position %d", keys[record], record.position)
				}
			}
		}
	}
}

// bestList keeps the first limit items in the order of compare.
type bestList[T any] struct {
	items   []T
	limit   int
	compare func(a, b T) int
}

func newBestList[T any](limit int, compare func(a, b T) int) *bestList[T] {
	return &bestList[T]{limit: limit, compare: compare}
}

func (l *bestList[T]) addItem(item T) {
	if len(l.items) == l.limit && l.compare(item, l.items[l.limit-1]) >= 0 {
		return
	}
	index, _ := slices.BinarySearchFunc(l.items, item, l.compare)
	l.items = slices.Insert(l.items, index, item)[:min(len(l.items)+1, l.limit)]
}
