package querynode

import (
	"bytes"
	"cmp"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
)

// stageResults is the union of the results of a search's stages, which read the same views.
type stageResults struct {
	stageCount int
	// hits ascend. stages[i] is the querypb.Hit.Stages of hits[i].
	hits   []replica.Hit
	stages []uint32
}

func compareHits(left, right replica.Hit) int {
	if left.Distance != right.Distance {
		return cmp.Compare(left.Distance, right.Distance)
	}
	return bytes.Compare(left.GetKey(), right.GetKey())
}

// addStage copies the ascending hits of the next stage.
func (r *stageResults) addStage(added []replica.Hit) {
	capacity, stage := max(len(r.hits), len(added)), uint32(1)<<r.stageCount
	merged := stageResults{r.stageCount + 1, make([]replica.Hit, 0, capacity), make([]uint32, 0, capacity)}
	for len(r.hits) > 0 || len(added) > 0 {
		order := cmp.Compare(len(added), len(r.hits))
		if len(r.hits) > 0 && len(added) > 0 {
			order = compareHits(r.hits[0], added[0])
		}
		var hit replica.Hit
		var stages uint32
		if order <= 0 {
			hit, stages, r.hits, r.stages = r.hits[0], r.stages[0], r.hits[1:], r.stages[1:]
		}
		if order >= 0 {
			hit, stages, added = added[0], stages|stage, added[1:]
		}
		merged.hits, merged.stages = append(merged.hits, hit), append(merged.stages, stages)
	}
	*r = merged
}

// finishedStages describes the stages that the lists answered before a search became an exact scan. That scan reads other views.
type finishedStages struct {
	count       int
	stagesByKey map[string]uint32
}

func (r *stageResults) copyKeys() finishedStages {
	finished := finishedStages{r.stageCount, make(map[string]uint32, len(r.hits))}
	for index, hit := range r.hits {
		finished.stagesByKey[string(hit.GetKey())] = r.stages[index]
	}
	return finished
}

// markStages sets the stages of an exact response. Each unfinished stage gets a prefix of the hits.
func (f finishedStages) markStages(response *querypb.SearchResponse, stageTopKs []int) {
	for index, hit := range response.Hits {
		hit.Stages = f.stagesByKey[hit.Key]
		for stage := len(stageTopKs) - 1; stage >= f.count && index < stageTopKs[stage]; stage-- {
			hit.Stages |= 1 << stage
		}
	}
	// An earlier page may have missed a hit that this one then returns.
	response.IsApproximate = f.count > 0
}
