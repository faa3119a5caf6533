package audit

import (
	"cmp"
	"slices"
)

// checkResult compares a successful read with the log replayed through the read's own token.
func (c *checker) checkResult(read *call) {
	switch read.Request.Operation {
	case Search:
		c.checkSearch(read)
	case Get:
		c.checkRows(read, read.Request.Keys)
		compareIndexes := func(a, b Row) int {
			return slices.Index(read.Request.Keys, a.Key) - slices.Index(read.Request.Keys, b.Key)
		}
		if !slices.IsSortedFunc(read.Response.Rows, compareIndexes) {
			c.report(RuleResultOrder, read, "the rows are not in request order")
		}
	case Export, ReadBucket:
		c.checkRows(read, c.log.keys[read.Request.Shard])
	case Count:
		c.checkCount(read)
	}
}

// checkVersions checks that each returned row is unique and current, and returns the set of their keys.
func (c *checker) checkVersions(read *call) map[string]bool {
	returnedKeys := map[string]bool{}
	for _, row := range read.Response.Rows {
		if returnedKeys[row.Key] {
			c.report(RuleUniqueKey, read, "key %q appears twice", row.Key)
		}
		returnedKeys[row.Key] = true
		if expected := c.log.getVersions(row.Key, &read.positions); row.Version == absent || !slices.Contains(expected, row.Version) {
			c.report(RuleContent, read, "key %q has version %d, expected one of %v", row.Key, row.Version, expected)
		}
	}
	return returnedKeys
}

func (c *checker) checkRows(read *call, keys []string) {
	returnedKeys := c.checkVersions(read)
	for _, row := range read.Response.Rows {
		if row.VectorHash != hashVector(generateVector(row.Key, row.Version)) {
			c.report(RuleContent, read, "the vector of key %q is not that of version %d", row.Key, row.Version)
		}
	}
	for _, key := range keys {
		if expected := c.log.getVersions(key, &read.positions); !returnedKeys[key] && !slices.Contains(expected, absent) {
			c.report(RuleContent, read, "key %q is missing, expected one of versions %v", key, expected)
		}
		delete(returnedKeys, key)
	}
	for key := range returnedKeys {
		c.report(RuleContent, read, "key %q was not requested", key)
	}
}

func (c *checker) checkCount(read *call) {
	var minCount, maxCount int
	for key := range c.log.entries {
		versions := c.log.getVersions(key, &read.positions)
		if slices.Min(versions) != absent {
			minCount++
		}
		if slices.Max(versions) != absent {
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

// computeHit returns the hit of a row version, and whether it passes the search's filter and max_distance.
func computeHit(search *Request, key string, version int) (Row, bool) {
	if version == absent || version < search.MinVersion {
		return Row{}, false
	}
	hit := Row{Key: key, Version: version, Distance: computeDistance(search.Vector, generateVector(key, version))}
	return hit, search.MaxDistance == nil || hit.Distance <= *search.MaxDistance
}

func (c *checker) checkSearch(read *call) {
	search, hits := &read.Request, read.Response.Rows
	returnedKeys := c.checkVersions(read)
	if !slices.IsSortedFunc(hits, compareHits) {
		c.report(RuleResultOrder, read, "the hits do not ascend by distance and key")
	}
	if len(hits) > search.TopK {
		c.report(RuleContent, read, "%d hits exceed top_k %d", len(hits), search.TopK)
	}
	for _, hit := range hits {
		if expected, isMatch := computeHit(search, hit.Key, hit.Version); !isMatch || hit != expected {
			c.report(RuleContent, read, "hit is %+v, expected %+v (matches the search: %t)", hit, expected, isMatch)
		}
	}
	var omitted []Row
	for key := range c.log.entries {
		isOmissible := func(version int) bool {
			hit, isMatch := computeHit(search, key, version)
			return !isMatch || len(hits) >= search.TopK && compareHits(hit, hits[len(hits)-1]) > 0
		}
		if versions := c.log.getVersions(key, &read.positions); !returnedKeys[key] && !slices.ContainsFunc(versions, isOmissible) {
			// Of the versions that the key can have, the farthest is the one that is certain to break a rule.
			candidates := make([]Row, len(versions))
			for index, version := range versions {
				candidates[index], _ = computeHit(search, key, version)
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
