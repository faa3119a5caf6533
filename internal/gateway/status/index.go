package status

import (
	"cmp"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
)

const (
	indexStateUntrained = "untrained"
	indexStateBuilding  = "building"
	indexStateReady     = "ready"
	indexStateUnknown   = "unknown"

	// The shares of the progress that the stages of a build have. The switch to the new lists has the rest.
	trainingProgressShare = 0.2
	listProgressShare     = 0.75
)

// FindIndexStatus returns an empty status if the query node that sent response does not know the index yet.
func FindIndexStatus(response *querypb.GetStatusResponse, collectionID uint64) *querypb.IndexStatus {
	for _, status := range response.Indexes {
		if status.CollectionId == collectionID {
			return status
		}
	}
	return &querypb.IndexStatus{}
}

// SummarizeIndex derives the public state of index, which may be nil, without its recall, from the statuses of the query nodes.
func SummarizeIndex(index *metapb.Index, statuses []*querypb.IndexStatus) *veclogv1.Index {
	description := &veclogv1.Index{
		State:        indexStateBuilding,
		TargetRecall: index.GetTargetRecall(),
		ListCount:    index.GetCodebook().GetListCount(),
	}
	var builtNodeCount int
	var listProgress float64
	for _, status := range statuses {
		description.Error = cmp.Or(description.Error, status.Error)
		description.TrainingRowCount = max(description.TrainingRowCount, status.TrainingRowCount)
		listProgress += status.Progress / float64(len(statuses))
		if status.CodebookId == index.GetCodebook().GetId() && !status.AwaitsCalibration {
			builtNodeCount++
		}
	}
	switch {
	case index.GetTrainingRequest() != nil:
	case index.GetCodebook() == nil:
		description.State = indexStateUntrained
	case len(statuses) == 0:
		description.State = indexStateUnknown
	case builtNodeCount == len(statuses):
		description.State, description.Progress = indexStateReady, 1
	default:
		description.Progress = trainingProgressShare + listProgressShare*listProgress
	}
	return description
}
