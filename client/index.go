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
}

// Index is the state of a collection's approximate index.
type Index struct {
	State        IndexState `json:"state"`
	TargetRecall float64    `json:"target_recall"`
	// MeasuredRecall comes from the cluster's latest comparison with exact searches. It is zero before the first.
	MeasuredRecall float64 `json:"measured_recall"`
	// Progress is the share of the current build that is done.
	Progress float64 `json:"progress"`
	// ListCount is the number of inverted lists, or zero before the first training.
	ListCount int `json:"list_count"`
	// Error is why a query node cannot build its lists, if one reports a failure.
	Error string `json:"error"`
}

// CreateIndex adds an approximate index to an empty or a busy collection and returns at once. The index trains by
// itself. Repeating the call changes only the target recall.
func (c *Client) CreateIndex(ctx context.Context, collection string, options IndexOptions) (Index, error) {
	request := &veclogv1.CreateIndexRequest{Collection: collection, TargetRecall: encodeTargetRecall(options.TargetRecall)}
	response, err := invokeMethod(ctx, c, veclogv1.VeclogClient.CreateIndex, request)
	return decodeIndex(response), err
}

// DescribeIndex returns the state of a collection's index, or ErrNotFound if it has none.
func (c *Client) DescribeIndex(ctx context.Context, collection string) (Index, error) {
	response, err := invokeMethod(ctx, c, veclogv1.VeclogClient.DescribeIndex, &veclogv1.DescribeIndexRequest{Collection: collection})
	return decodeIndex(response), err
}

// DropIndex removes a collection's index, which makes its searches exact. Dropping a missing index succeeds.
func (c *Client) DropIndex(ctx context.Context, collection string) error {
	_, err := invokeMethod(ctx, c, veclogv1.VeclogClient.DropIndex, &veclogv1.DropIndexRequest{Collection: collection})
	return err
}

func decodeIndex(index *veclogv1.Index) Index {
	return Index{
		State: IndexState(index.GetState()), TargetRecall: index.GetTargetRecall(), MeasuredRecall: index.GetMeasuredRecall(),
		Progress: index.GetProgress(), ListCount: int(index.GetListCount()), Error: index.GetError(),
	}
}

func encodeTargetRecall(targetRecall float64) *float64 {
	if targetRecall == 0 {
		return nil
	}
	return &targetRecall
}
