package querynode

import (
	"context"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/scheduler"
	"github.com/gunnarsen-visual/veclog/internal/search/attributeindex"
)

// prefilter sets the SelectedRows of the views of a prefiltered search. That changes its work, and never its
// result (journal/bugs/selective-filter-timeout.md).
type prefilter struct {
	node  *queryNode
	class scheduler.Class
	views []*postings.ShardView
	// filter and groups may be nil.
	filter *rowFilter
	groups *groupCollector[replica.Hit]
}

// attachToListQuery applies a cheap filter to all rows at once, and an expensive one to the rows of the scanned lists as those grow.
// It applies the full groups in each round in which they reject many rows.
func (p prefilter) attachToListQuery(ctx context.Context, core *scheduler.Core, query *postings.Query) error {
	runBlocking := func(selectRows func(context.Context) error) func() error {
		return func() (err error) {
			core.RunBlocking(func() { err = selectRows(ctx) })
			return err
		}
	}
	if p.filter.isExpensive() {
		query.SelectScannedRows = runBlocking(p.newScannedRowSelector())
		p.filter = nil
	}
	if p.groups != nil {
		query.SelectRows = runBlocking(p.selectRows)
	}
	if p.filter == nil {
		return nil
	}
	return runBlocking(p.selectRows)()
}

// newScannedRowSelector returns a postings.Query.SelectScannedRows that tests each row at most once.
func (p prefilter) newScannedRowSelector() func(context.Context) error {
	testedRows := make([]postings.PositionSet, len(p.views))
	for index, view := range p.views {
		view.ScannedRows, testedRows[index] = postings.NewPositionSet(view.View.LiveRowCount()), postings.NewPositionSet(view.View.LiveRowCount())
	}
	return func(ctx context.Context) error {
		newRows := make([]postings.PositionSet, len(p.views))
		for index, view := range p.views {
			newRows[index] = testedRows[index]
			for wordIndex, word := range view.ScannedRows {
				newRows[index][wordIndex] ^= word
			}
			testedRows[index] = slices.Clone(view.ScannedRows)
		}
		return p.selectAmongRows(ctx, newRows)
	}
}

func (p prefilter) selectRows(ctx context.Context) error {
	return p.selectAmongRows(ctx, make([]postings.PositionSet, len(p.views)))
}

// selectAmongRows tests rowsByView[i] of p.views[i] in stored order on all cores. It fails only if ctx ends, and SelectedRows is then incomplete.
func (p prefilter) selectAmongRows(ctx context.Context, rowsByView []postings.PositionSet) error {
	selector, hasFullGroups := p.filter.getSelector(), p.groups != nil && len(p.groups.fullGroups) > 0
	if hasFullGroups {
		selector = attributeindex.Intersect(selector, p.groups.buildSelector())
	}
	isAccepted := func(input *scanInput, source, row int) bool {
		if hasFullGroups && p.groups.isExcluded(input.attributes.GetAttributes(source, row)) {
			return false
		}
		return p.filter == nil || input.isLiveMatch(ctx, p.filter, source, row)
	}
	var tasks []func(*scheduler.Core)
	for index, view := range p.views {
		if view.SelectedRows == nil {
			view.SelectedRows = postings.NewPositionSet(view.View.LiveRowCount())
			view.SelectedRows.AddAllPositions()
		}
		candidates := view.SelectedRows.ExtractPositions(rowsByView[index])
		if candidates.IsEmpty() {
			continue
		}
		input := &scanInput{views: []replica.View{*view.View}}
		input.sources.Reset(input.views)
		input.attributes.Reset(&input.sources)
		for rows := range input.iterateRanges() {
			tasks = append(tasks, func(core *scheduler.Core) {
				for row := range input.selectCandidates(rows, selector, p.node.memory.attributeIndexes).iterateRows {
					core.Yield()
					// The read of the attributes verifies the stored position.
					input.attributes.GetAttributes(rows.source, row)
					position := input.sources.Rows[rows.source].GetStoredRow(row).GetPosition()
					if candidates.MayContain(position) && isAccepted(input, rows.source, row) {
						view.SelectedRows.AddPosition(position)
					}
				}
			})
		}
	}
	job := p.node.cores.StartJob(ctx, p.class)
	defer job.Finish()
	return parallel.Workers{Count: p.node.cores.GetCoreCount()}.RunEach(ctx, len(tasks), func(index int) error {
		core, err := job.AcquireCore(ctx)
		if err == nil {
			defer core.Release()
			tasks[index](core)
		}
		return err
	})
}
