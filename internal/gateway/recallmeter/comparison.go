package recallmeter

import (
	"context"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
)

// comparison is a sample that is being compared with its true neighbors.
type comparison struct {
	*sample
	// answers holds those at the effort levels below that of the sample, followed by the sample.
	answers   []*sample
	neighbors []*querypb.Hit
	// err ends the comparison.
	err error
}

// repeatSearch returns the answer that the search of s gets now at level.
func (s *sample) repeatSearch(ctx context.Context, searcher Searcher, schema *metapb.Collection, level int) (*sample, error) {
	ctx, cancel := context.WithTimeout(ctx, indexedSearchTimeout)
	defer cancel()
	query := s.exactQuery.CloneVT()
	query.Exact, query.MaxDistance, query.TargetRecall = false, s.maxDistance, raiseTargetRecall(s.targetRecall, level, s.forbidsScan)
	answer, err := searcher.FindHits(ctx, schema, query)
	return &sample{hits: sampleHits(answer), position: answer.Position, earlierNeighbors: s.earlierNeighbors}, err
}

// findNeighbors sets the answers and the neighbors of comparisons. The exact searches are the last ones, so that computeRecalls can
// ignore the rows that are written in between.
func findNeighbors(ctx context.Context, searcher Searcher, schema *metapb.Collection, comparisons []*comparison) {
	var searched []*comparison
	var queries []*querypb.SearchRequest
	for _, c := range comparisons {
		c.answers = make([]*sample, c.effortLevel+1)
		for level := 0; level < c.effortLevel && c.err == nil; level++ {
			c.answers[level], c.err = c.repeatSearch(ctx, searcher, schema, level)
		}
		if c.answers[c.effortLevel] = c.sample; c.err == nil && c.exactQuery != nil {
			searched, queries = append(searched, c), append(queries, c.exactQuery)
		}
	}
	if len(queries) > 0 {
		for index, answer := range searcher.FindExactHits(ctx, schema, queries) {
			searched[index].neighbors, searched[index].err = answer.Hits, answer.Err
		}
	}
}

// findCurrentNeighbors is findNeighbors, but replaces the answer of a sample once if its rows have changed. The new answer lies between
// two exact searches. A row that both return was a neighbor at the time of that answer, however often it is updated.
func findCurrentNeighbors(ctx context.Context, searcher Searcher, schema *metapb.Collection, comparisons []*comparison) {
	findNeighbors(ctx, searcher, schema, comparisons)
	var changed []*comparison
	for _, c := range comparisons {
		if c.err != nil || c.exactQuery == nil {
			continue
		}
		var hasChangedRows bool
		if hasChangedRows, c.err = c.hasChangedRows(c.neighbors, schema.ShardCount); !hasChangedRows {
			continue
		}
		// A search at exactEffortLevel could exceed indexedSearchTimeout.
		c.effortLevel, c.earlierNeighbors = min(c.effortLevel, exactEffortLevel-1), c.neighbors
		var current *sample
		if current, c.err = c.repeatSearch(ctx, searcher, schema, c.effortLevel); c.err == nil {
			c.setAnswer(current.hits, current.position)
			changed = append(changed, c)
		}
	}
	findNeighbors(ctx, searcher, schema, changed)
}

// measureLevels follows findNeighbors. It assumes that more effort never finds fewer neighbors, and repeats the search at higher levels
// only while that misses one of the nearest neighbors, or over half as many of all as its target allows. Rows that are written meanwhile can
// only lower those recalls.
func (c *comparison) measureLevels(ctx context.Context, searcher Searcher, schema *metapb.Collection) (recallsByLevel levelRecalls, _ error) {
	var best recalls
	for level := range recallsByLevel {
		if level == len(c.answers) && (best.nearest < 1 || 1-best.all > (1-c.targetRecall)/2) {
			answer, err := c.repeatSearch(ctx, searcher, schema, level)
			if err != nil {
				return recallsByLevel, err
			}
			c.answers = append(c.answers, answer)
		}
		if level < len(c.answers) {
			measured, _, err := c.answers[level].computeRecalls(c.neighbors, schema.ShardCount)
			if err != nil {
				return recallsByLevel, err
			}
			best = recalls{max(best.nearest, measured.nearest), max(best.all, measured.all)}
		}
		recallsByLevel[level] = best
	}
	return recallsByLevel, nil
}
