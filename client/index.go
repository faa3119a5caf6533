package client

import (
	"context"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

// IndexState is the stage of an index's life. Searches are served in every state.
type IndexState string

const (
	// IndexUntrained means that the collection has too few rows for an index. Searches are exact.
	IndexUntrained IndexState = "untrained"
	// IndexUnknown means that no query node answers.
	IndexUnknown IndexState = "unknown"
	// IndexBuilding means that a training is in progress. Searches use the previous one, or are exact.
	IndexBuilding IndexState = "building"
	// IndexReady means that searches use the latest training.
	IndexReady IndexState = "ready"
)

// IndexOptions holds the settings of an index.
type IndexOptions struct {
	// TargetRecall is the share of the 10 nearest neighbors that a search should return on average, above 0 and
	// at most 1. Zero selects the default of 0.95.
	TargetRecall float64
	// TermColumns is that of another Index. Its attributes are then indexed before a filter uses them.
	TermColumns string
}

// Index is the state of a collection's approximate index.
type Index struct {
	State        IndexState `json:"state"`
	TargetRecall float64    `json:"target_recall"`
	// MeasuredRecall is that of recent searches, from a sample that is compared with exact ones. Searches for stored
	// rows stand in until there are 100 samples. It is zero before the first comparison.
	MeasuredRecall float64      `json:"measured_recall"`
	RecallByKind   RecallByKind `json:"recall_by_kind"`
	// Progress is the share of the current build that is done.
	Progress float64 `json:"progress"`
	// ListCount is the number of inverted lists, or zero before the first training.
	ListCount int `json:"list_count"`
	// TrainingRowCount is the number of live rows at which the index is first trained, or zero if no query node reports it.
	TrainingRowCount int64 `json:"training_row_count"`
	// Error is why a query node cannot build its lists, if one reports a failure.
	Error string `json:"error"`
	// TermColumns is an opaque list of the attributes that filters have used in the last week. IsBuildingTerms is set while a query
	// node indexes the stored rows of one of them. A mirror uses both to prepare its target.
	TermColumns     string `json:"-"`
	IsBuildingTerms bool   `json:"-"`
}

// RecallByKind has the zero value for a kind of search without samples. A grouped search may have a filter too.
type RecallByKind struct {
	Unfiltered RecallMeasurement `json:"unfiltered,omitzero"`
	Filtered   RecallMeasurement `json:"filtered,omitzero"`
	Grouped    RecallMeasurement `json:"grouped,omitzero"`
}

// RecallMeasurement describes the recent searches of one kind.
type RecallMeasurement struct {
	Recall float64 `json:"recall"`
	// TargetRecall is the mean target of those searches, which can set their own.
	TargetRecall float64 `json:"target_recall"`
	SampleCount  int     `json:"sample_count"`
	// IsBelowTarget is true if Recall, or that of the searches of one depth and target, is below its target by more than the sampling error.
	IsBelowTarget bool `json:"is_below_target"`
}

// CreateIndex adds an approximate index to an empty or a busy collection and returns at once. The index trains by
// itself. Repeating the call changes only the target recall.
func (c *Client) CreateIndex(ctx context.Context, collection string, options IndexOptions) (Index, error) {
	request := &veclogv1.CreateIndexRequest{Collection: collection, TargetRecall: encodeTargetRecall(options.TargetRecall), TermColumns: options.TermColumns}
	response, err := invokeChange(ctx, c, veclogv1.VeclogClient.CreateIndex, request)
	return decodeIndex(response), err
}

// DescribeIndex returns the state of a collection's index, or ErrNotFound if it has none.
func (c *Client) DescribeIndex(ctx context.Context, collection string) (Index, error) {
	response, err := invokeMethod(ctx, c, veclogv1.VeclogClient.DescribeIndex, &veclogv1.DescribeIndexRequest{Collection: collection})
	return decodeIndex(response), err
}

// DropIndex removes a collection's index, which makes its searches exact. Dropping a missing index succeeds.
func (c *Client) DropIndex(ctx context.Context, collection string) error {
	_, err := invokeChange(ctx, c, veclogv1.VeclogClient.DropIndex, &veclogv1.DropIndexRequest{Collection: collection})
	return err
}

func decodeIndex(index *veclogv1.Index) Index {
	decodeRecall := func(kind string) RecallMeasurement {
		measured := index.GetRecallByKind()[kind]
		return RecallMeasurement{measured.GetRecall(), measured.GetTargetRecall(), int(measured.GetSampleCount()), measured.GetIsBelowTarget()}
	}
	return Index{
		State: IndexState(index.GetState()), TargetRecall: index.GetTargetRecall(), MeasuredRecall: index.GetMeasuredRecall(),
		Progress: index.GetProgress(), ListCount: int(index.GetListCount()), TrainingRowCount: int64(index.GetTrainingRowCount()), Error: index.GetError(),
		TermColumns: index.GetTermColumns(), IsBuildingTerms: index.GetIsBuildingTerms(),
		RecallByKind: RecallByKind{decodeRecall("unfiltered"), decodeRecall("filtered"), decodeRecall("grouped")},
	}
}

func encodeTargetRecall(targetRecall float64) *float64 {
	if targetRecall == 0 {
		return nil
	}
	return &targetRecall
}
