package querynode

import (
	"context"

	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/scheduler"
	"github.com/gunnarsen-visual/veclog/internal/search/attributeindex"
)

// prefilter sets the SelectedRows of the views of a prefiltered search. That changes its work, and never its
// result (journal/selective-filter-timeout.md).
type prefilter struct {
	node  *queryNode
	class scheduler.Class
	views []*postings.ShardView
	// filter and groups may be nil.
	filter *rowFilter
	groups *groupCollector[replica.Hit]
}

// attachToListQuery applies the filter at once, and the full groups in each round in which they reject many rows.
func (p prefilter) attachToListQuery(ctx context.Context, core *scheduler.Core, query *postings.Query) error {
	selectRows := func() (err error) {
		core.RunBlocking(func() { err = p.selectRows(ctx) })
		return err
	}
	if p.groups != nil {
		query.SelectRows = selectRows
	}
	if p.filter == nil {
		return nil
	}
	return selectRows()
}

// selectRows tests the rows in stored order on all cores. It fails only if ctx ends, and SelectedRows is then incomplete.
func (p prefilter) selectRows(ctx context.Context) error {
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
	for _, view := range p.views {
		input, previous := &scanInput{views: []replica.View{*view.View}}, view.SelectedRows
		input.sources.Reset(input.views)
		input.attributes.Reset(&input.sources)
		view.SelectedRows = postings.NewPositionSet(view.View.LiveRowCount())
		for rows := range input.iterateRanges() {
			tasks = append(tasks, func(core *scheduler.Core) {
				for row := range input.selectCandidates(rows, selector, p.node.memory.attributeIndexes).iterateRows {
					core.Yield()
					// The read of the attributes verifies the stored position.
					input.attributes.GetAttributes(rows.source, row)
					position := input.sources.Rows[rows.source].GetStoredRow(row).GetPosition()
					if previous.MayContain(position) && isAccepted(input, rows.source, row) {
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
