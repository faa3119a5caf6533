package liveindex

import (
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
)

// maxPlannedListCount limits a querypb.ProbeSet to 32 KiB. Each node orders any further lists itself.
const maxPlannedListCount = 4096

// An estimate version changes with the meaning of an estimate, so that no node follows a probe set with another.
const estimateVersion, unitRowEstimateVersion = 5, 6

func (s *Search) listIDs() []uint64 {
	version := uint64(estimateVersion)
	if s.hasUnitRows {
		version = unitRowEstimateVersion
	}
	return slices.Concat([]uint64{s.layers.id}, s.layers.extensionIDs, []uint64{version})
}

// ExportProbeSet returns the probe set with which other nodes repeat the extent of the latest result, or nil if they must choose their own.
func (s *Search) ExportProbeSet() *querypb.ProbeSet {
	if s.searcher.HasSkippedBlocks() {
		return nil
	}
	extent, route := s.searcher.GetExtent(), s.searcher.GetRoute(maxPlannedListCount)
	probeSet := &querypb.ProbeSet{
		CodebookIds: s.listIDs(), ProbeCounts: []uint32{uint32(extent.ProbeCount)}, MaxEstimates: []float32{extent.MaxEstimate}, ScanSlack: extent.ScanSlack,
		Lists: make([]uint32, len(route.Probes)), ListDistances: make([]float32, len(route.Probes)),
	}
	for index, probe := range route.Probes {
		probeSet.Lists[index], probeSet.ListDistances[index] = probe.List, probe.Distance
	}
	if len(route.Probes) > 0 {
		probeSet.OwnEntry = slices.Clone(route.OwnEntry)
	}
	return probeSet
}

// ImportProbeSet makes query follow probeSet, unless that is nil or belongs to another codebook.
func (s *Search) ImportProbeSet(probeSet *querypb.ProbeSet, query *postings.Query) {
	if probeSet == nil || !slices.Equal(probeSet.CodebookIds, s.listIDs()) {
		return
	}
	query.Route = ivf.Route{Probes: make([]ivf.Probe, len(probeSet.Lists)), OwnEntry: probeSet.OwnEntry}
	for index, list := range probeSet.Lists {
		query.Route.Probes[index] = ivf.Probe{List: list, Distance: probeSet.ListDistances[index]}
	}
	query.Extent = &postings.Extent{ProbeCount: int(probeSet.ProbeCounts[0]), MaxEstimate: probeSet.MaxEstimates[0], ScanSlack: probeSet.ScanSlack}
}
