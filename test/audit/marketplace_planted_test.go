package audit

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// plantedViolation changes a copy of a correct call, which has its own rows.
type plantedViolation struct {
	name      string
	expected  Rule
	operation Operation
	// minRowCount and isSuitable, which may be nil, select the call.
	minRowCount int
	isSuitable  func(*marketplaceCall) bool
	apply       func(*marketplaceCall)
}

func (v plantedViolation) suitsCall(call *marketplaceCall) bool {
	return call.Request.Operation == v.operation && call.Response.Failure == nil && len(call.rows) >= v.minRowCount && (v.isSuitable == nil || v.isSuitable(call))
}

func removeFirstRow(call *marketplaceCall) { call.rows = call.rows[1:] }

// removeBestHit leaves a full page.
func removeBestHit(call *marketplaceCall) {
	removeFirstRow(call)
	call.query.TopK = len(call.rows)
}

func isFirstPage(call *marketplaceCall) bool { return call.previousPage == nil }

var plantedViolations = []plantedViolation{
	{"duplicate hit", RuleUniqueKey, Search, 2, nil, func(c *marketplaceCall) { c.rows[1] = c.rows[0] }},
	{"superseded attributes", RuleContent, Search, 1, nil, func(c *marketplaceCall) { c.rows[0].attributeHash++ }},
	{"estimated distance", RuleContent, Search, 1, nil, func(c *marketplaceCall) { c.rows[0].distance -= 1e-4 }},
	{"ignored filter", RuleContent, Search, 1, nil, func(c *marketplaceCall) { c.filter.categories = []int{-1} }},
	{"unsorted hits", RuleResultOrder, Search, 2, nil, func(c *marketplaceCall) { slices.Reverse(c.rows) }},
	{"short approximate result", RuleContent, Search, 2, func(c *marketplaceCall) bool { return c.Response.IsApproximate }, removeFirstRow},
	{"exact search without its nearest row", RuleContent, Search, 2, func(c *marketplaceCall) bool {
		return c.query.Exact && c.query.GroupBy == "" && c.rows[1].distance-c.rows[0].distance > 1e-4
	}, removeBestHit},
	{"own vector not found", RuleFindable, Search, 2, func(c *marketplaceCall) bool {
		return c.queryKind == ownVectorKind && isFirstPage(c) && c.rows[0].distance == 0
	}, removeBestHit},
	{"repeated page", RulePage, Search, 1, isFirstPage, func(c *marketplaceCall) { c.previousPage = new(*c) }},
	{"tie with a higher key", RuleContent, TextSearch, 2, func(c *marketplaceCall) bool { return len(c.words) == 1 && c.rows[0].score == c.rows[1].score }, removeBestHit},
	{"missing keyword match", RuleContent, TextSearch, 1, nil, removeFirstRow},
	{"score of other statistics", RuleContent, TextSearch, 1, nil, func(c *marketplaceCall) { c.rows[0].score *= 2 }},
	{"fused score of no rank", RuleRanking, hybridSearch, 1, nil, func(c *marketplaceCall) { c.rows[0].score += 1.0 / 30 }},
	{"short hybrid result", RuleContent, hybridSearch, 1, nil, removeFirstRow},
	{"wrong count", RuleContent, Count, 0, nil, func(c *marketplaceCall) { c.Response.RowCount++ }},
	{"missing facet value", ruleFacet, Count, 0, func(c *marketplaceCall) bool { return len(c.facets) > 0 && len(c.facets[0].Values) > 0 }, func(c *marketplaceCall) {
		c.facets = slices.Clone(c.facets)
		c.facets[0].Values = c.facets[0].Values[1:]
	}},
	{"skipped row of an order", RuleScan, orderedScan, 2, nil, removeFirstRow},
	{"early end of an order", RuleScan, orderedScan, 2, nil, func(c *marketplaceCall) { c.rows, c.Response.NextCursor = c.rows[:1], "" }},
	{"lost row", RuleContent, Get, 1, nil, removeFirstRow},
	{"wrong version", RuleContent, Get, 1, nil, func(c *marketplaceCall) { c.rows[0].version++ }},
	{"wrong vector", RuleContent, Get, 1, nil, func(c *marketplaceCall) { c.rows[0].vectorHash++ }},
	{"skip of a newer version", ruleVersion, Insert, 0, nil, func(c *marketplaceCall) { c.rowVersion, c.Response.SkippedKeys = 1<<60, c.Request.Keys }},
	{"understated lag", ruleMirrorLag, Insert, 0, func(c *marketplaceCall) bool { return len(c.mirroredRows) > 0 && len(c.Response.SkippedKeys) == 0 }, func(c *marketplaceCall) {
		c.mirroredRows = map[string]observedRow{c.Request.Keys[0]: {}}
	}},
	{"repeated change", ruleFeed, ReadFeed, 1, nil, func(c *marketplaceCall) { c.rows = append(c.rows, c.rows[0]) }},
	{"omitted changes", ruleFeed, ReadFeed, 50, nil, func(c *marketplaceCall) { c.rows = nil }},
}

// requirePlantedViolationsDetected takes a history without violations. The tests of checker cover the rules for positions.
func requirePlantedViolationsDetected(t *testing.T, checker *marketplaceChecker, calls []checkedCall) {
	mirrorViolation := plantedViolation{"row missing from the mirror", RuleContent, fullScan, 1, func(c *marketplaceCall) bool { return c.Request.Collection == mirrorName }, removeFirstRow}
	for _, violation := range append(slices.Clip(plantedViolations), mirrorViolation) {
		changed := slices.Clone(calls)
		call := &changed[slices.IndexFunc(calls, func(call checkedCall) bool { return violation.suitsCall(call.marketplaceCall) })]
		call.marketplaceCall = new(*call.marketplaceCall)
		call.rows = slices.Clone(call.rows)
		violation.apply(call.marketplaceCall)
		checker.history.violations = nil
		if checker.checkCall(*call); violation.operation == ReadFeed {
			checker.checkFeed(changed)
		}
		require.True(t, slices.ContainsFunc(checker.history.violations, func(found Violation) bool { return found.Rule == violation.expected }),
			"%s: the violations are %v, expected one of rule %s", violation.name, checker.history.violations, violation.expected)
	}
}
