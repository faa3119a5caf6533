package client

import (
	"context"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

// RestoreState is the progress of `veclog restore` in one collection.
type RestoreState struct {
	// Source identifies the data that is being loaded. It is empty if no restore has begun.
	Source     string
	IsComplete bool
}

// GetRestoreState returns the state of the collection whose Collection.ID is collectionID.
func (c *Client) GetRestoreState(ctx context.Context, collectionID string) (RestoreState, error) {
	response, err := invokeMethod(ctx, c, veclogv1.VeclogClient.GetRestoreState, &veclogv1.GetRestoreStateRequest{CollectionId: collectionID})
	return RestoreState{Source: response.GetSource(), IsComplete: response.GetIsComplete()}, err
}

// SetRestoreState begins or completes a restore. A collection's Source never changes, and completion is final.
func (c *Client) SetRestoreState(ctx context.Context, collectionID string, state RestoreState) error {
	_, err := invokeMethod(ctx, c, veclogv1.VeclogClient.SetRestoreState, &veclogv1.SetRestoreStateRequest{
		CollectionId: collectionID, State: &veclogv1.RestoreState{Source: state.Source, IsComplete: state.IsComplete},
	})
	return err
}
