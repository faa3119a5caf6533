package audit

import "slices"

func (r *Request) isPagedByOffsetAlone() bool { return r.Offset > 0 && r.PageToken == "" }

// selectPage applies group_by, offset and top_k to hits in ascending order.
func selectPage(search *Request, hits []Row) []Row {
	hits = limitGroups(search, hits)
	hits = hits[min(search.Offset, len(hits)):]
	return hits[:min(search.TopK, len(hits))]
}

// limitGroups keeps the first group_size hits with each value. A hit without the attribute belongs to no group.
func limitGroups(search *Request, hits []Row) (kept []Row) {
	if search.GroupBy == "" {
		return hits
	}
	counts := map[int]int{}
	for _, hit := range hits {
		value := *hit.getField(search.GroupBy)
		if counts[value]++; value == 0 || counts[value] <= search.GroupSize {
			kept = append(kept, hit)
		}
	}
	return kept
}

// checkPage takes a search with an offset alone or with groups, whose hits are valid. It compares them with the whole ranking,
// unless that depends on a key whose state is uncertain, or on the groups that earlier pages have filled.
func (c *checker) checkPage(read *call) {
	search, hits := &read.Request, read.Response.Rows
	if len(limitGroups(search, hits)) < len(hits) {
		c.report(RulePage, read, "more than %d hits have the same attribute %s", search.GroupSize, search.GroupBy)
	}
	if read.Response.IsApproximate && search.isPagedByOffsetAlone() {
		c.report(RulePage, read, "the answer to offset %d without a page token is approximate", search.Offset)
	}
	if read.Response.IsApproximate || search.PageToken != "" {
		return
	}
	var ranking []Row
	for key := range c.log.transitions {
		states := c.log.getStates(key, &read.positions)
		for _, state := range states {
			hit, isMatch := computeHit(search, key, state)
			if isMatch && len(states) == 1 {
				ranking = append(ranking, hit)
			} else if isMatch && (len(hits) < search.TopK || compareHits(hit, hits[len(hits)-1]) <= 0) {
				return
			}
		}
	}
	if expected := selectPage(search, slices.SortedFunc(slices.Values(ranking), compareHits)); !slices.Equal(hits, expected) {
		c.report(RulePage, read, "the hits are %+v, expected %+v", hits, expected)
	}
}
