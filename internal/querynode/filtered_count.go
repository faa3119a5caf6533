package querynode

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
)

// countMatches counts the live rows that match expression in shards, which must not be empty.
func (n *queryNode) countMatches(ctx context.Context, indexes *collectionIndexSet, shards []*servedShard, expression string) (*querypb.CountResponse, error) {
	filter, err := compileRowFilter(ctx, expression)
	if err != nil {
		return nil, convertRequestError(ctx, fmt.Errorf("filter: %w", err))
	}
	read, err := n.beginAdmittedRead(ctx, indexes, shards, filter, false)
	if err != nil {
		return nil, err
	}
	defer read.end()
	job := n.cores.StartJob(ctx, getReadClass(shards, kindRowRead, filter))
	defer job.Finish()
	var total atomic.Uint64
	isDecided := read.decidesFilter(filter)
	err = read.readCandidates(ctx, job, n.cores.GetCoreCount(), func(batch *candidateBatch) (err error) {
		matches := batch.rows
		if !batch.isSelected || !isDecided {
			matches, err = batch.selectMatches(ctx, filter, matches)
		}
		total.Add(uint64(len(matches)))
		return err
	})
	if err := cmp.Or(checkFilterResult(ctx, filter), convertCorruption(err), read.checkIndex(), checkCorruption(read.read.views)); err != nil {
		return nil, err
	}
	return &querypb.CountResponse{Coverage: read.coverage, RowCount: total.Load()}, nil
}
