package liveindex

import (
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
)

// maxPlannedListCount limits a querypb.SearchPlan to 32 KiB. Each node orders any further lists itself.
const maxPlannedListCount = 4096

func (l *layerSet) listIDs() []uint64 { return append([]uint64{l.id}, l.extensionIDs...) }

// ExportPlan returns the plan with which other nodes repeat the extent of the latest result.
func (s *Search) ExportPlan() *querypb.SearchPlan {
	extent, route := s.searcher.GetExtent(), s.searcher.GetRoute(maxPlannedListCount)
	plan := &querypb.SearchPlan{
		CodebookIds: s.layers.listIDs(), ProbeCounts: []uint32{uint32(extent.ProbeCount)}, MaxEstimates: []float32{extent.MaxEstimate},
		Lists: make([]uint32, len(route.Probes)), ListDistances: make([]float32, len(route.Probes)),
	}
	for index, probe := range route.Probes {
		plan.Lists[index], plan.ListDistances[index] = probe.List, probe.Distance
	}
	if len(route.Probes) > 0 {
		plan.OwnEntry = slices.Clone(route.OwnEntry)
	}
	return plan
}

// ImportPlan makes query follow plan, unless plan is nil or belongs to another codebook.
func (s *Search) ImportPlan(plan *querypb.SearchPlan, query *postings.Query) {
	if plan == nil || !slices.Equal(plan.CodebookIds, s.layers.listIDs()) {
		return
	}
	query.Route = ivf.Route{Probes: make([]ivf.Probe, len(plan.Lists)), OwnEntry: plan.OwnEntry}
	for index, list := range plan.Lists {
		query.Route.Probes[index] = ivf.Probe{List: list, Distance: plan.ListDistances[index]}
	}
	query.Extent = &postings.Extent{ProbeCount: int(plan.ProbeCounts[0]), MaxEstimate: plan.MaxEstimates[0]}
}
