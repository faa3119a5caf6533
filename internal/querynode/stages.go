package querynode

import (
	"bytes"
	"cmp"
	"slices"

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

// buildResponse takes the coverage of the views that the hits belong to.
func (r *stageResults) buildResponse(coverage *querypb.Coverage, query *searchQuery, isApproximate bool) (*querypb.SearchResponse, error) {
	var stages []uint32
	if r.stageCount > 1 {
		stages = r.stages
	}
	response, err := buildResponse(coverage, r.hits, stages, query)
	if err != nil {
		return nil, err
	}
	response.IsApproximate = isApproximate
	return response, nil
}

// finishedStages holds the stages that the lists answered before a search became an exact scan. That scan reads other
// views, and its result need not include their hits.
type finishedStages struct {
	count int
	hits  []finishedHit
	// plan is nil, or has all stages. Without it, the other nodes would not repeat the finished stages of the earlier pages.
	plan *querypb.SearchPlan
}

type finishedHit struct {
	position           uint64
	shardIndex, stages uint32
	distance           float32
}

// detachHits takes the views of the hits with their coverage.
func (r *stageResults) detachHits(views []*replica.View, coverage *querypb.Coverage) finishedStages {
	finished := finishedStages{count: r.stageCount}
	for index, hit := range r.hits {
		shardIndex := coverage.Shards[slices.Index(views, hit.GetView())]
		finished.hits = append(finished.hits, finishedHit{hit.GetPosition(), shardIndex, r.stages[index], hit.Distance})
	}
	return finished
}

// buildExactResponse takes the result of an exact scan of views. Each finished stage of query keeps its hits that are
// still live, and each other stage gets a prefix of exactHits.
func buildExactResponse(views []replica.View, coverage *querypb.Coverage, exactHits []replica.Hit, query *searchQuery) (*querypb.SearchResponse, error) {
	if len(query.stageTopKs) <= 1 {
		return buildResponse(coverage, exactHits, nil, query)
	}
	results := stageResults{stageCount: query.finished.count}
	for _, hit := range query.finished.hits {
		if viewIndex := slices.Index(coverage.Shards, hit.shardIndex); viewIndex >= 0 {
			if row, isLive := views[viewIndex].FindLiveRow(hit.position); isLive {
				results.hits, results.stages = append(results.hits, replica.Hit{StoredRow: row, Distance: hit.distance}), append(results.stages, hit.stages)
			}
		}
	}
	for _, topK := range query.stageTopKs[query.finished.count:] {
		results.addStage(exactHits[:min(topK, len(exactHits))])
	}
	if query.finished.plan != nil {
		// The searches of a batch share coverage.
		coverage = coverage.CloneVT()
		coverage.Plan = query.finished.plan
	}
	return results.buildResponse(coverage, query, query.finished.count > 0)
}
