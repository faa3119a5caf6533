package audit

import (
	"slices"
	"time"
)

// maxCallDelay bounds the time for which a paused gateway can hold a failed SetAlias before it applies it.
const maxCallDelay = 30 * time.Second

// checkSkippedKeys requires a state that justifies each skip. The rows of a shard are decided together, so that state
// precedes the shard's written rows. Without any, it lies between the first attempt and the token.
func (c *checker) checkSkippedKeys(write *call) {
	request, skippedKeys := &write.Request, write.Response.SkippedKeys
	expectedOrder := slices.DeleteFunc(slices.Clone(request.Keys), func(key string) bool { return !slices.Contains(skippedKeys, key) })
	if !slices.Equal(skippedKeys, expectedOrder) {
		c.report(RuleProtocol, write, "skipped_keys is %q, expected %q", skippedKeys, expectedOrder)
	}
	start := write.earlierPositions
	for index, position := range write.getRowPositions() {
		if shard := getShard(request.Keys[index]); position != 0 {
			start[shard] = write.positions[shard]
		}
	}
	causesSkip := func(state Attributes) bool {
		_, isSkipped := request.applyWrite(state)
		return isSkipped
	}
	for _, key := range skippedKeys {
		shard := getShard(key)
		if end := write.positions[shard]; end < start[shard] || !c.log.canHaveState(key, start[shard], end, causesSkip) {
			c.report(RuleCondition, write, "key %q is skipped, but no state from position %d through %d causes that", key, start[shard], end)
		}
	}
}

// scanProgress sums over the pages of one scan.
type scanProgress struct {
	// The views of all pages lie between these positions.
	start, end   positions
	returnedKeys map[string]bool
}

func (c *checker) checkScanPage(page *call) {
	request := &page.Request
	if c.scans[request.ScanID] == nil {
		c.scans[request.ScanID] = &scanProgress{start: page.requiredPositions, returnedKeys: map[string]bool{}}
	}
	scan := c.scans[request.ScanID]
	scan.end.merge(page.positions)
	for shard, position := range page.requiredPositions {
		scan.start[shard] = min(scan.start[shard], position)
	}
	c.checkVectors(page)
	if len(page.Response.Rows) > request.Limit {
		c.report(RuleScan, page, "%d rows exceed limit %d", len(page.Response.Rows), request.Limit)
	}
	for _, row := range page.Response.Rows {
		if scan.returnedKeys[row.Key] || !request.Filter.matchesRow(row.Attributes) {
			c.report(RuleScan, page, "row %+v was returned before, or does not match filter %q", row, request.Filter.formatExpression())
		}
		scan.returnedKeys[row.Key] = true
		// A page can read a shard more than once, and its token holds the last of those views.
		start, end := page.requiredPositions[getShard(row.Key)], page.positions[getShard(row.Key)]
		if !c.log.canHaveState(row.Key, start, end, func(state Attributes) bool { return state == row.Attributes }) {
			c.report(RuleContent, page, "key %q has attributes %+v at no position from %d through %d", row.Key, row.Attributes, start, end)
		}
	}
	if page.Response.NextCursor != "" {
		return
	}
	isMismatch := func(state Attributes) bool { return !request.Filter.matchesRow(state) }
	for shard, keys := range c.log.keys {
		for _, key := range keys {
			if !scan.returnedKeys[key] && !c.log.canHaveState(key, scan.start[shard], scan.end[shard], isMismatch) {
				c.report(RuleScan, page, "key %q matches throughout the scan, but no page has it", key)
			}
		}
	}
}

// checkAliasTarget takes a call through the alias without an expected_id. Calls of SetAlias are serial.
func (c *checker) checkAliasTarget(read *call) {
	var current string
	var pending []string
	for _, change := range c.aliasChanges {
		isFailed := change.Response.Failure != nil
		if !isFailed && change.End < read.Start {
			current = change.Request.ExpectedID
		} else if change.Start < read.End && (!isFailed || read.Start < change.End+maxCallDelay) {
			pending = append(pending, change.Request.ExpectedID)
		}
	}
	if target := read.Response.CollectionID; target != current && !slices.Contains(pending, target) {
		c.report(RuleAlias, read, "the call has used collection %s, expected %s or one of %v", target, current, pending)
	}
}
