package audit

import (
	"cmp"
	"slices"
)

// checkResult compares a successful call with the log replayed through the call's own token.
func (c *checker) checkResult(read *call) {
	switch read.Request.Operation {
	case Search:
		c.checkSearch(read)
	case TextSearch:
		c.checkTextSearch(read)
	case Get:
		c.checkRows(read, read.Request.Keys)
		compareIndexes := func(a, b Row) int {
			return slices.Index(read.Request.Keys, a.Key) - slices.Index(read.Request.Keys, b.Key)
		}
		if !slices.IsSortedFunc(read.Response.Rows, compareIndexes) {
			c.report(RuleResultOrder, read, "the rows are not in request order")
		}
	case Insert, Update, Delete:
		c.checkSkippedKeys(read)
	case Scan:
		c.checkScanPage(read)
	case ResolveAlias:
		c.checkAliasTarget(read)
	case Export, ReadBucket, ReadCopy:
		c.checkRows(read, c.log.keys[read.Request.Shard])
	case Count:
		c.checkCount(read)
	}
}

// checkStates checks that each returned row is unique and current, and returns the set of their keys.
func (c *checker) checkStates(read *call) map[string]bool {
	returnedKeys := map[string]bool{}
	for _, row := range read.Response.Rows {
		if returnedKeys[row.Key] {
			c.report(RuleUniqueKey, read, "key %q appears twice", row.Key)
		}
		returnedKeys[row.Key] = true
		if expected := c.log.getStates(row.Key, &read.positions); row.Attributes == absent || !slices.Contains(expected, row.Attributes) {
			c.report(RuleContent, read, "key %q has attributes %+v, expected one of %+v", row.Key, row.Attributes, expected)
		}
	}
	return returnedKeys
}

func (c *checker) checkVectors(read *call) {
	for _, row := range read.Response.Rows {
		if row.VectorHash != hashVector(read.Request.roundVector(generateVector(row.Key, row.Version))) {
			c.report(RuleContent, read, "the vector of key %q is not that of version %d", row.Key, row.Version)
		}
	}
}

func (c *checker) checkRows(read *call, keys []string) {
	returnedKeys := c.checkStates(read)
	c.checkVectors(read)
	for _, key := range keys {
		if expected := c.log.getStates(key, &read.positions); !returnedKeys[key] && !slices.Contains(expected, absent) {
			c.report(RuleContent, read, "key %q is missing, expected one of %+v", key, expected)
		}
		delete(returnedKeys, key)
	}
	for key := range returnedKeys {
		c.report(RuleContent, read, "key %q was not requested", key)
	}
}

func (c *checker) checkCount(read *call) {
	var minCount, maxCount int
	for key := range c.log.transitions {
		states, count := c.log.getStates(key, &read.positions), &read.Request
		if !slices.ContainsFunc(states, func(state Attributes) bool { return !count.matchesRow(state) }) {
			minCount++
		}
		if slices.ContainsFunc(states, count.matchesRow) {
			maxCount++
		}
	}
	if count := read.Response.RowCount; count < minCount || count > maxCount {
		c.report(RuleContent, read, "row_count is %d, expected %d to %d", count, minCount, maxCount)
	}
}

func compareHits(a, b Row) int {
	return cmp.Or(cmp.Compare(a.Distance, b.Distance), cmp.Compare(a.Key, b.Key))
}

// computeHit returns the hit of a key in a state, and whether it passes the search's filter and max_distance.
func computeHit(search *Request, key string, state Attributes) (Row, bool) {
	if !search.Filter.matchesRow(state) {
		return Row{}, false
	}
	distance := computeDistance(search.roundVector(search.Vector), search.roundVector(generateVector(key, state.Version)))
	hit := Row{Key: key, Attributes: state, Distance: distance}
	return hit, search.MaxDistance == nil || hit.Distance <= *search.MaxDistance
}

// checkHitList checks what does not depend on the ranking, and returns the keys of this page and of the earlier ones.
func (c *checker) checkHitList(read *call) map[string]bool {
	search, hits := &read.Request, read.Response.Rows
	returnedKeys := c.checkStates(read)
	if !slices.IsSortedFunc(hits, compareHits) {
		c.report(RuleResultOrder, read, "the hits do not ascend by distance and key")
	}
	if len(hits) > search.TopK {
		c.report(RuleContent, read, "%d hits exceed top_k %d", len(hits), search.TopK)
	}
	if read.Response.IsApproximate && (search.IsExact || search.Operation == TextSearch || c.firstIndexCreation == nil || c.firstIndexCreation.Start > read.End) {
		c.report(RuleExact, read, "the answer is approximate, but the search is exact or the collection has no index")
	}
	// A page with a token is an ordinary search of the rows that no earlier page has returned.
	for _, key := range search.EarlierKeys {
		if returnedKeys[key] {
			c.report(RulePage, read, "key %q was a hit of an earlier page", key)
		}
		returnedKeys[key] = true
	}
	return returnedKeys
}

func (c *checker) checkSearch(read *call) {
	search, hits := &read.Request, read.Response.Rows
	returnedKeys := c.checkHitList(read)
	for _, hit := range hits {
		if expected, isMatch := computeHit(search, hit.Key, hit.Attributes); !isMatch || hit != expected {
			c.report(RuleContent, read, "hit is %+v, expected %+v (matches the search: %t)", hit, expected, isMatch)
		}
	}
	if search.isPagedByOffsetAlone() || search.GroupBy != "" {
		c.checkPage(read)
		return
	}
	var omitted []Row
	for key := range c.log.transitions {
		isOmissible := func(state Attributes) bool {
			hit, isMatch := computeHit(search, key, state)
			return !isMatch || len(hits) >= search.TopK && compareHits(hit, hits[len(hits)-1]) > 0
		}
		if states := c.log.getStates(key, &read.positions); !returnedKeys[key] && !slices.ContainsFunc(states, isOmissible) {
			// Of the states that the key can have, the farthest is the one that is certain to break a rule.
			candidates := make([]Row, len(states))
			for index, state := range states {
				candidates[index], _ = computeHit(search, key, state)
			}
			omitted = append(omitted, slices.MaxFunc(candidates, compareHits))
		}
	}
	if read.Response.IsApproximate {
		c.checkApproximateSearch(read, omitted)
		return
	}
	for _, row := range omitted {
		c.report(RuleContent, read, "key %q with version %d is missing from the top %d", row.Key, row.Version, search.TopK)
	}
}
