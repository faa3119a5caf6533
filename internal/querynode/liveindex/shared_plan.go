package liveindex

import (
	"math"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
)

// maxPlannedListCount limits a querypb.SearchPlan to 32 KiB. Each node orders any further lists itself.
const maxPlannedListCount = 4096

// exactProbeCount marks a stage that is an exact scan. A node that does not know the mark rescores the rows of all lists.
const exactProbeCount = math.MaxInt32

func (l *layerSet) listIDs() []uint64 { return append([]uint64{l.id}, l.extensionIDs...) }

// ExportStage adds the latest result to plan as its next stage.
func (s *Search) ExportStage(plan *querypb.SearchPlan) {
	extent, route := s.searcher.GetExtent(), s.searcher.GetRoute(maxPlannedListCount)
	plan.CodebookIds = s.layers.listIDs()
	plan.ProbeCounts, plan.MaxEstimates = append(plan.ProbeCounts, uint32(extent.ProbeCount)), append(plan.MaxEstimates, extent.MaxEstimate)
	if probes := route.Probes; len(probes) > len(plan.Lists) {
		plan.OwnEntry = slices.Clone(route.OwnEntry)
		plan.Lists, plan.ListDistances = make([]uint32, len(probes)), make([]float32, len(probes))
		for index, probe := range probes {
			plan.Lists[index], plan.ListDistances[index] = probe.List, probe.Distance
		}
	}
}

// ExportExactStages extends plan to stageCount stages with exact scans.
func ExportExactStages(plan *querypb.SearchPlan, stageCount int) {
	for len(plan.ProbeCounts) < stageCount {
		plan.ProbeCounts, plan.MaxEstimates = append(plan.ProbeCounts, exactProbeCount), append(plan.MaxEstimates, float32(math.Inf(1)))
	}
}

// ImportStage makes query follow a stage of plan, unless plan is nil or belongs to another codebook, or the stage is an exact scan.
func (s *Search) ImportStage(plan *querypb.SearchPlan, stage int, query *postings.Query) (isExactScan bool) {
	if plan == nil || !slices.Equal(plan.CodebookIds, s.layers.listIDs()) {
		return false
	} else if plan.ProbeCounts[stage] == exactProbeCount {
		return true
	}
	if stage == 0 {
		query.Route = ivf.Route{Probes: make([]ivf.Probe, len(plan.Lists)), OwnEntry: plan.OwnEntry}
		for index, list := range plan.Lists {
			query.Route.Probes[index] = ivf.Probe{List: list, Distance: plan.ListDistances[index]}
		}
	}
	query.Extent = &postings.Extent{ProbeCount: int(plan.ProbeCounts[stage]), MaxEstimate: plan.MaxEstimates[stage]}
	listEstimates := plan.MaxEstimates
	if firstExactStage := slices.Index(plan.ProbeCounts, exactProbeCount); firstExactStage >= 0 {
		listEstimates = listEstimates[:firstExactStage]
	}
	query.FinalMaxEstimate = slices.Max(listEstimates)
	return false
}
